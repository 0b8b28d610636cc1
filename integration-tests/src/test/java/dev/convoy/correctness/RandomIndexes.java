package dev.convoy.correctness;

import dev.convoy.testing.QueryOutcome;
import dev.convoy.testing.SqlClient;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Adds indexes with spread keys to small tables. */
final class RandomIndexes {
  /** The rows that one statement must insert for its frequent keys to be spread. */
  private static final int SAMPLED_ROW_COUNT = 1100;

  private RandomIndexes() {}

  /**
   * Adds a covering index for each of {@code keys}, a parenthesized key list that a WHERE clause
   * may follow. The keys of two rows become spread, and most rows are then written again, so that
   * some rows of a spread key are on the shard of its hash and the others are not.
   */
  static void addIndexes(Connection connection, String table, List<String> keys, Random random)
      throws SQLException {
    List<String> columns = listColumns(connection, table);
    String columnList = String.join(", ", columns);
    SqlClient client = new SqlClient(connection);
    client.execute(
        keys.stream()
            .map(
                key ->
                    "CREATE INDEX ON "
                        + table
                        + key.replaceFirst("\\)", ") INCLUDE (" + columnList + ")"))
            .collect(Collectors.joining("; ")));
    // Keys stay spread after a rollback, also if the statement then fails on its primary key.
    client.execute("BEGIN");
    QueryOutcome.execute(
        connection,
        "INSERT INTO %s SELECT %s FROM (SELECT * FROM %1$s ORDER BY md5(concat(%s, %d)) LIMIT 2) t, generate_series(1, %d) copy_number"
            .formatted(
                table,
                columnList.replace("\"id\"", "-row_number() OVER ()"),
                columnList,
                random.nextInt(),
                SAMPLED_ROW_COUNT));
    client.execute("ROLLBACK");
    client.execute(
        "UPDATE %s SET %s = %2$s WHERE md5(concat(%s)) < 'c'"
            .formatted(table, columns.getLast(), columnList));
  }

  /** Adds indexes on the first column and on a random one. */
  static void addIndexes(Connection connection, String table, Random random) throws SQLException {
    List<String> columns = listColumns(connection, table);
    addIndexes(
        connection,
        table,
        Stream.of(columns.getFirst(), columns.get(random.nextInt(columns.size())))
            .distinct()
            .map(column -> "(" + column + ")")
            .toList(),
        random);
  }

  private static List<String> listColumns(Connection connection, String table) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT * FROM " + table + " LIMIT 0")) {
      List<String> columns = new ArrayList<>();
      for (int index = 1; index <= rows.getMetaData().getColumnCount(); index++) {
        columns.add('"' + rows.getMetaData().getColumnLabel(index) + '"');
      }
      return columns;
    }
  }
}
