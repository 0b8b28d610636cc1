package dev.convoy.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.postgresql.PGConnection;

/** A JDBC connection with the shorthands that tests need. */
public record SqlClient(Connection connection) implements AutoCloseable {
  /** Returns the update count of the first statement in {@code sql}. */
  public long execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return statement.getLargeUpdateCount();
    }
  }

  /** Returns each row as its values in text form, separated by {@code |}. */
  public List<String> queryRows(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return readRows(statement.executeQuery(sql));
    }
  }

  public String queryValue(String sql) throws SQLException {
    List<String> rows = queryRows(sql);
    assertThat(rows).as(sql).hasSize(1);
    return rows.getFirst();
  }

  /** Asserts that {@code sql} fails with {@code sqlState}, and returns the message. */
  public String assertFails(String sqlState, String sql) {
    SQLException failure =
        org.junit.jupiter.api.Assertions.assertThrows(SQLException.class, () -> execute(sql), sql);
    assertThat(failure.getSQLState()).as(failure.getMessage()).isEqualTo(sqlState);
    return failure.getMessage();
  }

  public String getProcessId() throws SQLException {
    return Integer.toString(connection.unwrap(PGConnection.class).getBackendPID());
  }

  public static List<String> readRows(ResultSet results) throws SQLException {
    try (results) {
      List<String> rows = new ArrayList<>();
      while (results.next()) {
        StringJoiner row = new StringJoiner("|");
        for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
          row.add(results.getString(column));
        }
        rows.add(row.toString());
      }
      return rows;
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
