package dev.convoy.optimizer.cost;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.property.PlanProperties;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Estimates joins, assuming that the keys of the side with fewer distinct keys all occur on the
 * other side.
 */
public final class JoinEstimator {
  /** Containment predicts an empty anti join, which queries rarely ask for. */
  private static final double MIN_ANTI_FRACTION = 0.1;

  private JoinEstimator() {}

  static RelationEstimate estimateJoin(
      Join join, RelationEstimate left, RelationEstimate right, PlanProperties properties) {
    List<Column> leftKeys = new ArrayList<>();
    List<Column> rightKeys = new ArrayList<>();
    List<Expression> residual = new ArrayList<>();
    for (Expression conjunct : Expressions.getConjuncts(join.condition())) {
      Comparison equality = findEquality(conjunct, left, right);
      if (equality == null) {
        residual.add(conjunct);
      } else {
        leftKeys.addAll(Expressions.getColumns(equality.left()));
        rightKeys.addAll(Expressions.getColumns(equality.right()));
      }
    }
    double pairCount = estimatePairCount(left, leftKeys, right, rightKeys);
    if (pairCount > left.rowCount()
        && leftKeys.size() > 1
        && properties.hasAtMostOneMatch(join.right(), join.condition())) {
      pairCount = left.rowCount();
    } else if (pairCount > right.rowCount()
        && rightKeys.size() > 1
        && properties.hasAtMostOneMatch(join.left(), join.condition())) {
      pairCount = right.rowCount();
    }
    double residualFraction =
        residual.isEmpty()
            ? 1
            : FilterEstimator.estimateSelectivity(combine(pairCount, left, right), residual);
    double matchCount = pairCount * residualFraction;
    double keyFraction = estimateMatchFraction(left, leftKeys, right, rightKeys);
    double pairsPerRow = pairCount / (left.rowCount() * keyFraction);
    double leftFraction =
        keyFraction * (1 - Math.pow(1 - residualFraction, Math.max(1, pairsPerRow)));
    double unmatchedCount = left.rowCount() * (1 - leftFraction);
    return switch (join.kind()) {
      case INNER ->
          combine(
              matchCount,
              restrictKeys(left, leftFraction, leftKeys, keyFraction),
              restrictKeys(
                  right, rightKeys, estimateMatchFraction(right, rightKeys, left, leftKeys)));
      case LEFT -> combine(Math.max(left.rowCount(), matchCount + unmatchedCount), left, right);
      case FULL ->
          combine(
              Math.max(Math.max(left.rowCount(), right.rowCount()), matchCount + unmatchedCount),
              left,
              right);
      case SINGLE -> combine(left.rowCount(), left, right);
      case SEMI -> restrictKeys(left, leftFraction, leftKeys, keyFraction);
      case ANTI -> left.withRowCount(Math.max(unmatchedCount, left.rowCount() * MIN_ANTI_FRACTION));
      case MARK ->
          CardinalityEstimator.appendColumns(left, List.of(requireNonNull(join.mark()).output()));
    };
  }

  /**
   * Returns {@code conjunct} with its operand over {@code left} first, if it is an equality between
   * an expression over each side.
   */
  public static @Nullable Comparison findEquality(
      Expression conjunct, RelationEstimate left, RelationEstimate right) {
    if (!(conjunct instanceof Comparison(var operator, var first, var second))
        || !(operator == ComparisonOperator.EQUAL || operator.isNullSafe())) {
      return null;
    }
    if (readsOnly(first, left) && readsOnly(second, right)) {
      return new Comparison(operator, first, second);
    }
    return readsOnly(second, left) && readsOnly(first, right)
        ? new Comparison(operator, second, first)
        : null;
  }

  /** Returns whether {@code expression} reads some columns of {@code relation} and no others. */
  public static boolean readsOnly(Expression expression, RelationEstimate relation) {
    if (expression instanceof Column column) {
      return relation.containsColumn(column);
    }
    Set<Column> columns = Expressions.getColumns(expression);
    return !columns.isEmpty() && relation.columns().keySet().containsAll(columns);
  }

  /**
   * Returns the number of pairs with equal keys. A key that is frequent on both sides contributes
   * its square.
   */
  public static double estimatePairCount(
      RelationEstimate left,
      List<Column> leftKeys,
      RelationEstimate right,
      List<Column> rightKeys) {
    double product = left.rowCount() * right.rowCount();
    if (leftKeys.isEmpty()) {
      return product;
    }
    double uniformCount =
        product / Math.max(left.getDistinctCount(leftKeys), right.getDistinctCount(rightKeys));
    double leftRepeats = left.getMaxFrequency(leftKeys) * left.rowCount();
    double rightRepeats = right.getMaxFrequency(rightKeys) * right.rowCount();
    boolean isSkewed =
        leftRepeats > 2 * left.rowCount() / left.getDistinctCount(leftKeys)
            && rightRepeats > 2 * right.rowCount() / right.getDistinctCount(rightKeys);
    return isSkewed ? uniformCount + leftRepeats * rightRepeats : uniformCount;
  }

  /** Returns the fraction of the rows of {@code probe} whose keys occur in {@code build}. */
  public static double estimateMatchFraction(
      RelationEstimate probe,
      List<Column> probeKeys,
      RelationEstimate build,
      List<Column> buildKeys) {
    return Math.min(1, build.getDistinctCount(buildKeys) / probe.getDistinctCount(probeKeys));
  }

  private static RelationEstimate restrictKeys(
      RelationEstimate input, List<Column> keys, double keyFraction) {
    return restrictKeys(input, keyFraction, keys, keyFraction);
  }

  /**
   * Keeps {@code rowFraction} of the rows, and {@code keyFraction} of the values of a single key.
   */
  private static RelationEstimate restrictKeys(
      RelationEstimate input, double rowFraction, List<Column> keys, double keyFraction) {
    RelationEstimate sample = input.withRowCount(input.rowCount() * rowFraction);
    if (keys.size() != 1 || keyFraction >= 1) {
      return sample;
    }
    Column key = keys.getFirst();
    Map<Column, ColumnEstimate> columns = new LinkedHashMap<>(sample.columns());
    double keyCount = input.getColumn(key).distinctCount() * keyFraction;
    columns.computeIfPresent(
        key,
        (_, estimate) -> estimate.withDistinctCount(Math.min(keyCount, estimate.distinctCount())));
    return new RelationEstimate(sample.rowCount(), columns);
  }

  /** Returns {@code rowCount} rows with the columns of both sides. */
  static RelationEstimate combine(double rowCount, RelationEstimate left, RelationEstimate right) {
    Map<Column, ColumnEstimate> columns = new LinkedHashMap<>();
    for (RelationEstimate side : List.of(left, right)) {
      double minFrequency = side.rowCount() < rowCount ? 1 / side.rowCount() : 0;
      side.withRowCount(rowCount)
          .columns()
          .forEach(
              (column, estimate) ->
                  columns.put(
                      column,
                      estimate.maxFrequency() < minFrequency
                          ? estimate.withMaxFrequency(minFrequency)
                          : estimate));
    }
    return new RelationEstimate(rowCount, columns);
  }
}
