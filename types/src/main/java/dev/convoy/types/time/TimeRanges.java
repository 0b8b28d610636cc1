package dev.convoy.types.time;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Refuses dates and timestamps whose text could not be read again. */
public final class TimeRanges {
  private TimeRanges() {}

  /** Raises 22008 if a value of {@code rows}, or an element of one, is outside its type's range. */
  public static void checkRows(Batch rows, IntFunction<String> getColumnName) {
    for (int column = 0; column < rows.getColumnCount(); column++) {
      Vector vector = rows.getVector(column);
      if (!hasTimes(vector.getType())) {
        continue;
      }
      String columnName = getColumnName.apply(column);
      for (int row = 0; row < rows.getRowCount(); row++) {
        if (!(vector instanceof LongVector times)) {
          checkValue(columnName, vector.getType(), vector.getValue(row));
        } else if (!times.isNull(row)) {
          checkTime(columnName, times.getType(), times.getValues()[row]);
        }
      }
    }
  }

  /** As {@link #checkRows}, for one boxed {@code value} of any {@code type}. */
  public static void checkValue(String columnName, SqlType type, @Nullable Object value) {
    if (value instanceof List<?> elements) {
      elements.forEach(
          element -> checkValue(columnName, requireNonNull(type.elementType()), element));
    } else if (value instanceof Long time && hasTimes(type)) {
      checkTime(columnName, type, time);
    }
  }

  private static boolean hasTimes(SqlType type) {
    return switch (type.kind()) {
      case DATE, TIMESTAMP, TIMESTAMPTZ -> true;
      case ARRAY -> hasTimes(requireNonNull(type.elementType()));
      default -> false;
    };
  }

  private static void checkTime(String columnName, SqlType type, long time) {
    boolean isDate = type.kind() == TypeKind.DATE;
    boolean isValid =
        isDate
            ? (time >= Timestamps.MIN_DATE && time <= Timestamps.MAX_DATE)
                || Timestamps.isInfiniteDate(time)
            : (time >= Timestamps.MIN_TIMESTAMP && time <= Timestamps.MAX_TIMESTAMP)
                || Timestamps.isInfinite(time);
    if (!isValid) {
      String bound =
          time < 0 ? "before 4714-11-24 BC" : isDate ? "after 5874897-12-31" : "after 294000-12-31";
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "column \"%s\" has a %s %s, which is out of range"
              .formatted(columnName, isDate ? "date" : "timestamp", bound));
    }
  }
}
