package dev.convoy.execution.join;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.RuntimeFilter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What a hash join node means for its build and probe sides.
 *
 * @param pairTest the mark test if it is evaluated on pairs of rows, else TRUE
 */
record JoinLayout(HashJoin node, JoinSide build, JoinSide probe, Expression pairTest) {
  static JoinLayout create(HashJoin node) {
    List<Column> leftInput = node.left().getOutputColumns();
    List<Column> rightInput = node.right().getOutputColumns();
    Expression test = node.mark() == null ? Constant.TRUE : node.mark().test();
    List<Comparison> equalities = findEqualities(test, leftInput, rightInput);
    // With one equality, a pair that has a NULL operand is known to give NULL.
    Expression pairTest = equalities.size() == 1 ? Constant.TRUE : test;
    Set<Column> readColumns = new HashSet<>(node.columns());
    Expressions.collectColumns(node.residual(), readColumns);
    Expressions.collectColumns(pairTest, readColumns);
    JoinSide left =
        new JoinSide(
            leftInput,
            node.keys().stream().map(JoinKey::left).toList(),
            equalities.stream().map(Comparison::left).toList(),
            leftInput.stream().filter(readColumns::contains).distinct().toList());
    JoinSide right =
        new JoinSide(
            rightInput,
            node.keys().stream().map(JoinKey::right).toList(),
            equalities.stream().map(Comparison::right).toList(),
            rightInput.stream().filter(readColumns::contains).distinct().toList());
    return node.buildsLeft()
        ? new JoinLayout(node, left, right, pairTest)
        : new JoinLayout(node, right, left, pairTest);
  }

  /** Returns the conjuncts of {@code test} as left = right, or none unless all can be hashed. */
  private static List<Comparison> findEqualities(
      Expression test, List<Column> left, List<Column> right) {
    if (ExpressionFailures.hasRaise(test) || Expressions.isVolatile(test)) {
      return List.of();
    }
    List<Comparison> equalities = new ArrayList<>();
    for (Expression conjunct : Expressions.getConjuncts(test)) {
      if (!(conjunct
              instanceof
              Comparison(ComparisonOperator operator, Expression first, Expression second))
          || operator != ComparisonOperator.EQUAL) {
        return List.of();
      }
      if (readsOnly(first, left) && readsOnly(second, right)) {
        equalities.add(new Comparison(operator, first, second));
      } else if (readsOnly(second, left) && readsOnly(first, right)) {
        equalities.add(new Comparison(operator, second, first));
      } else {
        return List.of();
      }
    }
    return equalities;
  }

  private static boolean readsOnly(Expression expression, List<Column> columns) {
    return columns.containsAll(Expressions.getColumns(expression));
  }

  JoinKind getKind() {
    return node.kind();
  }

  int getKeyIndex(RuntimeFilter filter) {
    return ColumnLayout.getIndex(build.keys(), filter.column());
  }

  /**
   * Returns whether a NULL may match the filter's key. A filter rejects NULL, so it needs a build
   * without one.
   */
  boolean isNullSafe(RuntimeFilter filter) {
    return node.keys().get(getKeyIndex(filter)).isNullSafe();
  }

  boolean hasResidual() {
    return !node.residual().equals(Constant.TRUE);
  }

  boolean hasHashedTest() {
    return !build.operands().isEmpty();
  }

  boolean returnsPairs() {
    return switch (node.kind()) {
      case INNER, LEFT, FULL, SINGLE -> true;
      case SEMI, ANTI, MARK -> false;
    };
  }

  /** Returns whether the result depends on which build rows have matched. */
  boolean tracksBuildRows() {
    return node.kind() == JoinKind.FULL || (node.buildsLeft() && node.kind() != JoinKind.INNER);
  }

  /** Returns whether the result depends on which probe rows have matched. */
  boolean tracksProbeRows() {
    return node.kind() == JoinKind.FULL || (!node.buildsLeft() && node.kind() != JoinKind.INNER);
  }

  /** Returns whether one build row can stand for all with equal keys and operands. */
  boolean ignoresDuplicates() {
    return !returnsPairs()
        && !node.buildsLeft()
        && !hasResidual()
        && (hasHashedTest() || pairTest.equals(Constant.TRUE));
  }

  boolean returnsUnmatchedProbeRows() {
    return tracksProbeRows() && node.kind() != JoinKind.SEMI;
  }

  boolean returnsUnmatchedBuildRows() {
    return tracksBuildRows() && node.kind() != JoinKind.SEMI;
  }
}
