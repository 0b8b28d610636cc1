package dev.convoy.history;

import java.util.List;

/** The tables, the read and the schema changes of {@link Suite#EXTENDED}. */
final class ExtendedSql {
  static final int UPSERT_GROUP_SIZE = 3;

  /** Small, so that concurrent upserts often insert the same new key. */
  private static final int WRITES_PER_UPSERT_GROUP = 16;

  private ExtendedSql() {}

  static List<String> createSetup() {
    String columnsWithoutKey =
        " (row_key bigint, write_id integer"
            + WorkloadSql.TIME_COLUMN
            + ") WITH (shard_key = 'row_key', sort_key = 'write_id')";
    return List.of(
        "CREATE TABLE history_batches" + columnsWithoutKey,
        "CREATE TABLE history_rewritten" + columnsWithoutKey,
        "CREATE TABLE history_upserts (register_id integer PRIMARY KEY, write_ids text"
            + WorkloadSql.TIME_COLUMN
            + ")",
        "CREATE MATERIALIZED VIEW history_traces (write_id, trace_count, write_ids) AS "
            + createRead(
                Suite.EXTENDED.getFirstWriteId(),
                Suite.EXTENDED.getFirstWriteId() + WorkloadSql.MAX_WRITE_COUNT - 1));
  }

  static int getFirstUpsertKey(int writeId) {
    return writeId / WRITES_PER_UPSERT_GROUP * UPSERT_GROUP_SIZE;
  }

  /** Returns statements that are valid in any order, and after an unknown outcome. */
  static List<String> listSchemaChanges() {
    return List.of(
        "ALTER TABLE history_batches ADD COLUMN IF NOT EXISTS added integer",
        "ALTER TABLE history_rewritten ADD COLUMN IF NOT EXISTS added float8 DEFAULT random()",
        "ALTER TABLE history_rewritten ALTER COLUMN write_id SET NOT NULL",
        "ALTER TABLE history_batches DROP COLUMN IF EXISTS added",
        "ALTER TABLE history_rewritten DROP COLUMN IF EXISTS added",
        "ALTER TABLE history_rewritten ALTER COLUMN write_id DROP NOT NULL");
  }

  /** Returns a query with the columns of {@link WorkloadSql#createRead}, and no invariant row. */
  static String createRead(int firstId, int lastId) {
    return """
        SELECT write_id, count(*), NULL FROM (SELECT write_id FROM history_batches UNION ALL SELECT write_id FROM history_rewritten) traces
          WHERE write_id BETWEEN %d AND %d GROUP BY write_id
        UNION ALL SELECT %d, 0, write_ids FROM history_upserts WHERE register_id BETWEEN %d AND %d"""
        .formatted(
            firstId,
            lastId,
            WorkloadSql.APPEND_ROW,
            getFirstUpsertKey(firstId),
            getFirstUpsertKey(lastId) + UPSERT_GROUP_SIZE - 1);
  }
}
