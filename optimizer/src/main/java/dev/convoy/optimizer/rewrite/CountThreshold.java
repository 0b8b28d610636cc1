package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.SortKey;
import dev.convoy.types.ImmutableLists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Decides a comparison of {@code (SELECT count(*) ... WHERE keys AND position > x)} with a small
 * constant k without counting: at least k rows exceed x exactly if the k-th largest position of the
 * key does. That needs only k rows per key, however frequent the key is.
 */
final class CountThreshold {
  private static final long MAX_THRESHOLD = 1000;

  private final RewriteContext context;

  CountThreshold(RewriteContext context) {
    this.context = context;
  }

  PlanNode rewrite(Filter filter) {
    if (!(filter.input() instanceof Apply apply)
        || !apply.guard().equals(Constant.TRUE)
        || !(Plans.findScalarAggregate(apply) instanceof Aggregate aggregate)) {
      return filter;
    }
    List<Expression> conjuncts = new ArrayList<>(Expressions.getConjuncts(filter.predicate()));
    for (Expression conjunct : conjuncts) {
      if (conjunct
              instanceof
              Comparison(ComparisonOperator operator, Column count, Constant(_, Long value))
          && value >= 0
          && value < MAX_THRESHOLD
          && aggregate.aggregates().equals(List.of(new AggregateCall(count, "count", List.of())))) {
        long threshold = getThreshold(operator, value);
        Optional<RangeCorrelation> range =
            RangeCorrelation.find(
                    PlanCopier.copy(aggregate.input(), context.ids).plan(), Constant.TRUE, context)
                .filter(
                    found ->
                        found.dimensions().size() == 1
                            && found.dimensions().getFirst().size() == 1);
        if (threshold > 0 && range.isPresent() && RangeJoins.isRepeatable(aggregate.input())) {
          conjuncts.remove(conjunct);
          PlanNode left =
              filterByThreshold(apply.left(), range.get(), threshold, keepsReached(operator));
          // Pruning removes the original Apply unless the count is read elsewhere.
          return Plans.createFilter(Plans.replaceFirstInput(apply, left), conjuncts);
        }
      }
    }
    return filter;
  }

  /**
   * Returns k such that the comparison means "count is at least k" or its negation; 0 if there is
   * none.
   */
  static long getThreshold(ComparisonOperator operator, long value) {
    return switch (operator) {
      case LESS, GREATER_OR_EQUAL -> value;
      case LESS_OR_EQUAL, GREATER -> value + 1;
      case EQUAL, NOT_EQUAL -> value == 0 ? 1 : 0;
      case NOT_DISTINCT, IDENTICAL -> 0;
    };
  }

  /**
   * Returns whether a comparison by {@code operator} is true for the counts from its threshold on.
   */
  static boolean keepsReached(ComparisonOperator operator) {
    return operator.isLowerBound() || operator == ComparisonOperator.NOT_EQUAL;
  }

  private PlanNode filterByThreshold(
      PlanNode left, RangeCorrelation range, long threshold, boolean keepsReached) {
    Comparison bound = range.dimensions().getFirst().getFirst();
    boolean isDescending = bound.operator().isLowerBound();
    Projection input =
        context.createProjection(
            Plans.createFilter(
                range.inner(),
                ImmutableLists.concatenate(
                    range.equalities(),
                    List.of(range.guard(), Predicates.createIsNotNull(bound.left())))));
    Column position = input.addColumn("position", bound.left());
    PlanNode leading =
        new Limit(
            input.build(),
            List.of(new SortKey(position, isDescending, false)),
            Predicates.createBigint(threshold),
            Predicates.ZERO,
            false);
    AggregateCall count = context.createAggregate("count");
    AggregateCall last = context.createAggregate(isDescending ? "min" : "max", position);
    Expression isReached =
        new And(
            List.of(
                new Comparison(
                    ComparisonOperator.EQUAL, count.output(), Predicates.createBigint(threshold)),
                new Coalesce(
                    List.of(
                        new Comparison(bound.operator(), last.output(), bound.right()),
                        Constant.FALSE))));
    return new Filter(
        new Apply(
            JoinKind.LEFT,
            left,
            Plans.createAggregate(leading, List.of(), List.of(count, last)),
            Constant.TRUE,
            null,
            Constant.TRUE),
        keepsReached ? isReached : new Not(isReached));
  }
}
