package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.WindowCall;
import dev.convoy.plan.node.WindowFrame;
import dev.convoy.types.SqlType;
import dev.convoy.types.aggregate.AggregateRegistry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  /**
   * The functions that ignore peers and frames, so that an order can be supplied without changing
   * anything else.
   */
  private static final Set<String> POSITIONAL_NAMES = Set.of("row_number", "ntile", "lag", "lead");

  private static final Set<String> FRAME_ROW_NAMES =
      Set.of("first_value", "last_value", "nth_value");

  private static final WindowFrame WHOLE_PARTITION =
      new WindowFrame(
          WindowFrame.Unit.ROWS,
          new WindowFrame.Bound(WindowFrame.BoundKind.UNBOUNDED_PRECEDING, null),
          new WindowFrame.Bound(WindowFrame.BoundKind.UNBOUNDED_FOLLOWING, null),
          WindowFrame.Exclusion.NO_OTHERS);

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

  /** {@code inputOrder} is the order of the rows for the calls that have no ORDER BY. */
  void addToPlan(PlanBuilder builder, List<SortKey> inputOrder) {
    Map<Specification, List<WindowCall>> windows = new LinkedHashMap<>();
    outputs.forEach(
        (original, output) -> {
          Invocation invocation = supplyOrder(original, inputOrder);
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

  /**
   * Without ORDER BY all rows of a partition are peers, which the supplied order must not change.
   */
  private static Invocation supplyOrder(Invocation call, List<SortKey> inputOrder) {
    if (inputOrder.isEmpty() || !call.specification().order().isEmpty()) {
      return call;
    }
    WindowFrame frame = call.frame();
    boolean readsFrameInOrder =
        FRAME_ROW_NAMES.contains(call.name()) || AggregateRegistry.isOrderSensitive(call.name());
    boolean ignoresPeers =
        frame.unit() == WindowFrame.Unit.ROWS
            && frame.exclusion() != WindowFrame.Exclusion.GROUP
            && frame.exclusion() != WindowFrame.Exclusion.TIES
            && (readsFrameInOrder || !WindowBinder.isWindowFunction(call.name()));
    if (readsFrameInOrder
        && frame.unit() == WindowFrame.Unit.RANGE
        && frame.exclusion() == WindowFrame.Exclusion.NO_OTHERS) {
      frame = WHOLE_PARTITION;
    } else if (!ignoresPeers && !POSITIONAL_NAMES.contains(call.name())) {
      return call;
    }
    return new Invocation(
        new Specification(call.specification().partitionKeys(), Ordering.fromKeys(inputOrder)),
        call.name(),
        call.arguments(),
        call.filter(),
        frame,
        call.start(),
        call.end());
  }

  private static WindowFrame.Bound computeBound(
      PlanBuilder builder, WindowFrame.Bound bound, @Nullable Expression value) {
    return value == null
        ? bound
        : new WindowFrame.Bound(bound.kind(), builder.computeColumn(value));
  }
}
