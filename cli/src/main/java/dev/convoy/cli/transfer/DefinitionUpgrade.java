package dev.convoy.cli.transfer;

import static dev.convoy.server.system.SchemaFormatter.quoteName;

import dev.convoy.parser.NumberSuffixes;
import dev.convoy.parser.SqlParser;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.SqlException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Repairs the definitions that earlier releases wrote into backups, but could not read back. */
final class DefinitionUpgrade {
  private static final String QUOTED_NAME = "(?:\"[^\"]*+\")++";
  private static final Pattern CREATE_TABLE =
      Pattern.compile("(?s)(CREATE TABLE %s \\()(.*)(\\) WITH \\(.*\\))".formatted(QUOTED_NAME));
  private static final Pattern COLUMN =
      Pattern.compile("(?s)(%s)(.*?)(?: DEFAULT (.*))?".formatted(QUOTED_NAME));
  private static final Pattern GRANT =
      Pattern.compile(
          "((?:ALTER DEFAULT PRIVILEGES FOR ROLE %1$s (?:IN SCHEMA public )?)?GRANT [^\"]*?(?:%1$s)? TO )(%1$s)"
              .formatted(QUOTED_NAME));
  private static final Pattern SORT_KEY = Pattern.compile("sort_key = '((?:[^']++|'')*+)'\\)$");

  /** A literal, a quoted name, a comment, a bracket or a separator. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)\\b[eE]'(?:[^'\\\\]++|\\\\.|'')*+'|'[^']*+'|\"[^\"]*+\"|(\\$\\w*\\$).*?\\1|--[^\n]*+|/\\*.*?\\*/|[()\\[\\],;]");

  private DefinitionUpgrade() {}

  /** Adds the schema, without which a system table of the same name would be meant. */
  static String upgradePrivileges(String sql, String relation) {
    String name = quoteName(relation);
    String qualifiedName = SchemaFormatter.qualifyName(relation);
    return sql.replace("ALTER TABLE " + name + " OWNER", "ALTER TABLE " + qualifiedName + " OWNER")
        .replace(" ON " + name + " TO ", " ON " + qualifiedName + " TO ");
  }

  /**
   * Puts the defaults in parentheses if they need them, and separates the names of the sort key.
   */
  static String upgradeTable(String sql) {
    Matcher table = CREATE_TABLE.matcher(sql);
    if (!table.matches()) {
      return sql;
    }
    boolean needsParentheses = !isValid(sql);
    List<String> elements = new ArrayList<>();
    List<String> columnNames = new ArrayList<>();
    for (String element : splitElements(table.group(2), ",")) {
      Matcher column = COLUMN.matcher(element);
      boolean isColumn = column.matches();
      if (isColumn) {
        columnNames.add(DumpSyntax.unquoteName(column.group(1)));
      }
      elements.add(
          isColumn && needsParentheses && column.group(3) != null
              ? column.group(1) + column.group(2) + " DEFAULT (" + column.group(3) + ")"
              : element);
    }
    return table.group(1)
        + String.join(", ", elements)
        + upgradeOptions(table.group(3), columnNames);
  }

  /** Returns CREATE TABLE without defaults, followed by an ALTER TABLE for each of them. */
  static List<String> separateDefaults(String sql, String tableName) {
    List<String> statements = new ArrayList<>(splitStatements(sql));
    Matcher table = CREATE_TABLE.matcher(statements.getFirst());
    if (table.matches()) {
      List<String> elements = new ArrayList<>();
      for (String element : splitElements(table.group(2), ",")) {
        Matcher column = COLUMN.matcher(element);
        boolean hasDefault = column.matches() && column.group(3) != null;
        elements.add(hasDefault ? column.group(1) + column.group(2) : element);
        if (hasDefault) {
          statements.add(
              "ALTER TABLE %s ALTER COLUMN %s SET DEFAULT %s"
                  .formatted(
                      SchemaFormatter.qualifyName(tableName), column.group(1), column.group(3)));
        }
      }
      statements.set(0, table.group(1) + String.join(", ", elements) + table.group(3));
    }
    return statements;
  }

  /** See {@link SqlParser#replaceInvalidSchemas} and {@link NumberSuffixes#separateSuffixes}. */
  static String upgradeSchemas(String sql) {
    List<String> statements = splitStatements(sql);
    try {
      List<String> upgraded =
          statements.stream()
              .map(SqlParser::replaceInvalidSchemas)
              .map(NumberSuffixes::separateSuffixes)
              .toList();
      return upgraded.equals(statements) ? sql : String.join("\n;", upgraded);
    } catch (SqlException _) {
      // The restore reports this definition when the server refuses it.
      return sql;
    }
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

  /**
   * Returns the statements of {@code sql}, with one GRANT for all grantees that get the same
   * privileges and pass {@code isMerged}. Each GRANT logs its object's whole access control list.
   */
  static List<String> mergeGrants(String sql, Predicate<String> isMerged) {
    List<String> statements = new ArrayList<>();
    Map<String, StringJoiner> grantsByPrefix = new LinkedHashMap<>();
    for (String statement : splitStatements(sql)) {
      Matcher grant = GRANT.matcher(statement);
      if (grant.matches() && isMerged.test(DumpSyntax.unquoteName(grant.group(2)))) {
        grantsByPrefix
            .computeIfAbsent(grant.group(1), prefix -> new StringJoiner(", ", prefix, ""))
            .add(grant.group(2));
      } else {
        statements.add(statement);
      }
    }
    grantsByPrefix.values().forEach(grant -> statements.add(grant.toString()));
    return statements;
  }

  /** Splits by tokens alone, because the parser may refuse one of the statements. */
  static List<String> splitStatements(String sql) {
    return splitElements(sql, ";");
  }

  private static List<String> splitElements(String text, String separator) {
    List<String> elements = new ArrayList<>();
    int start = 0;
    int depth = 0;
    for (Matcher token = TOKEN.matcher(text); token.find(); ) {
      switch (token.group()) {
        case "(", "[" -> depth++;
        case ")", "]" -> depth--;
        default -> {
          if (depth == 0 && token.group().equals(separator)) {
            elements.add(text.substring(start, token.start()).strip());
            start = token.end();
          }
        }
      }
    }
    elements.add(text.substring(start).strip());
    return elements;
  }

  private static boolean isValid(String sql) {
    try {
      return !SqlParser.parseStatements(sql).isEmpty();
    } catch (SqlException _) {
      return false;
    }
  }
}
