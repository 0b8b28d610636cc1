package dev.convoy.server.subscription;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import dev.convoy.cluster.schema.Subscription;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.postgresql.Driver;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;

/**
 * A connection to the source. Its failures have the source's SQLSTATE if Convoy has that too, and
 * else 08006.
 */
final class SourceConnection implements AutoCloseable {
  static final Duration NETWORK_TIMEOUT = Duration.ofSeconds(30);

  static final String FLUSHED_LSN =
      "CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END";

  private static final int MIN_SERVER_VERSION = 15;

  private static final int TRANSACTION_TIMEOUT_VERSION = 17;

  /**
   * The copy and the stream must print equal values as equal, exact text. lock_timeout is below
   * {@link #NETWORK_TIMEOUT}, since a backend that waits for a lock outlives its connection.
   */
  private static final String SETTINGS =
      """
      SET search_path = pg_catalog; SET TimeZone = 'UTC'; SET IntervalStyle = postgres;
      SET extra_float_digits = 3; SET bytea_output = hex; SET row_security = off;
      SET standard_conforming_strings = on; SET statement_timeout = 0; SET lock_timeout = '20s';
      SET idle_in_transaction_session_timeout = 0; SET idle_session_timeout = 0; SET jit = off
      """;

  private final Connection connection;

  interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  /** The snapshot has exactly the transactions that committed below {@code lsn}. */
  record SlotSnapshot(long lsn, String name) {}

  private SourceConnection(Connection connection) {
    this.connection = connection;
  }

  static SourceConnection open(Subscription.Source source, boolean isReplication) {
    Properties properties = ConnectionString.parseProperties(source.connection());
    properties.putIfAbsent("ApplicationName", source.slotName());
    // Without one, the driver would read the password file of the node's user.
    properties.putIfAbsent("password", "");
    properties.putAll(
        Map.of(
            "preferQueryMode",
            "simple",
            "assumeMinServerVersion",
            "10",
            "tcpKeepAlive",
            "true",
            "gssEncMode",
            "disable",
            "socketTimeout",
            Long.toString(NETWORK_TIMEOUT.toSeconds())));
    if (isReplication) {
      properties.setProperty("replication", "database");
    }
    String host = properties.getProperty("PGHOST");
    String url =
        "jdbc:postgresql://%s:%s/%s"
            .formatted(
                host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host,
                properties.getProperty("PGPORT"),
                URLEncoder.encode(properties.getProperty("PGDBNAME"), UTF_8));
    try {
      Connection connection = new Driver().connect(url, properties);
      SourceConnection opened = new SourceConnection(connection);
      try {
        int version = connection.getMetaData().getDatabaseMajorVersion();
        if (version < MIN_SERVER_VERSION) {
          throw SqlException.createUnsupported(
              "subscribing to PostgreSQL %d (the minimum is %d)"
                  .formatted(version, MIN_SERVER_VERSION));
        }
        opened.executeSql(SETTINGS);
        if (version >= TRANSACTION_TIMEOUT_VERSION) {
          opened.executeSql("SET transaction_timeout = 0");
        }
        return opened;
      } catch (RuntimeException failure) {
        opened.close();
        throw failure;
      }
    } catch (SQLException failure) {
      throw convertFailure(failure);
    }
  }

  static SqlException convertFailure(Throwable cause) {
    SQLException failure =
        Iterables.getFirst(
            Iterables.filter(Throwables.getCausalChain(cause), SQLException.class), null);
    if (failure == null) {
      return SqlException.from(cause);
    }
    SqlState state =
        Arrays.stream(SqlState.values())
            .filter(known -> known.getCode().equals(failure.getSQLState()))
            .findFirst()
            .orElse(SqlState.CONNECTION_FAILURE);
    return new SqlException(state, "source database: " + failure.getMessage(), failure);
  }

  /** Returns {@code name} in quotes, whatever the key words of the server are. */
  static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  PGConnection getDriverConnection() throws SQLException {
    return connection.unwrap(PGConnection.class);
  }

  void executeSql(String sql) {
    try (var statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    } catch (SQLException failure) {
      throw convertFailure(failure);
    }
  }

  <T> List<T> queryRows(String sql, RowMapper<T> mapper, Object... parameters) {
    try (var statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      List<T> rows = new ArrayList<>();
      for (ResultSet result = statement.executeQuery(); result.next(); ) {
        rows.add(mapper.mapRow(result));
      }
      return rows;
    } catch (SQLException failure) {
      throw convertFailure(failure);
    }
  }

  List<String> queryTexts(String sql, Object... parameters) {
    return queryRows(sql, row -> row.getString(1), parameters);
  }

  /** Sends several statements in one message, and returns the first column of all their rows. */
  List<String> queryScript(String sql) {
    try (var statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      List<String> values = new ArrayList<>();
      for (boolean hasRows = statement.execute(sql);
          hasRows || statement.getUpdateCount() >= 0;
          hasRows = statement.getMoreResults()) {
        for (ResultSet result = statement.getResultSet(); hasRows && result.next(); ) {
          values.add(result.getString(1));
        }
      }
      return values;
    } catch (SQLException failure) {
      throw convertFailure(failure);
    }
  }

  String readDatabaseId() {
    return queryTexts(
            "SELECT system_identifier || '/' || d.oid FROM pg_control_system(), pg_database d WHERE datname = current_database()")
        .getFirst();
  }

  /** Returns the end of the log that the source can send. */
  long readFlushedLsn() {
    return parseLsn(queryTexts("SELECT " + FLUSHED_LSN).getFirst());
  }

  /**
   * Returns an LSN above every visible commit, including the asynchronous ones, which the source
   * will soon have flushed.
   */
  long requestLogFlush() {
    long lsn =
        parseLsn(
            queryTexts(
                    "SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_insert_lsn() END")
                .getFirst());
    if (readFlushedLsn() < lsn) {
      // The commit of a transaction with an id makes the WAL writer flush a partial page.
      var _ = queryTexts("SELECT pg_current_xact_id()");
    }
    return lsn;
  }

  static long parseLsn(String text) {
    if (!text.matches("\\p{XDigit}{1,8}/\\p{XDigit}{1,8}")) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid input syntax for type pg_lsn: \"" + text + "\"");
    }
    return LogSequenceNumber.valueOf(text).asLong();
  }

  /** For a command that may send nothing for long. TCP keepalives still detect a dead peer. */
  void removeNetworkTimeout() {
    executeSql("SET lock_timeout = 0");
    try {
      connection.setNetworkTimeout(Runnable::run, 0);
    } catch (SQLException failure) {
      throw convertFailure(failure);
    }
  }

  /**
   * Waits for the source's running transactions, and raises 55P03 if one outlasts a nonzero {@code
   * lockTimeout}. The snapshot is valid until the next command of this replication connection.
   */
  SlotSnapshot exportSnapshot(Duration lockTimeout) {
    removeNetworkTimeout();
    executeSql("SET lock_timeout = " + lockTimeout.toMillis());
    return queryRows(
            "CREATE_REPLICATION_SLOT convoy_copy_%s TEMPORARY LOGICAL pgoutput (SNAPSHOT 'export')"
                .formatted(queryTexts("SELECT pg_backend_pid()").getFirst()),
            row ->
                new SlotSnapshot(
                    parseLsn(row.getString("consistent_point")), row.getString("snapshot_name")))
        .getFirst();
  }

  void importSnapshot(SlotSnapshot snapshot) {
    executeSql(
        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT "
            + SchemaFormatter.quoteLiteral(snapshot.name()));
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException failure) {
      throw convertFailure(failure);
    }
  }
}
