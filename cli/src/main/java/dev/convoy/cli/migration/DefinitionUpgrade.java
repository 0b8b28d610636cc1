package dev.convoy.cli.migration;

import static dev.convoy.cli.transfer.client.SqlText.QUOTED_NAME;
import static dev.convoy.server.system.SchemaFormatter.quoteName;

import dev.convoy.cli.transfer.client.SqlText;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.manifest.TableDefinition;
import dev.convoy.parser.AmbiguousOperands;
import dev.convoy.parser.NameLists;
import dev.convoy.parser.NumberSuffixes;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.UnicodeEscapes;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Repairs the definitions that earlier releases wrote into backups, but could not read back. */
final class DefinitionUpgrade {
  private static final Pattern COLUMN =
      Pattern.compile("(?s)(%s)(.*?)(?: DEFAULT (.*))?".formatted(QUOTED_NAME));

  private static final Pattern SORT_KEY = Pattern.compile("sort_key = '((?:[^']++|'')*+)'\\)$");

  private static final Pattern SEARCH_PATH =
      Pattern.compile(
          "(?s)(ALTER ROLE (?:ALL|%s) SET search_path = )'(.*)'".formatted(QUOTED_NAME));

  private static final Pattern VIEW_HEADER =
      Pattern.compile(
          "^CREATE VIEW (?:%1$s\\.)?%1$s \\((?:%1$s(?:, )?)*+\\)(?= AS )".formatted(QUOTED_NAME));

  private DefinitionUpgrade() {}

  /** Keeps the types that the text of a view had before format 4. */
  static String upgradeView(String sql) {
    return VIEW_HEADER
        .matcher(sql)
        .replaceFirst("$0 WITH (" + ViewDescriptor.NAMES_AS_TEXT_OPTION + ")");
  }

  /** Adds the schema, without which a system table of the same name would be meant. */
  static String upgradePrivileges(String sql, String relation) {
    String name = quoteName(TableLabel.parse(relation).name());
    String qualifiedName = TableLabel.qualifyName(relation);
    return sql.replace("ALTER TABLE " + name + " OWNER", "ALTER TABLE " + qualifiedName + " OWNER")
        .replace(" ON " + name + " TO ", " ON " + qualifiedName + " TO ");
  }

  /**
   * Puts the defaults in parentheses if they need them, and separates the names of the sort key.
   */
  static String upgradeTable(String sql) {
    TableDefinition table = TableDefinition.parse(sql).orElse(null);
    if (table == null) {
      return sql;
    }
    boolean needsParentheses = !isValid(sql);
    List<String> elements = new ArrayList<>();
    List<String> columnNames = new ArrayList<>();
    for (String element : table.elements()) {
      Matcher column = COLUMN.matcher(element);
      boolean isColumn = column.matches();
      if (isColumn) {
        columnNames.add(SqlText.unquoteName(column.group(1)));
      }
      elements.add(
          isColumn && needsParentheses && column.group(3) != null
              ? column.group(1) + column.group(2) + " DEFAULT (" + column.group(3) + ")"
              : element);
    }
    return new TableDefinition(
            table.prefix(),
            elements,
            upgradeOptions(table.suffix(), columnNames),
            table.alterations())
        .toSql();
  }

  /** Returns CREATE TABLE without defaults, followed by an ALTER TABLE for each of them. */
  static List<String> separateDefaults(String sql, String tableName) {
    List<String> statements = new ArrayList<>(SqlText.splitStatements(sql));
    TableDefinition table = TableDefinition.parse(sql).orElse(null);
    if (table != null) {
      List<String> elements = new ArrayList<>();
      for (String element : table.elements()) {
        Matcher column = COLUMN.matcher(element);
        boolean hasDefault = column.matches() && column.group(3) != null;
        elements.add(hasDefault ? column.group(1) + column.group(2) : element);
        if (hasDefault) {
          statements.add(
              "ALTER TABLE %s ALTER COLUMN %s SET DEFAULT %s"
                  .formatted(TableLabel.qualifyName(tableName), column.group(1), column.group(3)));
        }
      }
      statements.set(0, table.withElements(elements).formatCreation());
    }
    return statements;
  }

  /** See {@link SqlParser#replaceInvalidSchemas} and {@link NumberSuffixes#separateSuffixes}. */
  static String upgradeSchemas(String sql) {
    return upgradeStatements(
        sql,
        statement -> NumberSuffixes.separateSuffixes(SqlParser.replaceInvalidSchemas(statement)));
  }

  /** See {@link UnicodeEscapes#replaceIncompleteEscapes}. */
  static String upgradeEscapes(String sql) {
    return upgradeStatements(sql, UnicodeEscapes::replaceIncompleteEscapes);
  }

  /** See {@link AmbiguousOperands#parenthesizeOperands}. */
  static String upgradeOperands(String sql) {
    return upgradeStatements(sql, AmbiguousOperands::parenthesizeOperands);
  }

  private static String upgradeStatements(String sql, UnaryOperator<String> upgrader) {
    List<String> statements = SqlText.splitStatements(sql);
    try {
      List<String> upgraded = statements.stream().map(upgrader).toList();
      return upgraded.equals(statements) ? sql : String.join("\n;", upgraded);
    } catch (SqlException _) {
      // The restore reports this definition when the server refuses it.
      return sql;
    }
  }

  /** Makes a list of each {@code search_path} that formats 1 and 2 have as one literal. */
  static String upgradeSearchPaths(String sql) {
    return !sql.contains("search_path")
        ? sql
        : SqlText.splitStatements(sql).stream()
            .map(
                statement -> {
                  Matcher assignment = SEARCH_PATH.matcher(statement);
                  List<String> names =
                      assignment.matches()
                          ? NameLists.parseNames(assignment.group(2).replace("''", "'"))
                          : List.of();
                  return names.isEmpty()
                      ? statement
                      : names.stream()
                          .map(SchemaFormatter::quoteLiteral)
                          .collect(Collectors.joining(", ", assignment.group(1), ""));
                })
            .collect(Collectors.joining("; "));
  }

  private static String upgradeOptions(String options, List<String> columnNames) {
    Matcher sortKey = SORT_KEY.matcher(options);
    if (!sortKey.find()) {
      return options;
    }
    return splitNames(sortKey.group(1).replace("''", "'"), columnNames)
        .map(
            names ->
                options.substring(0, sortKey.start())
                    + names.stream()
                        .map(SchemaFormatter::quoteLiteral)
                        .collect(Collectors.joining(", ", "sort_key = (", "))")))
        .orElse(options);
  }

  /** Returns the distinct {@code columnNames} that were joined to {@code text}. */
  private static Optional<List<String>> splitNames(String text, List<String> columnNames) {
    if (columnNames.contains(text)) {
      return Optional.of(List.of(text));
    }
    for (String name : columnNames) {
      if (text.startsWith(name + ", ")) {
        List<String> otherNames = new ArrayList<>(columnNames);
        otherNames.remove(name);
        Optional<List<String>> rest = splitNames(text.substring(name.length() + 2), otherNames);
        if (rest.isPresent()) {
          List<String> names = new ArrayList<>(List.of(name));
          names.addAll(rest.get());
          return Optional.of(names);
        }
      }
    }
    return Optional.empty();
  }

  private static boolean isValid(String sql) {
    try {
      return !SqlParser.parseStatements(sql).isEmpty();
    } catch (SqlException _) {
      return false;
    }
  }
}
