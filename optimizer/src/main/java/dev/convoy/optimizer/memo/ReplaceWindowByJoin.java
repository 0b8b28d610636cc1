package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.physical.AggregateSplit;
import dev.convoy.optimizer.rewrite.AggregateDecomposition;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.WindowFrame;
import dev.convoy.types.aggregate.AggregateRegistry;
import java.util.ArrayList;
import java.util.List;

/**
 * <pre>Window[K, f(x) over the whole partition](R) = Join[K not distinct](R, Aggregate[K, f(x)](R))
 * </pre>
 *
 * R is spooled. Only partial aggregates move, so neither a window without partition keys nor a
 * frequent key puts the rows on one worker.
 */
final class ReplaceWindowByJoin implements ExplorationRule {
  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    if (!(expression instanceof Window window)
        || !window.calls().stream()
            .allMatch(
                call ->
                    AggregateRegistry.isAggregate(call.name())
                        && coversPartition(call.frame(), window))) {
      return List.of();
    }
    List<AggregateCall> calls =
        window.calls().stream()
            .map(
                call ->
                    new AggregateCall(
                        call.output(),
                        call.name(),
                        call.arguments(),
                        false,
                        call.filter(),
                        List.of()))
            .toList();
    if (!calls.stream()
        .allMatch(
            call ->
                AggregateSplit.isSplittable(call) || AggregateDecomposition.isDecomposable(call))) {
      return List.of();
    }
    SpooledInput spool = new SpooledInput(window.input(), memo);
    List<Expression> equalities = new ArrayList<>();
    window
        .partitionKeys()
        .forEach(
            key ->
                equalities.add(
                    new Comparison(ComparisonOperator.NOT_DISTINCT, key, spool.getCopy(key))));
    PlanNode totals =
        AggregateDecomposition.decomposeAggregate(
            (Aggregate)
                spool.readCopy(new Aggregate(window.input(), window.partitionKeys(), calls, false)),
            memo.context.ids(),
            memo.context.evaluation());
    return List.of(
        spool.defineFor(
            new Join(
                JoinKind.INNER,
                spool.readOriginal(),
                totals,
                Expressions.createConjunction(equalities),
                null)));
  }

  private static boolean coversPartition(WindowFrame frame, Window window) {
    boolean areAllRowsPeers = window.order().isEmpty() && frame.unit() != WindowFrame.Unit.ROWS;
    return frame.exclusion() == WindowFrame.Exclusion.NO_OTHERS
        && frame.start().kind() == WindowFrame.BoundKind.UNBOUNDED_PRECEDING
        && (frame.end().kind() == WindowFrame.BoundKind.UNBOUNDED_FOLLOWING
            || (areAllRowsPeers && frame.end().kind() == WindowFrame.BoundKind.CURRENT_ROW));
  }
}
