package dev.convoy.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.convoy.testing.CommandResult;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A PostgreSQL server with logical replication. */
public final class SourceServer {
  private SourceServer() {}

  /**
   * Skips the test for version 18 unless CONVOY_POSTGRES18 names an installation, as bin/test
   * arranges.
   */
  public static ReferenceServer start(int version) throws IOException {
    String installation = System.getenv("CONVOY_POSTGRES18");
    org.junit.jupiter.api.Assumptions.assumeTrue(
        version != 18 || installation != null, "CONVOY_POSTGRES18 is not set");
    return new ReferenceServer(
        version == 18 ? Path.of(installation) : null,
        "-c wal_level=logical -c shared_buffers=128MB -c work_mem=16MB -c max_connections=50");
  }

  public static String formatCreate(String name, ReferenceServer source) {
    return "CREATE SUBSCRIPTION %s CONNECTION 'host=127.0.0.1 port=%d user=convoy dbname=postgres' PUBLICATION %1$s"
        .formatted(name, source.getPort());
  }

  /** Waits for the source's commits, and compares the rows of {@code queries}. */
  public static void assertSameRows(
      SqlClient source, SqlClient convoy, String name, String... queries) throws SQLException {
    try {
      convoy.execute("SET statement_timeout = '60s'");
      convoy.execute(
          "WAIT FOR SUBSCRIPTION %s LSN '%s'"
              .formatted(name, source.queryValue("SELECT pg_current_wal_lsn()")));
    } catch (SQLException failure) {
      throw new AssertionError(convoy.queryRows("TABLE convoy.subscriptions").toString(), failure);
    }
    for (String query : queries) {
      assertThat(convoy.queryRows(query).stream().sorted().toList())
          .as(query)
          .isEqualTo(source.queryRows(query).stream().sorted().toList());
    }
  }

  /** Runs {@code script} on the data directory and {@code directory} while the server is down. */
  public static void restartAfterScript(ReferenceServer server, String script, Path directory) {
    server.kill();
    CommandResult.run(
            Map.of(),
            List.of(
                "sh", "-c", script, "sh", server.getDirectory().toString(), directory.toString()))
        .getCheckedOutput();
    server.start();
  }

  /** Ends a transaction with an id during each read of pg_locks, as a busy source does. */
  static void commitDuringLockScans(SqlClient source) throws SQLException {
    source.execute(
        """
        SET allow_system_table_mods = on;
        CREATE OR REPLACE VIEW pg_catalog.pg_locks AS SELECT l.* FROM pg_lock_status() l WHERE pg_current_xact_id() IS NOT NULL
        """);
  }

  /** Waits until a session waits for a lock. */
  public static void waitForLockRequest(SqlClient client) throws SQLException {
    waitForRow(client, "SELECT 1 FROM pg_locks WHERE NOT granted");
  }

  static void waitForRow(SqlClient client, String query) throws SQLException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (client.queryRows(query).isEmpty()) {
      assertThat(stopwatch.elapsed()).as(query).isLessThan(Duration.ofMinutes(1));
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
  }

  public static void waitForState(SqlClient convoy, String name, String condition)
      throws SQLException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (convoy
        .queryRows(
            "SELECT 1 FROM convoy.subscriptions WHERE name = '%s' AND %s"
                .formatted(name, condition))
        .isEmpty()) {
      assertThat(stopwatch.elapsed())
          .as("%s in %s", condition, convoy.queryRows("TABLE convoy.subscriptions"))
          .isLessThan(Duration.ofMinutes(1));
      Thread.sleep(20);
    }
  }
}
