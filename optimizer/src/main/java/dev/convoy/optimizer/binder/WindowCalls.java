package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.WindowCall;
import dev.convoy.plan.node.WindowFrame;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The window calls of one block. */
final class WindowCalls {
  /**
   * The rows that a call sees, and their order. Calls with equal specifications share a Window
   * node.
   */
  record Specification(List<Expression> partitionKeys, List<Ordering> order) {}

  /**
   * A call. {@code start} and {@code end} are the values of the bounds of {@code frame}, which has
   * none itself.
   */
  record Invocation(
      Specification specification,
      String name,
      List<Expression> arguments,
      Expression filter,
      WindowFrame frame,
      @Nullable Expression start,
      @Nullable Expression end) {
    Stream<Expression> getInputs() {
      return Stream.of(
              specification.partitionKeys().stream(),
              specification.order().stream().map(Ordering::value),
              arguments.stream(),
              Stream.of(filter),
              Stream.ofNullable(start),
              Stream.ofNullable(end))
          .flatMap(inputs -> inputs);
    }
  }

  private final BindingContext context;
  private final Map<Invocation, Column> outputs = new LinkedHashMap<>();

  WindowCalls(BindingContext context) {
    this.context = context;
  }

  Column addCall(Invocation invocation, SqlType resultType) {
    return outputs.computeIfAbsent(
        invocation, _ -> context.ids.createColumn(invocation.name(), resultType));
  }

  List<Expression> getInputs() {
    return outputs.keySet().stream().flatMap(Invocation::getInputs).toList();
  }

  void addToPlan(PlanBuilder builder) {
    Map<Specification, List<WindowCall>> windows = new LinkedHashMap<>();
    outputs.forEach(
        (invocation, output) -> {
          Column filter =
              invocation.filter().equals(Constant.TRUE)
                  ? null
                  : builder.computeColumn(invocation.filter());
          WindowFrame frame = invocation.frame();
          WindowFrame boundFrame =
              new WindowFrame(
                  frame.unit(),
                  computeBound(builder, frame.start(), invocation.start()),
                  computeBound(builder, frame.end(), invocation.end()),
                  frame.exclusion());
          windows
              .computeIfAbsent(invocation.specification(), _ -> new ArrayList<>())
              .add(
                  new WindowCall(
                      output,
                      invocation.name(),
                      builder.computeColumns(invocation.arguments()),
                      filter,
                      boundFrame));
        });
    windows.forEach(
        (specification, calls) -> {
          List<Column> partitionKeys =
              builder.computeColumns(specification.partitionKeys()).stream().distinct().toList();
          List<SortKey> order = builder.computeSortKeys(specification.order());
          builder.setPlan(new Window(builder.getPlan(), partitionKeys, order, List.copyOf(calls)));
        });
  }

  private static WindowFrame.Bound computeBound(
      PlanBuilder builder, WindowFrame.Bound bound, @Nullable Expression value) {
    return value == null
        ? bound
        : new WindowFrame.Bound(bound.kind(), builder.computeColumn(value));
  }
}
