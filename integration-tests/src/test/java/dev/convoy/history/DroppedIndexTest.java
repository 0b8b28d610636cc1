package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DroppedIndexTest {
  /** The insert spreads its key, which the transaction's snapshot of the index does not show. */
  @Test
  void updatesOwnRowsAfterTheirIndexIsDropped(@TempDir Path directory) throws Exception {
    try (Scenario scenario = new Scenario(directory, "all", 8);
        Connection connection =
            scenario
                .getCluster()
                .createConnectionOptions()
                .openConnection(0, Duration.ofMinutes(1));
        Statement loader = connection.createStatement()) {
      scenario.execute(1, "CREATE TABLE shipments (id int PRIMARY KEY, lane_id int, cost int)");
      scenario.execute(1, "CREATE INDEX by_lane ON shipments (lane_id) INCLUDE (cost)");
      loader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
      loader.execute("INSERT INTO shipments SELECT g, 1, 0 FROM generate_series(1, 20000) g");
      scenario.execute(1, "DROP INDEX by_lane");
      assertThat(scenario.queryLong(1, "SELECT count(*) FROM shipments")).isZero();
      loader.execute("UPDATE shipments SET cost = 1 WHERE id <= 100");
      loader.execute("COMMIT");
      assertThat(scenario.queryLong(1, "SELECT sum(cost) FROM shipments")).isEqualTo(100);
    }
  }
}
