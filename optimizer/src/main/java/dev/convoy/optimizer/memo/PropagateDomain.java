package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.cost.JoinEstimator;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.List;

/**
 * <pre>Join[a = r](Join[a = d](A, D), R) = Join[a = r](Join[a = d](A, D), Semi[r = d](R, D))</pre>
 *
 * Holds because a row of R without a match in D has none in the left input either. It reduces the
 * inner side of a nested subquery by the small domain of an enclosing level, without computing a
 * domain from A. Requires that the outer join does not preserve R, and that D can be evaluated
 * twice.
 */
final class PropagateDomain implements ExplorationRule {
  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    if (!(expression instanceof Join join)
        || join.kind() == JoinKind.FULL
        || memo.getGroup(join.right()).containsDomain
        || !(Memo.skipColumnSelections(join.left()) instanceof Join lower)
        || !(lower.kind() == JoinKind.SEMI || lower.kind() == JoinKind.INNER)) {
      return List.of();
    }
    Group domain = memo.getGroup(lower.right());
    RelationEstimate right = memo.getEstimate(join.right());
    if (!domain.isDomain
        || !domain.isDeterministic
        || !memo.isPromising(domain.estimate.rowCount() < right.rowCount())) {
      return List.of();
    }
    List<Expression> equalities = new ArrayList<>();
    for (Comparison domainKey : findKeys(lower, memo)) {
      for (Comparison key : findKeys(join, memo)) {
        if (key.left().equals(domainKey.left()) || key.left().equals(domainKey.right())) {
          boolean isNullSafe = key.operator().isNullSafe() && domainKey.operator().isNullSafe();
          equalities.add(
              new Comparison(
                  isNullSafe ? ComparisonOperator.NOT_DISTINCT : ComparisonOperator.EQUAL,
                  key.right(),
                  domainKey.right()));
        }
      }
    }
    if (equalities.isEmpty()) {
      return List.of();
    }
    return List.of(
        join.withInputs(
            List.of(
                join.left(),
                new Join(
                    JoinKind.SEMI,
                    join.right(),
                    lower.right(),
                    Expressions.createConjunction(equalities),
                    null))));
  }

  private static List<Comparison> findKeys(Join join, Memo memo) {
    List<Comparison> keys = new ArrayList<>();
    for (Expression conjunct : Expressions.getConjuncts(join.condition())) {
      Comparison key =
          JoinEstimator.findEquality(
              conjunct, memo.getEstimate(join.left()), memo.getEstimate(join.right()));
      if (key != null && key.left() instanceof Column && key.right() instanceof Column) {
        keys.add(key);
      }
    }
    return keys;
  }
}
