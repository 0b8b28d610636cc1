package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The plans of ordinary reports. Their answers are checked in reports.slt. */
final class ReportPlanningTest {
  private final TestPlanner planner = TestPlanner.createForCluster();

  @Test
  void restrictsStoredQueryToTheDaysOfItsReaders() {
    assertThat(
            planner.explainQuery(
                "WITH d AS (SELECT lane_id, ship_date, sum(cost) AS c FROM shipments GROUP BY 1, 2) SELECT count(*) FROM d a WHERE a.ship_date = DATE '2026-12-28' AND a.c > (SELECT b.c FROM d b WHERE b.lane_id = a.lane_id AND b.ship_date = a.ship_date - 7)"))
        .containsPattern("Scan shipments .* where .*2026-12-21");
  }

  @Test
  void joinsThresholdOfUniqueKeyWithoutSorting() {
    assertThat(
            planner.explainQuery(
                "SELECT (SELECT count(*) FROM invoices i WHERE i.customer_id = c.customer_id AND i.amount > c.credit_limit / 200) FROM customers c"))
        .containsPattern("unique_key_join: .*chosen")
        .contains("threshold");
  }

  @Test
  void testsZeroCountByAntiJoin() {
    assertThat(
            planner.explainQuery(
                "SELECT cost FROM shipments s WHERE (SELECT count(*) FROM invoices i WHERE i.shipment_id = s.shipment_id) = 0"))
        .contains("HashJoin ANTI")
        .doesNotContain("count");
  }

  @Test
  void readsColumnsOfOneRowInOneScan() {
    String row = " FROM shipments s WHERE s.lane_id = l.lane_id ORDER BY shipped_at DESC LIMIT 1)";
    assertThat(
            planner.explainQuery(
                "SELECT (SELECT cost" + row + ", (SELECT status" + row + " FROM lanes l"))
        .containsOnlyOnce("Scan shipments");
  }

  @Test
  void unnestsUnionWithOneCorrelation() {
    assertThat(
            planner.explainQuery(
                "SELECT (SELECT max(d) FROM (SELECT ship_date FROM shipments s WHERE s.customer_id = c.customer_id UNION ALL SELECT issued_on FROM invoices i WHERE i.customer_id = c.customer_id) u(d)) FROM customers c"))
        .containsPattern("unnest: .*chosen");
  }
}
