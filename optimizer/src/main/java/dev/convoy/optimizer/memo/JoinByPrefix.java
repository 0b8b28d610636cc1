package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.cost.JoinEstimator;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Call;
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
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a join on {@code text LIKE pattern}, {@code starts_with(text, prefix)} or {@code left(text,
 * n) = prefix} a key: the prefix, which for a pattern is the part before its first wildcard or
 * escape. Each text is looked up once for each length that a prefix has.
 */
final class JoinByPrefix implements ExplorationRule {

  /**
   * A conjunct that implies that {@code text} starts with {@code prefix}. Where {@code isExact} is
   * true, the converse holds too.
   */
  private record PrefixTest(
      Expression conjunct, Expression text, Expression prefix, Expression isExact) {}

  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    PairwiseJoin pairwise = PairwiseJoin.find(expression, memo);
    if (pairwise == null) {
      return List.of();
    }
    for (Expression conjunct : pairwise.getConjuncts()) {
      PrefixTest test = findTest(conjunct, memo);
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

  private static @Nullable PrefixTest findTest(Expression conjunct, Memo memo) {
    List<Expression> operands = conjunct.getOperands();
    if (isCall(conjunct, "starts_with") || isCall(conjunct, "^@")) {
      return new PrefixTest(conjunct, operands.getFirst(), operands.getLast(), Constant.TRUE);
    }
    if (isCall(conjunct, "~~")) {
      Expression prefix = operands.getLast();
      for (String special : List.of("%", "_", "\\")) {
        prefix =
            memo.createTotalCall(
                "split_part",
                prefix,
                new Constant(SqlType.TEXT, special),
                new Constant(SqlType.INTEGER, 1L));
      }
      return new PrefixTest(
          conjunct,
          operands.getFirst(),
          prefix,
          new Comparison(
              ComparisonOperator.EQUAL,
              operands.getLast(),
              memo.createTotalCall("||", prefix, new Constant(SqlType.TEXT, "%"))));
    }
    return conjunct instanceof Comparison comparison
            && comparison.operator() == ComparisonOperator.EQUAL
        ? Stream.of(operands, operands.reversed())
            .filter(pair -> isLeadingPart(pair.getFirst()))
            .map(
                pair ->
                    new PrefixTest(
                        conjunct,
                        pair.getFirst().getOperands().getFirst(),
                        pair.getLast(),
                        Constant.FALSE))
            .findFirst()
            .orElse(null)
        : null;
  }

  private static boolean isLeadingPart(Expression value) {
    return isCall(value, "left")
        || (value instanceof Call call
            && Set.of("substring", "substr").contains(call.function().name())
            && call.arguments().get(1) instanceof Constant(_, Long start)
            && start == 1);
  }

  private static boolean isCall(Expression expression, String name) {
    return expression instanceof Call call
        && call.function().name().equals(name)
        && call.arguments().size() == 2;
  }

  private static boolean isOperand(Expression value, RelationEstimate side) {
    return value.type().kind() != TypeKind.CHAR
        && JoinEstimator.readsOnly(value, side)
        && !ExpressionFailures.canFail(value);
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
