package dev.convoy.server.system;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import dev.convoy.optimizer.binder.Binder;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.time.EvaluationContext;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rows about built-in objects, with the values that PostgreSQL 15 has for them. The resource is in
 * the text format of COPY, and its header has the name and type of each column.
 */
record ResourceRows(String tableName, Map<String, SqlType> columnTypes, List<Row> rows) {
  /** The boxed values by column name, without the NULLs. */
  record Row(Map<String, Object> values) {
    Object getValue(String columnName) {
      return requireNonNull(values.get(columnName));
    }

    static Function<Row, @Nullable Object> createGetter(
        String columnName, @Nullable Object defaultValue) {
      return row -> row.values.getOrDefault(columnName, defaultValue);
    }

    long getOid() {
      return (Long) getValue("oid");
    }

    String getText(String columnName) {
      return (String) getValue(columnName);
    }

    Row withValues(Map<String, Object> newValues) {
      Map<String, Object> merged = new HashMap<>(values);
      merged.putAll(newValues);
      return new Row(merged);
    }
  }

  static ResourceRows readResource(String tableName) {
    List<String> lines =
        Resources.readText(ResourceRows.class, tableName + ".tsv").lines().toList();
    Map<String, SqlType> types = new LinkedHashMap<>();
    Splitter.on('\t')
        .withKeyValueSeparator(' ')
        .split(lines.getFirst())
        .forEach(
            (name, type) ->
                types.put(
                    name,
                    Binder.resolveType(
                        new TypeName(type.replace("_", ""), List.of(), type.startsWith("_")))));
    return new ResourceRows(
        tableName, types, lines.stream().skip(1).map(line -> parseRow(types, line)).toList());
  }

  /** Returns the table of pg_catalog that has these rows. */
  VirtualTable<Row> createTable() {
    return createTable(_ -> rows);
  }

  /** Returns the table of pg_catalog that has these columns, and the rows of {@code source}. */
  VirtualTable<Row> createTable(Function<SystemContext, List<Row>> source) {
    VirtualTable<Row> table = new VirtualTable<>("pg_catalog", tableName, source);
    columnTypes.forEach((name, type) -> table.addColumn(name, type, row -> row.values().get(name)));
    return table;
  }

  private static Row parseRow(Map<String, SqlType> types, String line) {
    Iterator<String> fields = Splitter.on('\t').split(line).iterator();
    Map<String, Object> values = new HashMap<>();
    types.forEach(
        (name, type) -> {
          String field = fields.next();
          if (!field.equals("\\N")) {
            values.put(name, TextFormat.parse(type, field, EvaluationContext.DEFAULT));
          }
        });
    return new Row(values);
  }
}
