package dev.convoy.correctness;

import dev.convoy.testing.Resources;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;

/**
 * The schema, the rows and the queries of TPC-H, from Trino's generator. The tables declare no
 * keys.
 */
final class Tpch {
  static final int QUERY_COUNT = 22;

  private Tpch() {}

  static String createDefinition(TpchTable<?> table) {
    return table.getColumns().stream()
        .map(Tpch::defineColumn)
        .collect(Collectors.joining(", ", "CREATE TABLE " + table.getTableName() + " (", ")"));
  }

  private static String defineColumn(TpchColumn<?> column) {
    return column.getColumnName()
        + switch (column.getType().getBase()) {
          case IDENTIFIER -> " bigint";
          case INTEGER -> " integer";
          case DATE -> " date";
          case DOUBLE -> " numeric(15,2)";
          case VARCHAR -> " text";
        };
  }

  /** Writes part {@code partNumber}, counted from 1, with values separated by {@code |}. */
  static void writeRows(
      TpchTable<?> table, double scaleFactor, int partNumber, int partCount, Writer output)
      throws IOException {
    for (TpchEntity row : table.createGenerator(scaleFactor, partNumber, partCount)) {
      String line = row.toLine();
      output.write(line, 0, line.length() - 1);
      output.write('\n');
    }
  }

  static void copyRows(Connection connection, TpchTable<?> table, Reader rows)
      throws IOException, SQLException {
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY " + table.getTableName() + " FROM STDIN WITH (DELIMITER '|')", rows);
  }

  /** Returns the view definitions of a query, followed by the query. */
  static List<String> readStatements(int number) {
    return List.of(
        Resources.readText("/io/trino/tpch/queries/q" + number + ".sql")
            .replaceAll("--.*", "")
            .strip()
            .split(";"));
  }
}
