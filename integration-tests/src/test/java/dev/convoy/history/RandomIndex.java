package dev.convoy.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * An index on a table of the workload. The first of {@code columnNames} is its key. It may include
 * a column of its own name, which is added and dropped with it.
 */
record RandomIndex(String name, String table, List<String> columnNames, String predicate) {
  private static final String TIME_COLUMN = "event_time";

  /** Each table, followed by its columns, of which the first is an integer. */
  private static final List<List<String>> TABLES =
      List.of(
          List.of("history_accounts", "balance", "account_id"),
          List.of("history_entries", "write_id", "row_key", "account_id", "amount"),
          List.of("history_counters", "update_count", "row_key", "write_id"),
          List.of("history_tokens", "row_key", "write_id"),
          List.of("history_registers", "register_id", "write_ids"));

  private static final List<List<String>> EXTENDED_TABLES =
      List.of(
          List.of("history_batches", "row_key", "write_id"),
          List.of("history_upserts", "register_id", "write_ids"));

  private static final List<List<String>> KEYED_TABLES =
      List.of(List.of("history_stream", "revision", "row_key", "group_id"));

  private static final List<String> PREDICATES =
      List.of(
          "abs(%s) %% 2 = 0", "abs(%s) %% 2 = 1", "%s %% 2 = 0", "%s >= 0", "%s > 0", "%s <> 1");

  static RandomIndex drawIndex(String name, Suite suite, RandomGenerator random) {
    List<List<String>> tables =
        switch (suite) {
          case BASIC, CONSTRAINED -> TABLES;
          case EXTENDED -> EXTENDED_TABLES;
          case KEYED -> KEYED_TABLES;
        };
    List<String> table = tables.get(random.nextInt(tables.size()));
    List<String> columnNames = new ArrayList<>(table.subList(1, table.size()));
    if (random.nextInt(3) == 0) {
      columnNames.add(name);
    }
    Collections.shuffle(columnNames, random);
    if (random.nextBoolean()) {
      columnNames.add(1, TIME_COLUMN);
    }
    String predicate =
        random.nextBoolean()
            ? " WHERE " + PREDICATES.get(random.nextInt(PREDICATES.size())).formatted(table.get(1))
            : "";
    return new RandomIndex(name, table.getFirst(), columnNames, predicate);
  }

  List<String> formatCreate() {
    String create =
        "CREATE INDEX %s ON %s (%s)%s"
            .formatted(name, table, String.join(", ", columnNames), predicate);
    return columnNames.contains(name)
        ? List.of("ALTER TABLE %s ADD COLUMN %s integer DEFAULT 7".formatted(table, name), create)
        : List.of(create);
  }

  List<String> formatDrop() {
    return List.of(
        columnNames.contains(name)
            ? "ALTER TABLE %s DROP COLUMN IF EXISTS %s".formatted(table, name)
            : "DROP INDEX IF EXISTS " + name);
  }

  /**
   * Returns a query for the number of rows that the table and the index do not have equally often.
   */
  String formatComparison() {
    return """
        SELECT count(*) FROM (SELECT FROM (SELECT %1$s, 1 AS sign FROM %2$s%3$s UNION ALL SELECT *, -1 FROM convoy_index.%4$s) signed
          GROUP BY %1$s HAVING sum(sign) <> 0) differences"""
        .formatted(String.join(", ", columnNames), table, predicate, name);
  }

  /**
   * Returns a query that groups by the key. A plan on the index answers it wrongly if a row is on
   * another shard than the plan assumes, or if a stored summary is stale.
   */
  String formatGroupingQuery() {
    return "SELECT count(*), sum(row_count * row_count) FROM (SELECT count(*) AS row_count FROM %s%s GROUP BY %s) groups"
        .formatted(table, predicate, columnNames.getFirst());
  }
}
