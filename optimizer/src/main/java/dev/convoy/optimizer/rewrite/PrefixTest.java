package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.ExpressionFactory;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.time.EvaluationContext;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A conjunct that implies that {@code text} starts with {@code prefix}: {@code text LIKE pattern},
 * {@code starts_with(text, prefix)} or {@code left(text, n) = prefix}. The prefix of a pattern is
 * the part before its first wildcard or escape.
 *
 * @param isExact where it is true, the converse holds too
 */
public record PrefixTest(
    Expression conjunct, Expression text, Expression prefix, Expression isExact) {
  /** Returns {@code conjunct} as a prefix test, or null if it is none. */
  public static @Nullable PrefixTest find(Expression conjunct, ExpressionFactory factory) {
    List<Expression> operands = conjunct.getOperands();
    if (isCall(conjunct, "starts_with") || isCall(conjunct, "^@")) {
      return new PrefixTest(conjunct, operands.getFirst(), operands.getLast(), Constant.TRUE);
    }
    if (isCall(conjunct, "~~")) {
      Expression prefix = operands.getLast();
      for (String special : List.of("%", "_", "\\")) {
        prefix =
            factory.createTotalCall(
                "split_part",
                List.of(
                    prefix,
                    new Constant(SqlType.TEXT, special),
                    new Constant(SqlType.INTEGER, 1L)));
      }
      return new PrefixTest(
          conjunct,
          operands.getFirst(),
          prefix,
          new Comparison(
              ComparisonOperator.EQUAL,
              operands.getLast(),
              factory.createTotalCall("||", List.of(prefix, new Constant(SqlType.TEXT, "%")))));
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

  /**
   * Rewrites {@code strpos(text, prefix) = 1} and {@code left(text, length(prefix)) = prefix} as
   * {@code starts_with}. Marks a LIKE as total if its pattern ends with a wildcard, and so not with
   * an escape.
   */
  static Expression normalize(Expression expression, EvaluationContext evaluation) {
    if (expression instanceof Call like && isCall(like, "~~")) {
      Expression pattern = like.arguments().getLast();
      return (isCall(pattern, "||") || isCall(pattern, "concat"))
              && pattern.getOperands().getLast() instanceof Constant(_, String suffix)
              && suffix.endsWith("%")
          ? new Call(like.function().withoutFailure(), like.arguments())
          : like;
    }
    if (!(expression
            instanceof Comparison(ComparisonOperator operator, Expression left, Expression right))
        || operator != ComparisonOperator.EQUAL) {
      return expression;
    }
    List<Expression> arguments =
        (isCall(left, "strpos") || isCall(left, "position"))
                && right instanceof Constant(_, Long index)
                && index == 1
            ? left.getOperands()
            : hasLengthOf(left, right)
                ? List.of(left.getOperands().getFirst(), right)
                : hasLengthOf(right, left) ? List.of(right.getOperands().getFirst(), left) : null;
    return arguments == null
        ? expression
        : new ExpressionFactory(evaluation).createCall("starts_with", arguments);
  }

  private static boolean hasLengthOf(Expression part, Expression prefix) {
    return isLeadingPart(part)
        && part.getOperands().getLast() instanceof Call length
        && Set.of("length", "char_length").contains(length.function().name())
        && length.arguments().equals(List.of(prefix))
        && prefix.type().kind() != TypeKind.CHAR
        && !Expressions.isVolatile(prefix);
  }

  private static boolean isLeadingPart(Expression value) {
    return isCall(value, "left")
        || (value instanceof Call call
            && Set.of("substring", "substr").contains(call.function().name())
            && hasTextOperand(call)
            && call.arguments().get(1) instanceof Constant(_, Long start)
            && start == 1);
  }

  private static boolean isCall(Expression expression, String name) {
    return expression instanceof Call call
        && call.function().name().equals(name)
        && call.arguments().size() == 2
        && hasTextOperand(call);
  }

  /** The functions that test a prefix have no overloads for bytea. */
  private static boolean hasTextOperand(Call call) {
    return call.arguments().getFirst().type().kind() != TypeKind.BYTEA;
  }
}
