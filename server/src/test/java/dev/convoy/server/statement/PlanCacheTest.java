package dev.convoy.server.statement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.schema.Schema;
import dev.convoy.cluster.schema.SchemaCatalog;
import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.optimizer.OptimizerSettings;
import dev.convoy.optimizer.SubqueryStrategy;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Values;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PlanCacheTest {
  private final PlanCache cache = new PlanCache(1 << 20);
  private int planningCount;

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

  private void planValue(Expression value, long catalogVersion) {
    PlanNode values =
        new Values(List.of(new Column(0, "value", SqlType.BOOLEAN)), List.of(List.of(value)));
    OptimizerSettings settings = new OptimizerSettings(SubqueryStrategy.AUTO, 1, 1, 1, 1);
    cache.getPlan(
        values,
        new SchemaCatalog(Schema.EMPTY, Map.of()),
        new PlanCache.Environment(catalogVersion, settings, 1, 0, "UTC"),
        () -> {
          planningCount++;
          PhysicalPlan plan = new PhysicalPlan(values, null);
          return new PlanCache.Entry(
              new OptimizedPlan(plan, List.of(), 100, List.of(), null), plan);
        });
  }
}
