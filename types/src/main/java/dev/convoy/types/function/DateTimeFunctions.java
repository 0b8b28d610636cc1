package dev.convoy.types.function;

import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.DATE;
import static dev.convoy.types.SqlType.DOUBLE;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.INTERVAL;
import static dev.convoy.types.SqlType.TEXT;
import static dev.convoy.types.SqlType.TIMESTAMP;
import static dev.convoy.types.SqlType.TIMESTAMPTZ;
import static java.util.Objects.requireNonNull;

import dev.convoy.types.Interval;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.DateTimeTemplate;
import dev.convoy.types.kernel.LongPaths;
import dev.convoy.types.time.DayCache;
import dev.convoy.types.time.Intervals;
import dev.convoy.types.time.TimeField;
import dev.convoy.types.time.TimeZones;
import dev.convoy.types.time.Timestamps;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Truncation, zones, construction and formatting of dates, timestamps and intervals. */
final class DateTimeFunctions {
  private static final long SECONDS_UNTIL_2000 = 946_684_800;

  /** From here on, even the start of the millennium is in the range of timestamps. */
  private static final long MIN_TRUNCATABLE_TIMESTAMP =
      Timestamps.MIN_TIMESTAMP + 366_000 * Timestamps.MICROSECONDS_PER_DAY;

  private DateTimeFunctions() {}

  static void register(FunctionTable table) {
    registerClock(table);
    ExtractFunctions.register(table);
    registerConstructors(table);
    table.define(
        "isfinite", BOOLEAN, List.of(DATE), call -> !Timestamps.isInfiniteDate(call.getLong(0)));
    table.define("date", DATE, List.of(DATE), call -> call.getLong(0));
    for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      table
          .define(
              "date_trunc",
              type,
              List.of(TEXT, type),
              call -> truncateArgument(call, call.getZoneOf(1)))
          .markFailingUnless(call -> FieldArguments.hasField(call, TimeField::isUnit))
          .withFastPath(
              call -> {
                if (!FieldArguments.hasField(call, TimeField::isUnit)) {
                  return null;
                }
                TimeField unit = FieldArguments.getUnit(call);
                ZoneId zone = call.getZoneOf(1);
                DayCache starts =
                    new DayCache(local -> Timestamps.toInstant(unit.truncate(local), zone));
                return LongPaths.createMapping(
                    1,
                    MIN_TRUNCATABLE_TIMESTAMP,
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
                    Timestamps.checkUnlessInfinite(
                        type.equals(TIMESTAMP)
                            ? Timestamps.toInstant(call.getLong(1), getNamedZone(call, 0))
                            : Timestamps.toLocal(call.getLong(1), getNamedZone(call, 0))))
            .markFailing();
      }
    }
    table
        .define(
            "date_trunc",
            TIMESTAMPTZ,
            List.of(TEXT, TIMESTAMPTZ, TEXT),
            call -> truncateArgument(call, getNamedZone(call, 2)))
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
            call -> getTemplate(call).parseDate(call.getText(0)))
        .markFailing();
    table
        .define(
            "to_timestamp",
            TIMESTAMPTZ,
            List.of(TEXT, TEXT),
            call -> getTemplate(call).parseInstant(call.getText(0), call.getZone()))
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
    table.define(
        "localtime", SqlType.TIME, List.of(), call -> Timestamps.getTime(getLocalNow(call)));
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
            call -> Timestamps.checkTimestamp(createTimestamp(call)))
        .markFailing();
    table
        .define(
            "make_timestamptz",
            TIMESTAMPTZ,
            List.of(INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE, TEXT),
            call ->
                Timestamps.checkTimestamp(
                    Timestamps.toInstant(
                        createTimestamp(call),
                        call.hasValue(6)
                            ? TimeZones.resolveLiteralZone(call.getText(6))
                            : call.getZone())))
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
                  : convertEpoch(seconds);
            })
        .markFailing();
  }

  /** Rounds the microseconds since 2000, as PostgreSQL does. */
  private static long convertEpoch(double seconds) {
    double microseconds = Math.rint((seconds - SECONDS_UNTIL_2000) * 1e6);
    // A sum that overflows is far below the range.
    return Timestamps.checkTimestamp(
        (long) microseconds + SECONDS_UNTIL_2000 * Timestamps.MICROSECONDS_PER_SECOND);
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
    return call.getCompiled(
        call.getText(1),
        DateTimeTemplate.class,
        text -> {
          call.reserveElements(text.length());
          return new DateTimeTemplate(text);
        });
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

  private static long truncateArgument(Arguments call, ZoneId zone) {
    return Timestamps.checkUnlessInfinite(
        truncate(FieldArguments.getUnit(call), call.getLong(1), zone));
  }

  private static long truncate(TimeField unit, long timestamp, ZoneId zone) {
    long local = Timestamps.toLocal(timestamp, zone);
    return unit.isTimeOfDay()
        ? timestamp - (local - unit.truncate(local))
        : Timestamps.toInstant(unit.truncate(local), zone);
  }

  private static Interval truncateInterval(Arguments call) {
    TimeField unit = FieldArguments.getUnit(call);
    if (unit == TimeField.WEEK) {
      throw FieldArguments.createUnsupportedUnit(call);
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
}
