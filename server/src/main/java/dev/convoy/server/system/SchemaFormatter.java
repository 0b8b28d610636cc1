package dev.convoy.server.system;

import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.ColumnDefinition;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RowPolicy;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.SequenceOptions;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.activity.TemporarySchema;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.function.StringFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Formats schema objects as SQL. */
public final class SchemaFormatter {
  private SchemaFormatter() {}

  public static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Returns the name of a user's table or view, in a form that no system table can hide. */
  public static String qualifyName(String schema, String name) {
    return (schema.equals(ObjectKind.NO_SCHEMA)
            ? ""
            : schema.equals(SchemaNames.PUBLIC) ? "public." : quoteName(schema) + ".")
        + quoteName(name);
  }

  /** Returns the name for a CREATE statement that runs with the search path {@code public}. */
  public static String formatCreatedName(String schema, String name) {
    return schema.equals(SchemaNames.PUBLIC) ? quoteName(name) : qualifyName(schema, name);
  }

  public static String quoteLiteral(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  /** A default that CREATE TABLE would take only in parentheses follows in an ALTER TABLE. */
  static String formatCreateTable(Catalog catalog, TableDescriptor table) {
    List<String> elements = new ArrayList<>();
    StringBuilder alterations = new StringBuilder();
    for (ColumnDescriptor column : table.columns()) {
      String name = quoteName(column.name());
      String element =
          name
              + " "
              + new TypeFormatter(catalog).formatColumnType(column)
              + (column.isNullable() ? "" : " NOT NULL");
      String defaultSql = column.defaultSql();
      if (defaultSql != null && isValidInColumnDefinition(defaultSql)) {
        element += " DEFAULT " + defaultSql;
      } else if (defaultSql != null) {
        alterations.append(
            "; ALTER TABLE %s ALTER COLUMN %s SET DEFAULT %s"
                .formatted(qualifyName(table.schema(), table.name()), name, defaultSql));
      }
      elements.add(element);
    }
    if (!table.primaryKey().isEmpty()) {
      elements.add(
          (table.primaryKeyName() == null
                  ? ""
                  : "CONSTRAINT " + quoteName(table.getPrimaryKeyName()) + " ")
              + "PRIMARY KEY ("
              + joinColumnNames(table, table.primaryKey())
              + ")");
    }
    return "CREATE TABLE %s (%s) WITH (%s)%s"
        .formatted(
            formatCreatedName(table.schema(), table.name()),
            String.join(", ", elements),
            formatOptions(table),
            alterations);
  }

  static String formatCreateMaterializedView(TableDescriptor table, String querySql) {
    return "CREATE MATERIALIZED VIEW %s (%s) WITH (%s) AS %s WITH NO DATA"
        .formatted(
            formatCreatedName(table.schema(), table.name()),
            joinColumnNames(table, IntStream.range(0, table.columns().size()).boxed().toList()),
            formatOptions(table),
            querySql);
  }

  private static String formatOptions(TableDescriptor table) {
    Map<String, String> options = getOptions(table);
    options.replaceAll((_, value) -> quoteLiteral(value));
    if (!hasPlainSortKeyNames(table)) {
      options.put(
          "sort_key",
          listColumnNames(table, table.sortKey()).stream()
              .map(SchemaFormatter::quoteLiteral)
              .collect(Collectors.joining(", ", "(", ")")));
    }
    return options.entrySet().stream()
        .map(option -> option.getKey() + " = " + option.getValue())
        .collect(Collectors.joining(", "));
  }

  private static boolean isValidInColumnDefinition(String defaultSql) {
    try {
      return SqlParser.parseStatements("CREATE TABLE t (c text DEFAULT " + defaultSql + ")")
                  .getFirst()
                  .statement()
              instanceof Statement.CreateTable create
          && create.elements().getFirst() instanceof ColumnDefinition column
          && defaultSql.equals(column.defaultSql());
    } catch (SqlException _) {
      return false;
    }
  }

  /** Returns whether the names of the sort key can be told apart once they are joined by commas. */
  private static boolean hasPlainSortKeyNames(TableDescriptor table) {
    List<String> names = listColumnNames(table, table.sortKey());
    String joinedNames = String.join(", ", names);
    return names.size() <= 1
        || (names.stream().allMatch(name -> !name.contains(",") && name.equals(name.strip()))
            && table.columns().stream().noneMatch(column -> column.name().equals(joinedNames)));
  }

  private static List<String> listColumnNames(TableDescriptor table, List<Integer> ordinals) {
    return ordinals.stream().map(ordinal -> table.columns().get(ordinal).name()).toList();
  }

  /** Returns the definition of {@code index}, or for null that of the primary key's index. */
  static String formatCreateIndex(
      TableDescriptor table, @Nullable IndexDescriptor index, UnaryOperator<String> quoting) {

    return "CREATE %sINDEX %s ON %s.%s USING btree %s"
            .formatted(
                index == null || index.isUnique() ? "UNIQUE " : "",
                quoting.apply(index == null ? table.getPrimaryKeyName() : index.storage().name()),
                TemporarySchema.isTemporary(table.schema())
                    ? QualifiedName.TEMPORARY_SCHEMA
                    : StringFunctions.quoteIdentifier(table.schema()),
                quoting.apply(table.name()),
                formatIndexColumns(table, index, quoting))
        + (index == null || index.getWrittenPredicate() == null
            ? ""
            : " WHERE " + index.getWrittenPredicate());
  }

  static String formatSequenceOptions(SequenceOptions options) {
    return "INCREMENT %d MINVALUE %d MAXVALUE %d START %d CACHE %d%s"
        .formatted(
            options.increment(),
            options.minValue(),
            options.maxValue(),
            options.startValue(),
            options.cacheSize(),
            options.isCyclic() ? " CYCLE" : "");
  }

  static String formatIndexColumns(
      TableDescriptor table, @Nullable IndexDescriptor index, UnaryOperator<String> quoting) {
    List<String> columns =
        listColumnNames(table, index == null ? table.primaryKey() : index.tableOrdinals()).stream()
            .map(quoting)
            .toList();
    int keyCount = index == null ? columns.size() : index.keyColumnCount();
    return "("
        + String.join(", ", columns.subList(0, keyCount))
        + (keyCount == columns.size() ? "" : ") INCLUDE (")
        + String.join(", ", columns.subList(keyCount, columns.size()))
        + ")";
  }

  static String formatCheck(TableConstraint.Check check) {
    return "CHECK (" + check.conditionSql() + (check.isValidated() ? ")" : ") NOT VALID");
  }

  static String formatCreateView(ViewDescriptor view, String querySql, boolean hasNamesAsText) {
    StringJoiner options = new StringJoiner(", ", " WITH (", ")").setEmptyValue("");
    if (view.isSecurityBarrier()) {
      options.add("security_barrier");
    }
    if (hasNamesAsText) {
      options.add(ViewDescriptor.NAMES_AS_TEXT_OPTION);
    }
    return ("CREATE VIEW %s (%s)" + options + " AS %s")
        .formatted(
            formatCreatedName(view.schema(), view.name()),
            view.columnNames().stream()
                .map(SchemaFormatter::quoteName)
                .collect(Collectors.joining(", ")),
            querySql);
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
      options.put("sort_key", String.join(", ", listColumnNames(table, table.sortKey())));
    }
    return options;
  }

  private static String joinColumnNames(TableDescriptor table, List<Integer> ordinals) {
    return ordinals.stream()
        .map(ordinal -> quoteName(table.columns().get(ordinal).name()))
        .collect(Collectors.joining(", "));
  }

  static String formatCreatePolicy(String qualifiedTableName, RowPolicy policy) {
    return "CREATE POLICY %s ON %s AS %s FOR %s TO %s"
            .formatted(
                quoteName(policy.name()),
                qualifiedTableName,
                policy.isPermissive() ? "PERMISSIVE" : "RESTRICTIVE",
                policy.command(),
                policy.roleNames().stream()
                    .map(SchemaFormatter::quoteName)
                    .collect(Collectors.joining(", ")))
        + (policy.usingSql() == null ? "" : " USING (" + policy.usingSql() + ")")
        + (policy.checkSql() == null ? "" : " WITH CHECK (" + policy.checkSql() + ")");
  }

  static String formatForeignKey(
      TableConstraint.ForeignKey key, RelationDescriptor referenced, boolean omitsSchema) {
    return "FOREIGN KEY (%s) REFERENCES %s%s(%s) NOT ENFORCED"
        .formatted(
            key.columnNames().stream()
                .map(StringFunctions::quoteIdentifier)
                .collect(Collectors.joining(", ")),
            omitsSchema ? "" : StringFunctions.quoteIdentifier(referenced.schema()) + ".",
            StringFunctions.quoteIdentifier(referenced.name()),
            key.referencedColumnIds().stream()
                .map(referenced.columnIds()::indexOf)
                .map(referenced.columnNames()::get)
                .map(StringFunctions::quoteIdentifier)
                .collect(Collectors.joining(", ")));
  }
}
