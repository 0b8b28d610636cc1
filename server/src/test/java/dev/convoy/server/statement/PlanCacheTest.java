package dev.convoy.server.statement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaCatalog;
import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.optimizer.OptimizerSettings;
import dev.convoy.optimizer.SubqueryStrategy;
import dev.convoy.plan.evaluation.ExpressionFactory;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Values;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PlanCacheTest {
  private static final double SPECIFIC_COST = 100;

  private final PlanCache cache = new PlanCache(1 << 20);
  private int planningCount;
  private double genericCost = SPECIFIC_COST;

  @Test
  void reusesPlanOnlyForEqualConstantsAndCatalog() {
    planValue(Constant.TRUE, 1);
    planValue(Constant.TRUE, 1);
    assertThat(planningCount).isEqualTo(1);
    planValue(Constant.FALSE, 1);
    planValue(Constant.TRUE, 2);
    assertThat(planningCount).isEqualTo(3);
  }

  @Test
  void skipsExponentiallyLargeExpression() {
    Expression shared = Constant.TRUE;
    for (int depth = 0; depth < 60; depth++) {
      shared = new And(List.of(shared, shared));
    }
    planValue(shared, 1);
    planValue(shared, 1);
    assertThat(planningCount).isEqualTo(2);
  }

  @Test
  void fillsEachOperandIntoTheGenericPlan() {
    for (long factor = 2; factor < 10; factor++) {
      Expression product = multiplyColumn(factor);
      assertThat(planValue(product, 1).executable().root()).isEqualTo(createValues(product));
    }
    assertThat(planningCount).isEqualTo(2);
  }

  @Test
  void distinguishesEqualFromUnequalOperands() {
    for (long[] factors : new long[][] {{2, 2}, {3, 3}, {4, 5}, {5, 4}, {6, 7}, {8, 8}}) {
      Expression value =
          new Coalesce(List.of(multiplyColumn(factors[0]), multiplyColumn(factors[1])));
      assertThat(planValue(value, 1).executable().root()).isEqualTo(createValues(value));
    }
    assertThat(planningCount).isEqualTo(4);
  }

  @Test
  void searchesOnlyOnceForAGenericPlanThatCostsMore() {
    genericCost = 2 * SPECIFIC_COST;
    for (long factor = 2; factor < 6; factor++) {
      assertThat(planValue(multiplyColumn(factor), 1).found().cost()).isEqualTo(SPECIFIC_COST);
    }
    assertThat(planningCount).isEqualTo(4 + 1);
  }

  private static Expression multiplyColumn(long factor) {
    return new ExpressionFactory(EvaluationContext.DEFAULT)
        .createCall(
            "*", List.of(new Column(1, "x", SqlType.BIGINT), new Constant(SqlType.BIGINT, factor)));
  }

  private static PlanNode createValues(Expression value) {
    return new Values(List.of(new Column(0, "value", value.type())), List.of(List.of(value)));
  }

  private PlanCache.Entry planValue(Expression value, long catalogVersion) {
    PlanNode values = createValues(value);
    OptimizerSettings settings = new OptimizerSettings(SubqueryStrategy.AUTO, 1, 1, 1, 1);
    return cache.getPlan(
        values,
        new SchemaCatalog(CatalogContents.EMPTY, Map.of()),
        new PlanCache.Environment(catalogVersion, settings, 1, 0, FalseStatistics.NONE, "UTC"),
        logical -> {
          planningCount++;
          PhysicalPlan plan = new PhysicalPlan(logical, null);
          double cost = logical.equals(values) ? SPECIFIC_COST : genericCost;
          return new PlanCache.Entry(
              new OptimizedPlan(plan, List.of(), cost, List.of(), null), plan);
        });
  }
}
