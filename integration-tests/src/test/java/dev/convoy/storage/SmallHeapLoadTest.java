package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Large writes on nodes with a heap of 384 MB are stored or refused, and end no node. */
class SmallHeapLoadTest {
  private static final int NODE_COUNT = 3;
  private static final int SESSION_COUNT = 12;
  private static final int ROW_COUNT = 200_000;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(NODE_COUNT, 4, "--memory", "512m");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesRowWhoseCopiesExceedTheHeap() throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect(1))) {
      client.assertFails(
          "54000",
          "CREATE TABLE documents AS SELECT s a, s b, s c, s d FROM (SELECT repeat('x', 10000000 + n) s FROM generate_series(1, 1) n) wide");
    }
  }

  /** The keys together exceed the memory that the only leader gives one request for locks. */
  @Test
  void commitsManyDeferredUpsertsWithLongKeys() throws SQLException {
    try (TestCluster node = new TestCluster(1, 4, "--memory", "512m", "--replicas", "1");
        SqlClient client = new SqlClient(node.connect(1))) {
      client.execute("CREATE TABLE labels (code text PRIMARY KEY, n integer)");
      client.execute("BEGIN");
      for (int first = 0; first < 60_000; first += 1000) {
        client.execute(
            "INSERT INTO labels SELECT repeat(md5(id::text), 16), 1 FROM generate_series(%d, %<d + 999) id ON CONFLICT (code) DO UPDATE SET n = excluded.n"
                .formatted(first));
      }
      client.execute("COMMIT");
      assertThat(client.queryValue("SELECT count(*) FROM labels")).isEqualTo("60000");
    }
  }

  @Test
  void survivesConcurrentLoads() throws Exception {
    try (SqlClient client = new SqlClient(cluster.connect(1));
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      client.execute(
          "CREATE TABLE staged AS SELECT id, repeat(md5(id::text), 10) AS details FROM generate_series(1, %d) id"
              .formatted(ROW_COUNT));
      client.execute("CREATE TABLE invoices (id int PRIMARY KEY, details text)");
      List<Future<Long>> loads =
          IntStream.range(0, SESSION_COUNT)
              .mapToObj(index -> executor.submit(() -> tryLoad(index)))
              .toList();
      long rowCount = 0;
      for (Future<Long> load : loads) {
        rowCount += load.get();
      }
      assertThat(rowCount).isPositive();
      assertThat(client.queryValue("SELECT count(*) FROM invoices"))
          .isEqualTo(Long.toString(rowCount));
    }
    for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
      assertThat(Files.readString(cluster.getDirectory().resolve("node-" + nodeId + ".log")))
          .doesNotContain("OutOfMemoryError");
    }
  }

  /** Returns the number of stored rows, which is 0 if the load is refused or loses its lease. */
  private static long tryLoad(int sessionIndex) throws SQLException {
    try (SqlClient client = new SqlClient(cluster.connect(1 + sessionIndex % NODE_COUNT))) {
      return client.execute(
          "INSERT INTO invoices SELECT id + %d, details FROM staged"
              .formatted(sessionIndex * ROW_COUNT));
    } catch (SQLException e) {
      if (!List.of("53200", "40001").contains(e.getSQLState())) {
        throw e;
      }
      return 0;
    }
  }
}
