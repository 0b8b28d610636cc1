package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeUpdateTest {
  private static final int ROW_COUNT = 600_000;

  private final TestCluster cluster = TestCluster.getShared();

  @Test
  void commitsBesideSingleRowUpdatesAndLosesNone() throws Exception {
    AtomicBoolean isDone = new AtomicBoolean();
    try (SqlClient client = new SqlClient(cluster.connect(1));
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      client.execute(
          "CREATE TABLE large_counters (id bigint PRIMARY KEY, total bigint); INSERT INTO large_counters SELECT id, 0 FROM generate_series(1, "
              + ROW_COUNT
              + ") id");
      List<Future<Long>> writers =
          IntStream.rangeClosed(1, 3)
              .mapToObj(nodeId -> executor.submit(() -> updateRowsUntil(isDone, nodeId)))
              .toList();
      long expectedTotal = 0;
      try {
        expectedTotal += client.execute("UPDATE large_counters SET total = total + 1");
        client.execute("BEGIN");
        expectedTotal +=
            client.execute("UPDATE large_counters SET total = total + 1 WHERE id % 2 = 0");
        client.execute("COMMIT");
      } finally {
        isDone.set(true);
      }
      for (Future<Long> writer : writers) {
        expectedTotal += writer.get();
      }
      assertThat(client.queryValue("SELECT sum(total) FROM large_counters"))
          .isEqualTo(Long.toString(expectedTotal));
      client.execute("DROP TABLE large_counters");
    }
  }

  /** Returns the number of updated rows. The writer on node 2 always updates the same row. */
  private long updateRowsUntil(AtomicBoolean isDone, int nodeId) throws SQLException {
    SplittableRandom random = new SplittableRandom(nodeId);
    long rowCount = 0;
    try (SqlClient writer = new SqlClient(cluster.connect(nodeId))) {
      while (!isDone.get()) {
        rowCount +=
            writer.execute(
                "UPDATE large_counters SET total = total + 1 WHERE id = "
                    + (nodeId == 2 ? 2 : random.nextInt(ROW_COUNT)));
      }
    }
    return rowCount;
  }
}
