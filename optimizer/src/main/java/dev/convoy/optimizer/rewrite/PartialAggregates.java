package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.types.aggregate.AggregateRegistry;
import java.util.List;

/** Computes an aggregate from its results on subsets of the rows. */
final class PartialAggregates {
  private PartialAggregates() {}

  /**
   * Returns whether the results on disjoint subsets determine the result, up to floating-point
   * rounding.
   */
  static boolean isMergeable(AggregateCall call) {
    return isIdempotent(call)
        || (!call.isDistinct() && (isCount(call) || call.name().equals("sum")));
  }

  /** Returns whether the subsets may overlap. */
  static boolean isIdempotent(AggregateCall call) {
    return call.name().equals("min") || call.name().equals("max");
  }

  /**
   * Returns whether a subset can be subtracted. A sum of numerics with varying scales would keep
   * the scale of removed rows.
   */
  static boolean isInvertible(AggregateCall call) {
    return isMergeable(call)
        && !isIdempotent(call)
        && (isCount(call) || call.arguments().getFirst().type().isEqualityIdentity());
  }

  static boolean isCount(AggregateCall call) {
    return call.name().equals("count");
  }

  static AggregateCall copyCall(AggregateCall call, RewriteContext context) {
    return new AggregateCall(
        context.copyColumn(call.output()),
        call.name(),
        call.arguments(),
        call.isDistinct(),
        call.filter(),
        call.order());
  }

  /**
   * Returns the aggregate that computes the output of {@code call} from its {@code partial}
   * results.
   */
  static AggregateCall createMerge(AggregateCall call, Column partial) {
    String name =
        isCount(call)
            ? AggregateRegistry.SUM_COUNTS
            : call.name().equals("sum") && call.output().type().isInteger()
                ? AggregateRegistry.SUM_BIGINTS
                : call.name();
    return new AggregateCall(call.output(), name, List.of(partial));
  }

  /** Combines two results of {@code call}; the second is NULL if its group is missing. */
  static Expression combine(
      AggregateCall call, Expression first, Expression second, RewriteContext context) {
    if (isCount(call)) {
      return context.createTotalCall("+", first, new Coalesce(List.of(second, Predicates.ZERO)));
    }
    if (!isIdempotent(call)) {
      return new Coalesce(List.of(context.createTotalCall("+", first, second), first, second));
    }
    Expression isSecondBetter =
        new Comparison(
            call.name().equals("min") ? ComparisonOperator.LESS : ComparisonOperator.GREATER,
            second,
            first);
    return new Case(List.of(new Or(List.of(new IsNull(first), isSecondBetter)), second, first));
  }
}
