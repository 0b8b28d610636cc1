package dev.convoy.types.function;

import static dev.convoy.types.SqlType.DATE;
import static dev.convoy.types.SqlType.DOUBLE;
import static dev.convoy.types.SqlType.INTERVAL;
import static dev.convoy.types.SqlType.NUMERIC;
import static dev.convoy.types.SqlType.TEXT;
import static dev.convoy.types.SqlType.TIMESTAMP;
import static dev.convoy.types.SqlType.TIMESTAMPTZ;

import dev.convoy.types.Interval;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.kernel.DoublePaths;
import dev.convoy.types.kernel.FastPath;
import dev.convoy.types.kernel.IntervalPaths;
import dev.convoy.types.kernel.LongPaths;
import dev.convoy.types.numeric.Decimals;
import dev.convoy.types.time.DayCache;
import dev.convoy.types.time.Intervals;
import dev.convoy.types.time.TimeField;
import dev.convoy.types.time.Timestamps;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The functions {@code extract} and {@code date_part}. */
final class ExtractFunctions {
  private static final int MICROSECOND_SCALE = 6;

  /** These fields of an infinite time are infinite, which {@code numeric} cannot represent. */
  private static final Set<TimeField> UNBOUNDED_FIELDS =
      Set.of(
          TimeField.YEAR,
          TimeField.ISOYEAR,
          TimeField.DECADE,
          TimeField.CENTURY,
          TimeField.MILLENNIUM,
          TimeField.JULIAN,
          TimeField.EPOCH);

  private ExtractFunctions() {}

  static void register(FunctionTable table) {
    table
        .define(
            "extract", NUMERIC, List.of(TEXT, SqlType.TIME), call -> extractNumeric(call, false))
        .markFailing();
    table
        .define("date_part", DOUBLE, List.of(TEXT, SqlType.TIME), ExtractFunctions::extractDouble)
        .markFailing();
    for (SqlType type : List.of(DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
      boolean isDate = type.equals(DATE);
      Predicate<Arguments> hasEpochField =
          call -> !isDate && FieldArguments.hasField(call, TimeField.EPOCH::equals);
      Predicate<Arguments> hasIntegerField =
          call ->
              !type.equals(INTERVAL)
                  && FieldArguments.hasField(
                      call, field -> field.isInteger() && !(isDate && field.isTimeOfDay()));
      table
          .define("extract", NUMERIC, List.of(TEXT, type), call -> extractNumeric(call, isDate))
          .markFailingUnless(
              hasIntegerField.and(
                  call -> !FieldArguments.hasField(call, UNBOUNDED_FIELDS::contains)))
          .withResultType(
              call -> hasIntegerField.test(call) ? SqlType.createNumeric(8, 0) : NUMERIC)
          .withFastPath(
              call ->
                  ArithmeticOperators.hasLongResult(call)
                      ? createExtraction(call)
                      : hasEpochField.test(call)
                          ? IntervalPaths.createEpoch()
                          : type.equals(INTERVAL)
                                  && FieldArguments.hasField(call, TimeField.DAY::equals)
                              ? IntervalPaths.createDayExtraction()
                              : null);
      table
          .define("date_part", DOUBLE, List.of(TEXT, type), ExtractFunctions::extractDouble)
          .markFailingUnless(hasIntegerField)
          .withFastPath(
              call ->
                  hasIntegerField.test(call)
                      ? DoublePaths.convertResults(createExtraction(call), SqlType.BIGINT)
                      : hasEpochField.test(call) ? IntervalPaths.createApproximateEpoch() : null);
    }
  }

  private static FastPath createExtraction(Arguments call) {
    TimeField field = FieldArguments.getField(call);
    ZoneId zone = call.getZoneOf(1);
    LongUnaryOperator extraction =
        field.isTimeOfDay() ? field::extractInteger : new DayCache(field::extractInteger);
    long unit = call.getType(1).equals(DATE) ? Timestamps.MICROSECONDS_PER_DAY : 1;
    long minimum = Timestamps.MIN_TIMESTAMP / unit;
    long maximum = Timestamps.MAX_TIMESTAMP / unit;
    if (zone.equals(ZoneOffset.UTC) && (field == TimeField.HOUR || !field.isTimeOfDay())) {
      long stepWidth =
          field == TimeField.HOUR
              ? Timestamps.MICROSECONDS_PER_HOUR
              : Timestamps.MICROSECONDS_PER_DAY / unit;
      return LongPaths.createStepMapping(
          1, minimum, maximum, stepWidth, value -> field.extractInteger(value * unit));
    }
    return LongPaths.createMapping(
        1,
        minimum,
        maximum,
        value -> extraction.applyAsLong(Timestamps.toLocal(value * unit, zone)));
  }

  private static @Nullable Number extractNumeric(Arguments call, boolean isDateOnly) {
    Number field = extractField(call, isDateOnly);
    if (field instanceof Double) {
      throw SqlException.createUnsupported("the numeric value " + field);
    }
    return field;
  }

  /** Adds the parts of a fractional field as doubles, in PostgreSQL's order. */
  private static @Nullable Double extractDouble(Arguments call) {
    Number exact = extractField(call, false);
    if (!(exact instanceof BigDecimal number)) {
      return (Double) exact;
    }
    TimeField field = FieldArguments.getField(call);
    double second = Timestamps.MICROSECONDS_PER_SECOND;
    return switch (field) {
      case SECOND, MILLISECOND -> {
        long microseconds = number.unscaledValue().longValueExact();
        long fraction = microseconds % Timestamps.MICROSECONDS_PER_SECOND;
        double unit = (double) field.getLength().microseconds();
        yield (microseconds - fraction) / unit + fraction / unit;
      }
      case EPOCH ->
          call.getValue(1) instanceof Interval interval
              ? Intervals.approximateSeconds(
                  interval.months(), interval.days(), interval.microseconds())
              : number.unscaledValue().doubleValue() / second;
      case JULIAN -> {
        long local = call.getLocalTimestamp(1);
        long time = Timestamps.getTime(local);
        long fraction = time % Timestamps.MICROSECONDS_PER_SECOND;
        yield Timestamps.toDate(local)
            + Timestamps.EPOCH_JULIAN_DAY
            + ((time - fraction) / second + fraction / second) / 86_400;
      }
      default -> number.doubleValue();
    };
  }

  /**
   * Returns a BigDecimal. A field of infinity is an infinite Double if it grows with time, else
   * NULL.
   */
  private static @Nullable Number extractField(Arguments call, boolean isDateOnly) {
    TimeField field = FieldArguments.getField(call);
    if (call.getValue(1) instanceof Interval interval) {
      return extractFromInterval(call, field, interval);
    }
    if (call.getType(1).equals(SqlType.TIME)) {
      if (!Set.of(
              TimeField.MICROSECOND,
              TimeField.MILLISECOND,
              TimeField.SECOND,
              TimeField.MINUTE,
              TimeField.HOUR,
              TimeField.EPOCH)
          .contains(field)) {
        throw FieldArguments.createUnsupportedUnit(call);
      }
      return extractFromInterval(call, field, new Interval(0, 0, call.getLong(1)));
    }
    if (call.getType(1).equals(DATE) && !Timestamps.isInfiniteDate(call.getLong(1))) {
      // A date may be later than all timestamps.
      long date = call.getLong(1);
      if (field.isInteger() && !field.isTimeOfDay()) {
        return BigDecimal.valueOf(field.extractFromDate(LocalDate.ofEpochDay(date)));
      }
      if (isDateOnly && (field == TimeField.EPOCH || field == TimeField.JULIAN)) {
        return BigDecimal.valueOf(
            field == TimeField.EPOCH
                ? TimeUnit.DAYS.toSeconds(date)
                : date + Timestamps.EPOCH_JULIAN_DAY);
      }
    }
    long local = call.getLocalTimestamp(1);
    boolean hasZone = call.getType(1).equals(TIMESTAMPTZ);
    if ((isDateOnly && field.isTimeOfDay())
        || (!hasZone && field.compareTo(TimeField.TIMEZONE) >= 0)) {
      throw FieldArguments.createUnsupportedUnit(call);
    }
    if (Timestamps.isInfinite(local)) {
      return UNBOUNDED_FIELDS.contains(field)
          ? Double.valueOf(Long.signum(local) * Double.POSITIVE_INFINITY)
          : null;
    }
    long instant = hasZone ? call.getLong(1) : local;
    long offsetSeconds = (local - instant) / Timestamps.MICROSECONDS_PER_SECOND;
    return switch (field) {
      case MILLISECOND, SECOND -> extractSeconds(field, Timestamps.getTime(local));
      case EPOCH -> BigDecimal.valueOf(instant, MICROSECOND_SCALE);
      case JULIAN ->
          BigDecimal.valueOf(Timestamps.toDate(local) + Timestamps.EPOCH_JULIAN_DAY)
              .add(
                  Decimals.divide(
                      BigDecimal.valueOf(Timestamps.getTime(local)),
                      BigDecimal.valueOf(Timestamps.MICROSECONDS_PER_DAY)));
      case TIMEZONE -> BigDecimal.valueOf(offsetSeconds);
      case TIMEZONE_HOUR -> BigDecimal.valueOf(offsetSeconds / 3600);
      case TIMEZONE_MINUTE -> BigDecimal.valueOf(offsetSeconds / 60 % 60);
      default -> BigDecimal.valueOf(field.extractInteger(local));
    };
  }

  private static BigDecimal extractFromInterval(Arguments call, TimeField field, Interval value) {
    return switch (field) {
      case MICROSECOND, MILLISECOND, SECOND -> extractSeconds(field, value.microseconds());
      case MINUTE ->
          BigDecimal.valueOf(value.microseconds() / Timestamps.MICROSECONDS_PER_MINUTE % 60);
      case HOUR -> BigDecimal.valueOf(value.microseconds() / Timestamps.MICROSECONDS_PER_HOUR);
      case DAY -> BigDecimal.valueOf(value.days());
      case MONTH -> BigDecimal.valueOf(value.months() % 12);
      case QUARTER -> BigDecimal.valueOf(value.months() % 12 / 3 + 1L);
      case YEAR, DECADE, CENTURY, MILLENNIUM ->
          BigDecimal.valueOf(value.months() / field.getLength().months());
      case EPOCH -> {
        // A year has 365.25 days and a month 30.
        long hours = value.months() / 12 * 8766L + (value.months() % 12 * 30L + value.days()) * 24;
        yield BigDecimal.valueOf(hours * 3600)
            .add(BigDecimal.valueOf(value.microseconds(), MICROSECOND_SCALE));
      }
      default -> throw FieldArguments.createUnsupportedUnit(call);
    };
  }

  private static BigDecimal extractSeconds(TimeField field, long microseconds) {
    return BigDecimal.valueOf(
        microseconds % Timestamps.MICROSECONDS_PER_MINUTE,
        (int) Math.log10((double) field.getLength().microseconds()));
  }
}
