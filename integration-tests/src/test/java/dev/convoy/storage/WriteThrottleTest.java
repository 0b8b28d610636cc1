package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node whose flushes fail delays its inserts, and loses or revives none of them. */
class WriteThrottleTest {
  private static final int BATCH_SIZE = 500;
  private static final Duration MAX_DELAY = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private int rowCount;

  @Test
  void delaysInsertsUntilCompactionCatchesUp() throws Exception {
    try (TestCluster cluster = new TestCluster(1, 1);
        SqlClient client = new SqlClient(cluster.connect(1))) {
      client.execute("CREATE TABLE events (id int PRIMARY KEY, note text)");
      Path segmentDirectory = findSegmentDirectory(cluster);
      Path movedDirectory = Files.move(segmentDirectory, cluster.getDirectory().resolve("moved"));
      insertUntil(client, duration -> duration.compareTo(MAX_DELAY) >= 0);

      // Deletes and rollbacks are not delayed, so they overtake an insert that has timed out.
      client.execute("BEGIN; " + createInsert(-BATCH_SIZE) + "; DELETE FROM events WHERE id < 0");
      client.execute("SAVEPOINT before_insert; SET LOCAL statement_timeout = '300ms'");
      // Too many keys for the write buffer.
      client.assertFails(
          "57014",
          "INSERT INTO events SELECT id, md5(id::text) FROM generate_series(-3000, -501) AS id");
      client.execute("ROLLBACK TO before_insert");
      client.execute("COMMIT");

      Files.move(movedDirectory, segmentDirectory);
      insertUntil(client, duration -> duration.compareTo(MAX_DELAY.dividedBy(4)) < 0);
      assertThat(client.queryValue("SELECT count(*) || ' ' || min(id) FROM events"))
          .isEqualTo(rowCount + " 0");
      assertThat(cluster.readMetric(1, "convoy_stored_bytes")).isPositive();
      assertThat(client.execute(createInsert(-2 * BATCH_SIZE))).isEqualTo(BATCH_SIZE);
    }
  }

  private static Path findSegmentDirectory(TestCluster cluster) throws IOException {
    try (Stream<Path> paths = Files.walk(cluster.getDataDirectory(1), 3)) {
      return paths
          .filter(
              path ->
                  path.endsWith("work")
                      && path.getParent().getFileName().toString().contains("shard"))
          .findFirst()
          .orElseThrow();
    }
  }

  private static String createInsert(int firstId) {
    return "INSERT INTO events SELECT id, md5(id::text) FROM generate_series(%d, %d) AS id"
        .formatted(firstId, firstId + BATCH_SIZE - 1);
  }

  /** Inserts batches until the durations of three consecutive ones satisfy {@code condition}. */
  private void insertUntil(SqlClient client, Predicate<Duration> condition)
      throws SQLException, InterruptedException {
    Stopwatch total = Stopwatch.createStarted();
    for (int matchCount = 0; matchCount < 3; rowCount += BATCH_SIZE) {
      assertThat(total.elapsed()).isLessThan(TIMEOUT);
      Thread.sleep(50);
      Stopwatch statement = Stopwatch.createStarted();
      client.execute(createInsert(rowCount));
      matchCount = condition.test(statement.elapsed()) ? matchCount + 1 : 0;
    }
  }
}
