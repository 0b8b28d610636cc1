package dev.convoy.bench.client;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;

/** JDBC calls. */
public final class Sql {
  private Sql() {}

  /** Executes a statement and returns the number of rows that it changed. */
  public static long executeStatement(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return statement.getUpdateCount();
    }
  }

  /**
   * Returns the result of a query as text: values separated by {@code |}, each row ended by {@code
   * ;}, and NULL as such.
   */
  public static String queryText(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      return formatRows(rows);
    }
  }

  /**
   * As {@link #queryText(Connection, String)}, for a prepared statement with {@code parameters}.
   */
  public static String queryText(Connection connection, String sql, List<Object> parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.size(); index++) {
        statement.setObject(index + 1, parameters.get(index));
      }
      try (ResultSet rows = statement.executeQuery()) {
        return formatRows(rows);
      }
    }
  }

  /**
   * Returns whether a write may have committed although it failed with {@code sqlState}: class 08
   * is a lost connection or an unknown outcome, and 57P01 a node that shuts down.
   */
  public static boolean isOutcomeUnknown(String sqlState) {
    return sqlState.startsWith("08") || sqlState.startsWith("57P01");
  }

  private static String formatRows(ResultSet rows) throws SQLException {
    StringBuilder text = new StringBuilder();
    int columnCount = rows.getMetaData().getColumnCount();
    while (rows.next()) {
      appendRow(rows, columnCount, text);
    }
    return text.toString();
  }

  /** Appends the current row in the format of {@link #queryText}. */
  public static void appendRow(ResultSet rows, int columnCount, StringBuilder text)
      throws SQLException {
    for (int column = 1; column <= columnCount; column++) {
      text.append(Objects.requireNonNullElse(rows.getString(column), "NULL"))
          .append(column < columnCount ? '|' : ';');
    }
  }

  /** Returns the first value of a query, or 0 if it is NULL. */
  public static long queryLong(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      rows.next();
      return rows.getLong(1);
    }
  }
}
