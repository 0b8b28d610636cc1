package dev.convoy.simulation.workload;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.convoy.simulation.history.Key;
import dev.convoy.simulation.history.Row;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;

/** A connection to any node, which is opened again after it has broken. Logs each statement. */
public final class Session implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final Database database;
  private final SplittableRandom random;
  private Connection connection;

  /** The versions of a session's previous statement, or 0 for none. */
  record Versions(long snapshotVersion, long commitVersion) {}

  public Session(Database database, SplittableRandom random) {
    this.database = database;
    this.random = random;
  }

  /** Waits until a node accepts a connection, unless one is open. */
  public void connect() {
    while (connection == null) {
      int nodeId = random.nextInt(1, database.getNodeCount() + 1);
      try {
        connection = database.connect(nodeId);
        database.log("connected to node " + nodeId);
      } catch (SQLException failure) {
        database.log("node " + nodeId + " is unavailable: " + Throwables.getRootCause(failure));
        if (!SqlStates.isCausedByFault(failure)) {
          throw new AssertionError("node " + nodeId + " refused a connection", failure);
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }

  public void execute(String sql) throws SQLException {
    database.log(sql);
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns the first column as text. */
  public List<String> queryTexts(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<String> texts = new ArrayList<>();
      while (result.next()) {
        texts.add(result.getString(1));
      }
      return texts;
    }
  }

  /** {@code sql} must return {@link Table#RESULT_COLUMNS}. */
  Map<Key, Row> queryRows(Table table, String sql, List<Object> arguments) throws SQLException {
    try (PreparedStatement statement = prepare(sql, arguments);
        ResultSet result = statement.executeQuery()) {
      Map<Key, Row> rows = new LinkedHashMap<>();
      while (result.next()) {
        if (rows.put(table.getKey(result.getLong(1)), Table.readRow(result)) != null) {
          throw new AssertionError("id " + result.getLong(1) + " is twice in the result of " + sql);
        }
      }
      return rows;
    }
  }

  int update(String sql, List<Object> arguments) throws SQLException {
    try (PreparedStatement statement = prepare(sql, arguments)) {
      return statement.executeUpdate();
    }
  }

  int[] executeBatch(String sql, List<List<Object>> argumentLists) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (List<Object> arguments : argumentLists) {
        bindArguments(statement, arguments);
        statement.addBatch();
      }
      return statement.executeBatch();
    }
  }

  long copyRows(String sql, List<List<Object>> rows) throws SQLException {
    StringBuilder text = new StringBuilder();
    for (List<Object> row : rows) {
      text.append(
          row.stream()
              .map(value -> value == null ? "\\N" : value.toString())
              .collect(Collectors.joining("\t", "", "\n")));
    }
    try {
      return connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(sql, new StringReader(text.toString()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Must not be repeated after a failure, which then is the previous statement. */
  Versions readVersions() throws SQLException {
    try (PreparedStatement statement =
            prepare("SELECT snapshot_version, commit_version FROM convoy.last_query", List.of());
        ResultSet result = statement.executeQuery()) {
      result.next();
      return new Versions(result.getLong(1), result.getLong(2));
    }
  }

  private PreparedStatement prepare(String sql, List<Object> arguments) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    bindArguments(statement, arguments);
    return statement;
  }

  private static void bindArguments(PreparedStatement statement, List<Object> arguments)
      throws SQLException {
    for (int index = 0; index < arguments.size(); index++) {
      if (arguments.get(index) == null) {
        statement.setNull(index + 1, Types.BIGINT);
      } else {
        statement.setObject(index + 1, arguments.get(index));
      }
    }
  }

  @Override
  public void close() {
    if (connection != null) {
      try {
        connection.close();
      } catch (SQLException _) {
        // It has broken.
      }
      connection = null;
    }
  }
}
