package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Nullability;
import dev.convoy.plan.expression.Or;
import dev.convoy.types.time.EvaluationContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Proves that a predicate is true on every row on which some conjuncts are true. */
public final class Implication {
  private Implication() {}

  /** Returns {@code predicate} in the form that the rewriter gives to the conjuncts of a filter. */
  public static Expression normalizePredicate(Expression predicate) {
    return Expressions.createConjunction(
        new ExpressionSimplifier(EvaluationContext.DEFAULT).simplifyToConjuncts(predicate));
  }

  /** Returns whether {@code conjuncts} imply {@code predicate}; false if that is unknown. */
  public static boolean isImplied(Expression predicate, List<Expression> conjuncts) {
    if (predicate.equals(Constant.TRUE) || conjuncts.contains(predicate)) {
      return true;
    }
    return switch (predicate) {
      case And(List<Expression> operands) ->
          operands.stream().allMatch(operand -> isImplied(operand, conjuncts));
      case Or(List<Expression> operands) ->
          operands.stream().anyMatch(operand -> isImplied(operand, conjuncts));
      case Not(IsNull(Column column)) ->
          conjuncts.stream().anyMatch(conjunct -> Nullability.isNullOn(conjunct, Set.of(column)));
      case InList list -> conjuncts.stream().anyMatch(conjunct -> selectsSubset(conjunct, list));
      default -> {
        Map<Column, ValueRange> ranges = new HashMap<>();
        RangeAnalysis.addRanges(conjuncts, ranges);
        yield RangeAnalysis.mergeRanges(List.of(predicate), ranges).isEmpty();
      }
    };
  }

  private static boolean selectsSubset(Expression conjunct, InList list) {
    return switch (conjunct) {
      case InList(Expression operand, List<Constant> values) ->
          operand.equals(list.operand()) && new HashSet<>(list.values()).containsAll(values);
      case Comparison(ComparisonOperator operator, Expression operand, Constant value) ->
          operator == ComparisonOperator.EQUAL
              && operand.equals(list.operand())
              && list.values().contains(value);
      default -> false;
    };
  }
}
