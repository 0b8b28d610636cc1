package dev.convoy.optimizer.rewrite;

import static dev.convoy.optimizer.rewrite.RewrittenPlan.rewriteQuery;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.evaluation.ExpressionFormatter;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.TopNPerKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s.shipped_at::date",
        "date(%s.shipped_at)",
        "date_trunc('day', %s.shipped_at)",
        "date_trunc('day', %s.shipped_at::timestamptz)"
      })
  void replacesTheDayOfOneDaysTimestampsByConstant(String dayFormat) {
    RewrittenPlan plan =
        rewriteQuery(
            """
        SELECT (SELECT count(*) FROM shipments p WHERE %2$s BETWEEN %1$s - INTERVAL '3 days' AND %1$s - INTERVAL '1 day')
        FROM shipments s WHERE %1$s = DATE '2026-05-10'"""
                .formatted(dayFormat.formatted("s"), dayFormat.formatted("p")));
    assertThat(plan.selectForms("unnest").listScanFilters())
        .containsExactlyInAnyOrder(
            "shipped_at >= '2026-05-10 00:00:00' AND shipped_at < '2026-05-11 00:00:00'",
            "shipped_at >= '2026-05-07 00:00:00' AND shipped_at < '2026-05-10 00:00:00'");
  }

  @Test
  void propagatesRangesThroughTruncation() {
    RewrittenPlan plan =
        rewriteQuery(
            """
        SELECT (SELECT count(*) FROM shipments p WHERE date_trunc('month', p.promised_at) = date_trunc('month', s.shipped_at))
        FROM shipments s WHERE s.shipped_at >= '2026-05-10' AND s.shipped_at < '2026-07-01'""");
    assertThat(plan.selectForms("unnest").listScanFilters())
        .anyMatch(
            filter ->
                filter.startsWith(
                    "promised_at >= '2026-05-01 00:00:00' AND promised_at < '2026-07-01 00:00:00'"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s.ship_date - i.issued_on BETWEEN 0 AND 3",
        "i.issued_on - s.ship_date BETWEEN -3 AND 0"
      })
  void boundsSubqueryByDifferenceOfDates(String correlation) {
    RewrittenPlan plan =
        rewriteQuery(
            "SELECT (SELECT count(*) FROM invoices i WHERE "
                + correlation
                + ") FROM shipments s WHERE s.ship_date = '2026-05-10' OR s.ship_date = '2026-05-12'");
    assertThat(plan.selectForms("unnest").listScanFilters())
        .filteredOn(filter -> filter.contains("issued_on"))
        .isNotEmpty()
        .allMatch(filter -> filter.startsWith("issued_on >= '2026-05-07' AND issued_on <"));
  }

  @Test
  void joinsOnComparisonWithUncorrelatedValue() {
    RewrittenPlan plan =
        rewriteQuery(
            "SELECT cost FROM shipments WHERE ship_date = (SELECT max(issued_on) FROM invoices)");
    assertThat(plan.selectForms("unnest").listNodes(Join.class))
        .singleElement()
        .extracting(join -> ExpressionFormatter.format(join.condition()))
        .isEqualTo("max = ship_date");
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
