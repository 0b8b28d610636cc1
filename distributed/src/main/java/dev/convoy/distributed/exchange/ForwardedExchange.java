package dev.convoy.distributed.exchange;

import static java.util.Objects.requireNonNull;

import dev.convoy.distributed.schedule.ForwardingGrid.Cell;
import dev.convoy.distributed.schedule.ForwardingPolicy;
import dev.convoy.distributed.schedule.Fragment;
import dev.convoy.distributed.schedule.WorkerLayout;
import dev.convoy.plan.node.Routing;
import dev.convoy.transport.MessageStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One node's part in the cells of one exchange: as a sender, a forwarder and a receiver. */
final class ForwardedExchange {
  private final Fragment fragment;
  private final WorkerLayout layout;
  private final List<SenderBundle> bundles = new ArrayList<>();
  private final List<Cell> inboundCells = new ArrayList<>();
  // By forwarder, the inbound cells whose message has not arrived.
  private final Map<Integer, Cell> pendingCells = new ConcurrentHashMap<>();
  private int[] forwardedReceiverIds = {};
  private @Nullable BundleForwarder forwarder;

  private record SenderBundle(int senderIndex, Cell cell, OutboundBundle bundle) {}

  /** {@code streamOpener} takes a node id, and counts a round trip. */
  ForwardedExchange(
      long attemptId,
      Fragment fragment,
      WorkerLayout layout,
      ForwardingPolicy policy,
      int nodeId,
      ReceiveBuffer buffer,
      IntFunction<MessageStream<StreamMessage>> streamOpener) {
    this.fragment = fragment;
    this.layout = layout;
    int exchangeId = fragment.exchange().exchangeId();
    int[] senders = layout.getWorkerIndexes(fragment.exchange().source());
    for (Cell cell : fragment.createCells(layout, policy)) {
      if (cell.hasReceiver(nodeId)) {
        inboundCells.add(cell);
        pendingCells.put(cell.forwarderNodeId(), cell);
      }
      if (cell.forwarderNodeId() == nodeId) {
        forwardedReceiverIds = cell.receiverNodeIds();
        int[] cellSenders =
            Arrays.stream(senders).filter(i -> cell.hasSender(layout.getNodeId(i))).toArray();
        forwarder =
            new BundleForwarder(
                attemptId, exchangeId, cellSenders, forwardedReceiverIds, buffer, streamOpener);
      }
      if (!cell.hasSender(nodeId)) {
        continue;
      }
      for (int index : senders) {
        if (layout.getNodeId(index) == nodeId) {
          OutboundBundle bundle =
              new OutboundBundle(
                  fragment.exchange().routing() instanceof Routing.Broadcast,
                  policy.maxStreamBytes(),
                  parts ->
                      streamOpener
                          .apply(cell.forwarderNodeId())
                          .send(new StreamMessage.Bundle(attemptId, exchangeId, index, parts)));
          bundles.add(new SenderBundle(index, cell, bundle));
        }
      }
    }
  }

  /** Returns the bundle that may carry a local worker's stream to another node. */
  @Nullable OutboundBundle findBundle(int senderIndex, int receiverNodeId) {
    for (SenderBundle candidate : bundles) {
      if (candidate.senderIndex() == senderIndex && candidate.cell().hasReceiver(receiverNodeId)) {
        return candidate.bundle();
      }
    }
    return null;
  }

  List<OutboundBundle> getBundles(int senderIndex) {
    List<OutboundBundle> selected = new ArrayList<>();
    for (SenderBundle candidate : bundles) {
      if (candidate.senderIndex() == senderIndex) {
        selected.add(candidate.bundle());
      }
    }
    return selected;
  }

  /** The future is complete at once unless this node is a forwarder. */
  CompletableFuture<Void> startForwarding(Outbox outbox) {
    BundleForwarder local = forwarder;
    return local == null
        ? CompletableFuture.allOf()
        : local
            .getLastArrival()
            .thenCompose(_ -> outbox.sendLastFrames(fragment, local::sendFrames));
  }

  void acceptBundle(StreamMessage.Bundle bundle) {
    requireNonNull(forwarder).acceptBundle(bundle);
  }

  /** Call after the frames from {@code forwarderNodeId} have reached their streams. */
  void markForwarded(int forwarderNodeId) {
    pendingCells.remove(forwarderNodeId);
  }

  /**
   * Returns whether a forwarder may hold a stream of {@code senderNodeId}, which may have ended.
   */
  boolean isPending(int senderNodeId) {
    return pendingCells.values().stream().anyMatch(cell -> cell.hasSender(senderNodeId));
  }

  /** Returns whether a bundle of {@code senderNodeId} has been forwarded to this node. */
  boolean isForwarded(int senderNodeId) {
    return !isPending(senderNodeId)
        && inboundCells.stream().anyMatch(cell -> cell.hasSender(senderNodeId));
  }

  /** Adds the nodes from which a bundle or a forwarded message has yet to arrive. */
  void collectAwaitedNodes(Set<Integer> nodeIds) {
    nodeIds.addAll(pendingCells.keySet());
    if (forwarder != null) {
      for (int senderIndex : forwarder.getPendingSenderIndexes()) {
        nodeIds.add(layout.getNodeId(senderIndex));
      }
    }
  }

  /**
   * Adds the nodes to which this node sends a bundle or forwards, also after it has done so: a node
   * whose attempt has not started cannot notice that a broken connection lost its message.
   */
  void collectDestinationNodes(Set<Integer> nodeIds) {
    bundles.forEach(bundle -> nodeIds.add(bundle.cell().forwarderNodeId()));
    Arrays.stream(forwardedReceiverIds).forEach(nodeIds::add);
  }
}
