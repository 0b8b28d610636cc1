package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.cost.FilterEstimator;
import dev.convoy.optimizer.cost.JoinEstimator;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.optimizer.physical.AggregateSplit;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.property.Determinism;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * For a disjunction of which m reads only X, over a join that returns each row of X once:
 *
 * <pre>
 * Aggregate(Filter[m OR p](Join(X, R))) = Merge(Partial(Filter[m](X)) UNION ALL Partial(Filter[p](Join(Filter[m IS NOT TRUE](X), R))))
 * </pre>
 *
 * The rows that m accepts are aggregated where they are, and never move to R. Requires that the
 * aggregate reads only X. Invalid for a left join with several matches, whose rows the aggregate
 * must count.
 */
final class BypassJoin implements ExplorationRule {
  private static final double MIN_BYPASSED_ROW_COUNT = 500_000;

  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    if (!(expression instanceof Aggregate aggregate)
        || aggregate.isPartial()
        || !(Memo.skipColumnSelections(aggregate.input())
            instanceof Filter(PlanNode input, Or disjunction))
        || Expressions.isVolatile(disjunction)) {
      return List.of();
    }
    PlanNode source = Memo.skipColumnSelections(input);
    PlanNode form = source instanceof Choice choice ? memo.findUnnestedForm(choice) : source;
    if (form == null
        || !(Memo.skipColumnSelections(form) instanceof Join join)
        || !returnsLeftRowsOnce(join, memo)) {
      return List.of();
    }
    RelationEstimate left = memo.getEstimate(join.left());
    // Only leading operands, so that no operand is evaluated on more rows than before.
    List<Expression> operands = disjunction.operands();
    int leadingCount =
        (int)
            operands.stream().takeWhile(operand -> JoinEstimator.readsOnly(operand, left)).count();
    AggregateSplit split = AggregateSplit.splitCalls(aggregate.aggregates(), memo.context.ids());
    if (split == null
        || leadingCount == 0
        || leadingCount == operands.size()
        || !left.columns().keySet().containsAll(NodeExpressions.getReadColumns(aggregate))) {
      return List.of();
    }
    Expression accepted = createDisjunction(operands.subList(0, leadingCount));
    if (!memo.isPromising(
        left.rowCount() * FilterEstimator.estimateSelectivity(left, List.of(accepted))
            >= MIN_BYPASSED_ROW_COUNT)) {
      return List.of();
    }
    SpooledInput spool = new SpooledInput(join.left(), memo);
    PlanNode joined =
        join.withInputs(
            List.of(
                new Filter(
                    spool.readOriginal(), new Not(new Coalesce(List.of(accepted, Constant.FALSE)))),
                join.right()));
    if (source instanceof Choice choice) {
      joined =
          new Choice(
              choice.description(), choice.columns(), List.of(joined), List.of(Memo.UNNESTED_FORM));
    }
    Aggregate remaining =
        new Aggregate(
            new Filter(joined, createDisjunction(operands.subList(leadingCount, operands.size()))),
            aggregate.keys(),
            split.partialCalls(),
            true);
    Map<Column, Column> states = new HashMap<>();
    split
        .partialCalls()
        .forEach(
            call ->
                states.put(
                    call.output(),
                    memo.context.ids().createColumn(call.output().name(), call.output().type())));
    PlanNode bypassed =
        NodeExpressions.mapColumns(
                remaining, column -> states.getOrDefault(column, spool.getCopy(column)))
            .withInputs(List.of(spool.readCopy(new Filter(join.left(), accepted))));
    UnionAll partials =
        new UnionAll(
            List.of(remaining, bypassed),
            remaining.getOutputColumns(),
            List.of(remaining.getOutputColumns(), bypassed.getOutputColumns()));
    return List.of(
        spool.defineFor(new Aggregate(partials, aggregate.keys(), split.mergingCalls(), false)));
  }

  private static boolean returnsLeftRowsOnce(Join join, Memo memo) {
    return Determinism.isDeterministic(join)
        && (join.kind() == JoinKind.MARK
            || join.kind() == JoinKind.SINGLE
            || (join.kind() == JoinKind.LEFT
                && memo.context.properties().hasAtMostOneMatch(join.right(), join.condition())));
  }

  private static Expression createDisjunction(List<Expression> operands) {
    return operands.size() == 1 ? operands.getFirst() : new Or(operands);
  }
}
