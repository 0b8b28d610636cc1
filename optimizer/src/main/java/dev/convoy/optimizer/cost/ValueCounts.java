package dev.convoy.optimizer.cost;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.Interval;
import dev.convoy.types.TypeKind;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Bounds the distinct values of the expressions that map many values to one, such as a timestamp to
 * its day.
 */
final class ValueCounts {
  private static final Map<String, Double> UNIT_DAYS =
      Map.of(
          "hour", 1.0 / 24, "day", 1.0, "week", 7.0, "month", 30.0, "quarter", 91.0, "year", 365.0);
  private static final Map<String, Double> FIELD_VALUE_COUNTS =
      Map.of(
          "hour", 24.0, "dow", 7.0, "isodow", 7.0, "day", 31.0, "doy", 366.0, "week", 53.0, "month",
          12.0, "quarter", 4.0);

  private ValueCounts() {}

  /**
   * Returns about how many values {@code expression} has over {@code input} at most; infinity if
   * nothing is known.
   */
  static double estimateMaxCount(Expression expression, RelationEstimate input) {
    double count =
        switch (expression) {
          case Constant _ -> 1;
          case Column column -> input.getColumn(column).distinctCount();
          case Cast cast when cast.type().kind() == TypeKind.DATE ->
              countIntervals(cast.operand(), "day", input);
          case Cast cast -> estimateMaxCount(cast.operand(), input);
          case Coalesce coalesce ->
              coalesce.operands().stream()
                  .mapToDouble(operand -> estimateMaxCount(operand, input))
                  .sum();
          case Case branches -> sumBranches(branches.operands(), input);
          case Call call -> estimateCall(call.function().name(), call.arguments(), input);
          default -> Double.POSITIVE_INFINITY;
        };
    return Double.isNaN(count) ? Double.POSITIVE_INFINITY : Math.max(1, count);
  }

  private static double sumBranches(List<Expression> operands, RelationEstimate input) {
    double count = estimateMaxCount(operands.getLast(), input);
    for (int index = 1; index < operands.size(); index += 2) {
      count += estimateMaxCount(operands.get(index), input);
    }
    return count;
  }

  private static double estimateCall(
      String name, List<Expression> arguments, RelationEstimate input) {
    if (arguments.size() >= 2 && arguments.getFirst() instanceof Constant(_, String unit)) {
      String field = unit.toLowerCase(Locale.ROOT);
      return switch (name) {
        case "date_trunc" -> countIntervals(arguments.get(1), field, input);
        case "extract", "date_part" ->
            FIELD_VALUE_COUNTS.getOrDefault(field, countIntervals(arguments.get(1), field, input));
        default -> Double.NaN;
      };
    }
    if (arguments.size() >= 2 && arguments.get(1) instanceof Constant(_, Long divisor)) {
      double quotientCount =
          1
              + getSpan(arguments.getFirst(), input)
                  * Math.pow(10, arguments.getFirst().type().scale())
                  / Math.abs((double) divisor);
      return switch (name) {
        case "%" -> Math.abs((double) divisor);
        case "/", "position_bucket" -> quotientCount;
        default -> Double.NaN;
      };
    }
    return Double.NaN;
  }

  private static double countIntervals(Expression time, String unit, RelationEstimate input) {
    Expression source = time instanceof Cast cast ? cast.operand() : time;
    double dayCount =
        getSpan(source, input)
            / (source.type().kind() == TypeKind.DATE
                ? 1.0
                : (double) Interval.MICROSECONDS_PER_DAY);
    return 1 + dayCount / UNIT_DAYS.getOrDefault(unit, Double.NaN);
  }

  private static double getSpan(Expression value, RelationEstimate input) {
    return value instanceof Column column ? input.getColumn(column).getSpan() : Double.NaN;
  }
}
