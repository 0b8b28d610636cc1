package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Lookups that compare all pairs of rows as written, and the estimates that decide plans of
 * ordinary reports.
 */
final class LookupPlanningTest {
  private static final String DAY =
      "WITH s AS (SELECT * FROM shipments WHERE ship_date = DATE '2026-12-28') ";

  private final TestPlanner planner = TestPlanner.createForCluster();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT max(p.cost - s.cost) FROM s JOIN shipments p ON p.lane_id = s.lane_id AND p.shipped_at = (SELECT max(q.shipped_at) FROM shipments q WHERE q.lane_id = p.lane_id AND q.shipped_at < s.shipped_at)",
        "SELECT max(p.cost - s.cost) FROM s LEFT JOIN shipments p ON p.lane_id = s.lane_id AND p.shipped_at = (SELECT max(q.shipped_at) FROM shipments q WHERE q.lane_id = p.lane_id AND q.shipped_at < s.shipped_at)",
        "SELECT max(p.cost - s.cost) FROM s JOIN shipments p ON p.lane_id = s.lane_id AND p.shipped_at < s.shipped_at WHERE NOT EXISTS (SELECT 1 FROM shipments q WHERE q.lane_id = p.lane_id AND q.shipped_at > p.shipped_at AND q.shipped_at < s.shipped_at)",
        "SELECT max(p.cost - s.cost) FROM s JOIN shipments p ON p.delivered_at = s.delivered_at OR (p.delivered_at IS NULL AND s.delivered_at IS NULL)",
        "SELECT max(i.amount - s.cost) FROM s LEFT JOIN invoices i ON i.shipment_id = s.shipment_id OR i.invoice_id = s.shipment_id",
        "SELECT count(*) FROM s WHERE EXISTS (SELECT 1 FROM invoices i WHERE i.customer_id = s.customer_id AND abs(i.amount - s.cost) <= 0.05)",
        "SELECT max(p.cost - s.cost) FROM s JOIN shipments p ON abs(extract(epoch FROM p.shipped_at - s.shipped_at)) < 0.1",
        "SELECT max(l.distance_km * s.cost) FROM s LEFT JOIN lanes l ON s.customer_id BETWEEN l.lane_id AND l.distance_km",
        "SELECT sum((SELECT i.amount FROM invoices i WHERE i.customer_id = s.customer_id ORDER BY abs(i.amount - s.cost) LIMIT 1)) FROM s",
        "SELECT max(p.cost - s.cost) FROM s JOIN shipments p ON p.lane_id = s.lane_id AND p.shipped_at > s.shipped_at WHERE p.shipped_at <= ALL (SELECT q.shipped_at FROM shipments q WHERE q.lane_id = s.lane_id AND q.shipped_at > s.shipped_at)",
        "SELECT max(i.invoice_id - s.lane_id) FROM s JOIN invoices i ON abs(i.amount::float8 - s.cost::float8) < 1e-6",
        "SELECT sum((SELECT i.invoice_id FROM invoices i WHERE i.customer_id = s.customer_id ORDER BY abs(i.amount::float8 - s.cost::float8), 1 LIMIT 1)) FROM s",
        "SELECT DISTINCT ON (s.shipment_id) p.cost FROM s LEFT JOIN shipments p ON p.lane_id = s.lane_id AND p.shipped_at < s.shipped_at ORDER BY s.shipment_id, p.shipped_at DESC",
        "SELECT max(p.cost - s.cost) FROM s JOIN shipments p ON p.lane_id = s.lane_id AND p.shipped_at < s.shipped_at LEFT JOIN shipments q ON q.lane_id = p.lane_id AND q.shipped_at > p.shipped_at AND q.shipped_at < s.shipped_at WHERE q.shipment_id IS NULL",
        "SELECT sum((SELECT p.cost FROM shipments p WHERE p.lane_id = s.lane_id AND (p.shipped_at, p.shipment_id) < (s.shipped_at, s.shipment_id) ORDER BY p.shipped_at DESC, p.shipment_id DESC LIMIT 1)) FROM s",
        "SELECT sum((SELECT p.cost FROM shipments p WHERE p.lane_id = s.lane_id AND p.ship_date > DATE '2026-12-21' AND p.shipment_id <> s.shipment_id ORDER BY abs(p.weight_kg - s.weight_kg) LIMIT 1)) FROM s",
        "SELECT count(*) FROM s WHERE EXISTS (SELECT 1 FROM invoices i WHERE abs(i.amount - s.cost) <= 0.001 * s.cost)",
        "SELECT max(c.credit_limit - s.cost) FROM s JOIN customers c ON position(c.name IN s.tracking_code) = 1",
        "SELECT max(c.credit_limit - s.cost) FROM s JOIN customers c ON s.tracking_code LIKE c.name || '%'",
        "SELECT s.shipment_id, avg(p.cost) FROM s JOIN shipments p ON p.lane_id = s.lane_id AND p.shipped_at < s.shipped_at GROUP BY 1",
        "SELECT max(n) FROM s, LATERAL (SELECT count(*) AS n FROM shipments p WHERE p.lane_id = s.lane_id AND p.shipped_at < s.shipped_at GROUP BY p.status) g"
      })
  void costsLessThanTenSortsOfTheTable(String sql) {
    double sortCost =
        planner
            .planQuery(
                "SELECT max(n) FROM (SELECT rank() OVER (PARTITION BY carrier_id ORDER BY cost) AS n FROM shipments) r")
            .cost();
    assertThat(planner.planQuery(DAY + sql).cost())
        .as(() -> planner.explainQuery(DAY + sql))
        .isLessThan(10 * sortCost);
  }

  @Test
  void keepsOuterRowsOfSeveralDaysOnTheirShards() {
    String sql =
        "SELECT count(*) FROM shipments s WHERE s.ship_date BETWEEN DATE '2026-12-22' AND DATE '2026-12-28' AND s.cost > 1.2 * (SELECT avg(p.cost) FROM shipments p WHERE p.lane_id = s.lane_id AND p.ship_date BETWEEN s.ship_date - 30 AND s.ship_date - 1)";
    assertThat(planner.explainQuery(sql))
        .containsPattern("domain_range_join: .*chosen")
        .contains("residual threshold < cost");
  }

  @Test
  void prunesLongHistoryByClusteredJoinKey() {
    String sql =
        "SELECT s.carrier_id, count(*) FROM shipments s WHERE s.ship_date BETWEEN DATE '2026-12-14' AND DATE '2026-12-20' AND EXISTS (SELECT 1 FROM invoices i WHERE i.shipment_id = s.shipment_id AND i.status = 'disputed') GROUP BY 1";
    assertThat(
            new TestPlanner(new StatisticsCatalog(5_000_000, 1900), planner.settings())
                .explainQuery(sql))
        .containsPattern("Scan invoices .* applies .* on shipment_id");
  }

  @Test
  void skipsDeduplicationOfKnownKey() {
    assertThat(planner.explainQuery("SELECT DISTINCT shipment_id, lane_id FROM shipments"))
        .doesNotContain("Aggregate");
    assertThat(planner.explainQuery("SELECT DISTINCT shipment_id, status FROM invoices"))
        .contains("Aggregate");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "floor(extract(epoch FROM shipped_at) / 3600) * 3600 | 1080",
        "to_char(shipped_at, 'YYYY-MM') | 2",
        "to_char(ship_date, 'YYYY-MM-DD') | 45",
        "date_bin('15 minutes', shipped_at, TIMESTAMP '2026-01-01') | 4320",
        "extract(year FROM shipped_at) * 100 + extract(month FROM shipped_at) | 2"
      })
  void estimatesTimeBuckets(String bucket, double groupCount) {
    assertThat(
            planner
                .planQuery("SELECT " + bucket + ", count(*) FROM shipments GROUP BY 1")
                .estimates()
                .getFirst()
                .rowCount())
        .isBetween(groupCount / 2, groupCount * 2);
  }

  @Test
  void estimatesManyGroupsOfOneSize() {
    assertThat(
            planner
                .planQuery("SELECT customer_id FROM invoices GROUP BY 1 HAVING count(*) = 40")
                .estimates()
                .getFirst()
                .rowCount())
        .isBetween(1e3, 1e5);
  }
}
