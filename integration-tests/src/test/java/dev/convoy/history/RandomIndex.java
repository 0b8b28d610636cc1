package dev.convoy.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** An index on a table of the workload. The first of {@code columnNames} is its key. */
record RandomIndex(String name, String table, List<String> columnNames, String predicate) {
  /** Each table, followed by its columns, of which the first is an integer. */
  private static final List<List<String>> TABLES =
      List.of(
          List.of("history_accounts", "balance", "account_id"),
          List.of("history_entries", "write_id", "row_key", "account_id", "amount"),
          List.of("history_counters", "update_count", "row_key", "write_id"),
          List.of("history_tokens", "row_key", "write_id"),
          List.of("history_registers", "register_id", "write_ids"));

  static RandomIndex drawIndex(String name, RandomGenerator random) {
    List<String> table = TABLES.get(random.nextInt(TABLES.size()));
    List<String> columnNames = new ArrayList<>(table.subList(1, table.size()));
    Collections.shuffle(columnNames, random);
    String predicate =
        random.nextInt(3) == 0 ? " WHERE abs(" + table.get(1) + ") % 2 = " + random.nextInt(2) : "";
    return new RandomIndex(name, table.getFirst(), columnNames, predicate);
  }

  String formatCreate() {
    return "CREATE INDEX %s ON %s (%s)%s"
        .formatted(name, table, String.join(", ", columnNames), predicate);
  }

  String formatDrop() {
    return "DROP INDEX IF EXISTS " + name;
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
}
