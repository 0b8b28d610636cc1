package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Physical only: an equijoin, or a nested-loop join if {@code keys} is empty. A pair matches if its
 * keys do and {@code residual} is true. Every kind can build on either side. It returns {@code
 * columns}, a subset of the kind's columns in any order. Before it reads the probe side, it
 * publishes {@code runtimeFilters}, whose columns are build keys. {@code isBuildShared} says that
 * the build side is a broadcast, equal on all workers.
 */
public record HashJoin(
    JoinKind kind,
    PlanNode left,
    PlanNode right,
    List<JoinKey> keys,
    Expression residual,
    @Nullable Mark mark,
    boolean buildsLeft,
    boolean isBuildShared,
    List<RuntimeFilter> runtimeFilters,
    List<Column> columns)
    implements PlanNode {
  @Override
  public List<Column> getOutputColumns() {
    return columns;
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(left, right);
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return new HashJoin(
        kind,
        newInputs.get(0),
        newInputs.get(1),
        keys,
        residual,
        mark,
        buildsLeft,
        isBuildShared,
        runtimeFilters,
        columns);
  }
}
