package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.FreightQueries;
import dev.convoy.testing.PlanVariant;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import dev.convoy.testsupport.PortRange;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks that the round trips of every freight template depend on the plan and not on the number of
 * outer rows: by the transport's counter, and by the latency that a proxy's delay adds. A divisor
 * in a one-row table selects the outer rows, so that both sizes have the same plan. The property
 * {@code convoy.outerRowCount} sets the larger size.
 */
@Tag("latency")
final class RoundTripTest {
  private static final int NODE_COUNT = 4;
  private static final int SMALL_ROW_COUNT = 50;
  private static final int LARGE_ROW_COUNT = Integer.getInteger("convoy.outerRowCount", 50_000);
  private static final Duration DELAY = Duration.ofMillis(50);

  /**
   * Allows for scheduling noise. A request per batch of outer rows would add more than twice as
   * many delays.
   */
  private static final int MAX_DELAY_COUNT_DIFFERENCE = 10;

  private static FaultyCluster cluster;
  private static SqlClient client;

  @BeforeAll
  static void loadData(@TempDir Path directory) throws Exception {
    int port = PortRange.reserve().getFirstPort();
    // With several replicas, the choice among them changes the participating nodes between runs.
    cluster =
        new FaultyCluster(
            directory,
            FaultyCluster.Layout.create(NODE_COUNT, 0),
            port,
            false,
            "--replicas",
            "1",
            "--warm-up-rounds",
            "0");
    assertThat(cluster.waitUntilUp(Duration.ofMinutes(3))).isEmpty();
    TestCluster.runConvoy(
            "bench",
            "freight",
            "load",
            "--days",
            "2",
            "--shipments-per-day",
            "" + LARGE_ROW_COUNT,
            "--hosts",
            "127.0.0.1:" + port)
        .getCheckedOutput();
    client =
        new SqlClient(cluster.createConnectionOptions().openConnection(0, Duration.ofMinutes(5)));
    client.execute(
        "CREATE TABLE outer_size (id integer PRIMARY KEY, divisor integer) WITH (distribution = 'replicated')");
    client.execute("INSERT INTO outer_size VALUES (1, 1); ANALYZE; SET convoy.enable_cache = off");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  static List<String> listStrategies() {
    return PlanVariant.STRATEGIES;
  }

  @ParameterizedTest
  @MethodSource("listStrategies")
  void countsSameRoundTripsForAnyOuterSize(String strategy) throws SQLException {
    client.execute("SET convoy.subquery_strategy = " + strategy);
    Map<String, Long> small = countRoundTrips(SMALL_ROW_COUNT);
    assertThat(countRoundTrips(LARGE_ROW_COUNT)).isEqualTo(small);
    System.out.println(strategy + " round trips: " + small);
  }

  @ParameterizedTest
  @ValueSource(strings = {"q01_above_route_average", "q13_cost_jump"})
  void addsSameDelaysForAnyOuterSize(String template) throws SQLException {
    client.execute("SET convoy.subquery_strategy = batched_apply");
    double small = countDelays(template, SMALL_ROW_COUNT);
    double large = countDelays(template, LARGE_ROW_COUNT);
    System.out.printf(Locale.ROOT, "%s delays: %.1f and %.1f%n", template, small, large);
    assertThat(large).isLessThan(small + MAX_DELAY_COUNT_DIFFERENCE);
  }

  private static Map<String, Long> countRoundTrips(int outerRowCount) throws SQLException {
    selectOuterRows(outerRowCount);
    Map<String, Long> counts = new TreeMap<>();
    for (String template : FreightQueries.TEMPLATES) {
      client.queryRows(readRestrictedQuery(template));
      String[] counters =
          client
              .queryValue("SELECT round_trip_count, round_trip_bound FROM convoy.last_query")
              .split("\\|", -1);
      assertThat(Long.parseLong(counters[0]))
          .as(template)
          .isLessThanOrEqualTo(Long.parseLong(counters[1]));
      counts.put(template.substring(0, 3), Long.parseLong(counters[0]));
    }
    return counts;
  }

  /** Returns by how many one-way delays the proxy lengthens the query. */
  private static double countDelays(String template, int outerRowCount) throws SQLException {
    selectOuterRows(outerRowCount);
    long direct = measureFastestRun(template);
    cluster.getProxy().setDelay(DELAY);
    try {
      return (double) (measureFastestRun(template) - direct) / DELAY.toNanos();
    } finally {
      cluster.getProxy().setDelay(Duration.ZERO);
    }
  }

  private static long measureFastestRun(String template) throws SQLException {
    long fastest = Long.MAX_VALUE;
    for (int run = 0; run < 5; run++) {
      long start = System.nanoTime();
      client.queryRows(readRestrictedQuery(template));
      fastest = Math.min(fastest, System.nanoTime() - start);
    }
    return fastest;
  }

  private static void selectOuterRows(int rowCount) throws SQLException {
    client.execute("UPDATE outer_size SET divisor = " + LARGE_ROW_COUNT / rowCount);
  }

  /** Adds the restriction to the outermost block, whose clauses are not indented. */
  private static String readRestrictedQuery(String template) {
    String sql = FreightQueries.readQuery(template, "2026-12-31");
    String key =
        sql.contains("\nFROM shipments s")
            ? "s.shipment_id"
            : sql.contains("\nFROM lanes l") ? "l.lane_id" : "c.carrier_id";
    assertThat(sql).containsOnlyOnce("\nWHERE ");
    return sql.replace(
        "\nWHERE ", "\nWHERE " + key + " % (SELECT divisor FROM outer_size WHERE id = 1) = 0 AND ");
  }
}
