package dev.convoy.types.function;

import static dev.convoy.types.SqlType.BIGINT;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.INTERVAL;
import static dev.convoy.types.SqlType.NUMERIC;
import static dev.convoy.types.SqlType.TEXT;
import static dev.convoy.types.SqlType.TIMESTAMP;
import static dev.convoy.types.SqlType.TIMESTAMPTZ;
import static java.util.Objects.requireNonNull;

import dev.convoy.types.BoxedValues;
import dev.convoy.types.GrowingReservation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.time.Intervals;
import dev.convoy.types.time.Timestamps;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The set-returning functions. The body of each returns an iterator. */
public final class SetFunctions {
  static final FunctionTable TABLE = new FunctionTable();

  static {
    for (SqlType type : List.of(INTEGER, BIGINT)) {
      TABLE
          .define(
              "generate_series",
              type,
              List.of(type, type, type),
              call -> {
                long step = call.hasValue(2) ? call.getLong(2) : 1;
                return createSeries(
                    call, Long.signum(step), value -> addUnlessOverflow((Long) value, step));
              })
          .requireOnly(2)
          .markFailingUnless(call -> call.getCount() == 2);
    }
    TABLE
        .define(
            "generate_series",
            NUMERIC,
            List.of(NUMERIC, NUMERIC, NUMERIC),
            call -> {
              BigDecimal step = call.hasValue(2) ? call.getDecimal(2) : BigDecimal.ONE;
              return createSeries(call, step.signum(), value -> ((BigDecimal) value).add(step));
            })
        .requireOnly(2)
        .markFailing();
    for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      TABLE
          .define(
              "generate_series",
              type,
              List.of(type, type, INTERVAL),
              call ->
                  createSeries(
                      call,
                      Integer.signum(BoxedValues.compare(call.getInterval(2), Intervals.ZERO)),
                      value ->
                          Timestamps.addInterval(
                              Timestamps.checkTimestamp((Long) value),
                              call.getInterval(2),
                              call.getZoneOf(0))))
          .markFailing();
    }
    CatalogFunctions.registerSetFunctions(TABLE);
    JsonAccessors.registerSetFunctions(TABLE);
    TABLE
        .define(
            "string_to_table",
            TEXT,
            List.of(TEXT, TEXT, TEXT),
            call ->
                Objects.requireNonNullElse(ArrayFunctions.splitText(call), List.of()).iterator())
        .requireOnly(2)
        .acceptNulls();
    TABLE
        .define(
            "regexp_split_to_table",
            TEXT,
            List.of(TEXT, TEXT, TEXT),
            call -> PatternFunctions.splitAtMatches(call).iterator())
        .requireOnly(2)
        .markFailing();
    TABLE
        .define(
            "regexp_matches",
            SqlType.createArray(TEXT),
            List.of(TEXT, TEXT, TEXT),
            call -> PatternFunctions.findGroups(call).iterator())
        .requireOnly(2)
        .markFailing();
    TABLE.defineTemplate(
        "generate_subscripts",
        types ->
            types.isEmpty() || types.getFirst().elementType() == null
                ? null
                : new Overload(
                    INTEGER,
                    List.of(types.getFirst(), INTEGER),
                    call ->
                        LongStream.rangeClosed(
                                1, call.getLong(1) == 1 ? call.getElements(0).size() : 0)
                            .iterator()));
    TABLE.defineTemplate(
        "unnest",
        types -> {
          SqlType element = types.size() == 1 ? types.getFirst().elementType() : null;
          return element == null
              ? null
              : new Overload(element, types, call -> call.getElements(0).iterator());
        });
  }

  private SetFunctions() {}

  public static boolean containsFunction(String name) {
    return TABLE.containsFunction(name);
  }

  /** Chooses an overload; its result type is the type of one value. Raises 42883 or 42725. */
  public static FunctionSignature resolve(String name, List<SqlType> argumentTypes) {
    return TABLE.findOverload(name, argumentTypes).createSignature(name, argumentTypes, List.of());
  }

  /**
   * Returns a function from boxed arguments of the resolved types to boxed values. For a strict
   * function, a NULL argument gives no value.
   */
  public static Function<List<@Nullable Object>, Iterator<?>> createGenerator(
      String name, List<SqlType> argumentTypes, EvaluationContext context) {
    Overload overload = TABLE.findOverload(name, argumentTypes);
    FunctionSignature signature = overload.createSignature(name, argumentTypes, List.of());
    // The iterator of a row replaces that of the previous one.
    GrowingReservation reservation = new GrowingReservation();
    return values ->
        signature.isStrict() && values.stream().anyMatch(Objects::isNull)
            ? Collections.emptyIterator()
            : (Iterator<?>)
                requireNonNull(overload.applyBody(signature, values, context, reservation));
  }

  private static Iterator<Object> createSeries(
      Arguments call, int direction, Function<Object, @Nullable Object> advance) {
    if (direction == 0) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
    }
    Object end = call.getValue(1);
    return Stream.iterate(
            call.getValue(0),
            value -> value != null && direction * BoxedValues.compare(value, end) <= 0,
            advance::apply)
        .iterator();
  }

  private static @Nullable Long addUnlessOverflow(long value, long step) {
    return (value + step > value) == (step > 0) ? value + step : null;
  }
}
