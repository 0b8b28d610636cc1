package dev.convoy.optimizer.cost;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Parameter;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;

/**
 * Bounds the distinct values of the expressions that map many values to one, such as a timestamp to
 * its day.
 */
final class ValueCounts {
  private static final double MICROSECONDS_PER_SECOND = 1e6;
  private static final double TEXT_LENGTH_COUNT = 8;
  private static final Map<String, Double> UNIT_DAYS =
      Map.of(
          "second",
          1.0 / 86_400,
          "minute",
          1.0 / 1440,
          "hour",
          1.0 / 24,
          "day",
          1.0,
          "week",
          7.0,
          "month",
          30.0,
          "quarter",
          91.0,
          "year",
          365.0,
          "isoyear",
          365.0);
  private static final Map<String, Double> FIELD_VALUE_COUNTS =
      Map.of(
          "minute", 60.0, "hour", 24.0, "dow", 7.0, "isodow", 7.0, "day", 31.0, "doy", 366.0,
          "week", 53.0, "month", 12.0, "quarter", 4.0);

  /** The patterns of {@code to_char} that print each field, the finest field first. */
  private static final List<Map.Entry<String, Pattern>> TEMPLATE_FIELDS =
      List.of(
          Map.entry("microseconds", Pattern.compile("MS|US|FF")),
          Map.entry("second", Pattern.compile("SS")),
          Map.entry("minute", Pattern.compile("MI")),
          Map.entry("hour", Pattern.compile("HH")),
          Map.entry("day", Pattern.compile("D|J")),
          Map.entry("week", Pattern.compile("W")),
          Map.entry("month", Pattern.compile("MM|MON")),
          Map.entry("quarter", Pattern.compile("Q")),
          Map.entry("year", Pattern.compile("YY")));

  private ValueCounts() {}

  /**
   * Returns about how many values {@code expression} has over {@code input} at most; infinity if
   * nothing is known.
   */
  static double estimateMaxCount(Expression expression, RelationEstimate input) {
    double count =
        switch (expression) {
          case Constant _, Parameter _ -> 1;
          case Column column -> input.getColumn(column).distinctCount();
          case Coalesce coalesce ->
              coalesce.operands().stream()
                  .mapToDouble(operand -> estimateMaxCount(operand, input))
                  .sum();
          case Case branches -> sumBranches(branches.operands(), input);
          case Cast _, Call _ -> estimateFunction(expression, input);
          default -> Double.POSITIVE_INFINITY;
        };
    return Math.max(1, count);
  }

  private static double sumBranches(List<Expression> operands, RelationEstimate input) {
    double count = estimateMaxCount(operands.getLast(), input);
    for (int index = 1; index < operands.size(); index += 2) {
      count += estimateMaxCount(operands.get(index), input);
    }
    return count;
  }

  /**
   * A function has no more values than its operands have combinations, and a whole number no more
   * than its span holds.
   */
  private static double estimateFunction(Expression function, RelationEstimate input) {
    double combinationCount =
        function.getOperands().stream()
            .mapToDouble(operand -> estimateMaxCount(operand, input))
            .reduce(1, (product, count) -> product * count);
    boolean isWhole = function.type().isInteger() || function.type().kind() == TypeKind.DATE;
    return DoubleStream.of(
            combinationCount,
            isWhole ? 1 + getSpan(function, input) : Double.NaN,
            function instanceof Call call && !call.arguments().isEmpty()
                ? estimateCall(call.function().name(), call.arguments(), input)
                : Double.NaN)
        .filter(count -> !Double.isNaN(count))
        .min()
        .orElse(input.rowCount());
  }

  private static double estimateCall(
      String name, List<Expression> arguments, RelationEstimate input) {
    Expression first = arguments.getFirst();
    Expression second = arguments.get(Math.min(1, arguments.size() - 1));
    String field = first instanceof Constant(_, String text) ? text.toLowerCase(Locale.ROOT) : "";
    return switch (name) {
      case "date_trunc" -> countIntervals(second, field, input);
      case "extract", "date_part" -> countFieldValues(second, field, input);
      case "date_bin" -> 1 + getSpan(second, input) / getMagnitude(first);
      case "to_char" ->
          second instanceof Constant(_, String template)
              ? countTexts(first, template, input)
              : Double.NaN;
      case "floor", "ceil", "ceiling", "round", "trunc" ->
          1
              + getSpan(first, input)
                  * (second instanceof Constant(_, Long digitCount)
                      ? Math.pow(10, (double) digitCount)
                      : 1);
      case "width_bucket" -> 2 + getMagnitude(arguments.getLast());
      case "%", "mod" -> getMagnitude(second);
      case "position_bucket" ->
          1
              + getSpan(first, input)
                  * ShiftedValue.getStoredUnits(first.type())
                  / getMagnitude(second);
      case "length" -> TEXT_LENGTH_COUNT;
      default -> Double.NaN;
    };
  }

  private static double countTexts(Expression time, String template, RelationEstimate input) {
    List<String> fields =
        TEMPLATE_FIELDS.stream()
            .filter(entry -> entry.getValue().matcher(template.toUpperCase(Locale.ROOT)).find())
            .map(Map.Entry::getKey)
            .toList();
    return fields.isEmpty()
        ? Double.NaN
        : Math.min(
            countIntervals(time, fields.getFirst(), input),
            fields.stream()
                .mapToDouble(field -> countFieldValues(time, field, input))
                .reduce(1, (product, count) -> product * count));
  }

  private static double countFieldValues(Expression time, String field, RelationEstimate input) {
    double intervalCount = countIntervals(time, field, input);
    double valueCount = FIELD_VALUE_COUNTS.getOrDefault(field, Double.POSITIVE_INFINITY);
    return intervalCount < valueCount ? intervalCount : valueCount;
  }

  private static double countIntervals(Expression time, String unit, RelationEstimate input) {
    return 1
        + getSpan(time, input)
            / getUnitsPerDay(time.type())
            / UNIT_DAYS.getOrDefault(unit, Double.NaN);
  }

  /**
   * Returns the distance between the least and the greatest {@link Histogram} position of {@code
   * value}; not finite if it is unknown.
   */
  private static double getSpan(Expression value, RelationEstimate input) {
    return switch (value) {
      case Constant _, Parameter _ -> 0;
      case Column column -> input.getColumn(column).getSpan();
      case Cast cast -> getConvertedSpan(cast.operand(), cast.type(), input);
      case Call call when !call.arguments().isEmpty() -> getCallSpan(call, input);
      default -> Double.NaN;
    };
  }

  private static double getCallSpan(Call call, RelationEstimate input) {
    Expression first = call.arguments().getFirst();
    Expression second = call.arguments().get(Math.min(1, call.arguments().size() - 1));
    return switch (call.function().name()) {
      case "floor", "ceil", "ceiling", "round", "trunc", "date" ->
          getConvertedSpan(first, call.type(), input);
      case "date_trunc", "date_bin", "timezone" -> getSpan(second, input);
      case "+", "-" ->
          call.arguments().stream()
              .mapToDouble(argument -> getConvertedSpan(argument, call.type(), input))
              .sum();
      case "*" ->
          first instanceof Constant
              ? getMagnitude(first) * getSpan(second, input)
              : getSpan(first, input) * getMagnitude(second);
      case "/" -> getSpan(first, input) / getMagnitude(second);
      case "extract", "date_part" ->
          first instanceof Constant(_, String field) && field.equalsIgnoreCase("epoch")
              ? getConvertedSpan(second, SqlType.TIMESTAMP, input) / MICROSECONDS_PER_SECOND
              : Double.NaN;
      default -> Double.NaN;
    };
  }

  private static double getConvertedSpan(Expression value, SqlType target, RelationEstimate input) {
    return getSpan(value, input) * getConversionFactor(value.type(), target);
  }

  /** Returns the factor by which a cast multiplies a position. */
  static double getConversionFactor(SqlType source, SqlType target) {
    double factor = getUnitsPerDay(target) / getUnitsPerDay(source);
    return Double.isNaN(factor) ? 1 : factor;
  }

  private static double getUnitsPerDay(SqlType type) {
    return switch (type.kind()) {
      case DATE -> 1;
      case TIMESTAMP, TIMESTAMPTZ -> (double) Interval.MICROSECONDS_PER_DAY;
      default -> Double.NaN;
    };
  }

  /**
   * Returns the absolute value of a constant number, or the microseconds of a constant interval;
   * else NaN.
   */
  private static double getMagnitude(Expression value) {
    return switch (value) {
      case Constant(_, Number number) -> Math.abs(number.doubleValue());
      case Constant(_, Interval interval) ->
          (double) interval.getSpanDays() * Interval.MICROSECONDS_PER_DAY
              + interval.getSpanMicroseconds();
      default -> Double.NaN;
    };
  }
}
