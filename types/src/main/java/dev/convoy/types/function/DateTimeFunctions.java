package dev.convoy.types.function;

import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.DATE;
import static dev.convoy.types.SqlType.DOUBLE;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.INTERVAL;
import static dev.convoy.types.SqlType.NUMERIC;
import static dev.convoy.types.SqlType.TEXT;
import static dev.convoy.types.SqlType.TIMESTAMP;
import static dev.convoy.types.SqlType.TIMESTAMPTZ;
import static java.util.Objects.requireNonNull;

import dev.convoy.types.Interval;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.DateTimeTemplate;
import dev.convoy.types.kernel.DoublePaths;
import dev.convoy.types.kernel.FastPath;
import dev.convoy.types.kernel.IntervalPaths;
import dev.convoy.types.kernel.LongPaths;
import dev.convoy.types.numeric.Decimals;
import dev.convoy.types.time.DayCache;
import dev.convoy.types.time.Intervals;
import dev.convoy.types.time.TimeField;
import dev.convoy.types.time.TimeZones;
import dev.convoy.types.time.Timestamps;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Fields, truncation, zones, construction and formatting of dates, timestamps and intervals. */
final class DateTimeFunctions {
  private static final int MICROSECOND_SCALE = 6;

  private DateTimeFunctions() {}

  static void register(FunctionTable table) {
    registerClock(table);
    registerFields(table);
    registerConstructors(table);
    for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      table
          .define(
              "date_trunc",
              type,
              List.of(TEXT, type),
              call -> truncate(getUnit(call), call.getLong(1), call.getZoneOf(1)))
          .markFailingUnless(call -> hasField(call, TimeField::isUnit))
          .withFastPath(
              call -> {
                if (!hasField(call, TimeField::isUnit)) {
                  return null;
                }
                TimeField unit = getUnit(call);
                ZoneId zone = call.getZoneOf(1);
                DayCache starts =
                    new DayCache(local -> Timestamps.toInstant(unit.truncate(local), zone));
                return LongPaths.createMapping(
                    1,
                    Timestamps.MIN_TIMESTAMP,
                    Timestamps.MAX_TIMESTAMP,
                    unit.isTimeOfDay()
                        ? value -> truncate(unit, value, zone)
                        : value -> starts.applyAsLong(Timestamps.toLocal(value, zone)));
              });
      table
          .define("date_bin", type, List.of(INTERVAL, type, type), DateTimeFunctions::computeBin)
          .markFailing();
      table
          .define(
              "age",
              INTERVAL,
              List.of(type, type),
              call ->
                  call.getCount() == 1
                      ? Timestamps.computeAge(
                          TimeField.DAY.truncate(getLocalNow(call)), call.getLocalTimestamp(0))
                      : Timestamps.computeAge(call.getLocalTimestamp(0), call.getLocalTimestamp(1)))
          .requireOnly(1)
          .markFailing();
      table.define(
          "isfinite", BOOLEAN, List.of(type), call -> !Timestamps.isInfinite(call.getLong(0)));
      table.define(
          "date", DATE, List.of(type), call -> Timestamps.toDate(call.getLocalTimestamp(0)));
      table.define(
          "to_char",
          TEXT,
          List.of(type, TEXT),
          call ->
              getTemplate(call)
                  .formatTimestamp(
                      call.getLong(0),
                      type.equals(TIMESTAMPTZ) ? call.getZone() : null,
                      call.getContext().timeZone()));
      for (SqlType zoneType : List.of(TEXT, INTERVAL)) {
        table
            .define(
                "timezone",
                type.equals(TIMESTAMP) ? TIMESTAMPTZ : TIMESTAMP,
                List.of(zoneType, type),
                call ->
                    type.equals(TIMESTAMP)
                        ? Timestamps.toInstant(call.getLong(1), getNamedZone(call, 0))
                        : Timestamps.toLocal(call.getLong(1), getNamedZone(call, 0)))
            .markFailing();
      }
    }
    table
        .define(
            "date_trunc",
            TIMESTAMPTZ,
            List.of(TEXT, TIMESTAMPTZ, TEXT),
            call -> truncate(getUnit(call), call.getLong(1), getNamedZone(call, 2)))
        .markFailing();
    table
        .define(
            "date_trunc", INTERVAL, List.of(TEXT, INTERVAL), DateTimeFunctions::truncateInterval)
        .markFailing();
    table
        .define(
            "justify_hours",
            INTERVAL,
            List.of(INTERVAL),
            call -> Intervals.justifyHours(call.getInterval(0)))
        .markFailing();
    table
        .define(
            "justify_days",
            INTERVAL,
            List.of(INTERVAL),
            call -> Intervals.justifyDays(call.getInterval(0)))
        .markFailing();
    table
        .define(
            "justify_interval",
            INTERVAL,
            List.of(INTERVAL),
            call -> Intervals.justify(call.getInterval(0)))
        .markFailing();
    table
        .define(
            "to_char",
            TEXT,
            List.of(INTERVAL, TEXT),
            call -> getTemplate(call).formatInterval(call.getInterval(0)))
        .markFailing();
    table
        .define(
            "to_date",
            DATE,
            List.of(TEXT, TEXT),
            call -> Timestamps.toDate(getTemplate(call).parse(call.getText(0), null)))
        .markFailing();
    table
        .define(
            "to_timestamp",
            TIMESTAMPTZ,
            List.of(TEXT, TEXT),
            call -> getTemplate(call).parse(call.getText(0), call.getZone()))
        .markFailing();
  }

  private static void registerClock(FunctionTable table) {
    table.define(
        "now current_timestamp transaction_timestamp",
        TIMESTAMPTZ,
        List.of(),
        call -> call.getContext().transactionStartMicroseconds());
    table.define(
        "statement_timestamp",
        TIMESTAMPTZ,
        List.of(),
        call -> call.getContext().statementStartMicroseconds());
    table.define("localtimestamp", TIMESTAMP, List.of(), DateTimeFunctions::getLocalNow);
    table.define("current_date", DATE, List.of(), call -> Timestamps.toDate(getLocalNow(call)));
    table
        .define(
            "clock_timestamp",
            TIMESTAMPTZ,
            List.of(),
            call -> TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, Instant.now())))
        .markVolatile();
  }

  private static void registerFields(FunctionTable table) {
    for (SqlType type : List.of(DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
      boolean isDate = type.equals(DATE);
      Predicate<Arguments> hasEpochField =
          call -> !isDate && hasField(call, TimeField.EPOCH::equals);
      Predicate<Arguments> hasIntegerField =
          call ->
              !type.equals(INTERVAL)
                  && hasField(call, field -> field.isInteger() && !(isDate && field.isTimeOfDay()));
      table
          .define("extract", NUMERIC, List.of(TEXT, type), call -> extractNumeric(call, isDate))
          .markFailingUnless(hasIntegerField)
          .withResultType(
              call -> hasIntegerField.test(call) ? SqlType.createNumeric(8, 0) : NUMERIC)
          .withFastPath(
              call ->
                  ArithmeticOperators.hasLongResult(call)
                      ? createExtraction(call)
                      : hasEpochField.test(call)
                          ? IntervalPaths.createEpoch()
                          : type.equals(INTERVAL) && hasField(call, TimeField.DAY::equals)
                              ? IntervalPaths.createDayExtraction()
                              : null);
      table
          .define(
              "date_part",
              DOUBLE,
              List.of(TEXT, type),
              call -> {
                Number field = extractField(call, false);
                return field == null ? null : field.doubleValue();
              })
          .markFailingUnless(hasIntegerField)
          .withFastPath(
              call ->
                  hasIntegerField.test(call)
                      ? DoublePaths.convertResults(createExtraction(call), SqlType.BIGINT)
                      : hasEpochField.test(call)
                          ? DoublePaths.convertResults(IntervalPaths.createEpoch(), NUMERIC)
                          : null);
    }
  }

  private static FastPath createExtraction(Arguments call) {
    TimeField field = getField(call);
    ZoneId zone = call.getZoneOf(1);
    LongUnaryOperator extraction =
        field.isTimeOfDay() ? field::extractInteger : new DayCache(field::extractInteger);
    long unit = call.getType(1).equals(DATE) ? Timestamps.MICROSECONDS_PER_DAY : 1;
    return LongPaths.createMapping(
        1,
        Timestamps.MIN_TIMESTAMP / unit,
        Timestamps.MAX_TIMESTAMP / unit,
        value -> extraction.applyAsLong(Timestamps.toLocal(value * unit, zone)));
  }

  private static void registerConstructors(FunctionTable table) {
    table
        .define(
            "make_date", DATE, List.of(INTEGER, INTEGER, INTEGER), DateTimeFunctions::createDate)
        .markFailing();
    table
        .define(
            "make_timestamp",
            TIMESTAMP,
            List.of(INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE),
            DateTimeFunctions::createTimestamp)
        .markFailing();
    table
        .define(
            "make_timestamptz",
            TIMESTAMPTZ,
            List.of(INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE, TEXT),
            call ->
                Timestamps.toInstant(
                    createTimestamp(call),
                    call.hasValue(6)
                        ? TimeZones.resolveLiteralZone(call.getText(6))
                        : call.getZone()))
        .requireOnly(6)
        .markFailing();
    table
        .define(
            "make_interval",
            INTERVAL,
            List.of(INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE),
            call -> {
              List<TimeField> units =
                  List.of(
                      TimeField.YEAR,
                      TimeField.MONTH,
                      TimeField.WEEK,
                      TimeField.DAY,
                      TimeField.HOUR,
                      TimeField.MINUTE,
                      TimeField.SECOND);
              Interval total = Intervals.ZERO;
              for (int i = 0; i < call.getCount(); i++) {
                total =
                    Intervals.add(
                        total,
                        Intervals.multiply(
                            units.get(i).getLength(),
                            ((Number) requireNonNull(call.getValue(i))).doubleValue()));
              }
              return total;
            })
        .requireOnly(0)
        .markFailing();
    table
        .define(
            "to_timestamp",
            TIMESTAMPTZ,
            List.of(DOUBLE),
            call -> {
              double seconds = call.getDouble(0);
              if (Double.isNaN(seconds)) {
                throw Timestamps.createOutOfRange("timestamp");
              }
              return Double.isInfinite(seconds)
                  ? (long) Math.signum(seconds) * Timestamps.INFINITE_TIMESTAMP
                  : Timestamps.checkTimestamp((long) Math.rint(seconds * 1e6));
            })
        .markFailing();
  }

  private static long createDate(Arguments call) {
    int year = (int) call.getLong(0);
    if (year == 0) {
      throw Timestamps.createOutOfRange("year 0 is");
    }
    return Timestamps.createDate(
        year < 0 ? year + 1 : year, (int) call.getLong(1), (int) call.getLong(2));
  }

  private static long createTimestamp(Arguments call) {
    return Timestamps.fromDate(createDate(call))
        + Timestamps.createTime(
            call.getLong(3), call.getLong(4), (long) Math.rint(call.getDouble(5) * 1e6));
  }

  private static long getLocalNow(Arguments call) {
    return Timestamps.toLocal(call.getContext().transactionStartMicroseconds(), call.getZone());
  }

  private static DateTimeTemplate getTemplate(Arguments call) {
    return call.getCompiled(call.getText(1), DateTimeTemplate.class, DateTimeTemplate::new);
  }

  private static ZoneId getNamedZone(Arguments call, int index) {
    if (call.getValue(index) instanceof Interval offset) {
      if (offset.months() != 0
          || offset.days() != 0
          || Math.abs(offset.microseconds() / Timestamps.MICROSECONDS_PER_HOUR) >= 18) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "interval time zone \"" + call.formatValue(index) + "\" must be shorter than 18 hours");
      }
      return ZoneOffset.ofTotalSeconds(
          (int) (offset.microseconds() / Timestamps.MICROSECONDS_PER_SECOND));
    }
    return call.getCompiled(call.getText(index), ZoneId.class, TimeZones::resolveZone);
  }

  private static boolean hasField(Arguments call, Predicate<TimeField> predicate) {
    TimeField field = call.hasValue(0) ? TimeField.findField(call.getText(0)) : null;
    return field != null && predicate.test(field);
  }

  private static TimeField getField(Arguments call) {
    TimeField field = TimeField.findField(call.getText(0));
    if (field == null) {
      throw createUnrecognizedUnit(call);
    }
    return field;
  }

  private static TimeField getUnit(Arguments call) {
    TimeField field = getField(call);
    if (!field.isUnit()) {
      throw createUnrecognizedUnit(call);
    }
    return field;
  }

  private static SqlException createUnrecognizedUnit(Arguments call) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "unit \"" + call.getText(0) + "\" not recognized for type " + call.getType(1));
  }

  private static SqlException createUnsupportedUnit(Arguments call) {
    return SqlException.createUnsupported(
        "unit \"" + call.getText(0) + "\" for type " + call.getType(1));
  }

  private static long truncate(TimeField unit, long timestamp, ZoneId zone) {
    long local = Timestamps.toLocal(timestamp, zone);
    return unit.isTimeOfDay()
        ? timestamp - (local - unit.truncate(local))
        : Timestamps.toInstant(unit.truncate(local), zone);
  }

  private static Interval truncateInterval(Arguments call) {
    TimeField unit = getUnit(call);
    if (unit == TimeField.WEEK) {
      throw createUnsupportedUnit(call);
    }
    Interval value = call.getInterval(1);
    Interval length = unit.getLength();
    if (length.months() > 0) {
      return new Interval(value.months() / length.months() * length.months(), 0, 0);
    }
    return new Interval(
        value.months(),
        value.days(),
        unit.isTimeOfDay()
            ? value.microseconds() / length.microseconds() * length.microseconds()
            : 0);
  }

  private static long computeBin(Arguments call) {
    Interval stride = call.getInterval(0);
    if (stride.months() != 0) {
      throw SqlException.createUnsupported("date_bin with months or years");
    }
    long length = Timestamps.addInterval(0, stride, ZoneOffset.UTC);
    if (length <= 0) {
      throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
    }
    long timestamp = call.getLong(1);
    return Timestamps.isInfinite(timestamp)
        ? timestamp
        : Timestamps.checkTimestamp(
            timestamp
                - Math.floorMod(timestamp - Timestamps.checkTimestamp(call.getLong(2)), length));
  }

  private static @Nullable Number extractNumeric(Arguments call, boolean isDateOnly) {
    Number field = extractField(call, isDateOnly);
    if (field instanceof Double) {
      throw SqlException.createUnsupported("the numeric value " + field);
    }
    return field;
  }

  /**
   * Returns a BigDecimal. A field of infinity is an infinite Double if it grows with time, else
   * NULL.
   */
  private static @Nullable Number extractField(Arguments call, boolean isDateOnly) {
    TimeField field = getField(call);
    if (call.getValue(1) instanceof Interval interval) {
      return extractFromInterval(call, field, interval);
    }
    long local = call.getLocalTimestamp(1);

    boolean hasZone = call.getType(1).equals(TIMESTAMPTZ);
    if ((isDateOnly && field.isTimeOfDay())
        || (!hasZone && field.compareTo(TimeField.TIMEZONE) >= 0)) {
      throw createUnsupportedUnit(call);
    }
    if (Timestamps.isInfinite(local)) {
      return switch (field) {
        case YEAR, ISOYEAR, DECADE, CENTURY, MILLENNIUM, JULIAN, EPOCH ->
            Double.valueOf(Long.signum(local) * Double.POSITIVE_INFINITY);
        default -> null;
      };
    }
    long instant = hasZone ? call.getLong(1) : local;
    long offsetSeconds = (local - instant) / Timestamps.MICROSECONDS_PER_SECOND;
    return switch (field) {
      case MILLISECOND, SECOND -> extractSeconds(field, Timestamps.getTime(local));
      case EPOCH ->
          BigDecimal.valueOf(instant, MICROSECOND_SCALE)
              .setScale(isDateOnly ? 0 : MICROSECOND_SCALE, RoundingMode.UNNECESSARY);
      case JULIAN ->
          BigDecimal.valueOf(Timestamps.toDate(local) + Timestamps.EPOCH_JULIAN_DAY)
              .add(
                  isDateOnly
                      ? BigDecimal.ZERO
                      : Decimals.divide(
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
      default -> throw createUnsupportedUnit(call);
    };
  }

  private static BigDecimal extractSeconds(TimeField field, long microseconds) {
    return BigDecimal.valueOf(
        microseconds % Timestamps.MICROSECONDS_PER_MINUTE,
        (int) Math.log10((double) field.getLength().microseconds()));
  }
}
