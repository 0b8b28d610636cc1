package dev.convoy.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.evaluation.ConstantEvaluator;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Not;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.EvaluationContext;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * Turns {@code f(x) operator constant} into a range of x, which prunes blocks and propagates across
 * equalities. It covers casts between date and timestamp, and {@code date_trunc} and {@code
 * extract(year)} of those types.
 */
final class ComparisonUnwrapper {
  private static final long DAY = Interval.MICROSECONDS_PER_DAY;

  /** Constants beyond about 8,000 years from 1970, including infinity, are left alone. */
  private static final long MAX_DAY_COUNT = 3_000_000;

  private static final Map<String, Interval> TRUNCATION_STEPS =
      Map.of(
          "year",
          new Interval(12, 0, 0),
          "quarter",
          new Interval(3, 0, 0),
          "month",
          new Interval(1, 0, 0),
          "week",
          new Interval(0, 7, 0),
          "day",
          new Interval(0, 1, 0),
          "hour",
          new Interval(0, 0, DAY / 24),
          "minute",
          new Interval(0, 0, DAY / 1440));

  private final EvaluationContext evaluation;

  ComparisonUnwrapper(EvaluationContext evaluation) {
    this.evaluation = evaluation;
  }

  Optional<Expression> unwrap(ComparisonOperator operator, Expression left, Constant right) {
    if (operator.isNullSafe()) {
      return Optional.empty();
    }
    if (left instanceof Call call
        && call.arguments().size() == 2
        && call.arguments().getFirst() instanceof Constant(_, String unit)) {
      return switch (call.function().name()) {
        case "date_trunc" -> unwrapTruncation(operator, call, unit.toLowerCase(Locale.ROOT), right);
        case "extract", "date_part" ->
            unit.equalsIgnoreCase("year")
                ? unwrapYear(operator, call.arguments().getLast(), right)
                : Optional.empty();
        default -> Optional.empty();
      };
    }
    if (!(left instanceof Cast(Expression operand, SqlType type, _))
        || !(right.value() instanceof Long value)) {
      return Optional.empty();
    }
    TypeKind source = operand.type().kind();
    if (source == TypeKind.TIMESTAMP && type.kind() == TypeKind.DATE && isOrdinaryDay(value)) {
      return createRange(operator, operand, value * DAY, (value + 1) * DAY);
    }
    if (source == TypeKind.DATE
        && type.kind() == TypeKind.TIMESTAMP
        && isOrdinaryDay(value / DAY)) {
      return value % DAY == 0
          ? Optional.of(
              new Comparison(operator, operand, new Constant(operand.type(), value / DAY)))
          : createRange(operator, operand, Math.ceilDiv(value, DAY), Math.ceilDiv(value, DAY));
    }
    return Optional.empty();
  }

  private Optional<Expression> unwrapTruncation(
      ComparisonOperator operator, Call call, String unit, Constant right) {
    Interval step = TRUNCATION_STEPS.get(unit);
    if (step == null
        || call.type().kind() != TypeKind.TIMESTAMP
        || !(right.value() instanceof Long value)
        || !isOrdinaryDay(value / DAY)) {
      return Optional.empty();
    }
    long floor =
        (Long)
            requireNonNull(
                ConstantEvaluator.evaluate(
                    call.withOperands(List.of(call.arguments().getFirst(), right)), evaluation));
    long nextDay =
        LocalDate.ofEpochDay(Math.floorDiv(floor, DAY))
            .plusMonths(step.months())
            .plusDays(step.days())
            .toEpochDay();
    long next = nextDay * DAY + Math.floorMod(floor, DAY) + step.microseconds();
    return createRange(operator, call.arguments().getLast(), floor == value ? floor : next, next);
  }

  private static Optional<Expression> unwrapYear(
      ComparisonOperator operator, Expression operand, Constant right) {
    TypeKind kind = operand.type().kind();
    if ((kind != TypeKind.DATE && kind != TypeKind.TIMESTAMP)
        || !(right.value() instanceof Number number)) {
      return Optional.empty();
    }
    int year = number.intValue();
    if (year < 1
        || year > 9999
        || new BigDecimal(number.toString()).compareTo(BigDecimal.valueOf(year)) != 0) {
      return Optional.empty();
    }
    long unit = kind == TypeKind.DATE ? 1 : DAY;
    return createRange(
        operator,
        operand,
        LocalDate.of(year, 1, 1).toEpochDay() * unit,
        LocalDate.of(year + 1, 1, 1).toEpochDay() * unit);
  }

  /** Rewrites the comparison, given that f(x) equals the constant exactly for x in [start, end). */
  private static Optional<Expression> createRange(
      ComparisonOperator operator, Expression operand, long start, long end) {
    if (Expressions.isVolatile(operand)) {
      return Optional.empty();
    }
    Expression fromStart =
        new Comparison(
            ComparisonOperator.GREATER_OR_EQUAL, operand, new Constant(operand.type(), start));
    Expression beforeEnd =
        new Comparison(ComparisonOperator.LESS, operand, new Constant(operand.type(), end));
    return switch (operator) {
      case EQUAL -> Optional.of(new And(List.of(fromStart, beforeEnd)));
      case NOT_EQUAL -> Optional.of(new Not(new And(List.of(fromStart, beforeEnd))));
      case LESS -> Optional.of(new Not(fromStart));
      case LESS_OR_EQUAL -> Optional.of(beforeEnd);
      case GREATER -> Optional.of(new Not(beforeEnd));
      case GREATER_OR_EQUAL -> Optional.of(fromStart);
      case NOT_DISTINCT, IDENTICAL -> Optional.empty();
    };
  }

  private static boolean isOrdinaryDay(long day) {
    return day > -MAX_DAY_COUNT && day < MAX_DAY_COUNT;
  }
}
