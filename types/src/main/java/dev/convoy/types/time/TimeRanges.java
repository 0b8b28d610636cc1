package dev.convoy.types.time;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Refuses dates and timestamps that could not be printed and read again. */
public final class TimeRanges {
  private TimeRanges() {}

  /** Raises 22008 if a value of {@code rows}, or an element of one, is outside its type's range. */
  public static void checkRows(Batch rows) {
    for (int column = 0; column < rows.getColumnCount(); column++) {
      Vector vector = rows.getVector(column);
      if (!hasTimes(vector.getType())) {
        continue;
      }
      for (int row = 0; row < rows.getRowCount(); row++) {
        if (!(vector instanceof LongVector times)) {
          checkValue(vector.getType(), vector.getValue(row));
        } else if (!times.isNull(row)) {
          checkTime(times.getType(), times.getValues()[row]);
        }
      }
    }
  }

  /** As {@link #checkRows}, for one boxed {@code value} of any {@code type}. */
  public static void checkValue(SqlType type, @Nullable Object value) {
    if (value instanceof List<?> elements) {
      elements.forEach(element -> checkValue(requireNonNull(type.elementType()), element));
    } else if (value instanceof Long time && hasTimes(type)) {
      checkTime(type, time);
    }
  }

  private static boolean hasTimes(SqlType type) {
    return switch (type.kind()) {
      case DATE, TIMESTAMP, TIMESTAMPTZ -> true;
      case ARRAY -> hasTimes(requireNonNull(type.elementType()));
      default -> false;
    };
  }

  private static void checkTime(SqlType type, long time) {
    if (type.kind() == TypeKind.DATE) {
      if (!Timestamps.isInfiniteDate(time)) {
        var _ = Timestamps.checkDate(time);
      }
    } else if (!Timestamps.isInfinite(time)) {
      var _ = Timestamps.checkTimestamp(time);
    }
  }
}
