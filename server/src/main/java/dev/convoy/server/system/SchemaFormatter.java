package dev.convoy.server.system;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Formats schema objects as SQL. */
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
      elements.add(
          quoteName(column.name())
              + " "
              + column.type()
              + (column.isNullable() ? "" : " NOT NULL")
              + (column.defaultSql() == null ? "" : " DEFAULT " + column.defaultSql()));
    }
    if (!table.primaryKey().isEmpty()) {
      elements.add("PRIMARY KEY (" + joinColumnNames(table, table.primaryKey()) + ")");
    }
    String options =
        getOptions(table).entrySet().stream()
            .map(option -> option.getKey() + " = " + quoteLiteral(option.getValue()))
            .collect(Collectors.joining(", "));
    return "CREATE TABLE %s (%s) WITH (%s)"
        .formatted(quoteName(table.name()), String.join(", ", elements), options);
  }

  static String formatCreateIndex(TableDescriptor table, IndexDescriptor index) {
    List<Integer> ordinals = index.tableOrdinals();
    int keyCount = index.keyColumnCount();
    return "CREATE INDEX %s ON %s.%s USING btree (%s)"
            .formatted(
                quoteName(index.storage().name()),
                table.schema(),
                quoteName(table.name()),
                joinColumnNames(table, ordinals.subList(0, keyCount)))
        + (keyCount == ordinals.size()
            ? ""
            : " INCLUDE ("
                + joinColumnNames(table, ordinals.subList(keyCount, ordinals.size()))
                + ")")
        + (index.predicateSql() == null ? "" : " WHERE " + index.predicateSql());
  }

  static String formatCreateView(ViewDescriptor view) {
    return "CREATE VIEW %s (%s) AS %s"
        .formatted(
            quoteName(view.name()),
            view.columnNames().stream()
                .map(SchemaFormatter::quoteName)
                .collect(Collectors.joining(", ")),
            view.querySql());
  }

  /** Returns the entries of the table's WITH clause. */
  static Map<String, String> getOptions(TableDescriptor table) {
    Map<String, String> options = new TreeMap<>();
    if (table.shardKey() < 0) {
      options.put("distribution", "replicated");
    } else {
      options.put("shard_key", table.columns().get(table.shardKey()).name());
    }
    if (!table.sortKey().isEmpty()) {
      options.put(
          "sort_key",
          table.sortKey().stream()
              .map(ordinal -> table.columns().get(ordinal).name())
              .collect(Collectors.joining(", ")));
    }
    return options;
  }

  static String joinColumnNames(TableDescriptor table, List<Integer> ordinals) {
    return ordinals.stream()
        .map(ordinal -> quoteName(table.columns().get(ordinal).name()))
        .collect(Collectors.joining(", "));
  }
}
