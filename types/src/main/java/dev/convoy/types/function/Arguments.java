package dev.convoy.types.function;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.ByteString;
import dev.convoy.types.GrowingReservation;
import dev.convoy.types.Interval;
import dev.convoy.types.Jsonb;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.time.Timestamps;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The boxed arguments of one row of a call. The typed getters require a non-NULL argument. */
final class Arguments {
  private final FunctionSignature signature;
  private final EvaluationContext context;
  private final @Nullable Object[] values;
  private @Nullable ZoneId zone;
  private final GrowingReservation reservation;
  private @Nullable Object cacheKey;
  private @Nullable Object cachedValue;

  Arguments(FunctionSignature signature, EvaluationContext context) {
    this(signature, context, new GrowingReservation());
  }

  /** Successive calls may share {@code reservation}. */
  Arguments(
      FunctionSignature signature, EvaluationContext context, GrowingReservation reservation) {
    this.reservation = reservation;
    this.signature = signature;
    this.context = context;
    values = new Object[signature.argumentTypes().size()];
  }

  void setValue(int index, @Nullable Object value) {
    values[index] = value;
  }

  int getCount() {
    return values.length;
  }

  /** Returns whether the argument is given and not NULL. */
  boolean hasValue(int index) {
    return index < values.length && values[index] != null;
  }

  @Nullable Object getValue(int index) {
    return values[index];
  }

  List<@Nullable Object> copyValues() {
    return Arrays.asList(values.clone());
  }

  long getLong(int index) {
    return (Long) requireNonNull(values[index]);
  }

  double getDouble(int index) {
    return (Double) requireNonNull(values[index]);
  }

  BigDecimal getDecimal(int index) {
    return (BigDecimal) requireNonNull(values[index]);
  }

  String getText(int index) {
    return requireNonNull(values[index]).toString();
  }

  String getText(int index, String defaultValue) {
    return hasValue(index) ? getText(index) : defaultValue;
  }

  /** Returns the output form of an argument of any type; empty for NULL. */
  String formatValue(int index) {
    return values[index] == null ? "" : TextFormat.format(getType(index), values[index], context);
  }

  byte[] getBytes(int index) {
    return ((ByteString) requireNonNull(values[index])).getBytes();
  }

  Jsonb getJsonb(int index) {
    return (Jsonb) requireNonNull(values[index]);
  }

  Interval getInterval(int index) {
    return (Interval) requireNonNull(values[index]);
  }

  /** Returns the elements of an array; none for NULL. */
  List<?> getElements(int index) {
    return values[index] == null ? List.of() : (List<?>) values[index];
  }

  /** Returns a date or a timestamp as a local timestamp. */
  long getLocalTimestamp(int index) {
    return getType(index).kind() == TypeKind.DATE
        ? Timestamps.fromDate(getLong(index))
        : Timestamps.toLocal(getLong(index), getZoneOf(index));
  }

  /** Returns the session's zone for a timestamptz argument, else UTC. */
  ZoneId getZoneOf(int index) {
    return getType(index).kind() == TypeKind.TIMESTAMPTZ ? getZone() : ZoneOffset.UTC;
  }

  ZoneId getZone() {
    if (zone == null) {
      zone = context.getZone();
    }
    return zone;
  }

  SqlType getType(int index) {
    return signature.argumentTypes().get(index);
  }

  SqlType getResultType() {
    return signature.resultType();
  }

  FunctionSignature getSignature() {
    return signature;
  }

  EvaluationContext getContext() {
    return context;
  }

  /**
   * Reserves memory before a result of {@code byteCount} bytes is built. The reservation only
   * grows, as the result vector does. Raises 53200.
   */
  void reserveResult(long byteCount) {
    // The boxed value, its encoding and its copy in the vector.
    reservation.reserveAtLeast(3 * byteCount);
  }

  /** As {@link #reserveResult}, for an object of which there is no copy. */
  void reserveBytes(long byteCount) {
    reservation.reserveAtLeast(byteCount);
  }

  /** As {@link #reserveResult}, for an array of {@code count} short strings. */
  void reserveElements(long count) {
    reserveResult(24 * count);
  }

  /** Returns {@code compiler.apply(key)}, reusing the previous row's result for an equal key. */
  <K, V> V getCompiled(K key, Class<V> type, Function<K, V> compiler) {
    if (cachedValue == null || !key.equals(cacheKey)) {
      cachedValue = compiler.apply(key);
      cacheKey = key;
    }
    return type.cast(cachedValue);
  }
}
