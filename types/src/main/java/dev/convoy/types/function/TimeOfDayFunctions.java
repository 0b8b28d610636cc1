package dev.convoy.types.function;

import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.DATE;
import static dev.convoy.types.SqlType.DOUBLE;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.INTERVAL;
import static dev.convoy.types.SqlType.TIME;
import static dev.convoy.types.SqlType.TIMESTAMP;

import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.Timestamps;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The functions and operators of time. Its arithmetic wraps around at midnight, so it is not
 * monotonic.
 */
final class TimeOfDayFunctions {
  private TimeOfDayFunctions() {}

  static void register(FunctionTable table) {
    table
        .define(
            "+ time_pl_interval",
            TIME,
            List.of(TIME, INTERVAL),
            call -> shiftTime(call.getLong(0), call.getInterval(1), 1))
        .withCanonicalName("time_pl_interval");
    table
        .define(
            "+ interval_pl_time",
            TIME,
            List.of(INTERVAL, TIME),
            call -> shiftTime(call.getLong(1), call.getInterval(0), 1))
        .withCanonicalName("interval_pl_time");
    table
        .define(
            "- time_mi_interval",
            TIME,
            List.of(TIME, INTERVAL),
            call -> shiftTime(call.getLong(0), call.getInterval(1), -1))
        .withCanonicalName("time_mi_interval");
    table
        .define(
            "- time_mi_time",
            INTERVAL,
            List.of(TIME, TIME),
            call -> new Interval(0, 0, call.getLong(0) - call.getLong(1)))
        .withCanonicalName("time_mi_time");
    table
        .define(
            "+ datetime_pl",
            TIMESTAMP,
            List.of(DATE, TIME),
            call -> createTimestamp(call.getLong(0), call.getLong(1)))
        .withCanonicalName("datetime_pl")
        .markFailing();
    table
        .define(
            "+ timedate_pl",
            TIMESTAMP,
            List.of(TIME, DATE),
            call -> createTimestamp(call.getLong(1), call.getLong(0)))
        .withCanonicalName("timedate_pl")
        .markFailing();
    table
        .define(
            "make_time",
            TIME,
            List.of(INTEGER, INTEGER, DOUBLE),
            call ->
                Timestamps.createTime(
                    call.getLong(0),
                    call.getLong(1),
                    call.getDouble(2) <= 60 ? (long) Math.rint(call.getDouble(2) * 1e6) : -1))
        .markFailing();
    for (SqlType firstEnd : List.of(TIME, INTERVAL)) {
      for (SqlType secondEnd : List.of(TIME, INTERVAL)) {
        table
            .define(
                "overlaps",
                BOOLEAN,
                List.of(TIME, firstEnd, TIME, secondEnd),
                call ->
                    DateTimeOperators.testOverlap(
                        (Long) call.getValue(0),
                        computeEnd(call, 0),
                        (Long) call.getValue(2),
                        computeEnd(call, 2)))
            .acceptNulls();
      }
    }
  }

  private static long shiftTime(long time, Interval interval, int sign) {
    return Timestamps.getTime(time + sign * Timestamps.getTime(interval.microseconds()));
  }

  private static long createTimestamp(long date, long time) {
    long midnight = Timestamps.fromDate(date);
    return Timestamps.isInfinite(midnight) ? midnight : Timestamps.checkTimestamp(midnight + time);
  }

  private static @Nullable Long computeEnd(Arguments call, int startIndex) {
    if (call.getValue(startIndex + 1) instanceof Interval length) {
      return call.hasValue(startIndex) ? shiftTime(call.getLong(startIndex), length, 1) : null;
    }
    return (Long) call.getValue(startIndex + 1);
  }
}
