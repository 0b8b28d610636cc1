package dev.convoy.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.access.Role;
import dev.convoy.parser.ParsedStatement;
import dev.convoy.runtime.NodeResources;
import dev.convoy.server.session.Portal;
import dev.convoy.server.session.PreparedQuery;
import dev.convoy.server.session.Session;
import dev.convoy.server.session.Successor;
import dev.convoy.server.settings.Settings;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs SQL on a cluster whose group ids differ from its shard indexes. */
class ShardMapSqlTest {
  @TempDir static Path directory;
  private static ScratchCluster cluster;
  private static ScratchClient channel;
  private static Session session;

  @BeforeAll
  static void startCluster() throws IOException, InterruptedException {
    cluster =
        new ScratchCluster(
            directory, null, new NodeResources(2, 1 << 30, directory.resolve("spill"), 1 << 30));
    NodeServices node = cluster.startNodes(new ShardMap(0, 2, 4));
    channel = new ScratchClient(node);
    session =
        new Session(
            node,
            node.sessions().register(Role.ADMINISTRATOR, "", () -> {}),
            Settings.DEFAULTS,
            channel);
    runStatements(
        """
        CREATE TABLE orders (id bigint PRIMARY KEY, region bigint, amount bigint);
        CREATE TABLE regions (region bigint PRIMARY KEY, factor bigint) WITH (distribution = 'replicated');
        INSERT INTO orders SELECT n, n % 100, n % 2 FROM generate_series(1, 10000) n;
        INSERT INTO regions SELECT n, 1 FROM generate_series(0, 99) n;
        CREATE INDEX paid_orders ON orders (region) WHERE amount > 0;
        DELETE FROM orders WHERE id > 9000;
        UPDATE regions SET factor = 2 WHERE region < 10;
        ANALYZE
        """);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    session.close();
    channel.close();
    cluster.close();
  }

  @Test
  void readsEachKeyFromItsShard() {
    for (long id = 1; id <= 20; id++) {
      assertThat(runStatements("SELECT region FROM orders WHERE id = " + id)).containsExactly(id);
    }
  }

  @Test
  void readsAPartialIndex() {
    for (int region = 1; region < 20; region += 2) {
      String sql = "SELECT count(*) FROM orders WHERE amount > 0 AND region = " + region;
      assertThat(runStatements("EXPLAIN " + sql).toString()).contains("paid_orders");
      assertThat(runStatements(sql)).containsExactly(90L);
    }
  }

  /** The later runs use the cache. */
  @Test
  void joinsShardedAndReplicatedTables() {
    for (int run = 0; run < 4; run++) {
      assertThat(
              runStatements(
                  """
                  SELECT count(*) FROM orders a JOIN orders b ON a.region = b.region
                    JOIN regions r ON r.region = a.region WHERE r.factor = 2
                  """))
          .containsExactly(10L * 90 * 90);
    }
  }

  @Test
  void showsTheLoggedClusterVersion() {
    String expected = Integer.toString(ClusterVersion.LATEST.number());

    assertThat(runStatements("SHOW convoy.cluster_version")).containsExactly(expected);
    assertThat(runStatements("SELECT current_setting('convoy.cluster_version')"))
        .containsExactly(expected);
    assertThatThrownBy(() -> channel.runStatement("SET convoy.cluster_version = 9"))
        .hasMessageContaining("cannot be changed");
  }

  /** Commits each statement by itself, and returns the values of all result rows. */
  private static List<Object> runStatements(String sql) {
    List<Object> values = new ArrayList<>();
    for (ParsedStatement statement : session.parseStatements(sql)) {
      try (Portal portal =
          new Portal(new PreparedQuery(statement, List.of()), List.of(), List.of())) {
        if (session.startPortal(portal, Successor.SYNC) instanceof StatementResult.Rows) {
          BatchSource source = portal.fetchRows(Long.MAX_VALUE, true);
          for (Batch batch; (batch = source.readBatch()) != null; ) {
            IntStream.range(0, batch.getRowCount()).mapToObj(batch::getRow).forEach(values::addAll);
          }
        }
      }
      session.synchronize();
    }
    return values;
  }
}
