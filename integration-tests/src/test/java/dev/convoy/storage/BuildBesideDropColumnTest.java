package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each dropped column moves the date by which the build divides the rows into units. */
final class BuildBesideDropColumnTest {
  private static final int DROPPED_COLUMN_COUNT = 150;

  @Test
  void copiesEachRowOnce() throws Exception {
    try (TestCluster cluster = new TestCluster(1, 1);
        SqlClient client = new SqlClient(cluster.connect(1));
        SqlClient migrator = new SqlClient(cluster.connect(1))) {
      client.execute(
          IntStream.range(0, DROPPED_COLUMN_COUNT)
              .mapToObj(index -> "c" + index + " boolean, ")
              .collect(
                  Collectors.joining(
                      "",
                      "CREATE TABLE trips (id int, lane int, ",
                      "day date, due date) WITH (sort_key = 'day')")));
      client.execute(
          """
          INSERT INTO trips (id, lane, day, due)
          SELECT id, id % 100, date '2026-01-01' + id / 5000, date '2026-01-01' + id % 61 FROM generate_series(1, 430000) id""");
      client.execute("ANALYZE trips");
      FutureTask<Boolean> migration =
          new FutureTask<>(
              () -> {
                for (int index = 0; index < DROPPED_COLUMN_COUNT; index++) {
                  migrator.execute("ALTER TABLE trips DROP c" + index);
                }
                return true;
              });
      Thread.startVirtualThread(migration);
      client.execute("CREATE INDEX trips_by_lane ON trips (lane, day) INCLUDE (id)");
      migration.get();

      assertThat(
              client.queryValue(
                  "SELECT count(*), count(DISTINCT id) FROM convoy_index.trips_by_lane"))
          .isEqualTo("430000|430000");
    }
  }
}
