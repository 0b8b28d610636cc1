package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.WindowCall;
import dev.convoy.plan.node.WindowFrame;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Repeats the checks that a window makes on its operands in a projection below it, where {@link
 * ErrorColumns} turns their errors into values. It adds only the checks of observed errors.
 */
record WindowChecks(Projection rows, Set<SqlState> observedStates) {
  static PlanNode rewrite(PlanNode node, Set<SqlState> observedStates, RewriteContext context) {
    if (!(node instanceof Window window)) {
      return node;
    }
    WindowChecks checks =
        new WindowChecks(context.createProjection(window.input()), observedStates);
    List<WindowCall> calls = window.calls().stream().map(checks::checkCall).toList();
    return calls.equals(window.calls())
        ? node
        : Plans.selectColumns(
            new Window(checks.rows.build(), window.partitionKeys(), window.order(), calls),
            window.getOutputColumns());
  }

  private WindowCall checkCall(WindowCall call) {
    List<Column> arguments = new ArrayList<>(call.arguments());
    if (call.name().equals("ntile") || call.name().equals("nth_value")) {
      Column count = arguments.removeLast();
      Expression checked =
          addCheck(
              count,
              compareWithZero(ComparisonOperator.LESS_OR_EQUAL, count),
              call.name().equals("ntile")
                  ? SqlState.INVALID_ARGUMENT_FOR_NTILE
                  : SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE,
              "argument of " + call.name() + " must be greater than zero");
      arguments.add(rows.addColumn(count.name(), checked));
    }
    WindowFrame frame = call.frame();
    return new WindowCall(
        call.output(),
        call.name(),
        List.copyOf(arguments),
        call.filter(),
        frame.unit() == WindowFrame.Unit.RANGE
            ? frame
            : new WindowFrame(
                frame.unit(),
                checkOffset(frame.start(), "starting"),
                checkOffset(frame.end(), "ending"),
                frame.exclusion()));
  }

  private WindowFrame.Bound checkOffset(WindowFrame.Bound bound, String boundName) {
    Column offset = bound.value();
    if (offset == null) {
      return bound;
    }
    String description = "frame " + boundName + " offset must not be ";
    Expression checked =
        addCheck(
            addCheck(
                offset, new IsNull(offset), SqlState.NULL_VALUE_NOT_ALLOWED, description + "null"),
            compareWithZero(ComparisonOperator.LESS, offset),
            SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
            description + "negative");
    return new WindowFrame.Bound(bound.kind(), rows.addColumn(offset.name(), checked));
  }

  private Expression addCheck(
      Expression value, Expression isInvalid, SqlState state, String message) {
    return observedStates.contains(state)
        ? DeferredErrors.createChecked(DeferredErrors.createError(isInvalid, state, message), value)
        : value;
  }

  private static Expression compareWithZero(ComparisonOperator operator, Column value) {
    return new Comparison(operator, value, new Constant(value.type(), 0L));
  }
}
