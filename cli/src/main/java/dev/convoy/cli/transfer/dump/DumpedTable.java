package dev.convoy.cli.transfer.dump;

import static dev.convoy.cli.transfer.dump.DumpSyntax.NAME;
import static dev.convoy.cli.transfer.dump.DumpSyntax.QUALIFIED_NAME;
import static java.util.Objects.requireNonNull;

import dev.convoy.cli.transfer.client.SqlText;
import dev.convoy.server.system.SchemaFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A CREATE TABLE statement of pg_dump.
 *
 * @param schema the schema as it is written, if it is
 * @param constraints the text of the table constraints
 */
record DumpedTable(
    @Nullable String schema, String name, List<Column> columns, List<String> constraints) {
  private static final Pattern CREATE_TABLE =
      DumpSyntax.compilePattern(
          "CREATE (?:UNLOGGED )?TABLE " + QUALIFIED_NAME + " \\((.*?)\\R\\)(.*)");
  private static final Pattern ELEMENT = DumpSyntax.compilePattern("\\s*(\\S.*?)(?:,\\R    |\\z)");
  private static final Pattern COLUMN =
      DumpSyntax.compilePattern(
          "(%1$s) (.+?)(?: COLLATE (%2$s))?(?: DEFAULT (.+?))?( GENERATED .+?)?((?: CONSTRAINT %1$s)? NOT NULL(?: NO INHERIT)?)?(?: COLLATE (%2$s))?"
              .formatted(NAME, "(?:" + NAME + "\\.)?" + NAME));

  /** A string literal, the prefix of a bit string, or DEFAULT with one of its separators. */
  private static final Pattern VALUE_TOKEN =
      Pattern.compile("('[^']*+')|\\bB(?=')|(, DEFAULT\\b|\\b(?:DEFAULT, )++)");

  /** Captures a string literal, the initial of a boolean, or a number. */
  private static final Pattern CONSTANT =
      Pattern.compile(
          "'([^']*+)'|(?<=\\(|, )(?:(t)rue|(f)alse|(-?\\d[\\d.]*+(?:e[+-]\\d++)?))(?=[,)])");

  record Column(
      String name,
      String type,
      @Nullable String defaultSql,
      boolean isGenerated,
      boolean isNullable,
      @Nullable String collation) {}

  /** Returns nothing if {@code sql} is another kind of statement. */
  static Optional<DumpedTable> parseStatement(String sql) {
    String maskedSql = sql.startsWith("CREATE ") ? DumpSyntax.maskQuotedText(sql) : "";
    Matcher table = CREATE_TABLE.matcher(maskedSql);
    if (!table.matches()) {
      return Optional.empty();
    }
    String name = SqlText.unquoteName(requireNonNull(findGroup(sql, table, 2)));
    if (table.group(4).contains("INHERITS")) {
      throw new IllegalArgumentException(
          "table "
              + name
              + " inherits columns, which is not supported; exclude it with pg_dump --exclude-table");
    }
    List<Column> columns = new ArrayList<>();
    List<String> constraints = new ArrayList<>();
    Matcher element = ELEMENT.matcher(maskedSql).region(table.start(3), table.end(3));
    while (element.find()) {
      Matcher column = COLUMN.matcher(maskedSql).region(element.start(1), element.end(1));
      if (element.group(1).startsWith("CONSTRAINT ")
          || element.group(1).startsWith("NOT NULL ")
          || !column.matches()) {
        constraints.add(sql.substring(element.start(1), element.end(1)));
      } else {
        columns.add(
            new Column(
                SqlText.unquoteName(requireNonNull(findGroup(sql, column, 1))),
                requireNonNull(findGroup(sql, column, 2)),
                findGroup(sql, column, 4),
                column.group(5) != null,
                column.group(6) == null,
                findGroup(sql, column, column.group(3) == null ? 7 : 3)));
      }
    }
    return Optional.of(new DumpedTable(findGroup(sql, table, 1), name, columns, constraints));
  }

  DumpedTable withDefault(String columnName, String defaultSql) {
    return new DumpedTable(
        schema,
        name,
        columns.stream()
            .map(
                column ->
                    column.name().equals(columnName)
                        ? new Column(
                            columnName,
                            column.type(),
                            defaultSql,
                            column.isGenerated(),
                            column.isNullable(),
                            column.collation())
                        : column)
            .toList(),
        constraints);
  }

  List<Column> listStoredColumns() {
    return columns.stream().filter(column -> !column.isGenerated()).toList();
  }

  boolean hasGeneratedColumns() {
    return columns.stream().anyMatch(Column::isGenerated);
  }

  /** Returns the column list of an INSERT that has a value for each stored column. */
  String formatColumnList() {
    return listStoredColumns().stream()
        .map(column -> SchemaFormatter.quoteName(column.name()))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  /**
   * Rewrites the rows of a dumped INSERT: constants become string literals with the text that COPY
   * has, for the columns that become text, and the DEFAULT that stands for each generated column is
   * removed.
   */
  String convertRows(String rowsSql) {
    boolean keepsDefaults = !hasGeneratedColumns();
    String storedValues = VALUE_TOKEN.matcher(rowsSql).replaceAll(keepsDefaults ? "$1$2" : "$1");
    return CONSTANT.matcher(storedValues).replaceAll("'$1$2$3$4'");
  }

  /** Returns the part of {@code sql} that a group matched in its masked form. */
  private static @Nullable String findGroup(String sql, Matcher matcher, int group) {
    return matcher.start(group) < 0
        ? null
        : sql.substring(matcher.start(group), matcher.end(group));
  }
}
