package dev.convoy.cli.transfer.dump;

import static dev.convoy.cli.transfer.dump.DumpSyntax.compilePattern;

import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.table.TableColumn;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Chooses the type and the constraints of each dumped column.
 *
 * @param textColumnNames the columns that may lose their type or collation
 */
record ColumnConverter(
    Client client,
    List<String> textColumnNames,
    DumpedViews views,
    DumpedSequences sequences,
    DumpReport report) {
  /** Types that a cast accepts, but whose dumped values name objects of the source's catalog. */
  private static final Pattern CATALOG_TYPE = compilePattern("\"?reg[a-z]+\"?(\\[])?");

  /** Types that store their text, and have no equality and no order. */
  private static final Pattern TEXT_EQUIVALENT = compilePattern("\"?xml\"?");

  private static final Pattern BYTE_ORDER_COLLATION =
      compilePattern("(\"?pg_catalog\"?\\.)?\"?(C|POSIX|default|ucs_basic)\"?");

  /** Captures a type without the modifiers, which only round its input. */
  private static final Pattern ROUNDING_TYPE =
      compilePattern("(?:(timestamp|time|numeric)\\([-\\d,]+\\)|(interval)[ (][^\\[]*)(.*)");

  private static final Pattern CAST_LITERAL =
      compilePattern(
          "((?:'[^']*+')++|NULL)(?:::" + DumpSyntax.QUALIFIED_NAME + "[a-z ]*(?:\\[])?)?");

  TableColumn convertColumn(String table, DumpedTable.Column column) throws SQLException {
    String label = table + "." + column.name();
    Optional<String> storedType = findStoredType(label, column.type());
    String collation = column.collation();
    if (storedType.isEmpty()) {
      convertToText(table, column, "the type " + column.type());
    } else if (collation != null && !BYTE_ORDER_COLLATION.matcher(collation).matches()) {
      convertToText(table, column, "COLLATE " + collation);
    }
    String constraints = column.isNullable() ? "" : " NOT NULL";
    String defaultSql = column.defaultSql();
    if (defaultSql != null) {
      Matcher literal = CAST_LITERAL.matcher(defaultSql);
      if (storedType.isEmpty() && literal.matches()) {
        constraints += " DEFAULT " + literal.group(1);
      } else if (storedType.isPresent()
          && isValid("(" + sequences.replaceCalls(defaultSql) + ")::" + storedType.get())) {
        constraints += " DEFAULT " + defaultSql;
      } else if (column.isNullable()) {
        report.addWriteDifference(label + ": DEFAULT " + defaultSql);
      } else {
        DumpReport.printOmission(label + ": DEFAULT " + defaultSql);
      }
    }
    return new TableColumn(column.name(), storedType.orElse("text"), constraints);
  }

  /** Returns a type that has the values, the equality and the order of {@code type}. */
  private Optional<String> findStoredType(String label, String type) throws SQLException {
    if (CATALOG_TYPE.matcher(type).matches()) {
      return Optional.empty();
    }
    boolean isValidCast = isValid("NULL::" + type);
    Matcher rounding = ROUNDING_TYPE.matcher(type);
    // A cast accepts the precision of a timestamp or an interval, but a column does not.
    if (!rounding.matches()
        || (isValidCast && (type.startsWith("numeric") || type.contains("(6)")))) {
      return isValidCast ? Optional.of(type) : Optional.empty();
    }
    report.addWriteDifference(label + ": the precision of " + type);
    return Optional.of(rounding.replaceFirst("$1$2$3"));
  }

  private void convertToText(String table, DumpedTable.Column column, String lostProperty) {
    String label = table + "." + column.name();
    views.addChangedColumn(table, column.name());
    if (TEXT_EQUIVALENT.matcher(column.type()).matches()
        || textColumnNames.stream()
            .anyMatch(
                List.of(
                        "*",
                        column.name(),
                        label,
                        TableLabel.parse(table).name() + "." + column.name())
                    ::contains)) {
      DumpReport.printOmission("%s: %s; the column is text".formatted(label, lostProperty));
    } else {
      report.addRefusal(
          "%1$s: %2$s is not supported; to store the values as text, which compares and sorts by its bytes, use --text %1$s"
              .formatted(label, lostProperty));
    }
  }

  private boolean isValid(String expression) throws SQLException {
    return client.tryExecute("SELECT " + expression).isEmpty();
  }
}
