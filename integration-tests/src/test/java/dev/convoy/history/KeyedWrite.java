package dev.convoy.history;

import dev.convoy.bench.client.Sql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Sends one write of {@link Suite#KEYED}, which changes the rows with {@code rowKeys}. */
record KeyedWrite(Connection connection, int writeId, List<Long> rowKeys) {
  /**
   * Key changes and reinsertions each have this many groups to themselves. Under READ COMMITTED, a
   * concurrent write of another kind may miss their rows.
   */
  private static final int RESERVED_GROUP_COUNT = 16;

  private static final String UPSERT =
      "INSERT INTO history_stream AS stored (row_key, write_ids) VALUES %s ON CONFLICT (row_key) DO UPDATE"
          + " SET revision = stored.revision + 1, write_ids = stored.write_ids || excluded.write_ids";

  static KeyedWrite drawWrite(Connection connection, int writeId, RandomGenerator random) {
    WriteKind kind = WriteKind.fromWriteId(writeId);
    long firstGroupId =
        switch (kind) {
          case KEY_CHANGE_BATCH -> random.nextInt(RESERVED_GROUP_COUNT);
          case REINSERT_BATCH -> random.nextInt(RESERVED_GROUP_COUNT, 2 * RESERVED_GROUP_COUNT);
          default ->
              random.nextInt(2 * RESERVED_GROUP_COUNT, KeyedSql.GROUP_COUNT - kind.getTraceCount());
        };
    return new KeyedWrite(
        connection,
        writeId,
        LongStream.rangeClosed(
                firstGroupId * KeyedSql.GROUP_ROW_COUNT + 1,
                (firstGroupId + kind.getTraceCount()) * KeyedSql.GROUP_ROW_COUNT)
            .boxed()
            .toList());
  }

  /** Returns the number of rows that the server reports as changed. Leaves its transaction open. */
  long changeRows() throws SQLException {
    WriteKind kind = WriteKind.fromWriteId(writeId);
    String suffix = " " + writeId;
    String assignments = "revision = revision + 1, write_ids = write_ids || ";
    Sql.executeStatement(
        connection,
        kind == WriteKind.REINSERT_BATCH ? "BEGIN ISOLATION LEVEL REPEATABLE READ" : "BEGIN");
    return switch (kind) {
      case UPSERT_BATCH ->
          executeForEachKey(UPSERT.formatted("(?, ?)"), key -> List.of(key, suffix));
      case UPDATE_BATCH ->
          executeForEachKey(
              "UPDATE history_stream SET " + assignments + "? WHERE row_key = ?",
              key -> List.of(suffix, key));
      case KEY_CHANGE_BATCH ->
          executeForEachKey(
              "UPDATE history_stream SET row_key = -row_key, "
                  + assignments
                  + "? WHERE row_key IN (?, ?)",
              key -> List.of(suffix, key, -key));
      case REPEATED_KEY_BATCH ->
          executeBatch(
                  "INSERT INTO history_stream AS stored (row_key, write_ids) VALUES (?, ?) ON CONFLICT (row_key) DO UPDATE SET revision = stored.revision + ?, write_ids = stored.write_ids || excluded.write_ids",
                  rowKeys.stream()
                      .<List<Object>>flatMap(
                          key ->
                              Stream.of(
                                  List.of(key, " ", 1), List.of(key, Integer.toString(writeId), 0)))
                      .toList())
              / 2;
      case STAGED_MERGE -> {
        Sql.executeStatement(
            connection, "CREATE TEMPORARY TABLE staged (changed_key bigint) ON COMMIT DROP");
        WorkloadClient.copyText(
            connection, "COPY staged FROM STDIN", formatKeys("%d").replace(", ", "\n"));
        yield executeUpdate(
            "MERGE INTO history_stream USING staged ON row_key = changed_key WHEN MATCHED THEN UPDATE SET %s'%s'"
                .formatted(assignments, suffix));
      }
      case REINSERT_BATCH -> reinsertRows(suffix);
      case UPDATE_STATEMENTS ->
          updateEachRow(
              "UPDATE history_stream SET %s'%s' WHERE row_key = ".formatted(assignments, suffix));
      case UPSERT_VALUES -> executeUpdate(UPSERT.formatted(formatKeys("(%d, '" + suffix + "')")));
      case UPDATE_FROM ->
          executeUpdate(
              "UPDATE history_stream SET %s'%s' FROM unnest(ARRAY[%s]) changed_key WHERE row_key = changed_key"
                  .formatted(assignments, suffix, formatKeys("%d")));
      case MERGE ->
          executeUpdate(
              "MERGE INTO history_stream USING (VALUES %s) changes (changed_key) ON row_key = changed_key WHEN MATCHED THEN UPDATE SET %s'%s'"
                  .formatted(formatKeys("(%d)"), assignments, suffix));
      default -> throw new IllegalArgumentException(kind + " is not a keyed write");
    };
  }

  /** Deletes the rows in one batch, and inserts them again in another. */
  private long reinsertRows(String suffix) throws SQLException {
    List<List<Object>> newRows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT row_key, group_id, revision + 1, write_ids FROM history_stream WHERE row_key IN (%s)"
                    .formatted(formatKeys("%d")))) {
      while (rows.next()) {
        newRows.add(
            List.of(rows.getLong(1), rows.getInt(2), rows.getInt(3), rows.getString(4) + suffix));
      }
    }
    // The first row goes by its unique time, which makes a range delete.
    String firstTime =
        Sql.queryText(
                connection,
                "SELECT event_time FROM history_stream WHERE row_key = " + rowKeys.getFirst())
            .replace(";", "");
    return Math.min(
        executeUpdate("DELETE FROM history_stream WHERE event_time = '" + firstTime + "'")
            + executeForEachKey("DELETE FROM history_stream WHERE row_key = ?", List::of),
        executeBatch("INSERT INTO history_stream VALUES (?, ?, ?, ?)", newRows));
  }

  /** Also updates the first row a second time, and rolls that back. */
  private long updateEachRow(String sqlBeforeKey) throws SQLException {
    long rowCount = 0;
    for (long rowKey : rowKeys) {
      rowCount += executeUpdate(sqlBeforeKey + rowKey);
    }
    Sql.executeStatement(
        connection,
        "SAVEPOINT updated; " + sqlBeforeKey + rowKeys.getFirst() + "; ROLLBACK TO updated");
    return rowCount;
  }

  private String formatKeys(String format) {
    return rowKeys.stream().map(format::formatted).collect(Collectors.joining(", "));
  }

  private long executeUpdate(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.executeUpdate(sql);
    }
  }

  private long executeForEachKey(String sql, Function<Long, List<Object>> createParameters)
      throws SQLException {
    return executeBatch(sql, rowKeys.stream().map(createParameters).toList());
  }

  private long executeBatch(String sql, List<List<Object>> parameterLists) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (List<Object> parameters : parameterLists) {
        for (int index = 0; index < parameters.size(); index++) {
          statement.setObject(index + 1, parameters.get(index));
        }
        statement.addBatch();
      }
      return IntStream.of(statement.executeBatch()).sum();
    }
  }
}
