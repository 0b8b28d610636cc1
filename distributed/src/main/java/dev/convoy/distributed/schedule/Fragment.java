package dev.convoy.distributed.schedule;

import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Routing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The input of {@code exchange}, and the workers that consume its rows. {@code isLimited} says that
 * an unordered LIMIT above it may end the query before the last row.
 */
public record Fragment(Exchange exchange, Placement target, boolean isLimited) {
  private static final Placement RELAY = new Placement.SomeWorkers(1);

  /**
   * Returns all fragments below the root fragment, consumers first. The input of a fetch is none.
   */
  public static List<Fragment> collectFragments(PlanNode root) {
    List<Fragment> fragments = new ArrayList<>();
    collect(root, new Placement.Coordinator(), false, fragments);
    return fragments;
  }

  private static void collect(
      PlanNode node, Placement placement, boolean isLimited, List<Fragment> fragments) {
    if (node instanceof Exchange exchange) {
      if (exchange.isFetch()) {
        return;
      }
      fragments.add(new Fragment(exchange, placement, isLimited));
      collect(exchange.input(), exchange.source(), isLimited, fragments);
    } else {
      boolean isInputLimited =
          isLimited || (node instanceof Limit limit && limit.order().isEmpty());
      node.getInputs().forEach(input -> collect(input, placement, isInputLimited, fragments));
    }
  }

  /**
   * Returns the most streams under any layout of {@code workerCount} workers on {@code nodeCount}
   * nodes.
   */
  long getMaxStreamCount(int workerCount, int nodeCount, ForwardingPolicy policy) {
    int senderCount = getWidth(getNetworkSource(), workerCount);
    int senderNodeCount = getWidth(getNetworkSource(), nodeCount);
    int receiverCount = getWidth(getNetworkTarget(), nodeCount);
    long directCount = (long) senderCount * receiverCount;
    if (isLimited || !policy.isForwarded(senderNodeCount, receiverCount)) {
      return directCount;
    }
    // The bundles are sent even if every stream is too long for them.
    return directCount
        + (long) senderCount * ForwardingGrid.getMaxGroupCount(receiverCount)
        + (long) receiverCount * ForwardingGrid.getMaxGroupCount(senderNodeCount);
  }

  /** Returns the cells that forward the short streams, if any. */
  public List<ForwardingGrid.Cell> createCells(WorkerLayout layout, ForwardingPolicy policy) {
    if (isLimited) {
      // A forwarder would hold the first rows until its slowest sender ends.
      return List.of();
    }
    return ForwardingGrid.createCells(
        layout.getNodeIds(getNetworkSource()),
        layout.getNodeIds(getNetworkTarget()),
        layout.rotation() + exchange.exchangeId(),
        policy);
  }

  /** Returns whether all rows that leave their node go to one node. */
  public boolean isGather() {
    return getWidth(getNetworkTarget(), Integer.MAX_VALUE) == 1;
  }

  private Placement getNetworkSource() {
    return exchange.routing() instanceof Routing.Relayed relayed && relayed.replicates()
        ? RELAY
        : exchange.source();
  }

  private Placement getNetworkTarget() {
    return exchange.routing() instanceof Routing.Relayed relayed && !relayed.replicates()
        ? RELAY
        : target;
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
