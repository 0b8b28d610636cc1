package dev.convoy.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.access.Role;
import dev.convoy.plan.expression.Constant;
import dev.convoy.runtime.MemoryPool;
import dev.convoy.runtime.NodeResources;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.system.SystemActions;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.NodeActions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryReplayTest {
  @TempDir static Path directory;
  private static ScratchCluster cluster;
  private static NodeServices node;

  @BeforeAll
  static void startCluster() throws IOException, InterruptedException {
    cluster =
        new ScratchCluster(
            directory,
            null,
            new NodeResources(
                2,
                new MemoryPool(Runtime.getRuntime().maxMemory()),
                directory.resolve("spill"),
                1 << 30));
    node = cluster.startNodes();
    NodeActions.installHandler(new SystemActions(node.cluster(), node.sessions(), () -> {}));
    try (ScratchClient client = new ScratchClient(node)) {
      client.runStatement("CREATE TABLE items AS SELECT generate_series(1, 10) AS id");
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void replaysSelectWithParametersWithoutCountingOrLoggingIt() {
    long attemptCount = node.coordinator().getStartedAttemptCount();
    var traces = node.queryLog().getLocalLog().listRecentTraces(null);
    String sql = "SELECT 1 / count(*) FROM items WHERE id = $1";

    assertThat(replayQuery(sql, new Constant(SqlType.BIGINT, 3L))).isTrue();
    assertThat(replayQuery(sql, new Constant(SqlType.BIGINT, 11L))).isFalse();
    assertThat(node.coordinator().getStartedAttemptCount()).isEqualTo(attemptCount);
    assertThat(node.queryLog().getLocalLog().listRecentTraces(null)).isEqualTo(traces);
  }

  @Test
  void replaysNoWriteAndNoSystemAction() {
    assertThat(replayQuery("DELETE FROM items")).isFalse();
    assertThat(replayQuery("SELECT 1; DELETE FROM items")).isFalse();
    assertThat(replayQuery("SELECT * INTO copied_items FROM items")).isFalse();
    assertThat(replayQuery("SELECT pg_terminate_backend(1)")).isFalse();

    assertThat(replayQuery("SELECT 1 / count(*) FROM items")).isTrue();
    assertThat(replayQuery("SELECT * FROM copied_items")).isFalse();
  }

  @Test
  void savesQueriesOfClientsAndReturnsThemOnce() {
    // The query takes more than the minimum CPU time, and SELECT 1 less.
    String sql = "SELECT count(DISTINCT md5(n::text)) FROM generate_series(1, 100000) n";
    try (ScratchClient client =
        new ScratchClient(node, node.sessions().register(Role.ADMINISTRATOR, "", () -> {}))) {
      client.runStatement(sql + "; SELECT 1; " + sql);
    }
    Path file = directory.resolve("saved");
    new RecentQueries(file).saveQueries(node.queryLog().getLocalLog());

    assertThat(new RecentQueries(file).takeQueries())
        .containsExactly(new RecentQueries.Query(sql, List.of(), "convoy"));
    assertThat(new RecentQueries(file).takeQueries()).isEmpty();
  }

  @Test
  void replaysAQueryWithThePrivilegesOfItsRole() {
    try (ScratchClient client = new ScratchClient(node)) {
      client.runStatement("CREATE ROLE visitor");
    }
    assertThat(replayAs("visitor", "SELECT 1")).isTrue();
    assertThat(replayAs("visitor", "TABLE items")).isFalse();
    assertThat(replayAs(null, "SELECT 1")).isFalse();
  }

  private static boolean replayAs(String roleName, String sql) {
    return ScratchClient.replayQuery(node, new RecentQueries.Query(sql, List.of(), roleName));
  }

  @Test
  void ignoresCorruptFile() throws IOException {
    Path file = Files.writeString(directory.resolve("corrupt"), "not a list of queries");

    assertThat(new RecentQueries(file).takeQueries()).isEmpty();
  }

  private static boolean replayQuery(String sql, Constant... parameters) {
    return ScratchClient.replayQuery(
        node, new RecentQueries.Query(sql, List.of(parameters), "convoy"));
  }
}
