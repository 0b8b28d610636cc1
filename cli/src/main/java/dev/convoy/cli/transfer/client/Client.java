package dev.convoy.cli.transfer.client;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.bench.client.Sql;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.system.SchemaFormatter;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.PGCopyOutputStream;

/** A connection to a cluster. */
public record Client(Connection connection) implements AutoCloseable {
  private static final int COPY_BUFFER_BYTES = 256 << 10;
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);
  private static final List<String> FIXED_SETTINGS =
      List.of(
          // A backup must fail if a policy would hide rows.
          "row_security = off",
          "statement_timeout = 0",
          "lock_timeout = 0",
          "idle_in_transaction_session_timeout = 0",
          "convoy.query_memory_limit = 0",
          "convoy.snapshot_id = 0",
          "convoy.allow_long_names = on",
          "convoy.allow_out_of_range_times = on",
          "default_transaction_read_only = off",
          "default_transaction_isolation = 'read committed'",
          "search_path = public",
          "TimeZone = 'UTC'");

  /** The SQLSTATE classes of connections, conflicts, resources, operators and system errors. */
  private static final String TRANSIENT_STATE_PATTERN = "(08|40|53|57|58)...";

  /** Produces the data of a COPY. */
  public interface DataWriter {
    void writeData(OutputStream output) throws IOException;
  }

  /** Connects to the first available host from number {@code hostIndex} on. */
  public static Client connect(ConnectionOptions options, int hostIndex) throws SQLException {
    return new Client(options.openAvailableConnection(hostIndex));
  }

  /**
   * Connects for a backup or a restore, whose result must depend neither on the cluster's default
   * settings nor on the time zone of this machine. A limit that binds the role stays.
   */
  public static Client connectWithFixedSettings(ConnectionOptions options, int hostIndex)
      throws SQLException {
    Client client = connect(options, hostIndex);
    // A default such as convoy.snapshot_id would fail the query below.
    client.applyFixedSettings();
    // A superuser's default role would hide the roles and privileges. That of another role owns its
    // tables.
    if (client.isSuperuser("session_user")) {
      client.changeSettingIfAllowed("role = 'none'");
      // The default role may have lacked the privilege for a setting.
      client.applyFixedSettings();
    }
    return client;
  }

  public void applyFixedSettings() throws SQLException {
    for (String setting : FIXED_SETTINGS) {
      changeSettingIfAllowed(setting);
    }
  }

  /**
   * Connects in the time zone of the role. The driver would choose that of this machine.
   *
   * @param isPipelined whether to use the extended protocol, in which a batch is one pipeline
   */
  public static Client connectInDefaultZone(
      ConnectionOptions options, int hostIndex, boolean isPipelined) throws SQLException {
    Client client =
        isPipelined
            ? new Client(options.openStreamingConnection(hostIndex))
            : connect(options, hostIndex);
    String zone = client.queryRows("SHOW convoy.default_time_zone").getFirst().getFirst();
    client.execute(
        "SET search_path = public; SET TimeZone = " + SchemaFormatter.quoteLiteral(zone));
    return client;
  }

  /** Any failure other than a missing privilege closes the connection. */
  public void changeSettingIfAllowed(String assignment) throws SQLException {
    try {
      execute("SET " + assignment);
    } catch (SQLException failure) {
      if (!SqlState.INSUFFICIENT_PRIVILEGE.getCode().equals(failure.getSQLState())) {
        close();
        throw failure;
      }
    }
  }

  /** Makes new functions and domain checks derive their collations as in release 0.3.0. */
  public void keepArgumentCollation() throws SQLException {
    execute("SET " + Setting.KEEP_ARGUMENT_COLLATION.getParameterName() + " = on");
  }

  public static boolean isTransient(SQLException failure) {
    return String.valueOf(failure.getSQLState()).matches(TRANSIENT_STATE_PATTERN);
  }

  public void execute(String sql) throws SQLException {
    Sql.executeStatement(connection, sql);
  }

  /** Runs {@code sql}, and returns the error if it is invalid. Throws one that may not recur. */
  public Optional<String> tryExecute(String sql) throws SQLException {
    try {
      execute(sql);
      return Optional.empty();
    } catch (SQLException failure) {
      if (isTransient(failure)) {
        throw failure;
      }
      return Optional.of(String.valueOf(failure.getMessage()));
    }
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
  public long copyIn(String sql, DataWriter writer) throws SQLException, IOException {
    CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql);
    try {
      PGCopyOutputStream output = new PGCopyOutputStream(copy, COPY_BUFFER_BYTES);
      // The server skips one mark, which would otherwise be the start of the first value.
      output.write(BYTE_ORDER_MARK);
      writer.writeData(output);
      return output.endCopy();
    } finally {
      if (copy.isActive()) {
        copy.cancelCopy();
      }
    }
  }

  public long copyOut(String sql, OutputStream output) throws SQLException, IOException {
    return connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, output);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  /** Needs no privilege if {@code schema} exists. */
  public void createMissingSchema(String schema) throws SQLException {
    if (!hasSchema(schema)) {
      execute("CREATE SCHEMA " + SchemaFormatter.quoteName(schema));
    }
  }

  public boolean hasSchema(String schema) throws SQLException {
    return !queryRows(
            "SELECT 1 FROM pg_catalog.pg_namespace WHERE nspname = "
                + SchemaFormatter.quoteLiteral(schema))
        .isEmpty();
  }

  public boolean isSuperuser() throws SQLException {
    return isSuperuser("current_user");
  }

  private boolean isSuperuser(String roleSql) throws SQLException {
    return !queryRows("SELECT 1 FROM pg_catalog.pg_roles WHERE rolsuper AND rolname = " + roleSql)
        .isEmpty();
  }

  /** {@code relation} is a SQL name. */
  public long countRows(String relation) throws SQLException {
    return Sql.queryLong(connection, "SELECT pg_catalog.count(*) FROM " + relation);
  }
}
