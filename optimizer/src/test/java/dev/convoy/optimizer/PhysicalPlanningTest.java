package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.ShardFunction;
import org.junit.jupiter.api.Test;

class PhysicalPlanningTest {
  private static final String DAY = "DATE '2026-12-28'";

  private final TestPlanner planner = TestPlanner.createForCluster();

  @Test
  void joinsOnShardKeyWithoutMovingRowsAndFiltersTheProbeScan() {
    String plan =
        planner.explainQuery(
            "SELECT count(*) FROM shipments s WHERE s.ship_date = "
                + DAY
                + " AND NOT EXISTS (SELECT 1 FROM invoices i WHERE i.shipment_id = s.shipment_id)");
    assertThat(plan)
        .containsOnlyOnce("Exchange")
        .contains("build=left publishes")
        .containsPattern("Scan invoices .* applies");
  }

  @Test
  void excludesFilterOnlyColumnFromExchangeCost() {
    String sql =
        "SELECT max(s.cost + i.amount) FROM shipments s JOIN invoices i ON i.invoice_id = s.customer_id";
    double unfilteredCost = planner.planQuery(sql).cost();
    assertThat(planner.planQuery(sql + " WHERE s.tracking_code <> 'x'").cost())
        .isLessThan(1.05 * unfilteredCost);
  }

  @Test
  void broadcastsSmallTable() {
    String plan =
        planner.explainQuery(
            "SELECT max(s.cost * l.distance_km) FROM shipments s JOIN lanes l USING (lane_id)");
    assertThat(plan).containsPattern("Exchange broadcast.*\n( *Exchange .*\n)* *Scan lanes");
  }

  @Test
  void readsReplicatedTableOnOneWorker() {
    assertThat(planner.explainQuery("SELECT count(*) FROM carriers"))
        .contains("from 1 worker")
        .doesNotContain("all workers");
  }

  @Test
  void neverEvaluatesVolatileFilterOnEachCopy() {
    String plan =
        planner.explainQuery(
            "SELECT count(*) FROM shipments s JOIN (SELECT * FROM carriers WHERE random() < 0.5) c USING (carrier_id)");
    assertThat(plan).containsPattern("from 1 worker.*(\n *Project.*)?\n *Filter .*random");
  }

  @Test
  void aggregatesBeforeNarrowExchange() {
    String plan =
        planner.explainQuery("SELECT lane_id, count(*), avg(cost) FROM shipments GROUP BY lane_id");
    assertThat(plan).containsPattern("from all workers to \\d+ workers.*\n *PartialAggregate");
  }

  @Test
  void removesDuplicatesOfDistinctAggregateBeforeExchange() {
    assertThat(
            TestPlanner.getMaxExchangedRowCount(
                planner.planQuery(
                    "SELECT service_level, count(DISTINCT carrier_id), sum(cost) FROM shipments GROUP BY 1")))
        .isLessThan(1e6);
  }

  @Test
  void aggregatesBelowJoin() {
    String plan =
        planner.explainQuery(
            "SELECT l.region, sum(s.cost) FROM shipments s JOIN lanes l USING (lane_id) GROUP BY 1");
    assertThat(plan).containsPattern("Aggregate \\[\\S*lane_id].*\n *Scan shipments");
  }

  @Test
  void countsAllRowsOfTopNWithoutGatheringThem() {
    assertThat(
            TestPlanner.getMaxExchangedRowCount(
                planner.planQuery(
                    "SELECT shipment_id, count(*) OVER () FROM shipments ORDER BY cost LIMIT 10")))
        .isLessThan(1000);
  }

  @Test
  void limitsPreservedInputBeforeJoin() {
    String plan =
        planner.explainQuery(
            "SELECT s.cost, c.name FROM shipments s LEFT JOIN customers c USING (customer_id) ORDER BY s.cost LIMIT 10");
    assertThat(plan).containsPattern("Limit.*\n *Scan shipments");
  }

  @Test
  void mergesOverlappingRangesOfASelfJoinOnUniqueKeys() {
    assertThat(
            planner.explainQuery(
                "SELECT count(*) FROM shipments s WHERE s.ship_date BETWEEN "
                    + DAY
                    + " - 9 AND "
                    + DAY
                    + " AND EXISTS (SELECT FROM shipments p WHERE p.tracking_code = s.tracking_code AND p.shipment_id <> s.shipment_id AND p.ship_date BETWEEN "
                    + DAY
                    + " - 10 AND "
                    + DAY
                    + " - 1)"))
        .contains("key_hash", "where ship_date >= '2026-12-18' AND ship_date <= '2026-12-28'");
  }

  @Test
  void mergesSortedStreams() {
    assertThat(planner.explainQuery("SELECT shipment_id FROM shipments ORDER BY cost"))
        .containsPattern("Exchange merge.*\n *Sort");
  }

  @Test
  void leavesFrequentKeyInPlace() {
    String plan =
        planner.explainQuery(
            "SELECT max(s.cost - i.amount) FROM shipments s LEFT JOIN invoices i ON i.invoice_id = s.lane_id");
    assertThat(plan).contains("spreading [1", "replicating [1");
  }

  @Test
  void partitionsLargeUncorrelatedNotIn() {
    String plan =
        planner.explainQuery(
            "SELECT count(*) FROM shipments WHERE shipment_id NOT IN (SELECT nullif(invoice_id, 0) FROM invoices)");
    assertThat(plan).contains("Exchange hash", "value_count");
  }

  @Test
  void prunesShardsOnlyIfEveryScanIsRestricted() {
    assertThat(
            planner.planQuery("SELECT cost FROM shipments WHERE shipment_id = 7").plan().shardIds())
        .containsExactly(ShardFunction.getShardOfValue(SqlType.BIGINT, 7L, 64));
    assertThat(
            planner
                .planQuery(
                    "SELECT cost FROM shipments JOIN lanes USING (lane_id) WHERE shipment_id = 7")
                .plan()
                .shardIds())
        .isNull();
  }

  @Test
  void keepsFailingPredicateAboveJoin() {
    String plan =
        planner.explainQuery(
            """
  SELECT 1 FROM (SELECT l.distance_km FROM shipments s JOIN lanes l USING (lane_id) WHERE s.ship_date = DATE '2026-12-28'
                   AND EXISTS (SELECT FROM invoices i WHERE i.shipment_id = s.shipment_id)) t
  JOIN carriers c ON 100 / t.distance_km > c.carrier_id""");
    assertThat(plan).containsPattern("(?s)100 / .*HashJoin SEMI");
  }

  @Test
  void estimatesRangeFromHistogramAndEqualityFromFrequentValues() {
    assertThat(estimateRowCount("ship_date BETWEEN " + DAY + " - 6 AND " + DAY))
        .isBetween(34e6, 36e6);
    assertThat(estimateRowCount("lane_id = 1")).isBetween(89e6, 91e6);
    assertThat(estimateRowCount("lane_id = 200")).isBetween(1000.0, 4000.0);
    assertThat(estimateRowCount("ship_date > DATE '2027-06-01'"))
        .as("a range beyond stale statistics")
        .isBetween(4e6, 6e6);
  }

  @Test
  void showsPairCountOfFrequentKeyUnderResidualCondition() {
    String plan =
        planner.explainQuery(
            "SELECT max(a.cost - b.cost) FROM shipments a JOIN shipments b ON a.lane_id = b.lane_id AND a.status ~ b.status");
    assertThat(plan).containsPattern("residual .* pairs=\\d{16,17}\\)");
  }

  @Test
  void estimatesGroupsOfTruncatedTimestamp() {
    assertThat(
            planner
                .planQuery(
                    "SELECT date_trunc('day', shipped_at), count(*) FROM shipments GROUP BY 1")
                .estimates()
                .getFirst()
                .rowCount())
        .isBetween(40.0, 50.0);
  }

  @Test
  void movesRowsOfTrailingAverageOnce() {
    assertThat(
            TestPlanner.listNodes(
                planner
                    .withSearch(SubqueryStrategy.UNNEST, OptimizerSettings.DEFAULT_TASK_BUDGET, 0)
                    .planQuery(createTrailingAverageQuery("30 days"))))
        .hasAtLeastOneElementOfType(RangeSelfJoin.class);
  }

  @Test
  void boundsTrailingAverageOnlyForLongRange() {
    TestPlanner batched =
        planner.withSearch(
            SubqueryStrategy.BATCHED_APPLY, OptimizerSettings.DEFAULT_TASK_BUDGET, 0);
    assertThat(batched.explainQuery(createTrailingAverageQuery("30 days")))
        .contains("RangeDeviations", "RangeCollapse");
    assertThat(batched.explainQuery(createTrailingAverageQuery("25 hours")))
        .doesNotContain("RangeCollapse");
  }

  @Test
  void collapsesTwoRangesOfFewOuterRows() {
    assertThat(
            planner.explainQuery(
                """
        SELECT d.day, (SELECT count(*) FROM shipments p
                       WHERE p.ship_date BETWEEN d.day - 7 AND d.day AND p.delivered_at >= d.day + 1)
        FROM (VALUES (DATE '2026-12-20'), (DATE '2026-12-26')) d(day)
        """))
        .containsPattern("RangeCollapse .*ship_date.*delivered_at");
  }

  private static String createTrailingAverageQuery(String length) {
    return """
    SELECT count(*) FROM shipments s
    WHERE s.shipped_at >= TIMESTAMP '2026-12-28' AND s.shipped_at < TIMESTAMP '2026-12-29'
      AND s.cost > (SELECT avg(p.cost) FROM shipments p WHERE p.lane_id = s.lane_id
                    AND p.shipped_at >= s.shipped_at - INTERVAL '%s' AND p.shipped_at < s.shipped_at)"""
        .formatted(length);
  }

  @Test
  void avoidsAllToAllExchangeOfSummaries() {
    String plan =
        planner.explainQuery(
            "SELECT count(*) FROM shipments s WHERE ship_date = "
                + DAY
                + " AND cost > (SELECT avg(cost) FROM shipments p WHERE p.lane_id = s.lane_id)");
    assertThat(plan).doesNotContain("from all workers to all workers");
  }

  private double estimateRowCount(String predicate) {
    return planner
        .planQuery("SELECT cost FROM shipments WHERE " + predicate)
        .estimates()
        .getFirst()
        .rowCount();
  }
}
