package dev.convoy.history;

import dev.convoy.bench.client.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Sends an insert into {@code history_migrated}, alone or after a migration of that table. */
record LockedWrite(Connection connection, int writeId) {
  /** Returns the number of its traces that the transaction sees. Leaves the transaction open. */
  long migrateAndInsert() throws SQLException {
    WriteKind kind = WriteKind.fromWriteId(writeId);
    Sql.executeStatement(connection, "BEGIN");
    List<String> migration =
        switch (kind) {
          case TABLE_MIGRATION ->
              List.of(
                  "LOCK TABLE history_migrated",
                  "CREATE TABLE history_migrated_copy AS SELECT row_key, write_id FROM history_migrated",
                  "DROP TABLE history_migrated",
                  "ALTER TABLE history_migrated_copy RENAME TO history_migrated");
          case COLUMN_MIGRATION ->
              List.of(
                  "ALTER TABLE history_migrated ADD COLUMN copied_id integer",
                  "UPDATE history_migrated SET copied_id = write_id",
                  "ALTER TABLE history_migrated DROP COLUMN write_id",
                  "ALTER TABLE history_migrated RENAME COLUMN copied_id TO write_id");
          case CLIENT_MIGRATION -> lockAndReadRows();
          default -> List.of();
        };
    for (String sql : migration) {
      Sql.executeStatement(connection, sql);
    }
    Sql.executeStatement(
        connection,
        "INSERT INTO history_migrated (row_key, write_id) SELECT %d + part, %d FROM generate_series(1, %d) part"
            .formatted(WorkloadSql.createRowKey(writeId, 0), writeId, kind.getTraceCount()));
    return Sql.queryLong(
        connection, "SELECT count(*) FROM history_migrated WHERE write_id = " + writeId);
  }

  /** Returns statements that replace all rows by those read. Only the lock prevents a loss. */
  private List<String> lockAndReadRows() throws SQLException {
    Sql.executeStatement(connection, "LOCK TABLE history_migrated IN SHARE ROW EXCLUSIVE MODE");
    String rows =
        Sql.queryText(
            connection, "SELECT '(' || row_key || ',' || write_id || ')' FROM history_migrated");
    return rows.isEmpty()
        ? List.of()
        : List.of(
            "DELETE FROM history_migrated",
            "INSERT INTO history_migrated (row_key, write_id) VALUES "
                + rows.substring(0, rows.length() - 1).replace(';', ','));
  }
}
