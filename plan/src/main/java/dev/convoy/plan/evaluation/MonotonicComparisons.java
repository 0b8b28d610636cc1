package dev.convoy.plan.evaluation;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.types.BoxedValues;
import dev.convoy.types.Cancellation;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.Casts;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.time.TimeField;
import dev.convoy.types.time.Timestamps;
import dev.convoy.types.time.ZoneHistory;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites {@code f(x) op constant} to a range of {@code x}, which scans can prune by, for a
 * non-decreasing {@code f} of a date or timestamp: {@code t::date = d} becomes {@code t >= d AND t
 * < d + 1}. The bounds are found by binary search, so {@code f} needs no inverse.
 *
 * <p>A conversion to or from local time decreases where the zone's offset changes, but never for
 * arguments that are {@link #MAX_DISORDER} apart. It is rewritten if the comparison is monotonic at
 * the changes near the bounds.
 */
final class MonotonicComparisons {
  private static final int MAX_LIST_SIZE = 64;
  private static final long MAX_DISORDER = 3 * Timestamps.MICROSECONDS_PER_DAY;

  /** The search stays this far from the ends of the range, where adding an offset fails. */
  private static final long RANGE_MARGIN = 365_000 * Timestamps.MICROSECONDS_PER_DAY;

  private MonotonicComparisons() {}

  /** Rewrites a short list to a disjunction of ranges. */
  static Expression unwrap(InList list, Set<Column> keptColumns, EvaluationContext context) {
    if (list.operand() instanceof Column
        || list.values().size() < 2
        || list.values().size() > MAX_LIST_SIZE) {
      return list;
    }
    List<Expression> ranges = new ArrayList<>();
    for (Constant value : list.values()) {
      Comparison equality = new Comparison(ComparisonOperator.EQUAL, list.operand(), value);
      ranges.add(unwrap(equality, keptColumns, context));
      if (ranges.getLast().equals(equality)) {
        return list;
      }
    }
    return new Or(List.copyOf(ranges));
  }

  static Expression unwrap(
      Comparison comparison, Set<Column> keptColumns, EvaluationContext context) {
    if (comparison
            instanceof
            Comparison(ComparisonOperator operator, Constant constant, Expression operand)
        && !(operand instanceof Constant)) {
      Comparison commuted = new Comparison(operator.commute(), operand, constant);
      Expression unwrapped = unwrap(commuted, keptColumns, context);
      return unwrapped.equals(commuted) ? comparison : unwrapped;
    }
    Expression function = comparison.left();
    if (function instanceof Column
        || !(comparison.right() instanceof Constant(SqlType _, Object target))
        || target == null
        || comparison.operator().isNullSafe()) {
      return comparison;
    }
    Column column = findArgument(function, context);
    if (column == null || keptColumns.contains(column) || canFailForFiniteValue(function)) {
      return comparison;
    }
    try {
      return searchRange(comparison, column, target, context);
    } catch (SqlException outOfRange) {
      // The offsets add up to more than RANGE_MARGIN.
      Cancellation.checkCancellation();
      return comparison;
    }
  }

  /** The year of an infinite time fails, but a range gives PostgreSQL's result for it. */
  private static boolean canFailForFiniteValue(Expression function) {
    return switch (function) {
      case Call call when call.function().name().equals("extract") ->
          ExpressionFailures.canFail(call.arguments().getLast());
      case Cast cast when Casts.isIdentity(cast.operand().type(), cast.type()) ->
          canFailForFiniteValue(cast.operand());
      default -> ExpressionFailures.canFail(function);
    };
  }

  private static Expression searchRange(
      Comparison comparison, Column column, Object target, EvaluationContext context) {
    CompiledExpression compiled =
        ExpressionCompiler.compile(comparison.left(), List.of(column), context);
    LongVector argument = new LongVector(column.type());
    argument.appendLong(0);
    Batch batch = new Batch(1, argument);
    LongUnaryOperator compareAt =
        value -> {
          argument.getValues()[0] = value;
          return BoxedValues.compare(compiled.evaluate(batch).getValue(0), target);
        };
    long unit = column.type().kind() == TypeKind.DATE ? Timestamps.MICROSECONDS_PER_DAY : 1;
    long minimum = (Timestamps.MIN_TIMESTAMP + RANGE_MARGIN) / unit;
    long maximum = (Timestamps.MAX_TIMESTAMP - RANGE_MARGIN) / unit;
    if (compareAt.applyAsLong(minimum) >= 0 || compareAt.applyAsLong(maximum) <= 0) {
      return comparison;
    }
    LongPredicate isAtLeastTarget = value -> compareAt.applyAsLong(value) >= 0;
    LongPredicate isAboveTarget = value -> compareAt.applyAsLong(value) > 0;
    long first = findFirst(minimum, maximum, isAtLeastTarget);
    long end = findFirst(minimum, maximum, isAboveTarget);
    if (unit == 1
        && !(isOnlyBound(first, isAtLeastTarget, context.getZone())
            && isOnlyBound(end, isAboveTarget, context.getZone()))) {
      return comparison;
    }
    Expression range =
        createRange(
            comparison.operator(),
            column,
            new Constant(column.type(), first),
            new Constant(column.type(), end));
    ComparisonOperator operator = comparison.operator();
    boolean isDate = column.type().kind() == TypeKind.DATE;
    boolean isUnequal = operator == ComparisonOperator.NOT_EQUAL;
    boolean includesFirst =
        isUnequal
            || operator == ComparisonOperator.LESS
            || operator == ComparisonOperator.LESS_OR_EQUAL;
    boolean includesLast =
        isUnequal
            || operator == ComparisonOperator.GREATER
            || operator == ComparisonOperator.GREATER_OR_EQUAL;
    return (includesFirst
                && overflowsAt(compareAt, isDate ? Timestamps.MIN_DATE : Timestamps.MIN_TIMESTAMP))
            || (includesLast
                && overflowsAt(compareAt, isDate ? Timestamps.MAX_DATE : Timestamps.MAX_TIMESTAMP))
        ? new And(List.of(range, createOverflowCheck(comparison.left(), column, minimum, maximum)))
        : range;
  }

  private static boolean overflowsAt(LongUnaryOperator function, long argument) {
    try {
      var _ = function.applyAsLong(argument);
      return false;
    } catch (SqlException _) {
      Cancellation.checkCancellation();
      return true;
    }
  }

  /**
   * Returns a predicate that is true unless {@code function} overflows. It evaluates the function
   * only outside the given bounds of {@code column}, so a scan omits it for a segment within them.
   */
  private static Expression createOverflowCheck(
      Expression function, Column column, long minimum, long maximum) {
    return new Or(
        List.of(
            createRange(
                ComparisonOperator.EQUAL,
                column,
                new Constant(column.type(), minimum),
                new Constant(column.type(), maximum)),
            new IsNull(column),
            new Not(new IsNull(function))));
  }

  /**
   * Returns whether {@code predicate} keeps its value across the changes of offset near the
   * timestamp {@code bound}.
   */
  private static boolean isOnlyBound(long bound, LongPredicate predicate, ZoneId zone) {
    long second = Timestamps.MICROSECONDS_PER_SECOND;
    for (long change = ZoneHistory.findNextTransition(zone, (bound - MAX_DISORDER) / second);
        change <= (bound + MAX_DISORDER) / second;
        change = ZoneHistory.findNextTransition(zone, change)) {
      // The change as an instant, and as the local times before and after it.
      for (int offset :
          List.of(
              0, ZoneHistory.getOffset(zone, change - 1), ZoneHistory.getOffset(zone, change))) {
        long point = (change + offset) * second;
        if (predicate.test(point - 1) != (point > bound)
            || predicate.test(point) != (point >= bound)) {
          return false;
        }
      }
    }
    return true;
  }

  /** The function equals the constant for the arguments in {@code [first, end)}. */
  private static Expression createRange(
      ComparisonOperator operator, Column column, Constant first, Constant end) {
    return switch (operator) {
      case LESS -> new Comparison(ComparisonOperator.LESS, column, first);
      case LESS_OR_EQUAL -> new Comparison(ComparisonOperator.LESS, column, end);
      case GREATER -> new Comparison(ComparisonOperator.GREATER_OR_EQUAL, column, end);
      case GREATER_OR_EQUAL -> new Comparison(ComparisonOperator.GREATER_OR_EQUAL, column, first);
      case NOT_EQUAL -> new Not(createRange(ComparisonOperator.EQUAL, column, first, end));
      case EQUAL, NOT_DISTINCT, IDENTICAL ->
          (Long) requireNonNull(end.value()) - (Long) requireNonNull(first.value()) == 1
              ? new Comparison(ComparisonOperator.EQUAL, column, first)
              : new And(
                  List.of(
                      new Comparison(ComparisonOperator.GREATER_OR_EQUAL, column, first),
                      new Comparison(ComparisonOperator.LESS, column, end)));
    };
  }

  /**
   * Returns the first value in {@code (low, high]} that satisfies {@code predicate}, which holds
   * for {@code high}.
   */
  private static long findFirst(long low, long high, LongPredicate predicate) {
    long failing = low;
    long passing = high;
    while (failing + 1 < passing) {
      long middle = failing + ((passing - failing) >>> 1);
      if (predicate.test(middle)) {
        passing = middle;
      } else {
        failing = middle;
      }
    }
    return passing;
  }

  /**
   * Returns the date or timestamp column of which {@code expression} is a non-decreasing function,
   * if any.
   */
  private static @Nullable Column findArgument(Expression expression, EvaluationContext context) {
    if (!(context.getZone() instanceof ZoneOffset) && !decreasesOnlyAtOffsetChanges(expression)) {
      return null;
    }
    return switch (expression) {
      case Column column when isDateOrTimestamp(column.type()) -> column;
      case Cast cast
          when isDateOrTimestamp(cast.operand().type())
              ? isDateOrTimestamp(cast.type())
              : Casts.isIdentity(cast.operand().type(), cast.type()) ->
          findArgument(cast.operand(), context);
      case Call call when isMonotonic(call) ->
          findArgument(
              call.arguments().getFirst() instanceof Constant
                  ? call.arguments().getLast()
                  : call.arguments().getFirst(),
              context);
      default -> null;
    };
  }

  /** Arithmetic in local time, or a conversion of a computed value, may decrease elsewhere too. */
  private static boolean decreasesOnlyAtOffsetChanges(Expression expression) {
    boolean dependsOnZone =
        Stream.concat(Stream.of(expression), expression.getOperands().stream())
            .anyMatch(part -> part.type().kind() == TypeKind.TIMESTAMPTZ);
    return !dependsOnZone
        || switch (expression) {
          case Cast cast ->
              cast.operand() instanceof Column || cast.operand().type().kind() == TypeKind.DATE;
          case Call call -> call.arguments().getLast() instanceof Column;
          default -> true;
        };
  }

  private static boolean isMonotonic(Call call) {
    List<@Nullable Object> constants = ConstantEvaluator.getConstants(call.arguments());
    return switch (call.function().name()) {
      case "date" -> true;
      case "date_trunc" -> constants.size() == 2 && constants.getFirst() != null;
      case "extract", "date_part" ->
          constants.getFirst() instanceof String field
              && TimeField.findField(field) == TimeField.YEAR;
      case "+", "-" ->
          isDateOrTimestamp(call.type())
              && (constants.getLast() instanceof Interval interval
                  ? interval.months() == 0
                  : constants.getLast() != null && call.arguments().getLast().type().isInteger());
      default -> false;
    };
  }

  private static boolean isDateOrTimestamp(SqlType type) {
    return type.kind() == TypeKind.DATE
        || type.kind() == TypeKind.TIMESTAMP
        || type.kind() == TypeKind.TIMESTAMPTZ;
  }
}
