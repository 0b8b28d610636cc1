package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** Each case ends with the next value on another node, which is that of PostgreSQL. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          MAXVALUE 7 CYCLE                                    | nextval('numbers')                            | 3997    | 7
          MINVALUE -20 MAXVALUE 5 START 3 INCREMENT -3 CYCLE  | nextval('numbers')                            | -6983   | -1
          MAXVALUE 1001                                       | nextval('numbers')                            | 500500  | 1001
          AS bigint                                           | setval('numbers', 7 + 0 * id)                 | 7000    | 8
          MAXVALUE 1001                                       | nextval('numbers') + 0 * pg_sequence_last_value('numbers') | 500500 | 1001
          """)
  void boundsAndCountsTheRequestsOfCallsForEachRow(
      String options, String call, String expectedSum, String expectedValue) throws Exception {
    client.execute("DROP SEQUENCE IF EXISTS numbers; CREATE SEQUENCE numbers " + options);
    double initialCount = readRoundTripCount();
    assertThat(
            client.queryValue(
                "SELECT sum(%s) FROM generate_series(1, %d) id".formatted(call, ROW_COUNT)))
        .isEqualTo(expectedSum);
    assertThat(
            client.queryValue(
                "SELECT round_trip_count BETWEEN 48 AND least(200, round_trip_bound) FROM convoy.last_query"))
        .isEqualTo("t");
    assertThat(readRoundTripCount() - initialCount).isLessThan(ROW_COUNT);
    try (SqlClient other = cluster.connectAs(2, "convoy")) {
      assertThat(other.queryValue("SELECT nextval('numbers')")).isEqualTo(expectedValue);
    }
  }

  @Test
  void continuesFromADeferredSetval() throws SQLException {
    client.execute("CREATE SEQUENCE bin_ids");
    assertThat(
            client.queryValue(
                "SELECT nextval('bin_ids') - max(value) FROM (SELECT setval('bin_ids', id) AS value FROM generate_series(1, 100) id) calls"))
        .isEqualTo("1");
    assertThat(client.queryValue("SELECT nextval('bin_ids')")).isEqualTo("102");
    client.execute("SELECT setval('bin_ids', nextval('bin_ids') + 1) FROM crates");
    assertThat(
            client.queryValue(
                "SELECT round_trip_count < least(200, round_trip_bound) FROM convoy.last_query"))
        .isEqualTo("t");
    assertThat(client.queryValue("SELECT setval('bin_ids', nextval('bin_ids') + 1)"))
        .isEqualTo("2104");
  }

  @Test
  void callsNextvalAndSetvalRowByRow() throws SQLException {
    client.execute("CREATE SEQUENCE box_ids");
    assertThat(
            client.queryValue(
                "SELECT setval('box_ids', nextval('box_ids') + id) FROM crates WHERE id = 99"))
        .isEqualTo("100");
    String name = "left('box_ids', id + 7)";
    assertThat(
            client.queryValue(
                "SELECT max(setval(%s, nextval(%1$s) + 1)) FROM crates".formatted(name)))
        .isEqualTo("2100");
    assertThat(
            client.queryValue(
                "SELECT sum(nextval - setval) FROM (SELECT setval(%s, id), nextval(%1$s) FROM crates) calls"
                    .formatted(name)))
        .isEqualTo("1000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT nextval('cap_ids'), (SELECT setval('cap_ids', id)) FROM crates",
        "SELECT CASE id WHEN 3 THEN (SELECT setval('cap_ids', 9)) ELSE nextval('cap_ids') END FROM crates",
        "SELECT nextval('cap_ids') FROM crates, LATERAL (SELECT CASE id WHEN 3 THEN setval('cap_ids', 9) END) calls"
      })
  void refusesCallsThatCannotRunRowByRow(String sql) throws SQLException {
    client.execute("CREATE SEQUENCE IF NOT EXISTS cap_ids");
    client.assertFails("0A000", sql);
  }

  @Test
  void keepsTheLastSetvalOfAFailedStatement() throws SQLException {
    client.execute("CREATE SEQUENCE tag_ids MAXVALUE 99");
    client.assertFails("22003", "SELECT setval('tag_ids', id) FROM generate_series(1, 100) id");
    assertThat(client.queryValue("SELECT last_value FROM tag_ids")).isEqualTo("99");
  }

  /** The statements use nine tenths of the cyclic sequence. */
  @ParameterizedTest
  @CsvSource({"MAXVALUE 20000, 6, 1000", "MAXVALUE 9999 CYCLE, 3, 3000"})
  void returnsNoValueTwiceBesideReservationsOfOtherNodes(
      String options, int loadCount, int rowCount) throws Exception {
    client.execute(
        "DROP TABLE IF EXISTS seals; DROP SEQUENCE IF EXISTS seal_ids; CREATE SEQUENCE seal_ids %s; CREATE TABLE seals (id integer PRIMARY KEY)"
            .formatted(options));
    List<Callable<Long>> loads = new ArrayList<>();
    for (int index = 0; index < loadCount; index++) {
      int nodeId = index % NODE_COUNT + 1;
      loads.add(
          () -> {
            try (SqlClient loader = cluster.connectAs(nodeId, "convoy")) {
              return loader.execute(
                  "INSERT INTO seals SELECT nextval('seal_ids') FROM generate_series(1, %d)"
                      .formatted(rowCount));
            }
          });
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Long> load : executor.invokeAll(loads)) {
        assertThat(load.get()).isEqualTo(rowCount);
      }
    }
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
