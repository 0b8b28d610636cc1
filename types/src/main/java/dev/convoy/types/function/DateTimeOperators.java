package dev.convoy.types.function;

import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.DATE;
import static dev.convoy.types.SqlType.DOUBLE;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.INTERVAL;
import static dev.convoy.types.SqlType.TIMESTAMP;
import static dev.convoy.types.SqlType.TIMESTAMPTZ;

import dev.convoy.types.BoxedValues;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.kernel.FastPath;
import dev.convoy.types.kernel.IntervalPaths;
import dev.convoy.types.kernel.LongPaths;
import dev.convoy.types.time.Intervals;
import dev.convoy.types.time.Timestamps;
import dev.convoy.types.vector.LongVector;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Arithmetic on dates, timestamps and intervals. Every result is range-checked. Adding a constant
 * of at most a century is still not marked as failing, so that the optimizer may move it: it fails
 * only within that distance of an end of the range.
 */
final class DateTimeOperators {
  private static final long MAX_MOVABLE_DAYS = 36_525;

  private DateTimeOperators() {}

  static void register(FunctionTable table) {
    defineDateShift(table, "+", 0, 1);
    defineDateShift(table, "+", 1, 1);
    defineDateShift(table, "-", 0, -1);
    table
        .define(
            "-",
            INTEGER,
            List.of(DATE, DATE),
            call -> Timestamps.checkDate(call.getLong(0)) - Timestamps.checkDate(call.getLong(1)))
        .markFailing()
        .withFastPath(
            call -> requireFiniteDate(0, requireFiniteDate(1, LongPaths.createWeightedSum(1, -1))));
    for (SqlType type : List.of(DATE, TIMESTAMP, TIMESTAMPTZ)) {
      defineTimestampShift(table, "+", type, 0, UnaryOperator.identity());
      defineTimestampShift(table, "+", type, 1, UnaryOperator.identity());
      defineTimestampShift(table, "-", type, 0, Intervals::negate);
    }
    for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      table
          .define(
              "-",
              INTERVAL,
              List.of(type, type),
              call -> Timestamps.subtract(call.getLong(0), call.getLong(1)))
          .markFailing()
          .withFastPath(_ -> IntervalPaths.createTimestampDifference());
      for (SqlType firstEnd : List.of(type, INTERVAL)) {
        for (SqlType secondEnd : List.of(type, INTERVAL)) {
          table
              .define(
                  "overlaps",
                  BOOLEAN,
                  List.of(type, firstEnd, type, secondEnd),
                  call ->
                      testOverlap(
                          (Long) call.getValue(0),
                          computeEnd(call, 0),
                          (Long) call.getValue(2),
                          computeEnd(call, 2)))
              .acceptNulls()
              .markFailingUnless(_ -> firstEnd.equals(type) && secondEnd.equals(type));
        }
      }
    }
    defineFiniteCheck(
        table, DATE, Timestamps::isInfiniteDate, Timestamps.MIN_DATE, Timestamps.MAX_DATE);
    for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      defineFiniteCheck(
          table, type, Timestamps::isInfinite, Timestamps.MIN_TIMESTAMP, Timestamps.MAX_TIMESTAMP);
    }
    table
        .define(
            "+",
            INTERVAL,
            List.of(INTERVAL, INTERVAL),
            call -> Intervals.add(call.getInterval(0), call.getInterval(1)))
        .markFailing();
    table
        .define(
            "-",
            INTERVAL,
            List.of(INTERVAL, INTERVAL),
            call -> Intervals.add(call.getInterval(0), Intervals.negate(call.getInterval(1))))
        .markFailing();
    table
        .define("-", INTERVAL, List.of(INTERVAL), call -> Intervals.negate(call.getInterval(0)))
        .markFailing();
    table
        .define(
            "*",
            INTERVAL,
            List.of(INTERVAL, DOUBLE),
            call -> Intervals.multiply(call.getInterval(0), call.getDouble(1)))
        .markFailing()
        .withFastPath(_ -> IntervalPaths.createProduct(0));
    table
        .define(
            "*",
            INTERVAL,
            List.of(DOUBLE, INTERVAL),
            call -> Intervals.multiply(call.getInterval(1), call.getDouble(0)))
        .markFailing()
        .withFastPath(_ -> IntervalPaths.createProduct(1));
    table
        .define(
            "/",
            INTERVAL,
            List.of(INTERVAL, DOUBLE),
            call -> Intervals.divide(call.getInterval(0), call.getDouble(1)))
        .markFailing();
  }

  private static void defineDateShift(FunctionTable table, String symbol, int dateIndex, int sign) {
    int offsetIndex = 1 - dateIndex;
    Predicate<Arguments> hasSmallOffset =
        call ->
            call.hasValue(offsetIndex) && Math.abs(call.getLong(offsetIndex)) <= MAX_MOVABLE_DAYS;
    table
        .define(
            symbol,
            DATE,
            dateIndex == 0 ? List.of(DATE, INTEGER) : List.of(INTEGER, DATE),
            call -> {
              long date = call.getLong(dateIndex);
              if (Timestamps.isInfiniteDate(date)) {
                return date;
              }
              return Timestamps.checkDate(date + sign * call.getLong(offsetIndex));
            })
        .markFailingUnless(hasSmallOffset)
        .withFastPath(
            call ->
                call.getSignature().canFail() || !hasSmallOffset.test(call)
                    ? requireFiniteDate(
                        dateIndex,
                        LongPaths.createAddition(sign, Timestamps.MIN_DATE, Timestamps.MAX_DATE))
                    : LongPaths.createLinear(
                        dateIndex,
                        1,
                        sign * call.getLong(offsetIndex),
                        Timestamps.MIN_DATE + MAX_MOVABLE_DAYS,
                        Timestamps.MAX_DATE - MAX_MOVABLE_DAYS));
  }

  private static void defineTimestampShift(
      FunctionTable table,
      String symbol,
      SqlType type,
      int index,
      UnaryOperator<Interval> applySign) {
    int offsetIndex = 1 - index;
    boolean isDate = type.equals(DATE);
    table
        .define(
            symbol,
            isDate ? TIMESTAMP : type,
            index == 0 ? List.of(type, INTERVAL) : List.of(INTERVAL, type),
            call -> {
              long start = isDate ? Timestamps.fromDate(call.getLong(index)) : call.getLong(index);
              long result =
                  Timestamps.addInterval(
                      start, applySign.apply(call.getInterval(offsetIndex)), call.getZoneOf(index));
              return Timestamps.isInfinite(start) ? result : Timestamps.checkTimestamp(result);
            })
        .markFailingUnless(call -> hasSmallInterval(call, offsetIndex))
        .withFastPath(
            call -> {
              if (!hasSmallInterval(call, offsetIndex)) {
                return isDate || !(call.getZoneOf(index) instanceof ZoneOffset)
                    ? null
                    : IntervalPaths.createTimestampShift(index, symbol.equals("+") ? 1 : -1);
              }
              Interval interval = applySign.apply(call.getInterval(offsetIndex));
              ZoneId zone = call.getZoneOf(index);
              long unit = isDate ? Timestamps.MICROSECONDS_PER_DAY : 1;
              // The size of an interval counts a month as 30 days.
              long margin = 2 * MAX_MOVABLE_DAYS * Timestamps.MICROSECONDS_PER_DAY;
              long minimum = (Timestamps.MIN_TIMESTAMP + margin) / unit;
              long maximum = (Timestamps.MAX_TIMESTAMP - margin) / unit;
              return interval.months() == 0 && (interval.days() == 0 || zone instanceof ZoneOffset)
                  ? LongPaths.createLinear(
                      index,
                      unit,
                      interval.days() * Timestamps.MICROSECONDS_PER_DAY + interval.microseconds(),
                      minimum,
                      maximum)
                  : LongPaths.createMapping(
                      index,
                      minimum,
                      maximum,
                      value -> Timestamps.addInterval(value * unit, interval, zone));
            });
  }

  private static boolean hasSmallInterval(Arguments call, int index) {
    if (!call.hasValue(index)) {
      return false;
    }
    Interval interval = call.getInterval(index);
    return Math.abs(interval.months() * 30L)
            + Math.abs((long) interval.days())
            + Math.abs(interval.microseconds() / Timestamps.MICROSECONDS_PER_DAY)
        <= MAX_MOVABLE_DAYS;
  }

  private static FastPath requireFiniteDate(int index, FastPath path) {
    return LongPaths.restrictArgument(index, Timestamps.MIN_DATE, Timestamps.MAX_DATE, path);
  }

  /**
   * Defines the internal predicate that is true for a finite value, and raises the error of
   * subtracting an infinite one.
   */
  private static void defineFiniteCheck(
      FunctionTable table, SqlType type, LongPredicate isInfinite, long minimum, long maximum) {
    table
        .define(
            "require_finite",
            BOOLEAN,
            List.of(type),
            call -> {
              if (isInfinite.test(call.getLong(0))) {
                throw new SqlException(
                    SqlState.DATETIME_FIELD_OVERFLOW,
                    "cannot subtract infinite values of type " + type);
              }
              return true;
            })
        .withFastPath(
            _ ->
                LongPaths.restrictArgument(
                    0,
                    minimum,
                    maximum,
                    (_, result) -> {
                      Arrays.fill(((LongVector) result).getValues(), 0, result.getRowCount(), 1);
                      return true;
                    }));
  }

  /**
   * Returns the end of the period that starts at argument {@code index}; the next argument is its
   * end or its length.
   */
  private static @Nullable Long computeEnd(Arguments call, int index) {
    if (call.getValue(index + 1) instanceof Long end) {
      return end;
    }
    return call.hasValue(index) && call.hasValue(index + 1)
        ? Timestamps.addInterval(
            call.getLong(index), call.getInterval(index + 1), call.getZoneOf(index))
        : null;
  }

  /** The endpoints of a period may come in either order; NULL is an unknown end. */
  static @Nullable Boolean testOverlap(
      @Nullable Long start,
      @Nullable Long end,
      @Nullable Long otherStart,
      @Nullable Long otherEnd) {
    if (BoxedValues.compare(start, end) > 0) {
      return testOverlap(end, start, otherStart, otherEnd);
    }
    if (BoxedValues.compare(otherStart, otherEnd) > 0) {
      return testOverlap(start, end, otherEnd, otherStart);
    }
    if (start == null || otherStart == null) {
      return null;
    }
    if (start > otherStart) {
      return testOverlap(otherStart, otherEnd, start, end);
    }
    if (end != null && start < otherStart && otherStart < end) {
      return true;
    }
    return (end == null || otherEnd == null) ? null : start.equals(otherStart);
  }
}
