package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.Scan;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No plan evaluates an aggregate twice if the two results can differ. */
class SingleEvaluationTest {
  private static final int SEED_COUNT = 6;
  private static final String CARRIERS =
      """
      (SELECT lane_id, carrier_id, count(*) AS load_count, max(customer_id) AS customer_id, %s AS x
       FROM shipments GROUP BY 1, 2)""";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT carrier_id FROM carriers c WHERE c.lane_id = l.lane_id AND load_count > distance_km AND customer_id > l.lane_id ORDER BY x LIMIT 1) FROM lanes l",
        "SELECT (SELECT carrier_id FROM carriers c WHERE c.lane_id = l.lane_id ORDER BY abs(x - distance_km), carrier_id LIMIT 1) FROM lanes l",
        "SELECT (SELECT carrier_id FROM carriers c WHERE c.lane_id = l.lane_id AND (x, load_count) < (distance_km, l.lane_id) ORDER BY x DESC, load_count DESC LIMIT 2) FROM lanes l",
        "SELECT DISTINCT ON (l.lane_id) carrier_id FROM lanes l JOIN carriers c USING (lane_id) ORDER BY l.lane_id, abs(x - distance_km), carrier_id",
        "SELECT n FROM lanes l, LATERAL (SELECT count(*) n FROM carriers c WHERE c.lane_id = l.lane_id AND x > distance_km) t WHERE n >= 3",
        "SELECT (SELECT count(*) FROM carriers c WHERE c.lane_id = l.lane_id AND (x = distance_km OR load_count = distance_km)) FROM lanes l",
        "SELECT (SELECT count(*) FROM carriers c WHERE c.lane_id = l.lane_id AND x > distance_km AND load_count <> l.lane_id) FROM lanes l",
        "SELECT (SELECT count(*) FROM carriers c WHERE c.lane_id = l.lane_id AND x > distance_km) FROM lanes l WHERE distance_km BETWEEN 5 AND 9",
        "SELECT t.* FROM lanes l, LATERAL (SELECT load_count, count(*) FROM carriers c WHERE c.lane_id = l.lane_id AND x > distance_km GROUP BY 1) t",
        "SELECT carrier_id FROM carriers c WHERE x = (SELECT max(x) FROM carriers d WHERE d.lane_id = c.lane_id)"
      })
  void scansInputOfOrderDependentAggregateOnce(String query) {
    for (String aggregate : List.of("avg(customer_id::float8)", "(array_agg(customer_id))[1]")) {
      String sql = query.replace("carriers", CARRIERS.formatted(aggregate));
      for (int seed = 0; seed < SEED_COUNT; seed++) {
        TestPlanner planner =
            TestPlanner.createForCluster()
                .withSearch(SubqueryStrategy.AUTO, OptimizerSettings.DEFAULT_TASK_BUDGET, seed);
        assertThat(TestPlanner.listNodes(planner.planQuery(sql)))
            .as(() -> planner.explainQuery(sql))
            .filteredOn(
                node -> node instanceof Scan scan && scan.table().name().equals("shipments"))
            .hasSize(1);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT lane_id, sum(cost::float8) OVER (PARTITION BY lane_id) AS x FROM shipments",
        "SELECT lane_id, row_number() OVER (ORDER BY ship_date) AS x FROM shipments",
        "SELECT DISTINCT ON (lane_id) lane_id, cost AS x FROM shipments ORDER BY lane_id, ship_date",
        "SELECT lane_id, cost AS x FROM shipments ORDER BY ship_date LIMIT 5"
      })
  void evaluatesRepeatedSubplanWithTiesOnce(String view) {
    String sql = "SELECT count(*) FROM (%1$s) a JOIN (%1$s) b USING (lane_id, x)".formatted(view);
    // A window may scan its input several times.
    assertThat(countScans(sql)).isEqualTo(countScans(view));
  }

  @Test
  void restrictsRepeatedAggregateToOuterKeys() {
    String sql =
        "SELECT (SELECT max(x) FROM %1$s c WHERE c.lane_id = l.lane_id), (SELECT min(x) FROM %1$s c WHERE c.lane_id = l.lane_id) FROM lanes l WHERE origin = 'Oslo'"
            .formatted(CARRIERS.formatted("avg(customer_id::float8)"));
    assertThat(TestPlanner.listNodes(TestPlanner.createForCluster().planQuery(sql)))
        .filteredOn(Scan.class::isInstance)
        .map(node -> ((Scan) node).table().name())
        .containsExactlyInAnyOrder("shipments", "lanes", "lanes");
  }

  private static long countScans(String sql) {
    return TestPlanner.listNodes(TestPlanner.createForCluster().planQuery(sql)).stream()
        .filter(Scan.class::isInstance)
        .count();
  }

  @Test
  void keepsRangeJoinOverStoredAggregate() {
    String sql =
        "SELECT (SELECT carrier_id FROM %s c WHERE c.lane_id = l.distance_km / 7 AND load_count > distance_km AND customer_id > l.lane_id ORDER BY x LIMIT 1) FROM lanes l"
            .formatted(CARRIERS.formatted("avg(customer_id::float8)"));
    assertThat(TestPlanner.listNodes(TestPlanner.createForCluster().planQuery(sql)))
        .anyMatch(RangeGroupJoin.class::isInstance);
  }
}
