package dev.convoy.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Timeouts, locks, crashes and wide rows of a source. Each test has a new PostgreSQL 18. */
class SourceSettingsTest {
  private static TestCluster cluster;

  private ReferenceServer server;
  private SqlClient source;
  private SqlClient convoy;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(1, 4, "--replicas", "1");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void startSource() throws IOException, SQLException {
    server = SourceServer.start(18);
    source = new SqlClient(server.connect());
    convoy = new SqlClient(cluster.connect(1));
    source.execute(
        "CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (0); CREATE TABLE u (id int); CREATE PUBLICATION feed FOR TABLE t, u");
  }

  @AfterEach
  void stopSource() throws SQLException {
    if (server != null) {
      try (var _ = server;
          var _ = source;
          var _ = convoy) {
        convoy.execute("DROP SUBSCRIPTION IF EXISTS feed");
        convoy.execute("DROP TABLE IF EXISTS t, u");
      }
    }
  }

  @Test
  void copiesNullsBelowInvalidConstraint() throws SQLException {
    source.execute("ALTER TABLE t ADD CONSTRAINT has_note NOT NULL note NOT VALID");
    createSubscription();
  }

  @Test
  void ignoresTransactionTimeout() throws Exception {
    convoy.execute(SourceServer.formatCreate("feed", server) + " WITH (enabled = false)");
    source.execute("ALTER DATABASE postgres SET transaction_timeout = '2s'");
    convoy.execute("BEGIN; LOCK TABLE t");
    try (SqlClient client = new SqlClient(cluster.connect(1))) {
      client.execute("ALTER SUBSCRIPTION feed ENABLE");
      SourceServer.waitForRow(
          source,
          "SELECT 1 FROM pg_stat_activity WHERE application_name = 'feed' AND xact_start < now() - interval '3s'");
    } finally {
      convoy.execute("COMMIT");
    }
    assertSameRows("TABLE t");
  }

  @Test
  void leavesNoBackendWaitingForLock() throws Exception {
    createSubscription();
    try (SqlClient lockHolder = new SqlClient(server.connect())) {
      lockHolder.execute("BEGIN; LOCK TABLE u");
      source.execute("ALTER TABLE t ADD n int");
      SourceServer.waitForLockRequest(source);
      String waiterId = source.queryValue("SELECT min(pid) FROM pg_locks WHERE NOT granted");
      SourceServer.waitForRow(
          source, "SELECT 1 WHERE " + waiterId + " NOT IN (SELECT pid FROM pg_stat_activity)");
      assertThat(source.queryRows("SELECT pid FROM pg_locks WHERE NOT granted")).hasSizeLessThan(2);
    }
    assertSameRows("TABLE t");
  }

  @Test
  void ignoresColumnThatCrashUndoes() throws Exception {
    createSubscription();
    // The change then fits in the current page of the log.
    source.execute("SELECT pg_switch_wal(); INSERT INTO t VALUES (1)");
    assertSameRows("TABLE t");
    String writerId =
        source.queryValue("SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'");
    CommandResult.run(Map.of(), List.of("sh", "-c", "kill -STOP " + writerId)).getCheckedOutput();
    source.execute("SET synchronous_commit = off; ALTER TABLE t ADD n int DEFAULT 1");
    // An idle subscriber reads the catalog every 5 s.
    Thread.sleep(Duration.ofSeconds(6));
    ProcessHandle.of(Long.parseLong(writerId)).ifPresent(ProcessHandle::destroyForcibly);
    source.close();
    server.kill();
    server.start();
    source = new SqlClient(server.connect());
    source.execute("ALTER TABLE t ADD IF NOT EXISTS n int DEFAULT 2");
    assertSameRows("TABLE t");
  }

  @Test
  void streamsWideRows() throws SQLException {
    createSubscription();
    source.execute("ALTER TABLE t ALTER note SET COMPRESSION lz4");
    source.execute("INSERT INTO t SELECT generate_series(1, 80), repeat('x', 16000000)");
    assertSameRows("SELECT id FROM t");
  }

  private void createSubscription() throws SQLException {
    convoy.execute(SourceServer.formatCreate("feed", server));
    assertSameRows("TABLE t");
  }

  private void assertSameRows(String query) throws SQLException {
    source.execute("SELECT pg_logical_emit_message(true, 'convoy', '')");
    SourceServer.assertSameRows(source, convoy, "feed", query);
  }
}
