package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Or;

/**
 * Recognizes an OR of equalities whose operands can fail, such as {@code p.id = s.id OR p.id = s.id
 * + 1}. Each equality may become a join key, which is computed on all rows of its input. A strict
 * plan confirms the error.
 */
public final class DisjunctiveKeys {
  private DisjunctiveKeys() {}

  /**
   * Returns whether {@code disjunction} may be split although it can fail. Unless {@code
   * isOnlyConjunct}, another conjunct may protect a division or cast, so only overflows qualify.
   */
  public static boolean canSplitSpeculatively(Or disjunction, boolean isOnlyConjunct) {
    return Expressions.isSmall(disjunction)
        && disjunction.operands().stream().allMatch(DisjunctiveKeys::isKey)
        && !Expressions.isVolatile(disjunction)
        && !Expressions.containsMatch(disjunction, ExpressionFailures::isSpeculativeCheck)
        && (isOnlyConjunct || ExpressionFailures.canOnlyOverflow(disjunction));
  }

  /** Returns whether simplifying {@code expression} may give such a disjunction. */
  public static boolean hasSeveralKeys(Expression expression) {
    return countKeys(expression) > 1;
  }

  private static int countKeys(Expression expression) {
    if (expression instanceof Or disjunction) {
      return disjunction.operands().stream().mapToInt(DisjunctiveKeys::countKeys).sum();
    }
    return isKey(expression) ? 1 : 0;
  }

  private static boolean isKey(Expression expression) {
    return expression instanceof Comparison comparison
        && comparison.operator() == ComparisonOperator.EQUAL
        && !Expressions.getColumns(comparison.left()).isEmpty()
        && !Expressions.getColumns(comparison.right()).isEmpty();
  }
}
