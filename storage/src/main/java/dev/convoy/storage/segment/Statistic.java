package dev.convoy.storage.segment;

import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.vector.LongVector;
import java.util.List;

/** A value of a run of rows. The ordinals of {@link Kind} are part of the stored format. */
public record Statistic(Kind kind, int column) {
  public static final Statistic ROW_COUNT = new Statistic(Kind.ROW_COUNT, 0);

  // A batch of such values has a sum of at most 18 digits.
  private static final int MAX_MEASURE_PRECISION = 14;

  /** The sum, the minimum and the maximum of only NULLs are NULL. */
  public enum Kind {
    /** The value that all rows of the run have. */
    KEY,
    ROW_COUNT,
    VALUE_COUNT,
    SUM,
    MINIMUM,
    MAXIMUM
  }

  /** Returns whether columns of {@code type} have counts, sums and extremes. */
  public static boolean isMeasurable(SqlType type) {
    return type.kind() == TypeKind.NUMERIC
        ? type.getPhysicalType() == PhysicalType.LONG && type.precision() <= MAX_MEASURE_PRECISION
        : type.isInteger() && type.kind() != TypeKind.BIGINT;
  }

  public SqlType getType(List<SqlType> columnTypes) {
    return switch (kind) {
      case KEY, MINIMUM, MAXIMUM -> columnTypes.get(column);
      case ROW_COUNT, VALUE_COUNT -> SqlType.BIGINT;
      case SUM ->
          columnTypes.get(column).isInteger()
              ? SqlType.BIGINT
              : SqlType.createNumeric(SqlType.MAX_LONG_PRECISION, columnTypes.get(column).scale());
    };
  }

  public boolean isNullWithoutValues() {
    return kind == Kind.SUM || kind == Kind.MINIMUM || kind == Kind.MAXIMUM;
  }

  /** Makes the rows of {@code results} NULL whose row of {@code valueCounts} is 0. */
  public static void setNulls(LongVector valueCounts, LongVector results) {
    long[] counts = valueCounts.getValues();
    for (int run = 0; run < results.getRowCount(); run++) {
      if (counts[run] == 0) {
        results.setNull(run);
      }
    }
  }
}
