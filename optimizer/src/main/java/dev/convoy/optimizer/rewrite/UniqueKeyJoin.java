package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.SpoolScan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Aggregates over a {@link RangeCorrelation} without sorting, if no two outer rows have the same
 * keys. Each inner row then meets at most one range in a hash join, however frequent its key is.
 */
final class UniqueKeyJoin {
  static final List<String> STRATEGIES = List.of("unique_key_join");

  private UniqueKeyJoin() {}

  /**
   * Returns the outer columns of {@code equalities}, if there are any and they identify a row of
   * {@code outerRows}.
   */
  static Optional<List<Column>> findOuterKey(
      PlanNode outerRows, List<Comparison> equalities, RewriteContext context) {
    List<Column> columns =
        equalities.stream()
            .map(Comparison::right)
            .filter(Column.class::isInstance)
            .map(Column.class::cast)
            .distinct()
            .toList();
    return Optional.of(columns)
        .filter(
            _ -> !columns.isEmpty() && context.properties.isUnique(outerRows, Set.copyOf(columns)));
  }

  /**
   * Returns each of {@code outerRows}, which {@code key} identifies, with the results of {@code
   * calls}.
   */
  static PlanNode createPlan(
      SpoolScan outerRows,
      List<Column> key,
      RangeCorrelation original,
      List<AggregateCall> calls,
      RewriteContext context) {
    PlanCopier.Copy copy = PlanCopier.copy(outerRows, context.ids);
    RangeCorrelation range = original.substitute(copy.columns());
    Projection bounds =
        context.createProjection(Plans.createFilter(copy.plan(), List.of(range.guard())));
    List<Comparison> inequalities =
        range.dimensions().stream()
            .flatMap(List::stream)
            .map(
                bound ->
                    new Comparison(
                        bound.operator(), bound.left(), bounds.addColumn("bound", bound.right())))
            .toList();
    PlanNode boundRows = bounds.build();
    Projection thresholds = context.createProjection(boundRows);
    List<Expression> conjuncts = new ArrayList<>(range.equalities());
    for (Comparison bound : inequalities) {
      conjuncts.add(
          new PerKeyEvaluation(context)
              .narrowComparison(bound, context.properties.getOutputColumns(boundRows), thresholds));
    }
    List<Column> groupingKeys = key.stream().map(copy::getColumn).toList();
    EmptyGroups groups = EmptyGroups.prepare(calls, context);
    PlanNode results =
        Plans.createAggregate(
            Plans.createJoin(JoinKind.INNER, range.inner(), thresholds.build(), conjuncts),
            groupingKeys,
            groups.calls());
    return groups.restore(
        Plans.createJoin(
            JoinKind.LEFT,
            outerRows,
            results,
            Domain.createForKeys(outerRows, Constant.TRUE, List.copyOf(key), context)
                .createMatch(key, groupingKeys)));
  }
}
