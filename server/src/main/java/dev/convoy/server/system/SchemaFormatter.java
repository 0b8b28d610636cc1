package dev.convoy.server.system;

import java.util.ArrayList;
import java.util.stream.Collectors;
import dev.convoy.plan.catalog.ColumnDescriptor;
import java.util.List;
import dev.convoy.plan.catalog.TableDescriptor;
import java.util.function.UnaryOperator;

/** Formats names, literals and schema objects as SQL. */
public final class SchemaFormatter {
  private SchemaFormatter() {}

  public static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String quoteLiteral(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  static String formatCreateTable(TableDescriptor table) {
    List<String> elements = new ArrayList<>();
    for (ColumnDescriptor column : table.columns()) {
      elements.add(quoteName(column.name()) + " " + column.type() + (column.isNullable() ? "" : " NOT NULL")
          + (column.defaultSql() == null ? "" : " DEFAULT " + column.defaultSql()));
    }
    if (!table.primaryKey().isEmpty()) {
      elements.add("PRIMARY KEY (" + joinColumnNames(table, table.primaryKey(), SchemaFormatter::quoteName) + ")");
    }
    String options = table.shardKey() < 0
        ? "distribution = 'replicated'"
        : "shard_key = " + quoteLiteral(joinColumnNames(table, List.of(table.shardKey()), SchemaFormatter::quoteName));
    if (!table.sortKey().isEmpty()) {
      options += ", sort_key = " + quoteLiteral(joinColumnNames(table, table.sortKey(), SchemaFormatter::quoteName));
    }
    return "CREATE TABLE %s (%s) WITH (%s)".formatted(quoteName(table.name()), String.join(", ", elements), options);
  }

  static String joinColumnNames(TableDescriptor table, List<Integer> ordinals, UnaryOperator<String> quoter) {
    return ordinals.stream().map(ordinal -> quoter.apply(table.columns().get(ordinal).name())).collect(Collectors.joining(", "));
  }
}
