package dev.convoy.bench.freight;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.sql.JDBCType;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A column of a {@link FactTable}. Its values are CSV fields, of which the empty one is NULL. */
record FactColumn(int ordinal, String name, JDBCType type) {
  private static final Pattern DEFINITION = Pattern.compile("(?m)^ +([a-z_]+) ([a-z]+)");

  static List<FactColumn> parseColumns(String createTableSql) {
    var definitions = DEFINITION.matcher(createTableSql).results().toList();
    return IntStream.range(0, definitions.size())
        .mapToObj(
            ordinal ->
                new FactColumn(
                    ordinal,
                    definitions.get(ordinal).group(1),
                    parseType(definitions.get(ordinal).group(2))))
        .toList();
  }

  private static JDBCType parseType(String name) {
    return name.equals("text") ? JDBCType.VARCHAR : JDBCType.valueOf(name.toUpperCase(Locale.ROOT));
  }

  /**
   * Joins a copy of {@code pattern} for each of {@code columns}, with its name in place of {@code
   * #}.
   */
  static String joinNames(List<FactColumn> columns, String pattern, String separator) {
    return columns.stream()
        .map(column -> pattern.replace("#", column.name))
        .collect(joining(separator));
  }

  static LocalDateTime parseTimestamp(String field) {
    return LocalDateTime.parse(field.replace(' ', 'T'));
  }

  void bindValue(PreparedStatement statement, int parameterNumber, String field)
      throws SQLException {
    if (field.isEmpty()) {
      statement.setNull(parameterNumber, type.getVendorTypeNumber());
      return;
    }
    statement.setObject(
        parameterNumber,
        switch (type) {
          case BIGINT -> Long.valueOf(field);
          case INTEGER -> Integer.valueOf(field);
          case NUMERIC -> new BigDecimal(field);
          case DATE -> LocalDate.parse(field);
          case TIMESTAMP -> parseTimestamp(field);
          default -> field;
        });
  }

  /** No generated text contains a quote. */
  String formatLiteral(String field) {
    if (field.isEmpty()) {
      return "NULL";
    }
    return switch (type) {
      case BIGINT, INTEGER, NUMERIC -> field;
      default -> "'" + field + "'";
    };
  }

  /**
   * Returns an integer expression that differs between the values that the generator gives this
   * column.
   */
  String createDigestSql() {
    String pattern =
        switch (type) {
          case NUMERIC -> "CAST(# * 100 AS bigint)";
          case DATE -> "# - DATE '1700-01-01'";
          case TIMESTAMP -> "CAST(date_part('epoch', #) * 1000 AS bigint)";
          case VARCHAR ->
              name.equals("tracking_code")
                  ? "CAST(substr(#, 3) AS bigint)"
                  : "ascii(#) * 100 + length(#)";
          default -> "#";
        };
    return "coalesce(" + pattern.replace("#", name) + ", -1)";
  }
}
