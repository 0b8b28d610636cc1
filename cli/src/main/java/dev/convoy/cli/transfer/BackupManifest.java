package dev.convoy.cli.transfer;

import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * The list of a backup's contents. It is written last, so a backup without it is incomplete.
 *
 * @param statements the SQL that creates the tables, views and roles, in order
 */
record BackupManifest(long snapshotVersion, List<String> statements, List<TableData> tables) {
  record TableData(String name, long rowCount) {}

  private static final String FILE_NAME = "manifest.properties";
  private static final String FORMAT_VERSION = "1";

  /**
   * Returns the file with the rows of table number {@code index}: COPY's text format, compressed.
   */
  static Path getDataFile(Path directory, int index) {
    return directory.resolve("table-" + index + ".copy.gz");
  }

  static BackupManifest load(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(FILE_NAME))) {
      throw new IOException(directory + " is not a complete backup: " + FILE_NAME + " is missing");
    }
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(directory.resolve(FILE_NAME))) {
      properties.load(reader);
    }
    if (!FORMAT_VERSION.equals(properties.getProperty("format"))) {
      throw new IOException(
          "the backup has format "
              + properties.getProperty("format")
              + ", but this version reads format "
              + FORMAT_VERSION);
    }
    ToLongFunction<String> number = key -> Long.parseLong(properties.getProperty(key));
    return new BackupManifest(
        number.applyAsLong("snapshot_version"),
        LongStream.range(0, number.applyAsLong("statement_count"))
            .mapToObj(index -> properties.getProperty("statement." + index))
            .map(RoleUpgrade::upgradeDefinition)
            .toList(),
        LongStream.range(0, number.applyAsLong("table_count"))
            .mapToObj(
                index ->
                    new TableData(
                        properties.getProperty("table." + index + ".name"),
                        number.applyAsLong("table." + index + ".row_count")))
            .toList());
  }

  void store(Path directory) throws IOException {
    Properties properties = new Properties();
    properties.putAll(
        Map.of(
            "format",
            FORMAT_VERSION,
            "snapshot_version",
            "" + snapshotVersion,
            "statement_count",
            "" + statements.size(),
            "table_count",
            "" + tables.size()));
    for (int index = 0; index < statements.size(); index++) {
      properties.setProperty("statement." + index, statements.get(index));
    }
    for (int index = 0; index < tables.size(); index++) {
      properties.setProperty("table." + index + ".name", tables.get(index).name());
      properties.setProperty("table." + index + ".row_count", "" + tables.get(index).rowCount());
      forceToDisk(getDataFile(directory, index));
    }
    Path temporary = directory.resolve(FILE_NAME + ".new");
    try (Writer writer = Files.newBufferedWriter(temporary)) {
      properties.store(writer, "Written by convoy backup");
    }
    forceToDisk(temporary);
    Files.move(temporary, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    forceToDisk(directory);
  }

  private static void forceToDisk(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
