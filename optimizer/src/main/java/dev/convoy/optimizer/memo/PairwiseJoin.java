package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.cost.JoinEstimator;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.property.Determinism;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic join whose keys leave far more pairs to test than it has input rows. A filter
 * above an inner join counts as a part of its condition.
 */
record PairwiseJoin(Join join, RelationEstimate left, RelationEstimate right, double pairCount) {
  private static final double MIN_PAIRS_PER_ROW = 20;

  /** Returns {@code expression} in this form, or null if it has another. */
  static @Nullable PairwiseJoin find(PlanNode expression, Memo memo) {
    Join join =
        switch (expression) {
          case Join plain -> plain;
          case Filter(Join input, Expression predicate)
              when input.kind() == JoinKind.INNER
                  && Expressions.getConjuncts(predicate).stream()
                      .allMatch(
                          conjunct ->
                              JoinEstimator.findEquality(
                                      conjunct,
                                      memo.getEstimate(input.left()),
                                      memo.getEstimate(input.right()))
                                  == null) ->
              new Join(
                  JoinKind.INNER,
                  input.left(),
                  input.right(),
                  new And(List.of(input.condition(), predicate)),
                  null);
          default -> null;
        };
    if (join == null
        || join.kind() == JoinKind.FULL
        || memo.isFinal(expression)
        || !Determinism.isDeterministic(join)) {
      return null;
    }
    RelationEstimate left = memo.getEstimate(join.left());
    RelationEstimate right = memo.getEstimate(join.right());
    double pairCount =
        JoinEstimator.estimateVisitedPairs(Expressions.getConjuncts(join.condition()), left, right);
    return memo.isPromising(pairCount > MIN_PAIRS_PER_ROW * (left.rowCount() + right.rowCount()))
        ? new PairwiseJoin(join, left, right, pairCount)
        : null;
  }

  List<Expression> getConjuncts() {
    return Expressions.getConjuncts(join.condition());
  }

  PairwiseJoin replaceConjunct(Expression original, Expression replacement) {
    Expression condition =
        new And(
            getConjuncts().stream()
                .map(conjunct -> conjunct.equals(original) ? replacement : conjunct)
                .toList());
    return new PairwiseJoin(
        new Join(join.kind(), join.left(), join.right(), condition, join.mark()),
        left,
        right,
        pairCount);
  }

  /**
   * Returns the join of other inputs on {@code keys} and the original condition. No rule adds
   * further keys to it.
   */
  Join addKeys(PlanNode newLeft, PlanNode newRight, List<Expression> keys, Memo memo) {
    Join keyed =
        new Join(
            join.kind(),
            newLeft,
            newRight,
            Expressions.createConjunction(List.of(new And(keys), join.condition())),
            join.mark());
    memo.markFinal(keyed);
    return keyed;
  }

  /**
   * Returns a plan that evaluates the condition in an inner join, for the rules that repeat left
   * rows:
   *
   * <pre>Join[c(l, r)](L, R) = Join[l = d](L, InnerJoin[c(d, r)](Distinct[d := l](L), R))</pre>
   */
  List<PlanNode> separateInnerJoin(Memo memo) {
    List<Column> operands =
        Expressions.getColumns(join.condition()).stream().filter(left::containsColumn).toList();
    if (!operands.stream().allMatch(column -> column.type().isEqualityIdentity())) {
      return List.of();
    }
    SpooledInput spool = new SpooledInput(join.left(), memo);
    Aggregate values =
        new Aggregate(
            spool.readCopy(), operands.stream().map(spool::getCopy).toList(), List.of(), false);
    PlanNode matches =
        NodeExpressions.mapColumns(
            new Join(JoinKind.INNER, values, join.right(), join.condition(), null), spool::getCopy);
    Expression isSameValue =
        Expressions.createConjunction(
            operands.stream()
                .map(
                    column ->
                        new Comparison(
                            ComparisonOperator.NOT_DISTINCT, column, spool.getCopy(column)))
                .toList());
    return List.of(
        spool.defineFor(
            new Join(join.kind(), spool.readOriginal(), matches, isSameValue, join.mark())));
  }
}
