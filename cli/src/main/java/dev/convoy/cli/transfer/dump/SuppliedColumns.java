package dev.convoy.cli.transfer.dump;

import dev.convoy.cli.transfer.table.TableColumn;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Query;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.parser.syntax.Term;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The columns for which every row of a dump has a value. The others take their defaults. */
final class SuppliedColumns {
  private final List<String> tableColumnNames;
  private Set<String> names = Set.of();

  /** {@code tableColumns} applies to statements without a column list. */
  SuppliedColumns(List<TableColumn> tableColumns) {
    tableColumnNames = tableColumns.stream().map(TableColumn::name).toList();
  }

  List<String> getNames() {
    return List.copyOf(names);
  }

  /**
   * Throws 0A000 unless each row of {@code sql} has values for the same columns as earlier rows.
   */
  void checkInsert(String sql) throws SQLException {
    if (!(parseStatement(sql) instanceof Statement.Insert insert
        && insert.source() != null
        && insert.source().body() instanceof Query.ValueRows(List<List<Term>> rows))) {
      throw createMismatchFailure();
    }
    List<String> listedNames =
        insert.columnNames().isEmpty() ? tableColumnNames : insert.columnNames();
    for (List<Term> row : rows) {
      Set<String> rowNames = new LinkedHashSet<>();
      // The server refuses a row with too many values.
      for (int index = 0; index < Math.min(row.size(), listedNames.size()); index++) {
        if (!(row.get(index) instanceof Term.DefaultValue)) {
          rowNames.add(listedNames.get(index));
        }
      }
      if (rowNames.isEmpty() || (!names.isEmpty() && !names.equals(rowNames))) {
        throw createMismatchFailure();
      }
      names = rowNames;
    }
  }

  private static Statement parseStatement(String sql) throws SQLException {
    try {
      return SqlParser.parseStatements(sql).getFirst().statement();
    } catch (SqlException failure) {
      throw new SQLException(failure.getMessage(), failure.getState().getCode(), failure);
    }
  }

  private static SQLException createMismatchFailure() {
    return new SQLException(
        "all rows must have values for the same columns", SqlState.FEATURE_NOT_SUPPORTED.getCode());
  }
}
