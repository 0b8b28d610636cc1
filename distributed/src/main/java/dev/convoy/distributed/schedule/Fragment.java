package dev.convoy.distributed.schedule;

import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Routing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The input of {@code exchange}, and the workers that consume its rows. */
public record Fragment(Exchange exchange, Placement target) {
  /** Returns all fragments below the root fragment, consumers first. */
  public static List<Fragment> collectFragments(PlanNode root) {
    List<Fragment> fragments = new ArrayList<>();
    collect(root, new Placement.Coordinator(), fragments);
    return fragments;
  }

  private static void collect(PlanNode node, Placement placement, List<Fragment> fragments) {
    if (node instanceof Exchange exchange) {
      fragments.add(new Fragment(exchange, placement));
      collect(exchange.input(), exchange.source(), fragments);
    } else {
      node.getInputs().forEach(input -> collect(input, placement, fragments));
    }
  }

  /**
   * Returns the most streams under any layout of {@code workerCount} workers on {@code nodeCount}
   * nodes.
   */
  long getMaxStreamCount(int workerCount, int nodeCount) {
    if (exchange.routing() instanceof Routing.Relayed) {
      // One stream to or from the relay.
      return workerCount;
    }
    return (long) getWidth(exchange.source(), workerCount) * getWidth(target, nodeCount);
  }

  private static int getWidth(Placement placement, int availableCount) {
    return switch (placement) {
      case Placement.Coordinator _ -> 1;
      case Placement.AllWorkers _ -> availableCount;
      case Placement.SomeWorkers(int width) -> Math.min(width, availableCount);
    };
  }

  /**
   * Returns whether a stream only passes the rows that stay on their worker, and so is no round
   * trip.
   */
  public boolean isBypass(WorkerLayout layout, int senderIndex, int receiverNodeId) {
    return exchange.routing() instanceof Routing.Relayed relayed
        && (relayed.replicates()
            ? senderIndex != layout.getRelayIndex()
            : receiverNodeId != layout.getNodeId(layout.getRelayIndex()));
  }

  /** Returns the nodes to which the worker {@code senderIndex} has a stream. */
  public int[] getReceiverNodeIds(WorkerLayout layout, int senderIndex) {
    if (!(exchange.routing() instanceof Routing.Relayed relayed)
        || (relayed.replicates() && senderIndex == layout.getRelayIndex())) {
      return layout.getNodeIds(target);
    }
    return IntStream.of(senderIndex, relayed.replicates() ? senderIndex : layout.getRelayIndex())
        .map(layout::getNodeId)
        .distinct()
        .toArray();
  }

  /** Returns the workers that have a stream to {@code nodeId}, the node of a receiver. */
  public int[] getSenderIndexes(WorkerLayout layout, int nodeId) {
    int[] senders = layout.getWorkerIndexes(exchange.source());
    if (!(exchange.routing() instanceof Routing.Relayed relayed)) {
      return senders;
    }
    int relayIndex = layout.getRelayIndex();
    return Arrays.stream(senders)
        .filter(
            index ->
                layout.getNodeId(index) == nodeId
                    || (relayed.replicates()
                        ? index == relayIndex
                        : layout.getNodeId(relayIndex) == nodeId))
        .toArray();
  }
}
