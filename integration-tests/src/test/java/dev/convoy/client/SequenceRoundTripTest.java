package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.KnownIssues;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The requests for a sequence do not grow with the rows of a statement. */
final class SequenceRoundTripTest {
  private static final int NODE_COUNT = 3;
  private static final int ROW_COUNT = 1000;

  private static TestCluster cluster;
  private static SqlClient client;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = new TestCluster(NODE_COUNT, 2);
    client = cluster.connectAs(1, "convoy");
    client.execute(
        "CREATE TABLE crates AS SELECT generate_series(1, %d) AS id".formatted(ROW_COUNT));
  }

  @AfterAll
  static void stopCluster() throws SQLException {
    client.close();
    cluster.close();
  }

  @Test
  void readsAPositionOnceForAllOuterRows() throws Exception {
    client.execute("CREATE SEQUENCE crate_ids");
    assertThat(
            countRoundTrips(
                "SELECT count(*) FROM crates WHERE EXISTS (SELECT FROM crate_ids WHERE last_value < id)"))
        .isLessThan(ROW_COUNT);
  }

  @Test
  void readsAPositionAgainAfterAChange() throws SQLException {
    client.execute("CREATE SEQUENCE lid_ids");
    assertThat(
            client.queryValue(
                """
                SELECT setval('lid_ids', 4), pg_sequence_last_value('lid_ids'),
                  setval('lid_ids', 6), pg_sequence_last_value('lid_ids')"""))
        .isEqualTo("4|4|6|6");
  }

  @Test
  void takesBlocksOfASequenceWithFewValues() throws Exception {
    client.execute("CREATE SEQUENCE shelf_numbers MAXVALUE 500 CYCLE");
    double count = countRoundTrips("SELECT max(nextval('shelf_numbers')) FROM crates");
    KnownIssues.expectFailure("optimizer-3", () -> assertThat(count).isLessThan(ROW_COUNT));
  }

  private static double countRoundTrips(String sql) throws IOException, SQLException {
    double initialCount = readRoundTripCount();
    client.execute(sql);
    return readRoundTripCount() - initialCount;
  }

  private static double readRoundTripCount() throws IOException {
    double count = 0;
    for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
      count += cluster.readMetric(nodeId, "convoy_round_trips_total");
    }
    return count;
  }
}
