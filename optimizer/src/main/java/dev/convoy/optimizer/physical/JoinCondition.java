package dev.convoy.optimizer.physical;

import dev.convoy.optimizer.cost.JoinEstimator;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.Mark;
import dev.convoy.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A join condition as hash keys and a residual predicate.
 *
 * @param leftAssignments the key expressions to compute below the join, on the left
 * @param testKeys the equalities of a mark test, which the operator hashes but which cannot
 *     partition the inputs
 */
record JoinCondition(
    List<JoinKey> keys,
    Expression residual,
    @Nullable Mark mark,
    List<Assignment> leftAssignments,
    List<Assignment> rightAssignments,
    List<Comparison> testKeys) {

  static JoinCondition analyzeJoin(
      Join join, RelationEstimate left, RelationEstimate right, PlanningContext context) {
    Predicate<Comparison> hasNonNullLeft =
        equality -> isNonNull(equality.left(), join.left(), context);
    Predicate<Comparison> hasNonNullRight =
        equality -> isNonNull(equality.right(), join.right(), context);
    List<Expression> conjuncts = new ArrayList<>(Expressions.getConjuncts(join.condition()));
    List<Comparison> testKeys = new ArrayList<>();
    Mark mark = join.mark();
    if (mark != null) {
      // A part of the test that is never NULL selects rows just as the condition does.
      List<Expression> tests = new ArrayList<>();
      for (Expression test : Expressions.getConjuncts(mark.test())) {
        Comparison equality = JoinEstimator.findEquality(test, left, right);
        boolean isTwoValued =
            equality != null && hasNonNullLeft.and(hasNonNullRight).test(equality);
        (isTwoValued ? conjuncts : tests).add(test);
        if (equality != null && !isTwoValued) {
          testKeys.add(equality);
        }
      }
      mark = new Mark(mark.output(), Expressions.createConjunction(tests));
    }

    List<JoinKey> keys = new ArrayList<>();
    List<Expression> residual = new ArrayList<>();
    List<Assignment> leftAssignments = new ArrayList<>();
    List<Assignment> rightAssignments = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      Comparison equality = JoinEstimator.findEquality(conjunct, left, right);
      if (equality == null
          || Expressions.isVolatile(conjunct)
          || ExpressionFailures.hasRaise(conjunct)) {
        residual.add(conjunct);
        continue;
      }
      Expression leftValue = equality.left();
      Expression rightValue = equality.right();
      boolean isNullSafe =
          equality.operator().isNullSafe() && !hasNonNullLeft.or(hasNonNullRight).test(equality);
      keys.add(
          new JoinKey(
              materialize(leftValue, leftAssignments, context),
              materialize(rightValue, rightAssignments, context),
              isNullSafe));
      if (equality.operator() == ComparisonOperator.IDENTICAL
          && !(leftValue.type().isEqualityIdentity() && rightValue.type().isEqualityIdentity())) {
        keys.add(
            new JoinKey(
                materialize(
                    context.expressions().createCall("representation", List.of(leftValue)),
                    leftAssignments,
                    context),
                materialize(
                    context.expressions().createCall("representation", List.of(rightValue)),
                    rightAssignments,
                    context),
                true));
      }
    }
    return new JoinCondition(
        keys,
        Expressions.createConjunction(residual),
        mark,
        leftAssignments,
        rightAssignments,
        testKeys);
  }

  private static boolean isNonNull(Expression value, PlanNode side, PlanningContext context) {
    return value instanceof Column column
        && context.properties().getNonNullColumns(side).contains(column);
  }

  private static Column materialize(
      Expression value, List<Assignment> assignments, PlanningContext context) {
    if (value instanceof Column column) {
      return column;
    }
    Column column = context.ids().createColumn("key", value.type());
    assignments.add(new Assignment(column, value));
    return column;
  }
}
