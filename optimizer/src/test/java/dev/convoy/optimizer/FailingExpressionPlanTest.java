package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.rewrite.ErrorColumns;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.SqlState;
import dev.convoy.types.time.EvaluationContext;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailingExpressionPlanTest {
  private final TestPlanner planner = TestPlanner.createForCluster();

  /** tally-3. */
  @Test
  void checksTheArgumentsOfASet() {
    BoundQuery query =
        planner.bindQuery("SELECT count(*) FROM shipments, jsonb_array_elements(to_jsonb(cost))");
    PlanNode plan =
        ErrorColumns.rewrite(
            query.plan(),
            Set.of(SqlState.INVALID_PARAMETER_VALUE),
            query.ids(),
            EvaluationContext.DEFAULT);
    assertThat(plan.toString()).contains("check_set_");
  }

  /** binder-4. */
  @ParameterizedTest
  @CsvSource({
    "max(p.status::date), true",
    "avg(p.cost / p.carrier_id), p.carrier_id * 2 > 9",
    "count(*), p.status::integer > 9"
  })
  void filtersDomainByOuterConditionWithoutCatchingErrors(String aggregate, String condition) {
    List<PlanNode> nodes =
        TestPlanner.listNodes(
            planner.planQuery(
                """
                SELECT (SELECT %s FROM shipments p WHERE p.lane_id = s.lane_id AND %s AND s.customer_id > 20)
                FROM shipments s"""
                    .formatted(aggregate, condition)));
    assertThat(nodes)
        .flatExtracting(NodeExpressions::getExpressions)
        .noneMatch(
            value ->
                Expressions.containsMatch(
                    value,
                    part -> part instanceof Call call && call.function().name().equals("try")));
    assertThat(nodes)
        .filteredOn(Aggregate.class::isInstance)
        .flatMap(node -> ((Aggregate) node).keys())
        .isNotEmpty()
        .noneMatch(key -> key.name().equals("customer_id"));
  }

  /** binder-12. */
  @ParameterizedTest
  @CsvSource({"true", "p.lane_id = s.lane_id % 4"})
  void omitsOuterConditionFromKeysOfPercentile(String correlation) {
    OptimizedPlan plan =
        planner.planQuery(
            """
            SELECT (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY p.cost / p.carrier_id)
                    FROM shipments p WHERE %s AND p.carrier_id + 0 > 0 AND s.customer_id > 20)
            FROM shipments s"""
                .formatted(correlation));
    assertThat(TestPlanner.listNodes(plan))
        .filteredOn(Aggregate.class::isInstance)
        .isNotEmpty()
        .flatMap(node -> ((Aggregate) node).keys())
        .noneMatch(key -> key.name().equals("customer_id"));
  }

  @Test
  void hashesFailingKeyBesideConditionOnScalarSubquery() {
    OptimizedPlan plan =
        planner.planQuery(
            """
            SELECT count(*) FROM shipments s, shipments p
            WHERE s.cost > (SELECT min(cost) FROM shipments) AND s.status::integer = p.lane_id""");
    assertThat(TestPlanner.listNodes(plan))
        .anyMatch(node -> node instanceof HashJoin join && !join.keys().isEmpty());
  }
}
