package dev.convoy.plan.property;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.RangeCollapse;
import dev.convoy.plan.node.RangeDeviations;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.RangeSlices;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.WindowCall;
import dev.convoy.plan.node.WindowFrame;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.aggregate.AggregateRegistry;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides which operators may be evaluated twice, or on each copy of replicated rows, with equal
 * results.
 */
public final class Determinism {
  private static final Set<String> ORDER_INDEPENDENT_NAMES =
      Set.of(
          "count",
          "min",
          "max",
          "sum",
          "avg",
          "bool_and",
          "bool_or",
          "every",
          "bit_and",
          "bit_or",
          "bit_xor",
          AggregateRegistry.SUM_COUNTS,
          AggregateRegistry.SUM_BIGINTS);

  private Determinism() {}

  /**
   * Returns whether {@code node} returns the same bag of rows for the same bags of input rows, in
   * any order.
   */
  public static boolean isDeterministic(PlanNode node) {
    return switch (node) {
      case Limit _,
          RecursiveUnion _,
          TopNPerKey _,
          AsOfJoin _,
          RangeSelfJoin _,
          RangeCollapse _,
          RangeSlices _,
          RangeDeviations _,
          Window _ ->
          false;
      case Aggregate aggregate ->
          !aggregate.isPartial()
              && aggregate.keys().stream().allMatch(key -> key.type().isEqualityIdentity())
              && aggregate.aggregates().stream().allMatch(Determinism::isOrderIndependent);
      case RangeGroupJoin join ->
          join.aggregates().stream().allMatch(Determinism::isOrderIndependent);
      default -> NodeExpressions.getExpressions(node).stream().noneMatch(Expressions::isVolatile);
    };
  }

  /**
   * Returns whether two evaluations of {@code call} on the same rows can give unequal values, and
   * not only two representations of one value.
   */
  public static boolean canDiffer(AggregateCall call) {
    return switch (call.name()) {
      case "min", "max", "mode", "percentile_cont", "percentile_disc" -> false;
      case "any_value" -> true;
      default ->
          AggregateRegistry.isOrderSensitive(call.name())
              ? call.order().isEmpty()
              : call.output().type().getPhysicalType() == PhysicalType.DOUBLE;
    };
  }

  /** As {@link #dependsOnOrderOfPeers(WindowCall)}. DISTINCT breaks ties by the arguments. */
  public static boolean dependsOnOrderOfPeers(AggregateCall call) {
    return AggregateRegistry.isOrderSensitive(call.name())
        && !call.isDistinct()
        && !call.order().stream().map(SortKey::column).toList().containsAll(call.arguments());
  }

  /**
   * Returns whether {@code node} returns one of several equal values, such as 1.0 or 1.00,
   * depending on the order of its input.
   */
  public static boolean choosesRepresentation(PlanNode node) {
    Stream<Column> chosenColumns =
        switch (node) {
          case Aggregate aggregate ->
              Stream.concat(
                  aggregate.keys().stream(),
                  aggregate.aggregates().stream().flatMap(Determinism::streamComparedColumns));
          case Window window ->
              window.calls().stream()
                  .filter(call -> isExtremum(call.name()))
                  .map(WindowCall::output);
          default -> Stream.empty();
        };
    return chosenColumns.anyMatch(column -> !column.type().isEqualityIdentity());
  }

  private static Stream<Column> streamComparedColumns(AggregateCall call) {
    return Stream.concat(
        call.order().stream().map(SortKey::column),
        call.isDistinct() || isExtremum(call.name()) ? call.arguments().stream() : Stream.empty());
  }

  private static boolean isExtremum(String name) {
    return name.equals("min") || name.equals("max");
  }

  /**
   * Returns whether the value of {@code call} can depend on the order of rows that sort equally.
   */
  public static boolean dependsOnOrderOfPeers(WindowCall call) {
    boolean hasWholePeerGroups = call.frame().unit() != WindowFrame.Unit.ROWS;
    return switch (call.name()) {
      case "rank", "dense_rank", "percent_rank", "cume_dist" -> false;
      case "min", "max" -> !hasWholePeerGroups;
      default ->
          !hasWholePeerGroups
              || !ORDER_INDEPENDENT_NAMES.contains(call.name())
              || call.output().type().getPhysicalType() == PhysicalType.DOUBLE;
    };
  }

  /**
   * Which of 1.0 and 1.00 is the minimum, like the rounding of a floating-point sum, depends on the
   * order of the rows.
   */
  private static boolean isOrderIndependent(AggregateCall call) {
    if (call.isDistinct() || isExtremum(call.name())) {
      return ORDER_INDEPENDENT_NAMES.contains(call.name())
          && (call.name().equals("count")
              || call.arguments().getFirst().type().isEqualityIdentity());
    }
    return ORDER_INDEPENDENT_NAMES.contains(call.name())
        && call.output().type().getPhysicalType() != PhysicalType.DOUBLE;
  }
}
