package dev.convoy.optimizer.cost;

import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Or;
import dev.convoy.types.PhysicalType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Two conjuncts of a join that put a value of one input, the <em>point</em>, between two values of
 * the other. All three are stored as longs and cannot fail. A conjunct may also accept a NULL
 * bound. Floating-point values are represented by their buckets.
 */
public record JoinInterval(
    boolean isPointLeft,
    Expression point,
    ShiftedValue lower,
    ShiftedValue upper,
    List<Expression> conjuncts) {
  /** Shifts up to this are exact as a double. */
  private static final double MAX_SHIFT = 1e15;

  /** For fewer periods per key, the estimate for two independent inequalities is lower. */
  private static final double MIN_PERIOD_COUNT = 9;

  /** The range of floating-point points is divided into about 2 to this power buckets. */
  private static final int FLOAT_BUCKET_BITS = 32;

  private static final double MIN_FLOAT_SPAN = 1e-100;

  private record Bound(Expression conjunct, Comparison comparison, ShiftedValue value) {}

  /** Returns an interval among {@code conjuncts}, or null if they have none. */
  public static @Nullable JoinInterval find(
      List<Expression> conjuncts, RelationEstimate left, RelationEstimate right) {
    for (boolean isPointLeft : new boolean[] {true, false}) {
      List<Bound> bounds =
          conjuncts.size() < 2
              ? List.of()
              : findBounds(conjuncts, isPointLeft ? left : right, isPointLeft ? right : left);
      for (Bound lower : bounds) {
        for (Bound upper : bounds) {
          Expression point = lower.comparison().left();
          if (lower.comparison().operator().isLowerBound()
              && upper.comparison().operator().isUpperBound()
              && point.equals(upper.comparison().left())) {
            return new JoinInterval(
                isPointLeft,
                point,
                lower.value(),
                upper.value(),
                List.of(lower.conjunct(), upper.conjunct()));
          }
        }
      }
    }
    return null;
  }

  private static List<Bound> findBounds(
      List<Expression> conjuncts, RelationEstimate points, RelationEstimate intervals) {
    List<Bound> bounds = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      List<Expression> operands = conjunct instanceof Or or ? or.operands() : List.of(conjunct);
      for (Expression operand : operands) {
        if (operands.size() <= 2
            && operand
                instanceof
                Comparison(ComparisonOperator operator, Expression first, Expression second)) {
          Comparison oriented =
              JoinEstimator.readsOnly(first, points)
                  ? new Comparison(operator, first, second)
                  : new Comparison(operator.commute(), second, first);
          Bound bound =
              oriented.left().type().getPhysicalType() == PhysicalType.DOUBLE
                  ? findBucketBound(conjunct, oriented, points)
                  : new Bound(conjunct, oriented, ShiftedValue.decompose(oriented.right()));
          if (bound != null
              && isPosition(bound.comparison().left(), points)
              && isPosition(bound.value().base(), intervals)
              && Math.max(-bound.value().minShift(), bound.value().maxShift()) < MAX_SHIFT
              && (operands.size() == 1 || operands.contains(new IsNull(oriented.right())))) {
            bounds.add(bound);
          }
        }
      }
    }
    return bounds;
  }

  /**
   * Returns the bound of buckets that the floating-point {@code comparison} implies, or null if no
   * width suits them.
   */
  private static @Nullable Bound findBucketBound(
      Expression conjunct, Comparison comparison, RelationEstimate points) {
    RoundedBound end = RoundedBound.find(comparison);
    double span = StoredRange.estimate(comparison.left(), points).getLength();
    if (end == null && !(span > MIN_FLOAT_SPAN && Double.isFinite(span))) {
      return null;
    }
    double width =
        end != null ? end.getWidth() : Math.scalb(1.0, Math.getExponent(span) - FLOAT_BUCKET_BITS);
    ShiftedValue bucket;
    if (end != null) {
      bucket = end.getOutermostBucket(comparison.operator().isUpperBound());
    } else if (comparison.right() instanceof Call call
        && Set.of("+", "-").contains(call.function().name())
        && call.arguments().size() == 2
        && call.arguments().getLast() instanceof Constant(_, Double amount)) {
      // Rounding can remove a shift, or double it.
      double shift = (call.function().name().equals("+") ? 2 : -2) * amount / width;
      bucket =
          new ShiftedValue(
              RoundedBound.createBucket(call.arguments().getFirst(), width),
              Math.floor(Math.min(0, shift)) - 1,
              Math.ceil(Math.max(0, shift)) + 1);
    } else {
      bucket = new ShiftedValue(RoundedBound.createBucket(comparison.right(), width), 0, 0);
    }
    return new Bound(
        conjunct,
        new Comparison(
            comparison.operator(),
            RoundedBound.createBucket(comparison.left(), width),
            bucket.base()),
        bucket);
  }

  private static boolean isPosition(Expression value, RelationEstimate side) {
    return value.type().getPhysicalType() == PhysicalType.LONG
        && JoinEstimator.readsOnly(value, side)
        && !ExpressionFailures.hasRaise(value)
        && !Expressions.isVolatile(value);
  }

  /** Returns whether the bounds lie at constant distances from one value that is not NULL. */
  public boolean isBand() {
    return lower.base().equals(upper.base())
        && conjuncts.stream().anyMatch(Comparison.class::isInstance);
  }

  /** Returns the length of a band in stored units, at least 1. */
  public double getBandLength() {
    return Math.max(1, upper.maxShift() - lower.minShift());
  }

  /**
   * Returns the fraction of the pairs of one key that match, or NaN if it is unknown. Intervals
   * other than bands are assumed to be consecutive periods if they are fewer than the points.
   */
  double estimateSelectivity(RelationEstimate left, RelationEstimate right, double keyCount) {
    RelationEstimate points = isPointLeft ? left : right;
    RelationEstimate intervals = isPointLeft ? right : left;
    if (isBand()) {
      return Math.min(
          1,
          (getBandLength() + 1)
              / (1
                  + Math.max(
                      StoredRange.estimate(point, points).getLength(),
                      StoredRange.estimate(lower.base(), intervals).getLength())));
    }
    return intervals.rowCount() < points.rowCount()
            && intervals.rowCount() >= MIN_PERIOD_COUNT * keyCount
        ? keyCount / intervals.rowCount()
        : Double.NaN;
  }

  /** The estimated least and greatest stored value of an expression; NaN if they are unknown. */
  public record StoredRange(double minimum, double maximum) {
    public static StoredRange estimate(Expression value, RelationEstimate input) {
      if (value instanceof Call call
          && call.function().name().equals("float_bucket")
          && call.arguments().getLast() instanceof Constant(_, Double width)) {
        StoredRange range = estimate(call.arguments().getFirst(), input);
        return new StoredRange(range.minimum / width, range.maximum / width);
      }
      if (!((value instanceof Cast cast ? cast.operand() : value) instanceof Column column)
          || !Double.isFinite(input.getColumn(column).getSpan())) {
        return new StoredRange(Double.NaN, Double.NaN);
      }
      ColumnEstimate estimate = input.getColumn(column);
      double factor =
          ShiftedValue.getStoredUnits(value.type())
              * ValueCounts.getConversionFactor(column.type(), value.type());
      return new StoredRange(
          factor * estimate.getLeastPosition(),
          factor * (estimate.getLeastPosition() + estimate.getSpan()));
    }

    public double getLength() {
      return maximum - minimum;
    }
  }
}
