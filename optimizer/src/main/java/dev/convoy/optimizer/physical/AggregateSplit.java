package dev.convoy.optimizer.physical;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.AggregateCall;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls of an aggregate as partial calls over parts of the input, and calls that merge their
 * results.
 */
public record AggregateSplit(List<AggregateCall> partialCalls, List<AggregateCall> mergingCalls) {
  /** Returns the split of {@code calls}, or null if one of them needs all of its rows at once. */
  public static @Nullable AggregateSplit splitCalls(List<AggregateCall> calls, IdAllocator ids) {
    List<AggregateCall> partialCalls = new ArrayList<>();
    List<AggregateCall> mergingCalls = new ArrayList<>();
    for (AggregateCall call : calls) {
      String mergingName = call.findMergingName();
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
    return call.findMergingName() != null;
  }
}
