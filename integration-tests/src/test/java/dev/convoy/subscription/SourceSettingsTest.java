package dev.convoy.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Timeouts, locks, crashes, restores and wide rows of a source. Each test has a new PostgreSQL 18.
 */
class SourceSettingsTest {
  private static final String RESTORE_IMAGE =
      "find \"$1\" -mindepth 1 -delete && cp -aT \"$2/data\" \"$1\"";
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
    // A read of the catalog locks only the tables that have a row filter.
    source.execute("ALTER PUBLICATION feed SET TABLE t, u WHERE (id > 0)");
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
  void copiesPartitionWithNewExpression() throws SQLException {
    source.execute(
        """
        DROP TABLE u; CREATE TABLE u (id int, twice int GENERATED ALWAYS AS (id * 2) STORED) PARTITION BY LIST (id);
        CREATE TABLE leaf PARTITION OF u DEFAULT; INSERT INTO u VALUES (1);
        ALTER PUBLICATION feed ADD TABLE u, leaf; ALTER PUBLICATION feed SET (publish_generated_columns = stored)
        """);
    createSubscription();
    source.execute("ALTER TABLE leaf ALTER twice SET EXPRESSION AS (id * 3)");
    assertSameRows("TABLE u");
  }

  /** The new slot starts between the lost commit and the applied LSN. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsNewSlotOnOtherLog(boolean isPromoted, @TempDir Path directory) throws Exception {
    saveImage(directory);
    source.execute("INSERT INTO t VALUES (1)");
    source.execute("CREATE TABLE padding AS SELECT generate_series(1, 100000)");
    assertSameRows("TABLE t");
    restartSource(RESTORE_IMAGE + (isPromoted ? " && touch \"$1/standby.signal\"" : ""), directory);
    if (isPromoted) {
      source.execute("SELECT pg_promote()");
    }
    source.execute("SELECT pg_drop_replication_slot('feed')");
    source.execute(
        "INSERT INTO t VALUES (2); CREATE TABLE padding AS SELECT generate_series(1, 5000)");
    source.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')");
    source.execute("INSERT INTO padding SELECT generate_series(1, 200000)");
    convoy.execute("ALTER SUBSCRIPTION feed ENABLE");
    if (isPromoted) {
      SourceServer.waitForState(
          convoy, "feed", "state = 'failed' AND last_error LIKE '%timeline%'");
      convoy.assertFails("55000", "WAIT FOR SUBSCRIPTION feed LSN '0/1'");
    } else {
      assertSameRows("TABLE t");
    }
  }

  @Test
  void copiesAfterRestoreThatUndoesColumn(@TempDir Path directory) throws Exception {
    saveImage(directory);
    source.execute("ALTER TABLE t ADD n int DEFAULT 500");
    assertSameRows("TABLE t");
    restartSource(RESTORE_IMAGE, directory);
    source.execute("ALTER TABLE t ADD n int DEFAULT 5");
    source.execute("CREATE TABLE padding AS SELECT generate_series(1, 100000)");
    convoy.execute("ALTER SUBSCRIPTION feed ENABLE");
    assertSameRows("TABLE t");
  }

  /** The restored source writes LSNs below the applied one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForCommitOfRestoredSource(boolean isEnabled, @TempDir Path directory) throws Exception {
    saveImage(directory);
    source.execute("CREATE TABLE padding AS SELECT generate_series(1, 100000)");
    assertSameRows("TABLE t");
    String appliedLsn = convoy.queryValue("SELECT applied_lsn FROM convoy.subscriptions");
    try (SqlClient lockHolder = new SqlClient(cluster.connect(1))) {
      if (isEnabled) {
        // The subscriber cannot notice the restore while it waits for this lock.
        lockHolder.execute("BEGIN; LOCK TABLE t");
        source.execute("INSERT INTO t VALUES (1)");
        SourceServer.waitForLockRequest(convoy);
      } else {
        convoy.execute("ALTER SUBSCRIPTION feed DISABLE");
      }
      convoy.execute("WAIT FOR SUBSCRIPTION feed LSN '" + appliedLsn + "'");
      source.close();
      SourceServer.restartAfterScript(server, RESTORE_IMAGE, directory);
      source = new SqlClient(server.connect());
      source.execute("INSERT INTO t VALUES (2)");
      String waitSql =
          "WAIT FOR SUBSCRIPTION feed LSN '%s'"
              .formatted(source.queryValue("SELECT pg_logical_emit_message(true, 'convoy', '')"));
      if (isEnabled) {
        lockHolder.execute("SET statement_timeout = '1s'");
        lockHolder.assertFails("57014", waitSql);
        lockHolder.execute("ROLLBACK");
      }
      convoy.assertFails("55000", waitSql);
    }
  }

  private void saveImage(Path directory) throws Exception {
    createSubscription();
    source.execute("INSERT INTO t VALUES (-1)");
    assertSameRows("TABLE t");
    restartSource("cp -a \"$1\" \"$2/data\"", directory);
    convoy.execute("ALTER SUBSCRIPTION feed ENABLE");
  }

  private void restartSource(String script, Path directory) throws Exception {
    convoy.execute("ALTER SUBSCRIPTION feed DISABLE");
    source.close();
    SourceServer.restartAfterScript(server, script, directory);
    source = new SqlClient(server.connect());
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
