package dev.convoy.optimizer.rewrite;

import dev.convoy.optimizer.cost.ShiftedValue;
import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.TypeCoercion;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a constant or outer limit of the {@link Distance} between an inner value p and an outer
 * value s into bounds of p: {@code abs(p - s) <= c} becomes {@code p >= s - c AND p <= s + c}. Like
 * an index, the resulting range join does not compute the difference of distant rows, and so does
 * not raise its overflow.
 */
final class DistanceBounds {
  /** Seconds up to this are exact as a double with microseconds. */
  private static final BigDecimal MAX_LIMIT = BigDecimal.valueOf(1_000_000_000);

  private static final int MICROSECOND_SCALE = 6;

  private final RewriteContext context;

  DistanceBounds(RewriteContext context) {
    this.context = context;
  }

  PlanNode rewrite(PlanNode node) {
    if (!(node instanceof Join || node instanceof Filter)) {
      return node;
    }
    Set<Column> innerColumns = context.properties.getOutputColumns(node.getInputs().getLast());
    PlanNode bounded =
        NodeExpressions.mapExpressions(
            node,
            expression ->
                DeferredErrors.rewriteUncaught(
                    expression,
                    part ->
                        convertComparison(
                            node instanceof Filter ? moveShiftOutward(part, innerColumns) : part,
                            innerColumns)));
    return NodeExpressions.getExpressions(bounded).equals(NodeExpressions.getExpressions(node))
        ? node
        : bounded;
  }

  /**
   * {@code p + c op s} becomes {@code p op s - c} for times, so that it forms one range with
   * another bound of p.
   */
  private Expression moveShiftOutward(Expression expression, Set<Column> innerColumns) {
    if (!(Correlation.findOrientedComparison(expression, innerColumns)
            instanceof Comparison(ComparisonOperator operator, Call shifted, Expression outer))
        || Predicates.isEquality(operator)
        || !RangeCorrelation.isTime(shifted)
        || !Predicates.isPure(shifted)
        || Expressions.getColumns(outer).isEmpty()) {
      return expression;
    }
    ShiftedValue shift = ShiftedValue.decompose(shifted);
    return shift.minShift() == shift.maxShift()
            && shifted.arguments().size() == 2
            && shift.base().equals(shifted.arguments().getFirst())
        ? new Comparison(
            operator,
            shift.base(),
            context.createCall(
                shifted.function().name().equals("+") ? "-" : "+",
                outer,
                shifted.arguments().getLast()))
        : expression;
  }

  private Expression convertComparison(Expression expression, Set<Column> innerColumns) {
    if (expression instanceof Comparison comparison && !(comparison.right() instanceof Constant)) {
      return convertOuterLimit(
              comparison.operator().isLowerBound() ? Predicates.commute(comparison) : comparison,
              innerColumns)
          .orElse(expression);
    }
    if (!(expression
            instanceof
            Comparison(ComparisonOperator operator, Expression value, Constant(_, Number number)))
        || !Double.isFinite(number.doubleValue())) {
      return expression;
    }
    // A quotient of seconds keeps at least 16 digits, more than a limit has.
    if (value instanceof Call quotient
        && quotient.function().name().equals("/")
        && number instanceof BigDecimal count
        && quotient.arguments().getLast() instanceof Constant(_, BigDecimal unit)
        && unit.signum() > 0
        && Stream.ofNullable(Distance.find(quotient.arguments().getFirst()))
            .anyMatch(Distance::isInSeconds)) {
      Expression scaled =
          new Comparison(
              operator,
              quotient.arguments().getFirst(),
              new Constant(SqlType.NUMERIC, count.multiply(unit)));
      Expression bounds = convertComparison(scaled, innerColumns);
      return bounds.equals(scaled) ? expression : bounds;
    }
    Distance distance = findWidenedDistance(value);
    List<Expression> operands = distance == null ? null : distance.divideOperands(innerColumns);
    if (distance != null && operands != null && distance.isRounded()) {
      return operator.isUpperBound()
          ? createRoundedRange(
              operands,
              getInclusiveLimit(distance.difference().type(), operator, number.doubleValue()),
              context)
          : expression;
    }
    BigDecimal limit = new BigDecimal(number.toString()).stripTrailingZeros();
    if (distance == null
        || operands == null
        || limit.abs().compareTo(MAX_LIMIT) > 0
        || limit.scale() > MICROSECOND_SCALE
        // date_part rounds a fraction of a second again when it adds the days.
        || (number instanceof Double seconds && limit.scale() > 0 && Math.abs(seconds) > 86_400)
        || !(operator.isUpperBound() || (operator.isLowerBound() && !distance.isAbsolute()))) {
      return expression;
    }
    Expression forward = createBound(distance, operands, operator, limit);
    Expression backward = createBound(distance, operands, operator.commute(), limit.negate());
    if (distance.isAbsolute()) {
      return new And(List.of(backward, forward));
    }
    return operands.getFirst().equals(distance.getMinuend()) ? forward : backward;
  }

  /** Converts a tolerance that depends on the outer row, such as a percentage of its value. */
  private Optional<Expression> convertOuterLimit(Comparison comparison, Set<Column> innerColumns) {
    Distance distance = findWidenedDistance(comparison.left());
    List<Expression> operands = distance == null ? null : distance.divideOperands(innerColumns);
    Expression limit = comparison.right();
    if (distance == null
        || operands == null
        || !distance.isAbsolute()
        || !comparison.operator().isUpperBound()
        || Predicates.readsAny(limit, innerColumns)
        || !Predicates.isPure(limit)) {
      return Optional.empty();
    }
    if (distance.isRounded()) {
      return Predicates.isInclusive(comparison.operator())
              && limit.type().equals(distance.difference().type())
          ? Optional.of(createRoundedRange(operands, limit, context))
          : Optional.empty();
    }
    if (RangeCorrelation.isTime(operands.getFirst())) {
      return Optional.empty();
    }
    Expression center =
        context.factory.coerce(
            operands.getLast(),
            TypeCoercion.toNumeric(operands.getLast().type()),
            CoercionContext.IMPLICIT);
    return Optional.of(
        new And(
            List.of(
                context.factory.createComparison(
                    comparison.operator().commute(),
                    operands.getFirst(),
                    context.createCall("-", center, limit)),
                context.factory.createComparison(
                    comparison.operator(),
                    operands.getFirst(),
                    context.createCall("+", center, limit)))));
  }

  private static @Nullable Distance findWidenedDistance(Expression value) {
    return Distance.find(
        value instanceof Cast cast
                && !cast.isExplicit()
                && (cast.type().kind() == TypeKind.NUMERIC
                    || cast.operand().type().kind() == TypeKind.REAL)
            ? cast.operand()
            : value);
  }

  /**
   * Returns the greatest value of the floating-point {@code type} that is {@code operator limit}.
   */
  private static Constant getInclusiveLimit(
      SqlType type, ComparisonOperator operator, double limit) {
    double inclusive = Predicates.isInclusive(operator) ? limit : Math.nextDown(limit);
    float rounded = (float) inclusive;
    return new Constant(
        type,
        type.kind() == TypeKind.DOUBLE
            ? inclusive
            : rounded > inclusive ? Math.nextDown(rounded) : rounded);
  }

  /**
   * Returns {@code abs(inner - outer) <= limit} for floating-point {@code operands} as bounds of
   * the inner one. {@code limit} has the type of the difference.
   */
  static Expression createRoundedRange(
      List<Expression> operands, Expression limit, RewriteContext context) {
    return new And(
        List.of(
            context.factory.createComparison(
                ComparisonOperator.GREATER_OR_EQUAL,
                operands.getFirst(),
                context.createCall("distance_start", operands.getLast(), limit)),
            context.factory.createComparison(
                ComparisonOperator.LESS_OR_EQUAL,
                operands.getFirst(),
                context.createCall("distance_end", operands.getLast(), limit))));
  }

  /** Returns {@code inner - outer operator limit} as a bound of the inner operand. */
  private Expression createBound(
      Distance distance, List<Expression> operands, ComparisonOperator operator, BigDecimal limit) {
    Expression inner = operands.getFirst();
    Expression outer = operands.getLast();
    BigDecimal exact = limit.setScale(Math.max(0, limit.scale()));
    Constant amount =
        exact.scale() == 0
            ? Predicates.createBigint(exact.longValueExact())
            : new Constant(TypeCoercion.getNumericType(exact), exact);
    if (RangeCorrelation.isTime(inner)) {
      // The simplifier separates a difference of times.
      return context.factory.createComparison(
          operator,
          context.createCall("-", inner, outer),
          distance.isInSeconds()
              ? new Constant(
                  SqlType.INTERVAL,
                  new Interval(0, 0, limit.movePointRight(MICROSECOND_SCALE).longValueExact()))
              : amount);
    }
    // Only a bigint near its limits overflows here, which ErrorColumns resolves.
    Expression widened =
        outer.type().isInteger()
            ? context.factory.coerce(outer, SqlType.BIGINT, CoercionContext.IMPLICIT)
            : outer;
    return context.factory.createComparison(
        operator, inner, context.createTotalCall("+", widened, amount));
  }
}
