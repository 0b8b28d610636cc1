package dev.convoy.history;

import dev.convoy.bench.client.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.random.RandomGenerator;

/** The tables, writes and read of {@link Suite#CONSTRAINED}. */
record ConstrainedWrite(Connection connection, int writeId, RandomGenerator random) {
  /** No constraint hides a repeated value of history_numbers. */
  static final List<String> SETUP =
      List.of(
          "CREATE TABLE history_codes (id serial PRIMARY KEY, code text UNIQUE, write_ids text)",
          "CREATE TABLE history_claims (id serial PRIMARY KEY, slot integer UNIQUE)",
          "CREATE TABLE history_numbers (number bigint GENERATED ALWAYS AS IDENTITY, write_id integer CHECK (write_id >= 0))");

  private static final int WRITES_PER_CODE = 12;
  private static final int SLOT_COUNT = 6;

  /** Returns a query with the columns of {@link WorkloadSql#createRead}. */
  static String createRead(int firstId, int lastId) {
    return """
        SELECT %1$d, 0, write_ids FROM history_codes
        UNION ALL SELECT write_id, count(*), NULL FROM history_numbers WHERE write_id BETWEEN %3$d AND %4$d GROUP BY write_id
        UNION ALL SELECT %2$d, count(*) - count(DISTINCT number), 'the number of repeated sequence values' FROM history_numbers
        UNION ALL SELECT %2$d, count(code) - count(DISTINCT code), 'the number of duplicate keys'
          FROM (SELECT code FROM history_codes UNION ALL SELECT slot::text FROM history_claims) codes
        UNION ALL SELECT %2$d, count(slot) - (SELECT count(*) FROM convoy_index.history_claims_slot_key),
          'the number of keys that the unique index lacks' FROM history_claims"""
        .formatted(WorkloadSql.APPEND_ROW, WorkloadSql.INVARIANT_ROW, firstId, lastId);
  }

  /** Returns the reported row count. */
  long upsertCodes() throws SQLException {
    return Sql.executeStatement(
        connection,
        "INSERT INTO history_codes AS stored (code, write_ids) VALUES ('a%1$d', ' %2$d'), ('b%1$d', ' %2$d') ON CONFLICT (code) DO UPDATE SET write_ids = stored.write_ids || excluded.write_ids"
            .formatted(writeId / WRITES_PER_CODE, writeId));
  }

  /** Returns the reported count of numbered rows. Leaves its transaction open. */
  long claimSlot() throws SQLException {
    String sql =
        switch (random.nextInt(4)) {
          case 0 -> "INSERT INTO history_claims (slot) VALUES (%d), (nullif(%d, 0))";
          case 1 -> "INSERT INTO history_claims (slot) VALUES (%d), (%d) ON CONFLICT DO NOTHING";
          case 2 -> "UPDATE history_claims SET slot = %d WHERE slot = %d";
          default -> "DELETE FROM history_claims WHERE slot IN (%d, %d)";
        };
    Sql.executeStatement(connection, "BEGIN; SAVEPOINT before_claim");
    try {
      Sql.executeStatement(
          connection, sql.formatted(random.nextInt(SLOT_COUNT), random.nextInt(SLOT_COUNT)));
    } catch (SQLException failure) {
      if (!"23505".equals(failure.getSQLState()) || sql.endsWith("DO NOTHING")) {
        throw failure;
      }
      Sql.executeStatement(connection, "ROLLBACK TO before_claim");
    }
    return Sql.executeStatement(
        connection,
        "INSERT INTO history_numbers (write_id) SELECT %d FROM generate_series(1, %d)"
            .formatted(writeId, WriteKind.UNIQUE_CLAIM.getTraceCount()));
  }
}
