package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.SetFunctionCall;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The set-returning calls of one block. */
final class SetCalls {
  private final BindingContext context;
  private final List<SetFunctionCall> calls = new ArrayList<>();

  SetCalls(BindingContext context) {
    this.context = context;
  }

  boolean isEmpty() {
    return calls.isEmpty();
  }

  Column addCall(String name, List<Expression> arguments, SqlType resultType) {
    for (SetFunctionCall call : calls) {
      if (call.name().equals(name) && call.arguments().equals(arguments)) {
        return call.output();
      }
    }
    calls.add(new SetFunctionCall(context.ids.createColumn(name, resultType), name, arguments));
    return calls.getLast().output();
  }

  List<Expression> getInputs() {
    return calls.stream().flatMap(call -> call.arguments().stream()).toList();
  }

  /**
   * Returns {@code expression}, a conditional {@code construct}, which cannot decide whether a set
   * is expanded.
   */
  Expression rejectCallsIn(String construct, Expression expression) {
    if (isReadBy(List.of(expression))) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "set-returning functions are not allowed in " + construct);
    }
    return expression;
  }

  boolean isReadBy(List<Expression> expressions) {
    return !calls.isEmpty() && readsAny(expressions, calls);
  }

  private boolean readsAny(List<Expression> expressions, List<SetFunctionCall> candidates) {
    Set<Column> columns = context.deferredValues.getBaseColumns(expressions);
    return candidates.stream().anyMatch(call -> columns.contains(call.output()));
  }

  /** Adds one Expand for each level of nesting. {@code ordinality} numbers the rows of the last. */
  void addToPlan(PlanBuilder builder, @Nullable Column ordinality) {
    List<SetFunctionCall> remaining = new ArrayList<>(calls);
    while (!remaining.isEmpty()) {
      List<SetFunctionCall> level =
          remaining.stream().filter(call -> !readsAny(call.arguments(), remaining)).toList();
      remaining.removeAll(level);
      List<SetFunctionCall> prepared =
          level.stream()
              .map(
                  call ->
                      new SetFunctionCall(
                          call.output(), call.name(), builder.prepareExpressions(call.arguments())))
              .toList();
      builder.setPlan(
          new Expand(builder.getPlan(), prepared, remaining.isEmpty() ? ordinality : null));
    }
  }
}
