package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.expression.Column;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names that a FROM clause exposes: {@code fields} without qualification and for {@code *}, and
 * {@code tables} with it. {@code qualifiedTables} has the relations without an alias.
 */
record Namespace(
    List<Field> fields,
    Map<String, List<Field>> tables,
    Map<QualifiedName, List<Field>> qualifiedTables) {
  static final Namespace EMPTY = new Namespace(List.of(), Map.of());

  Namespace(List<Field> fields, Map<String, List<Field>> tables) {
    this(fields, tables, Map.of());
  }

  /** For the namespace of one table. */
  Namespace withQualifiedName(QualifiedName name) {
    return new Namespace(fields, tables, Map.of(name, fields));
  }

  /** Raises 42P09 if relations of several schemas have the name. */
  @Nullable List<Field> findTable(String name) {
    if (listSchemas(name).size() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_ALIAS, "table reference \"" + name + "\" is ambiguous");
    }
    return tables.get(name);
  }

  private List<String> listSchemas(String tableName) {
    return qualifiedTables.keySet().stream()
        .filter(name -> name.name().equals(tableName))
        .map(QualifiedName::getSchema)
        .toList();
  }

  /** A column under its SQL name. */
  record Field(String name, Column column) {}

  static Namespace createTable(
      @Nullable String tableName, List<String> names, List<Column> columns) {
    List<Field> fields =
        IntStream.range(0, names.size())
            .mapToObj(index -> new Field(names.get(index), columns.get(index)))
            .toList();
    return new Namespace(fields, tableName == null ? Map.of() : Map.of(tableName, fields));
  }

  Namespace concatenate(Namespace other) {
    for (String name : other.tables.keySet()) {
      if (tables.containsKey(name)
          && (listSchemas(name).isEmpty()
              || other.listSchemas(name).isEmpty()
              || !Collections.disjoint(listSchemas(name), other.listSchemas(name)))) {
        throw new SqlException(
            SqlState.DUPLICATE_ALIAS, "table name \"" + name + "\" specified more than once");
      }
    }
    return merge(other);
  }

  /**
   * As {@link #concatenate}, but a table of {@code other} hides one of the same name, which a
   * join's alias may do later.
   */
  Namespace merge(Namespace other) {
    Map<String, List<Field>> allTables = new HashMap<>(tables);
    allTables.putAll(other.tables);
    Map<QualifiedName, List<Field>> allQualified = new HashMap<>(qualifiedTables);
    allQualified.putAll(other.qualifiedTables);
    return new Namespace(
        Stream.concat(fields.stream(), other.fields.stream()).toList(), allTables, allQualified);
  }

  /** Returns the column called {@code name}, or null. Raises 42702 if there are several. */
  static @Nullable Column findColumn(List<Field> fields, String name) {
    Column match = null;
    for (Field field : fields) {
      if (field.name().equals(name)) {
        if (match != null) {
          throw new SqlException(
              SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name + "\" is ambiguous");
        }
        match = field.column();
      }
    }
    return match;
  }
}
