package dev.convoy.cli.transfer;

import dev.convoy.bench.ConnectionOptions;
import dev.convoy.server.system.SchemaFormatter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.zip.GZIPInputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code convoy restore}. */
@Command(
    name = "restore",
    description =
        "Load a backup into a cluster of any size that has none of its tables, views and roles.")
public final class RestoreCommand implements Callable<Integer> {
  @Option(
      names = "--directory",
      required = true,
      description = "The directory that 'convoy backup' wrote.")
  private Path directory = Path.of("");

  @Option(names = "--jobs", description = "The number of tables that are loaded at once.")
  private int jobCount = 4;

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws IOException, SQLException, ExecutionException, InterruptedException {
    BackupManifest manifest = BackupManifest.load(directory);
    List<ParallelLoader.Load> loads = new ArrayList<>();
    for (BackupManifest.TableData table : manifest.tables()) {
      Path file = BackupManifest.getDataFile(directory, loads.size());
      loads.add(
          new ParallelLoader.Load(
              table.name(),
              "COPY public." + SchemaFormatter.quoteName(table.name()) + " FROM STDIN",
              Files.size(file),
              (output, progress) -> {
                try (InputStream input =
                    new GZIPInputStream(progress.trackInput(Files.newInputStream(file)), 1 << 16)) {
                  input.transferTo(output);
                }
              }));
    }
    try (Client client = Client.connect(connection, 0)) {
      client.execute(String.join("\n;\n", manifest.statements()));
    }
    long[] rowCounts = new ParallelLoader(connection, Math.max(1, jobCount)).runLoads(loads);
    for (int index = 0; index < rowCounts.length; index++) {
      BackupManifest.TableData table = manifest.tables().get(index);
      if (rowCounts[index] != table.rowCount()) {
        throw new IOException(
            "table %s got %d rows, but the backup had %d"
                .formatted(table.name(), rowCounts[index], table.rowCount()));
      }
    }
    System.out.printf("The backup of version %d is restored.%n", manifest.snapshotVersion());
    return 0;
  }
}
