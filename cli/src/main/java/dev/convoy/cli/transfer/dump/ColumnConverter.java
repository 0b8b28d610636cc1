package dev.convoy.cli.transfer.dump;

import static dev.convoy.cli.transfer.dump.DumpSyntax.compilePattern;

import dev.convoy.cli.transfer.client.Client;
import dev.convoy.cli.transfer.client.TableLabel;
import dev.convoy.cli.transfer.table.TableColumn;
import dev.convoy.server.subscription.TypeMapping;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.Collation;
import dev.convoy.types.DefaultCollation;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the type and the constraints of each dumped column.
 *
 * @param textColumnNames the columns that may lose their type or collation
 * @param deferredDefaults collects the defaults that are invalid before the tables are created
 */
record ColumnConverter(
    Client client,
    List<String> textColumnNames,
    DumpedSequences sequences,
    DumpedObjects objects,
    DumpedCollation defaultCollation,
    DumpReport report,
    List<DeferredDefault> deferredDefaults) {
  /**
   * A default that may need a sequence, table or function that is created later.
   *
   * @param keepsType false if the column has become text
   * @param changesWrites whether an insert stores another value without it, instead of failing
   */
  record DeferredDefault(
      String table, String columnName, String sql, boolean keepsType, boolean changesWrites) {}

  private static final Pattern CAST_LITERAL =
      compilePattern(
          "((?:'[^']*+')++|NULL)(?:::" + DumpSyntax.QUALIFIED_NAME + "[a-z ]*(?:\\[])?)?");

  /** Returns whether {@code column} keeps its type and its collation. */
  boolean keepsColumn(DumpedTable.Column column) throws SQLException {
    return findStoredType(column.type()).isPresent() && isSupported(column.collation());
  }

  private static boolean isSupported(@Nullable String collation) {
    return TypeMapping.isUnicodeCollation(collation) || TypeMapping.isSupportedCollation(collation);
  }

  TableColumn convertColumn(String table, DumpedTable.Column column) throws SQLException {
    String label = table + "." + column.name();
    Optional<String> storedType = findStoredType(column.type());
    if (!storedType.orElse(column.type()).equals(column.type())) {
      report.addWriteDifference(label + ": the precision of " + column.type());
    }
    if (storedType.isEmpty()) {
      convertToText(table, column, "the type " + column.type());
    } else if (!isSupported(column.collation())) {
      convertToText(table, column, "COLLATE " + column.collation());
    }
    String constraints =
        formatCollation(column, storedType.orElse("text"))
            + (column.isNullable() ? "" : " NOT NULL");
    String defaultSql = column.defaultSql();
    if (defaultSql != null) {
      Matcher literal = CAST_LITERAL.matcher(defaultSql);

      if (storedType.isEmpty() && literal.matches()) {
        constraints += " DEFAULT " + literal.group(1);
      } else if (storedType.isPresent()
          && objects.findOmittedCall(defaultSql).isEmpty()
          && isValidDefault("(" + sequences.replaceCalls(defaultSql) + ")::" + storedType.get())) {
        constraints += " DEFAULT " + defaultSql;
      } else {
        // A type with a schema may be a domain, whose default would apply.
        boolean changesWrites =
            column.isNullable() || storedType.filter(type -> type.contains(".")).isPresent();
        deferredDefaults.add(
            new DeferredDefault(
                table, column.name(), defaultSql, storedType.isPresent(), changesWrites));
      }
    }
    return new TableColumn(column.name(), storedType.orElse("text"), constraints);
  }

  /** Returns the clause that gives {@code column}, stored as {@code type}, its source's letters. */
  private String formatCollation(DumpedTable.Column column, String type) throws SQLException {
    String written = column.collation();
    Optional<DefaultCollation> differentDefault = defaultCollation.findColumnCollation();
    String name;
    if (written == null) {
      name =
          differentDefault.isPresent() && hasDefaultCollation(type)
              ? differentDefault.get().getSqlName()
              : null;
    } else if (written.endsWith("\"default\"")) {
      name = differentDefault.map(DefaultCollation::getSqlName).orElse("default");
    } else {
      name = (TypeMapping.hasUnicodeLetters(written) ? Collation.C_UTF8 : Collation.C).getSqlName();
    }
    return name == null ? "" : " COLLATE " + SchemaFormatter.quoteName(name);
  }

  /**
   * Of the two clauses, the one that is not the cluster's default fails unless the type is text.
   */
  private boolean hasDefaultCollation(String type) throws SQLException {
    return !type.replace("[]", "").equals("name")
        && !objects.isCollatedDomain(type)
        && isValid("NULL::%s COLLATE \"C\" COLLATE \"C.utf8\" WHERE false".formatted(type));
  }

  /** Returns a type that has the values, the equality and the order of {@code type}. */
  private Optional<String> findStoredType(String type) throws SQLException {
    return TypeMapping.findStoredType(type, isValid("NULL::" + type + " WHERE false"));
  }

  private void convertToText(String table, DumpedTable.Column column, String lostProperty) {
    String label = table + "." + column.name();
    if (TypeMapping.isTextEquivalent(column.type())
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

  /** One that fails here can succeed with the settings of the inserting session, if it binds. */
  private boolean isValidDefault(String expression) throws SQLException {
    return isValid(expression) || isValid(expression + " WHERE false");
  }

  private boolean isValid(String expression) throws SQLException {
    return client.tryExecute("SELECT " + expression).isEmpty();
  }
}
