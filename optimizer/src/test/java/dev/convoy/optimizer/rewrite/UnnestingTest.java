package dev.convoy.optimizer.rewrite;

import static dev.convoy.optimizer.rewrite.RewrittenPlan.rewriteQuery;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.property.PlanProperties;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks plan shapes. The sqllogictest files check the answers. */
final class UnnestingTest {
  private static final String WINDOW =
      "p.lane_id = s.lane_id AND p.shipped_at >= s.shipped_at - INTERVAL '30 days' AND p.shipped_at < s.shipped_at";

  @Test
  void aggregatesAllKeysAndComputesThresholdOncePerKey() {
    RewrittenPlan plan =
        rewriteQuery(
            """
        SELECT s.shipment_id FROM shipments s
        WHERE s.ship_date = '2026-05-31' AND s.cost > (SELECT avg(p.cost) FROM shipments p
          WHERE p.lane_id = s.lane_id AND p.ship_date BETWEEN s.ship_date - 30 AND s.ship_date - 1)""");
    assertThat(plan.listNodes(Choice.class).getFirst().strategies())
        .containsExactlyInAnyOrder("unnest", "magic_set", "batched_apply");
    assertThat(plan.selectForms("unnest").print())
        .contains(
            "Join INNER on lane_id = lane_id AND threshold < cost",
            "Aggregate [lane_id] [sum := sum[cost], count := count[cost]]")
        .doesNotContain("Spool");
    assertThat(plan.selectForms("magic_set").listJoinKinds())
        .containsExactly(JoinKind.INNER, JoinKind.SEMI);
  }

  @Test
  void unnestsFailingAggregateArgument() {
    RewrittenPlan plan =
        rewriteQuery(
            "SELECT (SELECT sum(cost / weight_kg) FROM shipments s WHERE s.lane_id = l.lane_id) FROM lanes l");
    assertThat(plan.listNodes(Choice.class).getFirst().strategies())
        .containsExactlyInAnyOrder("unnest", "magic_set", "batched_apply");
  }

  @Test
  void filtersOuterRowsByConditionOfSubqueryThatReadsOnlyThem() {
    RewrittenPlan plan =
        rewriteQuery(
            """
        SELECT 1 FROM shipments s WHERE EXISTS (
          SELECT FROM invoices i WHERE i.shipment_id = s.shipment_id AND s.lane_id % 2 = 1 LIMIT 1 OFFSET 1)""");
    assertThat(plan.listScanFilters()).contains("(lane_id % 2) = 1");
  }

  @Test
  void keepsFailingEqualityInJoinCondition() {
    RewrittenPlan plan =
        rewriteQuery(
            "SELECT (SELECT sum(cost / weight_kg) FROM shipments s WHERE s.lane_id = l.lane_id + 1) FROM lanes l");
    assertThat(plan.listNodes(Join.class))
        .isNotEmpty()
        .noneMatch(join -> join.condition().equals(Constant.TRUE));
  }

  @Test
  void scansOnceForAggregatesWithSameCorrelation() {
    RewrittenPlan plan =
        rewriteQuery(
            """
        SELECT (SELECT count(*) FROM shipments s WHERE s.lane_id = l.lane_id) AS n,
          (SELECT max(cost) FROM shipments s WHERE s.lane_id = l.lane_id AND status = 'late')
        FROM lanes l ORDER BY n LIMIT 5""");
    assertThat(plan.selectForms("unnest").listNodes(Scan.class)).hasSize(2);
  }

  @Test
  void satisfiesSkipLevelReferenceByEquality() {
    RewrittenPlan plan =
        rewriteQuery(
            """
        SELECT name FROM carriers c WHERE NOT EXISTS (SELECT 1 FROM shipments s WHERE s.carrier_id = c.carrier_id
          AND EXISTS (SELECT 1 FROM shipments p WHERE p.carrier_id = c.carrier_id AND p.lane_id = s.lane_id))""");
    assertThat(plan.selectForms("unnest").listNodes(SpoolScan.class)).isEmpty();
  }

  @Test
  void keepsOnlyLeadingRowsForCountThreshold() {
    RewrittenPlan plan =
        rewriteQuery(
            "SELECT 1 FROM shipments s WHERE (SELECT count(*) FROM shipments p WHERE p.lane_id = s.lane_id AND p.cost > s.cost) < 3");
    assertThat(plan.selectForms("unnest").listNodes(TopNPerKey.class))
        .extracting(TopNPerKey::count)
        .containsExactly(3L);
    assertThat(plan.listNodes(RangeGroupJoin.class)).isEmpty();
  }

  @Test
  void aggregatesCommonRowsOutsideRangeJoin() {
    RewrittenPlan plan =
        rewriteQuery(
            "SELECT (SELECT sum(p.cost) FROM shipments p WHERE "
                + WINDOW
                + ") FROM shipments s WHERE s.shipped_at::date = '2026-05-31'");
    assertThat(
            new RewrittenPlan(
                    plan.selectForms("unnest").listNodes(RangeGroupJoin.class).getFirst().right())
                .listScanFilters())
        .containsExactly(
            "shipped_at >= '2026-05-01 00:00:00' AND shipped_at < '2026-05-02 00:00:00'",
            "shipped_at >= '2026-05-31 00:00:00' AND shipped_at < '2026-06-01 00:00:00'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT avg(p.cost) FROM shipments p WHERE %s AND p.carrier_id <> s.carrier_id",
        "SELECT max(p.cost), count(*) FROM shipments p WHERE %s AND p.carrier_id <> s.carrier_id",
        "SELECT count(*) FROM shipments p WHERE p.shipped_at <= s.shipped_at AND p.delivered_at > s.shipped_at",
        "SELECT avg(p.cost) FROM shipments p WHERE %s AND p.weight_kg BETWEEN s.weight_kg * 0.95 AND s.weight_kg * 1.1",
        "SELECT avg(p.cost) + 2 * stddev(p.cost) FROM shipments p WHERE %s",
        "SELECT sum(p.cost) FROM shipments p WHERE (p.lane_id = s.lane_id OR p.customer_id = s.customer_id) AND p.shipped_at < s.shipped_at",
        "SELECT count(*) FILTER (WHERE p.cost > s.cost) FROM shipments p WHERE %s",
        "SELECT avg(CASE WHEN p.cost > s.cost THEN 1 ELSE 0 END) FROM shipments p WHERE p.lane_id = s.lane_id",
        "SELECT avg(p.cost / p.weight_kg) FROM shipments p WHERE %s",
        "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY p.cost), count(DISTINCT p.carrier_id) FROM shipments p WHERE %s",
        "SELECT p.cost FROM shipments p WHERE %s ORDER BY p.cost DESC LIMIT 3",
        "SELECT avg(cost) FROM (SELECT p.cost FROM shipments p WHERE %s ORDER BY p.shipped_at DESC LIMIT 10) r",
        "SELECT EXISTS (SELECT 1 FROM shipments p WHERE %s AND p.cost > s.cost)"
      })
  void comparesNoPairsInAnyForm(String subquery) {
    RewrittenPlan plan =
        rewriteQuery(
            "SELECT q.* FROM shipments s, LATERAL (" + subquery.replace("%s", WINDOW) + ") q");
    PlanProperties properties = new PlanProperties();
    assertThat(plan.listNodes(Join.class))
        .allSatisfy(
            join -> {
              Correlation correlation =
                  Correlation.classify(
                      Expressions.getConjuncts(join.condition()),
                      properties.getOutputColumns(join.right()));
              assertThat(
                      properties.isUnique(join.right(), Set.of())
                          || (correlation.hasOnlyEqualities()
                              && !correlation.equalities().isEmpty()))
                  .as(plan.print())
                  .isTrue();
            });
  }

  @Test
  void growsLinearlyWithNestingDepth() {
    int nodeCountAtTen = rewriteQuery(createNestedAverages(10)).listNodes(PlanNode.class).size();
    assertThat(rewriteQuery(createNestedAverages(20)).listNodes(PlanNode.class))
        .hasSizeLessThan(nodeCountAtTen * 5 / 2);
  }

  private static String createNestedAverages(int depth) {
    String subquery = "0";
    for (int level = depth; level > 0; level--) {
      subquery =
          "(SELECT avg(s%1$d.cost) FROM shipments s%1$d WHERE s%1$d.lane_id = s%2$d.carrier_id AND s%1$d.cost > %3$s)"
              .formatted(level, level - 1, subquery);
    }
    return "SELECT " + subquery + " FROM shipments s0";
  }
}
