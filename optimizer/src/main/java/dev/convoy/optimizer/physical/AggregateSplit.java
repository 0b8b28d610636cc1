package dev.convoy.optimizer.physical;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.types.aggregate.AggregateRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The calls of an aggregate as partial calls over parts of the input, and calls that merge their
 * results.
 */
public record AggregateSplit(List<AggregateCall> partialCalls, List<AggregateCall> mergingCalls) {
  private static final Set<String> DUPLICATE_INSENSITIVE_NAMES =
      Set.of("min", "max", "bool_and", "bool_or", "every", "bit_and", "bit_or", "any_value");

  /** Returns the split of {@code calls}, or null if one of them needs all of its rows at once. */
  public static @Nullable AggregateSplit splitCalls(List<AggregateCall> calls, IdAllocator ids) {
    List<AggregateCall> partialCalls = new ArrayList<>();
    List<AggregateCall> mergingCalls = new ArrayList<>();
    for (AggregateCall call : calls) {
      String mergingName = findMergingName(call);
      if (mergingName == null) {
        return null;
      }
      Column state = ids.createColumn(call.output().name(), call.output().type());
      partialCalls.add(
          new AggregateCall(state, call.name(), call.arguments(), false, call.filter(), List.of()));
      mergingCalls.add(new AggregateCall(call.output(), mergingName, List.of(state)));
    }
    return new AggregateSplit(partialCalls, mergingCalls);
  }

  public static boolean isSplittable(AggregateCall call) {
    return findMergingName(call) != null;
  }

  private static @Nullable String findMergingName(AggregateCall call) {
    if (!call.order().isEmpty()) {
      return null;
    }
    if (DUPLICATE_INSENSITIVE_NAMES.contains(call.name())) {
      return call.name();
    }
    if (call.isDistinct()) {
      return null;
    }
    return switch (call.name()) {
      case "count", "regr_count", AggregateRegistry.SUM_COUNTS -> AggregateRegistry.SUM_COUNTS;
      case "sum", AggregateRegistry.SUM_BIGINTS ->
          call.output().type().isInteger() ? AggregateRegistry.SUM_BIGINTS : "sum";
      case "bit_xor" -> call.name();
      default -> null;
    };
  }
}
