package dev.convoy.history;

import dev.convoy.bench.client.Sql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Sends one write of {@link Suite#EXTENDED}. Each method returns the number of traces that the
 * server reports for the write.
 */
record ExtendedWrite(Connection connection, int writeId) {
  /** Large enough to be replicated as encoded segments. */
  private static final int ROLLED_BACK_ROW_COUNT = 3000;

  private int getTraceCount() {
    return WriteKind.fromWriteId(writeId).getTraceCount();
  }

  private long getRowKey(int part) {
    return WorkloadSql.createRowKey(writeId, part);
  }

  private PreparedStatement prepareStatement(String sql, Object... parameters) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
    return statement;
  }

  /** After a change of the table's columns, the driver prepares and sends this statement again. */
  long insertReturning() throws SQLException {
    try (PreparedStatement statement =
            prepareStatement(
                "INSERT INTO history_batches (row_key, write_id) SELECT ? + part, ? FROM generate_series(1, ?) part RETURNING *",
                getRowKey(0),
                writeId,
                getTraceCount());
        ResultSet rows = statement.executeQuery()) {
      long rowCount = 0;
      while (rows.next()) {
        rowCount += rows.getInt("write_id") == writeId ? 1 : 0;
      }
      return rowCount;
    }
  }

  /** The driver sends so short a batch with one Sync, which makes it one transaction. */
  long insertBatch() throws SQLException {
    try (PreparedStatement statement =
        prepareStatement(
            "INSERT INTO history_batches (write_id, row_key) VALUES (?, ?)", writeId)) {
      for (int part = 0; part < getTraceCount(); part++) {
        statement.setLong(2, getRowKey(part));
        statement.addBatch();
      }
      return IntStream.of(statement.executeBatch()).sum();
    }
  }

  /** Inserts three rows, moves one to another shard key, deletes one and counts, with one Sync. */
  long sendPipeline() throws SQLException {
    try (PreparedStatement statement =
        prepareStatement(
            "INSERT INTO history_batches (write_id, row_key) VALUES (?, ?);".repeat(3)
                + "UPDATE history_batches SET row_key = row_key + 10 WHERE write_id = ? AND row_key = ?;"
                + "DELETE FROM history_batches WHERE write_id = ? AND row_key = ?;"
                + "SELECT count(*) FROM history_batches WHERE write_id = ? AND row_key >= ?")) {
      int[] parts = {0, 1, 2, 0, 1, 2};
      for (int index = 0; index < parts.length; index++) {
        statement.setInt(2 * index + 1, writeId);
        statement.setLong(2 * index + 2, getRowKey(parts[index]));
      }
      statement.execute();
      for (int index = 1; index < parts.length; index++) {
        statement.getMoreResults();
      }
      ResultSet count = statement.getResultSet();
      count.next();
      return count.getLong(1);
    }
  }

  long upsertRegisters(RandomGenerator random) throws SQLException {
    int firstKey = ExtendedSql.getFirstUpsertKey(writeId);
    int offset = random.nextInt(ExtendedSql.UPSERT_GROUP_SIZE);
    try (PreparedStatement statement =
        prepareStatement(
            "INSERT INTO history_upserts AS stored (register_id, write_ids) VALUES (?, ?), (?, ?)"
                + " ON CONFLICT (register_id) DO UPDATE SET write_ids = stored.write_ids || excluded.write_ids",
            firstKey + offset,
            " " + writeId,
            firstKey + (offset + 1) % ExtendedSql.UPSERT_GROUP_SIZE,
            " " + writeId)) {
      return statement.executeUpdate();
    }
  }

  /** Leaves its transaction open. */
  long copyAroundSavepoint() throws SQLException {
    Sql.executeStatement(connection, "BEGIN");
    copyRows(getTraceCount() / 2);
    Sql.executeStatement(connection, "SAVEPOINT attempt");
    Sql.executeStatement(connection, "DELETE FROM history_batches WHERE write_id = " + writeId);
    copyRows(ROLLED_BACK_ROW_COUNT);
    Sql.executeStatement(connection, "ROLLBACK TO attempt");
    copyRows(getTraceCount() / 2);
    return countOwnRows("history_batches");
  }

  private void copyRows(int rowCount) throws SQLException {
    WorkloadClient.copyText(
        connection,
        "COPY history_batches (row_key, write_id) FROM STDIN",
        IntStream.range(0, rowCount)
            .mapToObj(part -> getRowKey(part) + "\t" + writeId + "\n")
            .collect(Collectors.joining()));
  }

  /** Leaves its transaction open. A rewrite may commit between any two of its statements. */
  long insertBesideRewrite() throws SQLException {
    String insert =
        "INSERT INTO history_rewritten (row_key, write_id) SELECT %d + part, %d FROM generate_series(1, %d) part"
            .formatted(getRowKey(0), writeId, getTraceCount() / 2);
    Sql.executeStatement(connection, "BEGIN");
    Sql.executeStatement(connection, insert);
    Sql.executeStatement(connection, insert);
    return countOwnRows("history_rewritten");
  }

  private long countOwnRows(String table) throws SQLException {
    return Sql.queryLong(
        connection, "SELECT count(*) FROM " + table + " WHERE write_id = " + writeId);
  }
}
