package dev.convoy.testing;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** What a statement returned: column types and tab-separated rows in text form, or an error. */
public record QueryOutcome(
    List<String> columnTypes, List<String> rows, @Nullable SQLException error) {
  public static QueryOutcome execute(Connection connection, String sql) {
    List<String> columnTypes = new ArrayList<>();
    List<String> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      if (statement.execute(sql)) {
        ResultSet results = statement.getResultSet();
        for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
          columnTypes.add(
              results.unwrap(org.postgresql.jdbc.PgResultSet.class).getColumnOID(column) + "");
        }
        while (results.next()) {
          rows.add(formatRow(results, columnTypes.size()));
        }
      }
      return new QueryOutcome(columnTypes, rows, null);
    } catch (SQLException error) {
      return new QueryOutcome(List.of(), List.of(), error);
    }
  }

  /** Returns the error's SQLSTATE; 00000 for success. */
  public String getSqlState() {
    return error == null ? "00000" : error.getSQLState();
  }

  public QueryOutcome sortRows() {
    return new QueryOutcome(columnTypes, rows.stream().sorted().toList(), error);
  }

  public boolean isEquivalent(QueryOutcome other) {
    return getSqlState().equals(other.getSqlState())
        && columnTypes.equals(other.columnTypes)
        && rows.equals(other.rows);
  }

  /**
   * Describes how this outcome differs from {@code expected}, starting at the first different row.
   */
  public String describeDifference(QueryOutcome expected) {
    int index = Math.max(0, Arrays.mismatch(rows.toArray(), expected.rows.toArray()));
    return "expected " + expected.describeFrom(index) + "\n  actual " + describeFrom(index);
  }

  private String describeFrom(int index) {
    return error != null
        ? getSqlState() + " " + error.getMessage()
        : "types "
            + columnTypes
            + ", "
            + rows.size()
            + " rows, from row "
            + index
            + ": "
            + rows.stream().skip(index).limit(3).toList();
  }

  private static String formatRow(ResultSet results, int columnCount) throws SQLException {
    StringJoiner row = new StringJoiner("\t");
    for (int column = 1; column <= columnCount; column++) {
      String value = Objects.requireNonNullElse(results.getString(column), "NULL");
      row.add(value.isEmpty() ? "(empty)" : value);
    }
    return row.toString();
  }
}
