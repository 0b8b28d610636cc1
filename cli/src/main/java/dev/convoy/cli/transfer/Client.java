package dev.convoy.cli.transfer;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.bench.client.Sql;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.PGCopyOutputStream;

/** A connection to a cluster. */
public record Client(Connection connection) implements AutoCloseable {
  private static final int COPY_BUFFER_BYTES = 256 << 10;

  /** Produces the data of a COPY. */
  interface DataWriter {
    void writeData(OutputStream output) throws IOException;
  }

  /** Connects to host number {@code hostIndex}, modulo the host count. */
  public static Client connect(ConnectionOptions options, int hostIndex) throws SQLException {
    return new Client(options.openConnection(hostIndex, Duration.ZERO));
  }

  public void execute(String sql) throws SQLException {
    Sql.executeStatement(connection, sql);
  }

  /** Returns the values of a query as text; NULL is the empty string. */
  public List<List<String>> queryRows(String sql) throws SQLException {
    try (java.sql.Statement statement = connection.createStatement();
        ResultSet results = statement.executeQuery(sql)) {
      List<List<String>> rows = new ArrayList<>();
      while (results.next()) {
        List<String> row = new ArrayList<>();
        for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
          row.add(Objects.requireNonNullElse(results.getString(column), ""));
        }
        rows.add(row);
      }
      return rows;
    }
  }

  /**
   * Runs COPY FROM STDIN, and returns the row count. If {@code writer} fails, nothing is stored.
   */
  long copyIn(String sql, DataWriter writer) throws SQLException, IOException {
    CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql);
    try {
      PGCopyOutputStream output = new PGCopyOutputStream(copy, COPY_BUFFER_BYTES);
      writer.writeData(output);
      return output.endCopy();
    } finally {
      if (copy.isActive()) {
        copy.cancelCopy();
      }
    }
  }

  long copyOut(String sql, OutputStream output) throws SQLException, IOException {
    return connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, output);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
