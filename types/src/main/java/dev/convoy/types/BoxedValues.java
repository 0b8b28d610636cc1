package dev.convoy.types;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The SQL order of boxed values. */
public final class BoxedValues {
  private static final long OBJECT_BYTES = 48;

  private BoxedValues() {}

  /** Compares two boxed values of one type. NULL sorts last. */
  public static int compare(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left == null, right == null);
    }
    return switch (left) {
      case Long value -> Long.compare(value, (Long) right);
      case Boolean value -> Boolean.compare(value, (Boolean) right);
      case Double value -> compareDoubles(value, (Double) right);
      case BigDecimal value -> value.compareTo((BigDecimal) right);
      case String value ->
          Arrays.compareUnsigned(value.getBytes(UTF_8), ((String) right).getBytes(UTF_8));
      case PaddedText value -> compare(value.text(), ((PaddedText) right).text());
      case Interval value -> compareIntervals(value, (Interval) right);
      case Jsonb value -> value.compareTo((Jsonb) right);
      case ByteString value -> value.compareTo((ByteString) right);
      case UUID value -> compareUuids(value, (UUID) right);
      case List<?> value ->
          Arrays.compare(value.toArray(), ((List<?>) right).toArray(), BoxedValues::compare);
      default -> throw new IllegalArgumentException("not a boxed value: " + left.getClass());
    };
  }

  /**
   * Raises 0A000 for {@code operation} if {@link #compare} does not give the order of {@code type}.
   */
  public static void checkOrder(SqlType type, String operation) {
    checkComparable(type);
    if (type.containsOidVector()) {
      throw SqlException.createUnsupported(operation + " of type " + type);
    }
  }

  /** Raises 42883 if SQL defines neither equality nor an order for {@code type}. */
  public static void checkComparable(SqlType type) {
    if (type.getScalarType().kind() == TypeKind.JSON) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION, "could not identify a comparison operator for type " + type);
    }
  }

  /** Compares as SQL does: -0 equals 0, and NaN equals NaN and exceeds every other value. */
  public static int compareDoubles(double left, double right) {
    return left == right ? 0 : Double.compare(left, right);
  }

  private static int compareIntervals(Interval left, Interval right) {
    int order = Long.compare(left.getSpanDays(), right.getSpanDays());
    return order != 0
        ? order
        : Long.compare(left.getSpanMicroseconds(), right.getSpanMicroseconds());
  }

  private static int compareUuids(UUID left, UUID right) {
    int order = Long.compareUnsigned(left.getMostSignificantBits(), right.getMostSignificantBits());
    return order != 0
        ? order
        : Long.compareUnsigned(left.getLeastSignificantBits(), right.getLeastSignificantBits());
  }

  /** Returns the approximate heap size of a boxed value. */
  public static long estimateBytes(@Nullable Object value) {
    return switch (value) {
      case null -> Integer.BYTES;
      case String text -> OBJECT_BYTES + text.length();
      case Jsonb jsonb -> OBJECT_BYTES + jsonb.getByteCount();
      case ByteString bytes -> OBJECT_BYTES + bytes.getBytes().length;
      case PaddedText padded -> OBJECT_BYTES + estimateBytes(padded.text());
      case BigDecimal decimal -> OBJECT_BYTES + countDigitBytes(decimal);
      case List<?> elements -> {
        long byteCount = OBJECT_BYTES;
        for (Object element : elements) {
          byteCount += estimateBytes(element);
        }
        yield byteCount;
      }
      default -> OBJECT_BYTES;
    };
  }

  /** Returns about the size of the digits of {@code decimal} in binary. */
  public static long countDigitBytes(BigDecimal decimal) {
    return decimal.unscaledValue().bitLength() / Byte.SIZE;
  }

  /** Returns about how many bytes {@code value} takes in a flat vector. */
  public static long estimateFlatBytes(@Nullable Object value) {
    return Long.BYTES
        + switch (value) {
          case String text -> text.length();
          case Jsonb jsonb -> jsonb.getByteCount();
          case ByteString bytes -> bytes.getBytes().length;
          case BigDecimal decimal -> Math.max(0, countDigitBytes(decimal) - Long.BYTES);
          case PaddedText _, List<?> _ -> estimateBytes(value);
          case null, default -> 0;
        };
  }
}
