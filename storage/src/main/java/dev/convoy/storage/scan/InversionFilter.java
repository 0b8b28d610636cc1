package dev.convoy.storage.scan;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.storage.segment.Inversions;
import dev.convoy.storage.segment.Segment;
import org.jspecify.annotations.Nullable;

/** A comparison of two columns that the {@code stored} inversions of a segment decide. */
record InversionFilter(
    ScanFilter.Residual residual,
    Inversions stored,
    boolean includesGreater,
    boolean includesEqual) {
  /** Returns the first such conjunct of {@code filter}, or null. */
  static @Nullable InversionFilter find(ScanFilter filter, Segment segment) {
    for (ScanFilter.Residual residual : filter.getResiduals()) {
      if (!(residual.getPredicate()
          instanceof Comparison(var operator, Column left, Column right))) {
        continue;
      }
      int leftOrdinal = filter.getStoredOrdinals()[filter.getColumnIndex(left)];
      int rightOrdinal = filter.getStoredOrdinals()[filter.getColumnIndex(right)];
      for (Inversions stored : segment.getInversions()) {
        InversionFilter found =
            stored.earlierOrdinal() == leftOrdinal && stored.laterOrdinal() == rightOrdinal
                ? create(residual, stored, operator)
                : stored.earlierOrdinal() == rightOrdinal && stored.laterOrdinal() == leftOrdinal
                    ? create(residual, stored, operator.commute())
                    : null;
        if (found != null) {
          return found;
        }
      }
    }
    return null;
  }

  /** {@code operator} has the earlier column on its left. */
  private static @Nullable InversionFilter create(
      ScanFilter.Residual residual, Inversions stored, ComparisonOperator operator) {
    return switch (operator) {
      case GREATER -> new InversionFilter(residual, stored, true, false);
      case GREATER_OR_EQUAL -> new InversionFilter(residual, stored, true, true);
      case EQUAL -> new InversionFilter(residual, stored, false, true);
      case LESS, LESS_OR_EQUAL, NOT_EQUAL, NOT_DISTINCT, IDENTICAL -> null;
    };
  }
}
