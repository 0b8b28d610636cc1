package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.TypeCoercion;
import dev.convoy.types.time.EvaluationContext;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Expresses avg, and variance and stddev of exact numbers, by sums and counts, which merge across
 * shards and ranges. The formulas are those of PostgreSQL, so the results agree in every digit.
 */
public final class AggregateDecomposition {
  private static final Set<String> VARIANCE_NAMES =
      Set.of("variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop");

  private final RewriteContext context;

  AggregateDecomposition(RewriteContext context) {
    this.context = context;
  }

  /** Returns {@code aggregate}, or a projection over an aggregate of sums and counts. */
  public static PlanNode decomposeAggregate(
      Aggregate aggregate, IdAllocator ids, EvaluationContext evaluation) {
    return new AggregateDecomposition(new RewriteContext(ids, evaluation)).decompose(aggregate);
  }

  PlanNode decompose(Aggregate aggregate) {
    if (aggregate.aggregates().stream().noneMatch(AggregateDecomposition::isDecomposable)) {
      return aggregate;
    }
    Projection input = context.createProjection(aggregate.input());
    List<AggregateCall> calls =
        new ArrayList<>(
            aggregate.aggregates().stream().filter(call -> !isDecomposable(call)).toList());
    List<Assignment> results = new ArrayList<>();
    for (AggregateCall call : aggregate.aggregates()) {
      if (isDecomposable(call)) {
        results.add(new Assignment(call.output(), createResult(call, input, calls)));
      }
    }
    return Plans.appendColumns(
        Plans.createAggregate(input.build(), aggregate.keys(), List.copyOf(calls)), results);
  }

  public static boolean isDecomposable(AggregateCall call) {
    return call.name().equals("avg")
        || (VARIANCE_NAMES.contains(call.name())
            && call.output().type().kind() == TypeKind.NUMERIC
            && !call.isDistinct());
  }

  private Expression createResult(AggregateCall call, Projection input, List<AggregateCall> calls) {
    Column argument = call.arguments().getFirst();
    if (call.output().type().kind() != TypeKind.NUMERIC) {
      Column value =
          input.addColumn(
              "value",
              context.factory.coerce(argument, call.output().type(), CoercionContext.IMPLICIT));
      Expression sum = addCall("sum", value, call, calls);
      if (sum.type().kind() == TypeKind.DOUBLE) {
        // Unlike a sum, an average starts from positive zero.
        sum = context.createTotalCall("+", sum, new Constant(sum.type(), 0.0));
      }
      return context.createTotalCall("/", sum, addCall("count", value, call, calls));
    }
    Expression sum = toNumeric(addCall("sum", argument, call, calls));
    Column rowCount = addCall("count", argument, call, calls);
    Expression count = toNumeric(rowCount);
    if (call.name().equals("avg")) {
      return context.createTotalCall("/", sum, count);
    }
    Expression value =
        argument.type().isInteger()
            ? context.factory.coerce(
                argument, TypeCoercion.toNumeric(argument.type()), CoercionContext.IMPLICIT)
            : argument;
    Column squares =
        addCall(
            "sum",
            input.addColumn("square", context.createTotalCall("*", value, value)),
            call,
            calls);
    long correction = call.name().endsWith("_pop") ? 0 : 1;
    Expression numerator =
        context.createTotalCall(
            "-",
            context.createTotalCall("*", count, squares),
            context.createTotalCall("*", sum, sum));
    // Later passes may evaluate the division outside the CASE below, so its divisor is never zero.
    Expression denominator =
        Predicates.createGuarded(
            new Comparison(
                ComparisonOperator.GREATER, rowCount, Predicates.createBigint(correction)),
            context.createTotalCall(
                "*",
                count,
                toNumeric(
                    context.createTotalCall("-", rowCount, Predicates.createBigint(correction)))));
    Expression variance = context.createTotalCall("/", numerator, denominator);
    Constant zero = new Constant(SqlType.NUMERIC, BigDecimal.ZERO);
    return new Case(
        List.of(
            new Comparison(
                ComparisonOperator.LESS_OR_EQUAL, rowCount, Predicates.createBigint(correction)),
            Predicates.createNull(SqlType.NUMERIC),
            new Comparison(ComparisonOperator.LESS_OR_EQUAL, numerator, zero),
            zero,
            call.name().startsWith("stddev")
                ? context.createTotalCall("sqrt_keep_scale", variance)
                : variance));
  }

  /**
   * Returns the output of {@code name(argument)} with the modifiers of {@code original}, adding the
   * call if it is new.
   */
  private Column addCall(
      String name, Column argument, AggregateCall original, List<AggregateCall> calls) {
    for (AggregateCall call : calls) {
      if (call.name().equals(name)
          && call.arguments().equals(List.of(argument))
          && call.isDistinct() == original.isDistinct()
          && Objects.equals(call.filter(), original.filter())) {
        return call.output();
      }
    }
    Column output = context.createAggregate(name, argument).output();
    calls.add(
        new AggregateCall(
            output, name, List.of(argument), original.isDistinct(), original.filter(), List.of()));
    return output;
  }

  private Expression toNumeric(Expression value) {
    return context.factory.coerce(value, SqlType.NUMERIC, CoercionContext.IMPLICIT);
  }
}
