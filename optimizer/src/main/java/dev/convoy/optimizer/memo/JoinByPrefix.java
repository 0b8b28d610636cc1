package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.cost.JoinEstimator;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.optimizer.rewrite.PrefixTest;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.With;
import dev.convoy.types.TypeKind;
import java.util.List;

/**
 * Gives a join on a {@link PrefixTest} a key: the prefix. Each text is looked up once for each
 * length that a prefix has.
 */
final class JoinByPrefix implements ExplorationRule {
  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    PairwiseJoin pairwise = PairwiseJoin.find(expression, memo);
    if (pairwise == null) {
      return List.of();
    }
    for (Expression conjunct : pairwise.getConjuncts()) {
      PrefixTest test = PrefixTest.find(conjunct, memo.context.expressions());
      for (boolean isTextLeft : new boolean[] {true, false}) {
        if (test != null
            && isOperand(test.text(), isTextLeft ? pairwise.left() : pairwise.right())
            && isOperand(test.prefix(), isTextLeft ? pairwise.right() : pairwise.left())) {
          return pairwise.join().kind() == JoinKind.INNER || !isTextLeft
              ? List.of(createJoin(pairwise, test, isTextLeft, memo))
              : pairwise.separateInnerJoin(memo);
        }
      }
    }
    return List.of();
  }

  private static boolean isOperand(Expression value, RelationEstimate side) {
    return value.type().kind() != TypeKind.CHAR
        && JoinEstimator.readsOnly(value, side)
        && !ExpressionFailures.hasRaise(value);
  }

  private static PlanNode createJoin(
      PairwiseJoin pairwise, PrefixTest test, boolean isTextLeft, Memo memo) {
    Join join = pairwise.join();
    Assignment prefix = memo.createAssignment("prefix", test.prefix());
    Assignment length =
        memo.createAssignment("length", memo.createTotalCall("length", prefix.column()));
    Assignment isExact = memo.createAssignment("is_exact", test.isExact());
    SpooledInput prefixes =
        new SpooledInput(
            memo.appendColumns(
                memo.appendColumns(isTextLeft ? join.right() : join.left(), prefix, isExact),
                length),
            memo);
    Column triedLength = prefixes.getCopy(length.column());
    PlanNode texts = isTextLeft ? join.left() : join.right();
    Assignment start =
        memo.createAssignment("start", memo.createTotalCall("left", test.text(), triedLength));
    PlanNode starts =
        memo.appendColumns(texts, start, new Assignment(triedLength, triedLength))
            .withInputs(
                List.of(
                    new Join(
                        JoinKind.INNER,
                        texts,
                        new Aggregate(prefixes.readCopy(), List.of(triedLength), List.of(), false),
                        Constant.TRUE,
                        null)));
    // Without the length as a key, a short text would meet its prefix once for each greater length.
    List<Expression> keys =
        List.of(
            new Comparison(ComparisonOperator.EQUAL, start.column(), prefix.column()),
            new Comparison(ComparisonOperator.EQUAL, triedLength, length.column()));
    Join keyed =
        pairwise
            .replaceConjunct(test.conjunct(), new Or(List.of(isExact.column(), test.conjunct())))
            .addKeys(
                isTextLeft ? starts : prefixes.readOriginal(),
                isTextLeft ? prefixes.readOriginal() : starts,
                keys,
                memo);
    With plan = prefixes.defineFor(keyed);
    memo.registerSpool(plan);
    double rowCount =
        memo.estimator.estimateNode(join, List.of(pairwise.left(), pairwise.right())).rowCount();
    memo.insertEstimatedNode(keyed, estimate -> estimate.withRowCount(rowCount));
    return plan;
  }
}
