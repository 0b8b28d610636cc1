package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.AggregateCall;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides whether {@code value operator outer} holds for some row from the minimum and maximum of
 * {@code value}.
 *
 * @param hasMatch true if it does; NULL if {@code outer} is NULL or there is no non-NULL value
 */
record ExtremeSummary(List<AggregateCall> calls, Expression hasMatch) {
  static ExtremeSummary create(
      ComparisonOperator operator, Column value, Expression outer, RewriteContext context) {
    List<AggregateCall> calls = new ArrayList<>();
    if (!operator.isLowerBound()) {
      calls.add(context.createAggregate("min", value));
    }
    if (!operator.isUpperBound()) {
      calls.add(context.createAggregate("max", value));
    }
    List<Expression> tests =
        calls.stream()
            .<Expression>map(call -> new Comparison(operator, call.output(), outer))
            .toList();
    return new ExtremeSummary(
        List.copyOf(calls), tests.size() == 1 ? tests.getFirst() : new Or(tests));
  }
}
