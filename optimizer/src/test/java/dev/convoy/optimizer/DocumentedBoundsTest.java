package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.RangeSelfJoin;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shapes whose plans must neither compare all pairs of rows nor grow exponentially. */
class DocumentedBoundsTest {
  private final TestPlanner planner = TestPlanner.createForCluster();

  @Test
  void findsLargestNullableValueByRangeJoin() {
    OptimizedPlan plan =
        planner.planQuery(
            """
            SELECT (SELECT p.delivered_at FROM shipments p
                    WHERE p.lane_id = s.lane_id AND p.customer_id <> s.customer_id AND p.shipped_at < s.shipped_at
                    ORDER BY p.delivered_at DESC LIMIT 1)
            FROM shipments s""");
    assertThat(TestPlanner.listNodes(plan)).anyMatch(RangeGroupJoin.class::isInstance);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "p.cost > 2 * p.carrier_id",
        "p.cost / nullif(p.carrier_id, 0) > 2",
        "abs(p.carrier_id) > 2",
        "p.status::integer > 2",
        "extract(epoch FROM p.delivered_at - p.shipped_at) / 3600 > 24"
      })
  void aggregatesByRangeJoinBesideFailingInnerCondition(String condition) {
    OptimizedPlan plan =
        planner.planQuery(
            """
            SELECT (SELECT avg(p.cost) FROM shipments p
                    WHERE p.lane_id = s.lane_id AND p.shipped_at < s.shipped_at
                      AND p.shipped_at >= s.shipped_at - INTERVAL '30 days' AND %s)
            FROM shipments s"""
                .formatted(condition));
    assertThat(TestPlanner.listNodes(plan))
        .anyMatch(node -> node instanceof RangeGroupJoin || node instanceof RangeSelfJoin);
  }

  @Test
  void subtractsTwoExclusionsBesideFailingInnerCondition() {
    OptimizedPlan plan =
        planner.planQuery(
            """
            SELECT (SELECT avg(p.cost) FROM shipments p
                    WHERE p.lane_id = s.lane_id AND p.shipped_at < s.shipped_at AND p.cost * 2 > 9
                      AND p.customer_id <> s.customer_id AND p.carrier_id <> s.carrier_id AND p.carrier_id * 2 > 9)
            FROM shipments s""");
    assertThat(TestPlanner.listNodes(plan))
        .anyMatch(RangeGroupJoin.class::isInstance)
        .filteredOn(HashJoin.class::isInstance)
        .flatMap(node -> Expressions.getConjuncts(((HashJoin) node).residual()))
        .noneMatch(
            conjunct ->
                conjunct instanceof Comparison comparison
                    && comparison.operator() == ComparisonOperator.NOT_EQUAL);
  }

  @Test
  void groupsFailingArgumentByItsKeyBesideOuterCondition() {
    OptimizedPlan plan =
        planner.planQuery(
            """
            SELECT (SELECT avg(p.cost / p.carrier_id) FROM shipments p
                    WHERE p.lane_id = s.lane_id AND p.carrier_id * 2 > 9 AND s.customer_id > 20)
            FROM shipments s""");
    assertThat(TestPlanner.listNodes(plan))
        .filteredOn(Aggregate.class::isInstance)
        .flatMap(node -> ((Aggregate) node).keys())
        .isNotEmpty()
        .noneMatch(key -> key.name().equals("customer_id"));
  }

  @Test
  void hashesMarkTestWhoseOperandCanFail() {
    OptimizedPlan plan =
        planner.planQuery(
            "SELECT origin::integer IN (SELECT carrier_id FROM shipments) FROM lanes");
    assertThat(TestPlanner.listNodes(plan))
        .filteredOn(HashJoin.class::isInstance)
        .map(node -> ((HashJoin) node).mark())
        .filteredOn(Objects::nonNull)
        .isNotEmpty()
        .noneMatch(mark -> ExpressionFailures.hasRaise(mark.test()));
  }

  @Test
  void plansSubqueriesInFullJoinConditionsOnce() {
    assertThat(countNodes(8)).isLessThan(3 * countNodes(4));
  }

  private int countNodes(int levelCount) {
    String condition = "true";
    for (int level = levelCount; level > 0; level--) {
      condition =
          """
          EXISTS (SELECT FROM lanes l%1$d FULL JOIN customers c%1$d ON c%1$d.customer_id = l%1$d.lane_id AND %3$s
                  WHERE coalesce(l%1$d.region, c%1$d.segment) = coalesce(l%2$d.region, c%2$d.segment))"""
              .formatted(level, level - 1, condition);
    }
    return TestPlanner.listNodes(
            planner.planQuery(
                "SELECT count(*) FROM lanes l0 JOIN customers c0 ON c0.customer_id = l0.lane_id WHERE "
                    + condition))
        .size();
  }
}
