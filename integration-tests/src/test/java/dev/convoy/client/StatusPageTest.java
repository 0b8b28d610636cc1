package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.CommandResult;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads the pages as a headless browser has parsed them. */
class StatusPageTest {
  private final TestCluster cluster = TestCluster.getShared();
  @TempDir Path profileDirectory;

  @Test
  void showsNodesAndPlansWithSqlAsText() throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect(3))) {
      client.execute(
          "CREATE TABLE page_items AS SELECT id, id % 7 AS kind FROM generate_series(1, 100) id");
      client.queryRows(
          "SELECT '<b id=marker>' FROM page_items a WHERE id > (SELECT avg(id) FROM page_items b WHERE b.kind = a.kind)");
      String path = "/query/" + client.queryValue("SELECT query_id FROM convoy.last_query");
      assertThat(loadPage("/"))
          .contains(
              "<h1>Convoy node 3</h1>",
              "<span class=\"up\">up</span>",
              "<a href=\"" + path + "\">SELECT '&lt;b id=marker&gt;'")
          .doesNotContain("<b id=\"marker\"");
      assertThat(loadPage(path))
          .contains(
              "<li><b>Scan</b> page_items",
              "Execution by stage",
              "batched_apply",
              "chosen",
              "lost",
              "Round trips",
              "Skew")
          .doesNotContain("<b id=\"marker\"");
    }
  }

  @Test
  void findsASlowStatementOfAnotherNodeAndItsLockWait() throws SQLException {
    try (SqlClient holder = new SqlClient(cluster.connect(2));
        SqlClient waiter = new SqlClient(cluster.connect(1))) {
      holder.execute("CREATE TABLE page_locks (id integer PRIMARY KEY)");
      holder.execute("BEGIN; INSERT INTO page_locks VALUES (1)");
      waiter.execute("SET statement_timeout = '3s'");
      waiter.assertFails("57014", "INSERT INTO page_locks VALUES (1)");
      String id = waiter.queryValue("SELECT query_id FROM convoy.last_query");
      waiter.execute("SET jit = off;".repeat(1001));
      assertThat(waiter.queryRows("SELECT 1 FROM convoy.query_log WHERE query_id = " + id))
          .isEmpty();
      assertThat(
              holder.queryValue(
                  """
          SELECT node_id, row_count, sqlstate, lock_wait_ms > execution_ms,
            abs(duration_ms - (snapshot_ms + planning_ms + queue_ms + execution_ms + lock_wait_ms + commit_ms + retry_ms + client_ms)) < 0.1
          FROM convoy.slow_queries WHERE query_id = %s"""
                      .formatted(id)))
          .isEqualTo("1|0|57014|t|t");
      assertThat(loadPage("/query/" + id))
          .contains("to node 1", "error 57014", "<td>Lock waits</td>", "<td>Queueing</td>");
    }
  }

  @Test
  void showsTheLastKnownNodesWithoutTheMetadataGroup() throws Exception {
    try (TestCluster broken = new TestCluster(3, 2)) {
      assertThat(loadPage(broken, "/"))
          .contains("http-equiv=\"refresh\"", "Slowest statements of the last hour");
      for (int nodeId = 1; nodeId <= 2; nodeId++) {
        ProcessHandle process = broken.getProcess(nodeId);
        process.destroyForcibly();
        process.onExit().get();
      }
      String page = loadPage(broken, "/");
      // A leader answers until it notices that it has lost its quorum.
      for (int count = 0; count < 20 && !page.contains("last known nodes"); count++) {
        page = loadPage(broken, "/");
      }
      assertThat(page).contains("last known nodes", "<span class=\"down\">down</span>");
      for (int count = 0; count < 60 && !page.contains(">recovering<"); count++) {
        page = loadPage(broken, "/");
      }
      assertThat(page)
          .contains("Shards with only 0 of 3 replicas up: [0, 1]", ">recovering</span>")
          .doesNotContain(">up</span>");
    }
  }

  @Test
  void expectsOnlyTheConfiguredReplicas() {
    try (TestCluster single = new TestCluster(3, 2, "--replicas", "2")) {
      String page = loadPage(single, "/");
      // The metadata leader learns that a node is up only from its next heartbeat.
      for (int count = 0; count < 20 && page.contains("replicas up"); count++) {
        page = loadPage(single, "/");
      }
      assertThat(page).contains("<h2>Nodes").doesNotContain("replicas up");
    }
  }

  @Test
  void logsCursorsRollbacksAndTheCoordinatorsStage() throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect(1));
        SqlClient observer = new SqlClient(cluster.connect(1))) {
      String condition = " WHERE pid = " + client.queryValue("SELECT pg_backend_pid()");
      client.execute("BEGIN; DECLARE c CURSOR FOR SELECT sum(g) FROM generate_series(1, 1000) g");
      assertThat(observer.queryValue("SELECT state FROM pg_stat_activity" + condition))
          .isEqualTo("idle in transaction");
      client.execute("FETCH ALL FROM c");
      client.assertFails("22012", "SELECT 1 / 0");
      client.execute("COMMIT");
      String log = " FROM convoy.query_log" + condition + " AND query LIKE ";
      assertThat(observer.queryValue("SELECT stages" + log + "'DECLARE%'")).contains("coordinator");
      assertThat(observer.queryValue("SELECT sqlstate" + log + "'COMMIT'")).isEqualTo("25P02");
    }
  }

  @Test
  void hidesTheStatementsAndSessionsOfADroppedRoleFromItsNamesake() throws SQLException {
    try (SqlClient administrator = new SqlClient(cluster.connect(1))) {
      administrator.execute("CREATE USER page_contractor");
      try (SqlClient dropped = cluster.connectAs(1, "page_contractor")) {
        String processId = dropped.queryValue("SELECT pg_backend_pid()");
        administrator.execute("DROP USER page_contractor");
        administrator.execute("CREATE USER page_contractor");
        try (SqlClient namesake = cluster.connectAs(1, "page_contractor")) {
          for (String table :
              List.of("convoy.query_log", "convoy.slow_queries", "pg_stat_activity")) {
            assertThat(
                    namesake.queryRows("SELECT query FROM " + table + " WHERE pid = " + processId))
                .isEmpty();
          }
          assertThat(namesake.queryValue("SELECT pg_terminate_backend(" + processId + ")"))
              .isEqualTo("f");
        }
      } finally {
        administrator.execute("DROP USER page_contractor");
      }
    }
  }

  @Test
  void countsTheLockWaitOfABatch() throws SQLException {
    try (SqlClient holder = new SqlClient(cluster.connect(2));
        SqlClient waiter = new SqlClient(cluster.connect(1))) {
      holder.execute("CREATE TABLE page_batches (id integer PRIMARY KEY)");
      holder.execute("BEGIN; INSERT INTO page_batches VALUES (1)");
      waiter.execute("SET statement_timeout = '3s'");
      waiter.assertFails(
          "57014", "INSERT INTO page_batches VALUES (1); INSERT INTO page_batches VALUES (2)");
      assertThat(waiter.queryValue("SELECT lock_wait_ms > execution_ms FROM convoy.last_query"))
          .isEqualTo("t");
    }
  }

  private String loadPage(String path) {
    return loadPage(cluster, path);
  }

  private String loadPage(TestCluster target, String path) {
    return CommandResult.run(
            Map.of(),
            List.of(
                "chromium",
                "--headless",
                "--no-sandbox",
                "--no-proxy-server",
                "--disable-background-networking",
                "--disable-component-update",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + profileDirectory,
                "--dump-dom",
                "http://127.0.0.1:" + target.getHttpPort(3) + path))
        .getCheckedOutput();
  }
}
