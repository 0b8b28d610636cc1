package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.node.Scan;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.ShardFunction;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class IndexPlanningTest {
  private static final String LANE_COLUMNS = "lane_id, shipped_at, ship_date, cost";
  private static final String AVERAGES =
      "SELECT lane_id, avg(cost) FROM shipments WHERE %s GROUP BY 1";
  private static final String ONE_DAY = "ship_date = DATE '2026-12-28'";

  private final TestPlanner planner = TestPlanner.createForCluster();

  @Test
  void ignoresIndexesThatAreNotReadyOrLackAColumn() {
    planner.catalog().addIndex("building", "shipments", LANE_COLUMNS, null, false);
    planner.catalog().addIndex("narrow", "shipments", "lane_id, shipped_at, cost", null, true);
    assertThat(planner.explainQuery(AVERAGES.formatted(ONE_DAY))).contains("Scan shipments [");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s.cost / s.weight_kg > (SELECT avg(p.cost / p.weight_kg)",
        "s.delivered_at - s.shipped_at > (SELECT avg(p.delivered_at - p.shipped_at)",
        "s.cost > (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY p.cost)"
      })
  void aggregatesTheOrdinaryKeysOfAnIndexInPlace(String comparison) {
    planner
        .catalog()
        .addIndex("by_lane", "shipments", LANE_COLUMNS + ", weight_kg, delivered_at", null, true);
    String sql =
        """
        SELECT count(*) FROM shipments s WHERE %s AND %s FROM shipments p
        WHERE p.lane_id = s.lane_id AND p.ship_date BETWEEN s.ship_date - 7 AND s.ship_date - 1)"""
            .formatted(ONE_DAY, comparison);
    OptimizedPlan plan = planner.planQuery(sql);
    assertThat(TestPlanner.listNodes(plan))
        .filteredOn(Scan.class::isInstance)
        .allMatch(scan -> ((Scan) scan).table().name().equals("by_lane"));
    assertThat(TestPlanner.getMaxExchangedRowCount(plan)).isLessThan(5e6);
  }

  @Test
  void ignoresIndexesIfTheyAreDisabled() {
    planner.catalog().addIndex("by_lane", "shipments", LANE_COLUMNS, null, true);
    TestPlanner disabled =
        new TestPlanner(
            planner.catalog(),
            new OptimizerSettings(
                SubqueryStrategy.AUTO,
                64,
                64,
                64,
                1,
                OptimizerSettings.DEFAULT_TASK_BUDGET,
                0,
                false));
    assertThat(planner.explainQuery(AVERAGES.formatted(ONE_DAY))).contains("Scan by_lane");
    assertThat(disabled.explainQuery(AVERAGES.formatted(ONE_DAY))).doesNotContain("by_lane");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ship_date >= '2026-12-01'        | ship_date = '2026-12-28'                  | true
          ship_date >= '2026-12-01'        | ship_date >= '2026-12-01'                 | true
          ship_date >= '2026-12-01'        | ship_date >= '2026-11-30'                 | false
          ship_date > '2026-12-01'         | ship_date >= '2026-12-01'                 | false
          ship_date >= '2026-12-01'        | ship_date = '2026-12-28' OR cost > 5      | false
          ship_date >= '2026-12-01'        | cost > 5                                  | false
          status = 'delivered'             | status = 'delivered' AND cost > 5         | true
          status = 'delivered'             | status <> 'cancelled'                     | false
          status IN ('a', 'b')             | status = 'a'                              | false
          cost IN (1, 2, 3) OR cost > 50   | cost > 60                                 | true
          cost IS NOT NULL                 | cost > 5                                  | true
          cost IS NOT NULL                 | cost IS DISTINCT FROM 5                   | false
          delivered_at > promised_at       | delivered_at > promised_at                | true
          abs(lane_id) % 2 = 0             | abs(lane_id) % 2 = 0                      | true
          abs(lane_id) % 2 = 0             | abs(lane_id) % 3 = 0                      | false
          cost > 5 AND status = 'a'        | cost > 5                                  | false
          """)
  void usesAPartialIndexOnlyForItsRows(String predicate, String condition, boolean isUsed) {
    planner.catalog().addIndex("partial", "shipments", LANE_COLUMNS, predicate, true);
    assertThat(planner.explainQuery(AVERAGES.formatted(condition)).contains("Scan partial"))
        .isEqualTo(isUsed);
  }

  @ParameterizedTest
  @CsvSource({"q10, 2026-12-28, 320", "q13, 2026-12-28, 448", "q13, 2026-10-04, 5000"})
  void boundsStreamsWithAPartialIndex(String template, String day, int maxStreamCount)
      throws IOException {
    TestPlanner history =
        new TestPlanner(new StatisticsCatalog(5_000_000, 1900), planner.settings());
    history
        .catalog()
        .addIndex(
            "by_customer",
            "shipments",
            "customer_id, shipped_at, shipment_id, ship_date, service_level, cost",
            "ship_date >= '2026-10-01'",
            true);
    String sql = FreightTemplates.readQueries().get(template).replace("2026-12-28", day);
    assertThat(history.countStreams(history.planQuery(sql))).isLessThanOrEqualTo(maxStreamCount);
  }

  @Test
  void readsOneShardForAKeyThatIsNotSpread() {
    planner.catalog().addIndex("by_lane", "shipments", LANE_COLUMNS, null, true);
    assertThat(planner.planQuery(AVERAGES.formatted("lane_id = 5000")).plan().shardIds())
        .containsExactly(ShardFunction.getShardOfValue(SqlType.INTEGER, 5000L, 64));
    assertThat(planner.explainQuery(AVERAGES.formatted("lane_id IN (20, 5000)")))
        .contains("Scan by_lane")
        .doesNotContain("Shards:");
  }

  @Test
  void readsTheTableForOneValueOfItsShardKey() {
    assertThat(
            TestPlanner.createWithLaneIndex()
                .explainQuery(AVERAGES.formatted("lane_id = 5000 AND shipment_id = 7")))
        .contains("Scan shipments [", "Shards:");
  }

  @ParameterizedTest
  @ValueSource(strings = {"q01", "q02", "q03", "q05", "q06", "q07", "q08", "q12"})
  void exchangesOnlySpreadKeys(String template) throws IOException {
    TestPlanner indexed = TestPlanner.createWithLaneIndex();
    String sql = FreightTemplates.readQueries().get(template);
    assertThat(indexed.countStreams(indexed.planQuery(sql))).isLessThanOrEqualTo(5 * 64);
  }

  @ParameterizedTest
  @EnumSource(SubqueryStrategy.class)
  void usesThePartitioningUnderEveryStrategy(SubqueryStrategy strategy) throws IOException {
    TestPlanner indexed =
        TestPlanner.createWithLaneIndex()
            .withSearch(strategy, OptimizerSettings.DEFAULT_TASK_BUDGET, 0);
    String sql = FreightTemplates.readQueries().get("q01");
    assertThat(indexed.countStreams(indexed.planQuery(sql)))
        .as(indexed.explainQuery(sql))
        .isLessThanOrEqualTo(6 * 64);
  }

  @Test
  void slicesARangeJoinWhoseOuterSideIsAJoin() throws IOException {
    TestPlanner indexed = TestPlanner.createWithLaneIndex();
    String sql =
        FreightTemplates.readQueries()
            .get("q02")
            .replace(
                "FROM shipments s",
                "FROM shipments s JOIN lanes l ON l.lane_id = s.lane_id AND l.region <> 'north'");
    assertThat(indexed.countStreams(indexed.planQuery(sql)))
        .as(indexed.explainQuery(sql))
        .isLessThanOrEqualTo(7 * 64);
  }

  @Test
  void averagesWholePartitionsInPlace() {
    TestPlanner indexed = TestPlanner.createWithLaneIndex();
    String sql =
        "SELECT count(*) FROM (SELECT cost, avg(cost) OVER (PARTITION BY lane_id) mean FROM shipments WHERE %s) t WHERE cost > mean"
            .formatted(ONE_DAY);
    assertThat(indexed.countStreams(indexed.planQuery(sql))).isEqualTo(3 * 64);
  }

  @Test
  void createsValidPlansUnderRandomCosts() throws IOException {
    TestPlanner indexed = TestPlanner.createWithLaneIndex();
    indexed
        .catalog()
        .addIndex(
            "by_customer", "invoices", "customer_id, issued_on, status, shipment_id", null, true);
    StringBuilder plans = new StringBuilder();
    for (String sql : FreightTemplates.readQueries().values()) {
      for (long seed = 1; seed <= 8; seed++) {
        plans.append(
            indexed
                .withSearch(SubqueryStrategy.AUTO, OptimizerSettings.DEFAULT_TASK_BUDGET, seed)
                .explainQuery(sql));
      }
    }
    assertThat(plans).contains("by_customer", "gather 32 spread keys", "broadcast 32 spread keys");
  }
}
