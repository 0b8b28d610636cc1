package dev.convoy.cli.transfer.backup;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.cli.migration.BackupMigration;
import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.ProgressBar;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.manifest.BackupManifest;
import dev.convoy.cluster.backup.RepositoryRequest;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.repository.BackupCatalog;
import dev.convoy.repository.BackupDescriptor;
import dev.convoy.repository.Repository;
import dev.convoy.repository.store.StoreLocation;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code convoy restore --repository}. */
final class RepositoryRestore {
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .appendPattern("[XXX][X]")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  @Mixin private RepositoryOptions options = new RepositoryOptions();

  @Option(
      names = "--to-time",
      paramLabel = "TIMESTAMP",
      showDefaultValue = Visibility.NEVER,
      description =
          "Restore the latest backup at or before this ISO 8601 time, such as 2027-01-09T08:30:00Z. Without an offset, it is this machine's local time.")
  private @Nullable String timeText;

  boolean isSelected(boolean hasDirectory) {
    if (hasDirectory && timeText != null) {
      throw new IllegalArgumentException("--to-time needs --repository in place of --directory");
    }
    return options.isSelected(hasDirectory);
  }

  /**
   * Continues an interrupted restore with the same options, also if the repository now has a later
   * backup.
   */
  RestoreSource openSource(ConnectionOptions connection, List<String> tableNames)
      throws SQLException {
    StoreLocation location = options.getLocation();
    Instant maxTime = timeText == null ? Instant.MAX : parseTime(timeText);
    String progressPrefix =
        "convoy_restore_r%x_"
            .formatted(Objects.hash(location.uri(), maxTime.toString(), Set.copyOf(tableNames)));
    try (Repository repository = Repository.open(location)) {
      Optional<Long> resumedNumber = findInterruptedNumber(connection, progressPrefix);
      BackupDescriptor backup =
          resumedNumber.map(repository::readBackup).orElseGet(() -> repository.findBackup(maxTime));
      BackupCatalog catalog = repository.readCatalog(backup);
      List<BackupManifest.Definition> definitions = new ArrayList<>();
      for (BackupCatalog.Definition row : catalog.listStatements()) {
        definitions.add(
            new BackupManifest.Definition(
                row.kind(), DefinitionLabels.createLabel(row, definitions), row.sql()));
      }
      List<BackupCatalog.Table> tables =
          catalog.tables().stream()
              .filter(table -> tableNames.isEmpty() || tableNames.contains(formatLabel(table)))
              .toList();
      long totalBytes = measureBytes(repository, backup, tables);
      String progressTable = progressPrefix + backup.number();
      System.out.printf(
          "%s backup %d of %s.%n",
          resumedNumber.isPresent() ? "Resuming the restore of" : "Restoring",
          backup.number(),
          backup.getTime());
      return new RestoreSource(
          backup.version(),
          // A new repository under the same URI repeats the numbers.
          "%x_%d_%d".formatted(backup.clusterId(), backup.version(), backup.timeMillis()),
          /* isLogical= */ false,
          BackupMigration.upgradeDefinitions(definitions),
          catalog.objects(),
          catalog.tables().stream().map(RepositoryRestore::formatLabel).toList(),
          new RestoreProgress(progressTable),
          resumedNumber.isPresent(),
          labels ->
              loadRows(
                  connection,
                  new RepositoryRequest.Restore(
                      location,
                      backup.number(),
                      selectTableIds(tables, Set.copyOf(labels)),
                      progressTable),
                  totalBytes));
    }
  }

  private static Set<Long> selectTableIds(List<BackupCatalog.Table> tables, Set<String> labels) {
    return tables.stream()
        .filter(table -> labels.contains(formatLabel(table)))
        .map(table -> table.descriptor().tableId())
        .collect(Collectors.toSet());
  }

  private static Instant parseTime(String text) {
    try {
      return TIME_FORMAT
          .withZone(ZoneId.systemDefault())
          .parse(text.strip().replaceFirst(" ", "T"), Instant::from);
    } catch (DateTimeParseException failure) {
      throw new IllegalArgumentException(
          "--to-time " + text + " is not an ISO 8601 time such as 2027-01-09T08:30:00Z", failure);
    }
  }

  private static Optional<Long> findInterruptedNumber(
      ConnectionOptions connection, String progressPrefix) throws SQLException {
    try (Client client = Client.connectWithFixedSettings(connection, 0)) {
      if (!client.isSuperuser()) {
        throw new SQLException(
            "permission denied: only a superuser may use a backup repository",
            SqlState.INSUFFICIENT_PRIVILEGE.getCode());
      }
      return client
          .queryRows(
              "SELECT tablename FROM pg_catalog.pg_tables WHERE schemaname = 'public' AND tablename ~ '^"
                  + progressPrefix
                  + "[0-9]{1,18}$'")
          .stream()
          .findFirst()
          .map(row -> Long.parseLong(row.getFirst().substring(progressPrefix.length())));
    }
  }

  private static String formatLabel(BackupCatalog.Table table) {
    return new TableLabel(table.descriptor().schema(), table.descriptor().name()).toString();
  }

  /** A damaged manifest thus fails the restore before it has created anything. */
  private static long measureBytes(
      Repository repository, BackupDescriptor backup, List<BackupCatalog.Table> tables) {
    Set<Long> storageIds =
        tables.stream()
            .flatMap(BackupCatalog.Table::streamStorage)
            .map(TableDescriptor::tableId)
            .collect(Collectors.toSet());
    return backup.shards().stream()
        .flatMap(shard -> repository.readManifest(shard.manifest()).entries().stream())
        .filter(entry -> storageIds.contains(entry.tableId()))
        .mapToLong(entry -> entry.segment().length())
        .sum();
  }

  private static List<String> loadRows(
      ConnectionOptions connection, RepositoryRequest request, long totalBytes)
      throws SQLException, IOException, InterruptedException {
    AtomicLong shownBytes = new AtomicLong();
    try (ProgressBar progress = new ProgressBar(totalBytes)) {
      return new RepositoryClient(connection)
          .runRequest(
              request, byteCount -> progress.addBytes(byteCount - shownBytes.getAndSet(byteCount)));
    }
  }
}
