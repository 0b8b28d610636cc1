package dev.convoy.bench.freight;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.bench.client.Sql;
import java.io.IOException;
import java.sql.SQLException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;

/**
 * The history of the transactions in a {@link ChangeLedger}. The reference gets the <em>row
 * versions</em> of each changed key, from its loaded row on, with the range of snapshots that see
 * each. So a move to another snapshot writes nothing.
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
    loadRowVersions(reference);
    for (FactTable table : FactTable.values()) {
      executeStatement(
          reference,
          table,
          "DELETE FROM {table} WHERE {id} IN (SELECT {id} FROM {table}_versions WHERE version = 0); ALTER TABLE {table} RENAME TO {table}_unchanged");
    }
    return answer -> {
      for (FactTable table : FactTable.values()) {
        executeStatement(
            reference,
            table,
            "CREATE OR REPLACE VIEW {table} AS FROM {table}_unchanged UNION ALL "
                + createVisibleRowsSql(table, answer.snapshotVersion()));
      }
    };
  }

  private static void executeStatement(Reference reference, FactTable table, String template)
      throws SQLException {
    Sql.executeStatement(
        reference.getConnection(),
        template
            .replace("{table}", table.getName())
            .replace("{id}", table.getColumns().getFirst().name()));
  }

  /** Returns the checksum at {@code version} of the rows that any transaction changes. */
  static Checksum computeChecksum(Reference reference, FactTable table, long version)
      throws SQLException {
    return Checksum.compute(
        reference.getConnection(), table.getColumns(), createVisibleRowsSql(table, version));
  }

  private static String createVisibleRowsSql(FactTable table, long version) {
    return "(SELECT %s FROM %s_versions WHERE version <= %d AND end_version > %<d)"
        .formatted(FactColumn.joinNames(table.getColumns(), "#", ", "), table.getName(), version);
  }

  void loadRowVersions(Reference reference)
      throws SQLException, ExecutionException, InterruptedException {
    for (FactTable table : FactTable.values()) {
      executeStatement(
          reference,
          table,
          "CREATE TABLE {table}_changes AS SELECT *, false AS is_deleted, 0::bigint AS version FROM {table} LIMIT 0");
    }
    KeySet loadedKeys = new KeySet();
    Reference.runLoadTasks(
        "files of changes loaded into the reference",
        ledger.listCommitted().stream()
            .gather(Gatherers.windowFixed(TRANSACTIONS_PER_FILE))
            .<Callable<?>>map(entries -> () -> loadEntries(reference, entries, loadedKeys))
            .toList());
    // Ids ascend with the days, so the window's order lets a query skip the versions of other days.
    for (FactTable table : FactTable.values()) {
      executeStatement(
          reference,
          table,
          """
          CREATE TABLE {table}_versions AS
          SELECT *, CASE WHEN lead({id}) OVER by_id = {id} THEN lead(version) OVER by_id ELSE %d END AS end_version
          FROM {table}_changes WINDOW by_id AS (ORDER BY {id}, version) QUALIFY NOT is_deleted;
          DROP TABLE {table}_changes
          """
              .formatted(Long.MAX_VALUE));
    }
  }

  private long loadEntries(Reference reference, List<ChangeLedger.Entry> entries, KeySet loadedKeys)
      throws SQLException, IOException {
    Map<FactTable, StringBuilder> files = new EnumMap<>(FactTable.class);
    for (ChangeLedger.Entry entry : entries) {
      for (RowChange change :
          new ChangeGenerator(data, entry.intent().part()).createChanges(entry.intent())) {
        StringBuilder csv = files.computeIfAbsent(change.table(), _ -> new StringBuilder());
        csv.append(change.formatCsv()).append(',').append(entry.version()).append('\n');
        if (!change.loadedFields().isEmpty() && loadedKeys.addKey(change)) {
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

  /** A sparse bitmap of the ids of both tables. Thread-safe. */
  private static final class KeySet {
    private static final int TABLE_COUNT = FactTable.values().length;

    private final Map<Long, AtomicLong> words = new ConcurrentHashMap<>();

    /** Returns whether the key of {@code change} was absent. */
    boolean addKey(RowChange change) {
      long index =
          Long.parseLong(change.fields().getFirst()) * TABLE_COUNT + change.table().ordinal();
      long mask = 1L << index;
      return (words
                  .computeIfAbsent(index / Long.SIZE, _ -> new AtomicLong())
                  .getAndUpdate(word -> word | mask)
              & mask)
          == 0;
    }
  }
}
