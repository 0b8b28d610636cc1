package dev.convoy.bench.freight;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.bench.client.Sql;
import java.io.IOException;
import java.sql.SQLException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;

/**
 * The history of the transactions in a {@link ChangeLedger}. The reference gets a table of changes
 * for each {@link FactTable}, which also has the loaded row of each changed key, at version 0.
 */
record ChangeHistory(DataSet data, ChangeLedger ledger) implements WriteHistory {
  private static final int TRANSACTIONS_PER_FILE = 1000;

  @Override
  public boolean canCheck(Event.Answer answer) {
    return ledger.isStateKnown(answer.snapshotVersion());
  }

  @Override
  public Replay startReplay(Reference reference)
      throws SQLException, ExecutionException, InterruptedException {
    loadChanges(reference);
    AtomicLong nextVersion = new AtomicLong(1);
    return answer -> {
      long minVersion = nextVersion.getAndSet(answer.snapshotVersion() + 1);
      for (FactTable table : FactTable.values()) {
        Sql.executeStatement(
            reference.getConnection(),
            """
            DELETE FROM %1$s WHERE %2$s IN (SELECT %2$s FROM %1$s_changes WHERE version BETWEEN %3$d AND %4$d);
            INSERT INTO %1$s SELECT * FROM %5$s
            """
                .formatted(
                    table.getName(),
                    table.getColumns().getFirst().name(),
                    minVersion,
                    answer.snapshotVersion(),
                    createLatestRowsSql(table, minVersion, answer.snapshotVersion())));
      }
    };
  }

  /** Returns the checksum at {@code version} of the rows that any transaction changes. */
  static Checksum computeChecksum(Reference reference, FactTable table, long version)
      throws SQLException {
    return Checksum.compute(
        reference.getConnection(), table.getColumns(), createLatestRowsSql(table, 0, version));
  }

  private static String createLatestRowsSql(FactTable table, long minVersion, long maxVersion) {
    return """
        (SELECT %s FROM %s_changes WHERE version BETWEEN %d AND %d
         QUALIFY row_number() OVER (PARTITION BY %s ORDER BY version DESC) = 1 AND NOT is_deleted)
        """
        .formatted(
            FactColumn.joinNames(table.getColumns(), "#", ", "),
            table.getName(),
            minVersion,
            maxVersion,
            table.getColumns().getFirst().name());
  }

  void loadChanges(Reference reference)
      throws SQLException, ExecutionException, InterruptedException {
    for (FactTable table : FactTable.values()) {
      Sql.executeStatement(
          reference.getConnection(),
          "CREATE TABLE %1$s_changes AS SELECT *, false AS is_deleted, 0::bigint AS version FROM %1$s LIMIT 0"
              .formatted(table.getName()));
    }
    Reference.runLoadTasks(
        ledger.listCommitted().stream()
            .gather(Gatherers.windowFixed(TRANSACTIONS_PER_FILE))
            .<Callable<?>>map(entries -> () -> loadEntries(reference, entries))
            .toList());
  }

  private long loadEntries(Reference reference, List<ChangeLedger.Entry> entries)
      throws SQLException, IOException {
    Map<FactTable, StringBuilder> files = new EnumMap<>(FactTable.class);
    for (ChangeLedger.Entry entry : entries) {
      for (RowChange change :
          new ChangeGenerator(data, entry.intent().part()).createChanges(entry.intent())) {
        StringBuilder csv = files.computeIfAbsent(change.table(), _ -> new StringBuilder());
        csv.append(change.formatCsv()).append(',').append(entry.version()).append('\n');
        if (!change.loadedFields().isEmpty()) {
          csv.append(String.join(",", change.loadedFields())).append(",false,0\n");
        }
      }
    }
    long rowCount = 0;
    for (Map.Entry<FactTable, StringBuilder> file : files.entrySet()) {
      rowCount +=
          reference.loadCsv(
              file.getKey().getName() + "_changes",
              output -> output.write(file.getValue().toString().getBytes(UTF_8)));
    }
    return rowCount;
  }
}
