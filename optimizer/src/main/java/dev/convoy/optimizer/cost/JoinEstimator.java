package dev.convoy.optimizer.cost;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.Mark;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates joins, assuming that the keys of the side with fewer distinct keys all occur on the
 * other side.
 */
public final class JoinEstimator {
  /** Containment predicts an empty anti join, which queries rarely ask for. */
  private static final double MIN_ANTI_FRACTION = 0.1;

  /**
   * The pairs of all frequent keys relative to those of the most frequent one, under Zipf's law.
   */
  private static final double ZIPF_SQUARE_SUM = 1.6;

  private static final double MIN_RARE_KEY_FRACTION = 0.03;

  private JoinEstimator() {}

  static RelationEstimate estimateJoin(Join join, RelationEstimate left, RelationEstimate right) {
    List<Column> leftKeys = new ArrayList<>();
    List<Column> rightKeys = new ArrayList<>();
    List<Expression> residual = new ArrayList<>();
    for (Expression conjunct : Expressions.getConjuncts(join.condition())) {
      Comparison equality = findEquality(conjunct, left, right);
      if (equality == null) {
        residual.add(conjunct);
      } else {
        leftKeys.add(findMainColumn(equality.left(), left));
        rightKeys.add(findMainColumn(equality.right(), right));
      }
    }
    double pairCount = estimatePairCount(left, leftKeys, right, rightKeys);
    double keyFraction = estimateMatchFraction(left, leftKeys, right, rightKeys);
    double rightKeyFraction = estimateMatchFraction(right, rightKeys, left, leftKeys);
    pairCount =
        Math.max(
            pairCount,
            Math.max(left.rowCount() * keyFraction, right.rowCount() * rightKeyFraction));
    double residualFraction =
        residual.isEmpty() ? 1 : estimateResidual(residual, left, right, pairCount);
    double matchCount = pairCount * residualFraction;
    double pairsPerRow = pairCount / (left.rowCount() * keyFraction);
    double leftFraction = keyFraction * (1 - Math.pow(1 - residualFraction, pairsPerRow));
    double unmatchedCount = left.rowCount() * (1 - leftFraction);
    return switch (join.kind()) {
      case INNER ->
          equateKeys(
              combine(
                  matchCount,
                  left.withRowCount(left.rowCount() * leftFraction),
                  right.withRowCount(right.rowCount() * rightKeyFraction)),
              leftKeys,
              rightKeys,
              left,
              right);
      case LEFT -> combine(Math.max(left.rowCount(), matchCount + unmatchedCount), left, right);
      case FULL ->
          combine(
              Math.max(Math.max(left.rowCount(), right.rowCount()), matchCount + unmatchedCount),
              left,
              right);
      case SINGLE -> combine(left.rowCount(), left, right);
      case SEMI ->
          equateKeys(
              left.withRowCount(left.rowCount() * leftFraction), leftKeys, rightKeys, left, right);
      case ANTI ->
          residual.isEmpty() && keyFraction < 1 && hasFrequentKeys(left, leftKeys, right, rightKeys)
              ? left.removeFrequentKeys(
                  leftKeys, Math.max(unmatchedCount, left.rowCount() * MIN_RARE_KEY_FRACTION))
              : left.withRowCount(Math.max(unmatchedCount, left.rowCount() * MIN_ANTI_FRACTION));
      case MARK -> appendMark(left, requireNonNull(join.mark()), leftFraction);
    };
  }

  /**
   * Returns the fraction of the {@code pairCount} pairs with equal keys that satisfy {@code
   * residual}.
   */
  private static double estimateResidual(
      List<Expression> residual, RelationEstimate left, RelationEstimate right, double pairCount) {
    RelationEstimate pairs = combine(pairCount, left, right);
    JoinInterval interval = JoinInterval.find(residual, left, right);
    double intervalFraction =
        interval == null
            ? Double.NaN
            : interval.estimateSelectivity(
                left, right, left.rowCount() * right.rowCount() / pairCount);
    return interval == null || Double.isNaN(intervalFraction)
        ? FilterEstimator.estimateSelectivity(pairs, residual)
        : intervalFraction
            * FilterEstimator.estimateSelectivity(
                pairs,
                residual.stream()
                    .filter(conjunct -> !interval.conjuncts().contains(conjunct))
                    .toList());
  }

  /**
   * Returns the number of pairs that a hash join on the equalities among {@code conjuncts} visits.
   */
  public static double estimateVisitedPairs(
      List<Expression> conjuncts, RelationEstimate left, RelationEstimate right) {
    List<Comparison> keys =
        conjuncts.stream()
            .flatMap(conjunct -> Stream.ofNullable(findEquality(conjunct, left, right)))
            .toList();
    return estimatePairCount(
        left,
        keys.stream().map(key -> findMainColumn(key.left(), left)).toList(),
        right,
        keys.stream().map(key -> findMainColumn(key.right(), right)).toList());
  }

  /**
   * The mark of an EXISTS is true for {@code matchFraction} of the rows, an estimate that is not
   * trusted near 0 or 1.
   */
  private static RelationEstimate appendMark(
      RelationEstimate left, Mark mark, double matchFraction) {
    if (!mark.test().equals(Constant.TRUE)) {
      return CardinalityEstimator.appendColumns(left, List.of(mark.output()));
    }
    Map<Column, ColumnEstimate> columns = new LinkedHashMap<>(left.columns());
    columns.put(
        mark.output(),
        ColumnEstimate.createBoolean(
            Math.clamp(matchFraction, MIN_ANTI_FRACTION, 1 - MIN_ANTI_FRACTION)));
    return new RelationEstimate(left.rowCount(), columns);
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
    return isSkewed ? uniformCount + ZIPF_SQUARE_SUM * leftRepeats * rightRepeats : uniformCount;
  }

  /** Returns the fraction of the rows of {@code probe} whose keys occur in {@code build}. */
  public static double estimateMatchFraction(
      RelationEstimate probe,
      List<Column> probeKeys,
      RelationEstimate build,
      List<Column> buildKeys) {
    double buildCount = build.getDistinctCount(buildKeys);
    double probeCount = probe.getDistinctCount(probeKeys);
    // Under Zipf's law the k most frequent of n keys hold log(k) / log(n) of the rows.
    return Math.min(
        1,
        hasFrequentKeys(probe, probeKeys, build, buildKeys)
            ? Math.log1p(buildCount) / Math.log1p(probeCount)
            : buildCount / probeCount);
  }

  /**
   * Returns the fraction of the rows of {@code probe} that a runtime filter passes. If both tables
   * are stored in the order of their keys, a short period of one excludes the other periods of the
   * other, however few of their rows {@code probe} has.
   */
  public static double estimatePassFraction(
      RelationEstimate probe, Column probeKey, RelationEstimate build, Column buildKey) {
    ColumnEstimate probed = probe.getColumn(probeKey);
    // An integer column is also clustered if each day is sorted by it.
    boolean followsTime =
        probed.isClustered() && !(probeKey.type().isInteger() && probed.hasRecurringValues());
    double overlap =
        followsTime && probed.blockFraction() > 0
            ? build.getColumn(buildKey).blockFraction() / probed.blockFraction()
            : 1;
    return Math.min(
        overlap, estimateMatchFraction(probe, List.of(probeKey), build, List.of(buildKey)));
  }

  /** Returns whether {@code build} is expected to hold the most frequent keys of {@code probe}. */
  private static boolean hasFrequentKeys(
      RelationEstimate probe,
      List<Column> probeKeys,
      RelationEstimate build,
      List<Column> buildKeys) {
    return IntStream.range(0, probeKeys.size())
        .anyMatch(
            index ->
                probe.getColumn(probeKeys.get(index)).isSkewed()
                    && build.getColumn(buildKeys.get(index)).hasSkewedSource());
  }

  /**
   * Gives both columns of each key the values that the sides have in common, and the skew of
   * either.
   */
  private static RelationEstimate equateKeys(
      RelationEstimate joined,
      List<Column> leftKeys,
      List<Column> rightKeys,
      RelationEstimate left,
      RelationEstimate right) {
    Map<Column, ColumnEstimate> columns = new LinkedHashMap<>(joined.columns());
    for (int index = 0; index < leftKeys.size(); index++) {
      ColumnEstimate leftKey = left.getColumn(leftKeys.get(index));
      ColumnEstimate rightKey = right.getColumn(rightKeys.get(index));
      ColumnEstimate source =
          joined.containsColumn(rightKeys.get(index)) && rightKey.isSkewed() && !leftKey.isSkewed()
              ? rightKey
              : leftKey;
      double distinctCount =
          Math.min(Math.min(leftKey.distinctCount(), rightKey.distinctCount()), joined.rowCount());
      for (Column key : List.of(leftKeys.get(index), rightKeys.get(index))) {
        columns.computeIfPresent(
            key,
            (_, estimate) ->
                (source.isSkewed() ? source : estimate).withDistinctCount(distinctCount));
      }
    }
    return new RelationEstimate(joined.rowCount(), columns);
  }

  /**
   * Returns the column that stands for a key expression: the one with the most values among those
   * it reads.
   */
  private static Column findMainColumn(Expression key, RelationEstimate side) {
    return key instanceof Column column
        ? column
        : Collections.max(
            Expressions.getColumns(key),
            Comparator.comparingDouble(column -> side.getColumn(column).distinctCount()));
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
