package dev.convoy.optimizer.rewrite;

import static dev.convoy.optimizer.rewrite.RewrittenPlan.rewriteQuery;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.TopNPerKey;
import org.junit.jupiter.api.Test;

final class NormalizationTest {
  @Test
  void propagatesRangesAcrossEqualities() {
    assertThat(
            rewriteQuery(
                    "SELECT 1 FROM shipments s JOIN lanes l ON l.lane_id = s.lane_id WHERE l.lane_id BETWEEN 3 AND 9 AND s.lane_id > 5")
                .listScanFilters())
        .containsExactly("lane_id > 5 AND lane_id <= 9", "lane_id > 5 AND lane_id <= 9");
  }

  @Test
  void propagatesShiftedRangesIntoSubqueries() {
    RewrittenPlan plan =
        rewriteQuery(
            """
        SELECT (SELECT count(*) FROM invoices i WHERE i.issued_on BETWEEN s.ship_date - 3 AND s.ship_date)
        FROM shipments s WHERE s.ship_date BETWEEN '2026-05-10' AND '2026-05-12'""");
    assertThat(plan.selectForms("unnest").listScanFilters())
        .contains("issued_on >= '2026-05-07' AND issued_on <= '2026-05-12'");
  }

  @Test
  void replacesContradictionByEmptyValues() {
    assertThat(
            rewriteQuery("SELECT cost FROM shipments WHERE lane_id = 1 AND lane_id > 1")
                .listNodes(Scan.class))
        .isEmpty();
  }

  @Test
  void reducesOuterJoinBelowNullRejectingJoin() {
    String from =
        "SELECT i.amount FROM shipments s LEFT JOIN invoices i ON i.shipment_id = s.shipment_id, customers c WHERE c.customer_id = ";
    assertThat(rewriteQuery(from + "i.customer_id").listJoinKinds()).containsOnly(JoinKind.INNER);
    assertThat(rewriteQuery(from + "coalesce(i.customer_id, 1)").listJoinKinds())
        .contains(JoinKind.LEFT);
  }

  @Test
  void turnsNotInIntoAntiJoinOnlyWithoutNulls() {
    assertThat(
            rewriteQuery("SELECT 1 FROM lanes WHERE lane_id NOT IN (SELECT lane_id FROM shipments)")
                .selectForms("unnest")
                .listJoinKinds())
        .containsExactly(JoinKind.ANTI);
    assertThat(
            rewriteQuery(
                    "SELECT 1 FROM carriers WHERE carrier_id NOT IN (SELECT carrier_id FROM shipments)")
                .selectForms("unnest")
                .listJoinKinds())
        .containsExactly(JoinKind.MARK);
  }

  @Test
  void checksCardinalityOnlyWithoutKey() {
    assertThat(
            rewriteQuery(
                    "SELECT (SELECT region FROM lanes l WHERE l.lane_id = s.lane_id) FROM shipments s")
                .selectForms("unnest")
                .listJoinKinds())
        .containsExactly(JoinKind.LEFT);
    assertThat(
            rewriteQuery(
                    "SELECT (SELECT region FROM lanes l WHERE l.distance_km = s.lane_id) FROM shipments s")
                .selectForms("unnest")
                .listJoinKinds())
        .containsExactly(JoinKind.SINGLE);
  }

  @Test
  void removesUnusedSubqueriesAndColumns() {
    assertThat(
            rewriteQuery(
                    "SELECT origin FROM (SELECT *, (SELECT max(cost) FROM shipments s WHERE s.lane_id = l.lane_id) FROM lanes l) q")
                .listNodes(Scan.class))
        .singleElement()
        .satisfies(
            scan -> assertThat(scan.columns()).extracting(Column::name).containsExactly("origin"));
  }

  @Test
  void limitsPartitionsUnderBoundedRowNumber() {
    assertThat(
            rewriteQuery(
                    "SELECT * FROM (SELECT row_number() OVER (PARTITION BY lane_id ORDER BY cost) AS n FROM shipments) q WHERE n <= 3")
                .listNodes(TopNPerKey.class))
        .extracting(TopNPerKey::count)
        .containsExactly(3L);
  }
}
