package dev.convoy.history;

import java.util.List;

/**
 * The tables, the indexes and the read of {@link Suite#KEYED}. A write appends its id to all rows
 * of some <em>groups</em>, and each group is one trace. The rows of a group lie on all shards and
 * on many days.
 */
final class KeyedSql {
  static final int GROUP_COUNT = 1024;
  static final int GROUP_ROW_COUNT = 16;

  /** Every write changes the key of the first, and moves its rows into or out of the second. */
  static final List<RandomIndex> INDEXES =
      List.of(
          new RandomIndex(
              "history_index_revision",
              "history_stream",
              List.of("revision", "event_time", "row_key", "write_ids"),
              ""),
          new RandomIndex(
              "history_index_even",
              "history_stream",
              List.of("group_id", "row_key", "event_time"),
              " WHERE revision % 2 = 0"),
          // Only a key change affects these entries.
          new RandomIndex(
              "history_index_group",
              "history_stream",
              List.of("group_id", "event_time", "row_key"),
              ""));

  private KeyedSql() {}

  static List<String> createSetup() {
    return List.of(
        "CREATE TABLE history_stream (row_key bigint PRIMARY KEY, group_id integer, revision integer DEFAULT 0, write_ids text,"
            + " event_time timestamp DEFAULT timestamp '2026-01-01' + random() * interval '45 days') WITH (sort_key = 'event_time')",
        "CREATE TABLE history_migrated (row_key bigint, write_id integer)",
        "INSERT INTO history_stream SELECT id + 1, id / %d, 0, '' FROM generate_series(0, %d) id"
            .formatted(GROUP_ROW_COUNT, GROUP_COUNT * GROUP_ROW_COUNT - 1));
  }

  /** Returns a query with the columns of {@link WorkloadSql#createRead}. */
  static String createRead(int firstId, int lastId) {
    return """
        SELECT %1$d, 0, write_ids FROM history_stream GROUP BY group_id, write_ids
        UNION ALL SELECT write_id, count(*), NULL FROM history_migrated WHERE write_id BETWEEN %5$d AND %6$d GROUP BY write_id
        UNION ALL SELECT %2$d, count(*), 'the number of partly changed groups'
          FROM (SELECT FROM history_stream GROUP BY group_id, revision, write_ids, row_key > 0 HAVING count(*) <> %3$d) parts
        UNION ALL SELECT %2$d, count(*) - %4$d, 'the change in the number of rows' FROM history_stream
        UNION ALL SELECT %2$d, count(DISTINCT abs(row_key)) - %4$d, 'the change in the number of keys' FROM history_stream"""
        .formatted(
            WorkloadSql.APPEND_ROW,
            WorkloadSql.INVARIANT_ROW,
            GROUP_ROW_COUNT,
            GROUP_COUNT * GROUP_ROW_COUNT,
            firstId,
            lastId);
  }
}
