package dev.convoy.cli.transfer.backup;

import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.server.system.SchemaFormatter;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides a table into ranges of about {@code partRowCount} rows, by an integer, date or timestamp
 * column. It prefers the sort key, so that a range reads only its own segments. Each call has its
 * schema, since the overload of any role could otherwise run as a superuser.
 */
record TableSplitter(Client client, long partRowCount) {
  private static final int INTEGER_BUCKET_COUNT = 100_000;

  /** Returns conditions of which each row of {@code table} satisfies exactly one. */
  List<String> splitTable(String table) throws SQLException {
    String relation = TableLabel.qualifyName(table);
    List<List<String>> columns =
        client.countRows(relation) <= partRowCount
            ? List.of()
            : client.queryRows(formatColumnQuery(table));
    if (columns.isEmpty()) {
      return List.of("true");
    }
    String column = SchemaFormatter.quoteName(columns.getFirst().getFirst());
    String bucket =
        switch (columns.getFirst().getLast()) {
          case "date" -> column;
          case "integer", "bigint" ->
              "%1$s / (SELECT pg_catalog.max(%1$s) / %3$d - pg_catalog.min(%1$s) / %3$d + 1 FROM %2$s)"
                  .formatted(column, relation, INTEGER_BUCKET_COUNT);
          default -> "pg_catalog.date_trunc('day', " + column + ")";
        };
    List<String> conditions = new ArrayList<>();
    String lowerBound = "true";
    long rowCount = 0;
    for (List<String> group :
        client.queryRows(
            "SELECT pg_catalog.min(value)::text, pg_catalog.count(*) FROM (SELECT %1$s AS value, %3$s AS bucket FROM %2$s WHERE %1$s IS NOT NULL) t GROUP BY bucket ORDER BY pg_catalog.min(value)"
                .formatted(column, relation, bucket))) {
      long groupRowCount = Long.parseLong(group.getLast());
      if (rowCount > 0 && rowCount + groupRowCount / 2 > partRowCount) {
        String bound = SchemaFormatter.quoteLiteral(group.getFirst());
        conditions.add(lowerBound + " AND " + column + " < " + bound);
        lowerBound = column + " >= " + bound;
        rowCount = 0;
      }
      rowCount += groupRowCount;
    }
    conditions.add(lowerBound + " OR " + column + " IS NULL");
    return conditions;
  }

  /** Returns a query for the name and type of the column to split by. */
  private static String formatColumnQuery(String table) {
    return """
      SELECT a.attname, pg_catalog.format_type(a.atttypid, NULL) FROM pg_catalog.pg_class c JOIN pg_catalog.pg_attribute a ON a.attrelid = c.oid
        JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
      WHERE %s AND c.relkind IN ('r', 'm') AND pg_catalog.format_type(a.atttypid, NULL) ~ '^(integer|bigint|date|timestamp[a-z ]*)$'
      ORDER BY pg_catalog.strpos(pg_catalog.array_to_string(c.reloptions, ',') || ',', 'sort_key=' || a.attname || ',') = 0,
        pg_catalog.format_type(a.atttypid, NULL) LIKE '%%int%%', NOT a.attnotnull, a.attnum
      LIMIT 1"""
        .formatted(TableLabel.formatCondition("n.nspname", "c.relname", table));
  }
}
