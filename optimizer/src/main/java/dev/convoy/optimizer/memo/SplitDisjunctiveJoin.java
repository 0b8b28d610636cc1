package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.cost.JoinEstimator;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.UnionAll;
import java.util.List;

/**
 * <pre>
 * Join[p AND (a OR b)](L, R) = Join[p AND a](L, R) UNION ALL Join[p AND b AND a IS NOT TRUE](L, R)
 * </pre>
 *
 * Applies to an inner join if each operand of the disjunction has an equality, which becomes a key.
 * Requires that the disjunction cannot fail, because b is now evaluated on pairs for which a is
 * true.
 */
final class SplitDisjunctiveJoin implements ExplorationRule {
  private static final int MAX_OPERAND_COUNT = 8;

  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    PairwiseJoin pairwise = PairwiseJoin.find(expression, memo);
    if (pairwise == null) {
      return List.of();
    }
    for (Expression conjunct : pairwise.getConjuncts()) {
      if (conjunct instanceof Or or
          && or.operands().size() <= MAX_OPERAND_COUNT
          && !ExpressionFailures.hasRaise(or)
          && or.operands().stream().allMatch(operand -> hasKey(operand, pairwise))) {
        return pairwise.join().kind() == JoinKind.INNER
            ? List.of(createUnion(pairwise, or, memo))
            : pairwise.separateInnerJoin(memo);
      }
    }
    return List.of();
  }

  private static boolean hasKey(Expression operand, PairwiseJoin pairwise) {
    return Expressions.getConjuncts(operand).stream()
        .anyMatch(
            conjunct ->
                JoinEstimator.findEquality(conjunct, pairwise.left(), pairwise.right()) != null);
  }

  /** Separates the first operand. The rule applies again to the join on the others. */
  private static PlanNode createUnion(PairwiseJoin pairwise, Or disjunction, Memo memo) {
    SpooledInput left = new SpooledInput(pairwise.join().left(), memo);
    SpooledInput right = new SpooledInput(pairwise.join().right(), memo);
    Expression common =
        new And(
            pairwise.getConjuncts().stream()
                .filter(conjunct -> !conjunct.equals(disjunction))
                .toList());
    List<Expression> operands = disjunction.operands();
    Expression others =
        operands.size() == 2 ? operands.getLast() : new Or(operands.subList(1, operands.size()));
    Expression isNew = new Not(new Coalesce(List.of(operands.getFirst(), Constant.FALSE)));
    PlanNode first =
        new Join(
            JoinKind.INNER,
            left.readOriginal(),
            right.readOriginal(),
            Expressions.createConjunction(List.of(operands.getFirst(), common)),
            null);
    PlanNode second =
        NodeExpressions.mapColumns(
            new Join(
                JoinKind.INNER,
                left.readCopy(),
                right.readCopy(),
                Expressions.createConjunction(List.of(others, isNew, common)),
                null),
            column -> left.getCopy(right.getCopy(column)));
    return left.defineFor(
        right.defineFor(
            new UnionAll(
                List.of(first, second),
                first.getOutputColumns(),
                List.of(first.getOutputColumns(), second.getOutputColumns()))));
  }
}
