package dev.convoy.cli.transfer;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.function.ToLongFunction;

/** The list of a backup's contents. Format 1, which has one part for each table, is read too. */
record BackupManifest(
    int snapshotId, long snapshotVersion, List<Definition> definitions, List<Part> parts) {
  /** The manifest of a complete backup. It is written last. */
  static final String FILE_NAME = "manifest.properties";

  /** The manifest of a backup in progress, which has no row counts. */
  static final String PLAN_FILE_NAME = "plan.properties";

  private static final String FORMAT_VERSION = "2";

  /** Tells a backup without tables, and so without checksums, from one of an earlier release. */
  private static final String OWN_SETTINGS_KEY = "separates_own_settings";

  /**
   * A statement that restores an object.
   *
   * @param table the table that the object belongs to, or the empty string
   */
  record Definition(String kind, String table, String sql) {
    /** The {@code sql} of this kind is not run, but reported as left out. */
    static final String OMISSION_KIND = "omission";

    boolean isPrivileges() {
      return kind.equals("privileges");
    }

    Definition upgradeSql() {
      return new Definition(
          kind,
          table,
          switch (kind) {
            case "table" -> DefinitionUpgrade.upgradeTable(sql);
            case "privileges" -> DefinitionUpgrade.upgradePrivileges(sql, table);
            default -> sql;
          });
    }

    Definition upgradeSchemas() {
      return Set.of("table", "view", "index").contains(kind)
          ? new Definition(kind, table, DefinitionUpgrade.upgradeSchemas(sql))
          : this;
    }

    boolean isDefaultSettings() {
      return kind.equals("configuration") && sql.startsWith("ALTER ROLE ");
    }
  }

  /**
   * The rows of {@code table} that satisfy {@code condition}, in COPY's text format, compressed.
   *
   * @param checksum the SHA-256 of the uncompressed rows, in hex; empty in a plan, and in a backup
   *     of an earlier release
   */
  record Part(String table, String condition, String fileName, long rowCount, String checksum) {
    Part withContent(long newRowCount, MessageDigest digest) {
      return new Part(
          table, condition, fileName, newRowCount, HexFormat.of().formatHex(digest.digest()));
    }

    static MessageDigest createDigest() {
      try {
        return MessageDigest.getInstance("SHA-256");
      } catch (NoSuchAlgorithmException failure) {
        throw new AssertionError(failure);
      }
    }
  }

  static BackupManifest load(Path file) throws IOException {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
    }
    String format = properties.getProperty("format");
    boolean isFirstFormat = "1".equals(format);
    if (!isFirstFormat && !FORMAT_VERSION.equals(format)) {
      throw new IOException(
          "the backup has format "
              + format
              + ", but this version reads the formats 1 to "
              + FORMAT_VERSION);
    }
    ToLongFunction<String> number = key -> Long.parseLong(properties.getProperty(key));
    List<Part> parts = new ArrayList<>();
    for (long index = 0;
        index < number.applyAsLong(isFirstFormat ? "table_count" : "part_count");
        index++) {
      String prefix = (isFirstFormat ? "table." : "part.") + index;
      parts.add(
          new Part(
              properties.getProperty(prefix + ".name"),
              properties.getProperty(prefix + ".condition", "true"),
              isFirstFormat ? "table-" + index + ".copy.gz" : getPartFileName(index),
              number.applyAsLong(prefix + ".row_count"),
              properties.getProperty(prefix + ".sha256", "")));
    }
    List<Definition> definitions = new ArrayList<>();
    for (int index = 0; index < Math.toIntExact(number.applyAsLong("statement_count")); index++) {
      String prefix = "statement." + index;
      String sql = properties.getProperty(prefix);
      if (!isFirstFormat) {
        definitions.add(
            new Definition(
                properties.getProperty(prefix + ".kind"),
                properties.getProperty(prefix + ".table"),
                sql));
      } else if (index < parts.size()) {
        definitions.add(new Definition("table", parts.get(index).table(), sql));
      } else if (sql.startsWith("CREATE VIEW ")) {
        definitions.add(new Definition("view", "", sql));
      } else {
        definitions.add(new Definition("other", "", RoleUpgrade.upgradeDefinition(sql)));
      }
    }
    // Only earlier releases wrote no checksums.
    if (!properties.containsKey("part.0.sha256")) {
      definitions.replaceAll(Definition::upgradeSql);
      if (!properties.containsKey(OWN_SETTINGS_KEY)) {
        definitions = RoleSettingsUpgrade.separateOwnSettings(definitions);
      }
    }
    // An upgraded cluster keeps such definitions, so any backup can have them.
    definitions.replaceAll(Definition::upgradeSchemas);
    return new BackupManifest(
        Integer.parseInt(properties.getProperty("snapshot_id", "0")),
        number.applyAsLong("snapshot_version"),
        definitions,
        parts);
  }

  static String getPartFileName(long partIndex) {
    return "part-" + partIndex + ".copy.gz";
  }

  void store(Path file) throws IOException {
    Properties properties = new Properties();
    properties.setProperty("format", FORMAT_VERSION);
    properties.setProperty(OWN_SETTINGS_KEY, "true");
    properties.setProperty("snapshot_id", "" + snapshotId);
    properties.setProperty("snapshot_version", "" + snapshotVersion);
    properties.setProperty("statement_count", "" + definitions.size());
    properties.setProperty("part_count", "" + parts.size());
    for (int index = 0; index < definitions.size(); index++) {
      properties.setProperty("statement." + index, definitions.get(index).sql());
      properties.setProperty("statement." + index + ".kind", definitions.get(index).kind());
      properties.setProperty("statement." + index + ".table", definitions.get(index).table());
    }
    for (int index = 0; index < parts.size(); index++) {
      properties.setProperty("part." + index + ".name", parts.get(index).table());
      properties.setProperty("part." + index + ".condition", parts.get(index).condition());
      properties.setProperty("part." + index + ".row_count", "" + parts.get(index).rowCount());
      properties.setProperty("part." + index + ".sha256", parts.get(index).checksum());
    }
    try (Writer writer = Files.newBufferedWriter(getTemporaryFile(file))) {
      properties.store(writer, "Written by convoy backup");
    }
    publishFile(file);
  }

  static Path getTemporaryFile(Path file) {
    return file.resolveSibling(file.getFileName() + ".new");
  }

  /**
   * Durably renames the {@link #getTemporaryFile temporary file}, so that a file that exists is
   * complete.
   */
  static void publishFile(Path file) throws IOException {
    forceToDisk(getTemporaryFile(file));
    Files.move(getTemporaryFile(file), file, StandardCopyOption.ATOMIC_MOVE);
    forceToDisk(requireNonNull(file.toAbsolutePath().getParent()));
  }

  private static void forceToDisk(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
