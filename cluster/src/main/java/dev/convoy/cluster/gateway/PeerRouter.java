package dev.convoy.cluster.gateway;

import dev.convoy.transport.Transport;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Routes a message to another gateway around a failed link. {@code nodeIds} may forward it. */
record PeerRouter(Transport transport, Supplier<List<Integer>> nodeIds) {
  /** Returns {@code targetId} if it is reachable or no other node is, else a random other node. */
  int selectNextHop(int targetId) {
    // A message without a reply would not reveal a failed link.
    transport.probeOverdue(targetId);
    if (transport.isReachable(targetId)) {
      return targetId;
    }
    List<Integer> forwarderIds =
        nodeIds.get().stream()
            .filter(id -> id != transport.getLocalNodeId() && transport.isReachable(id))
            .toList();
    return forwarderIds.isEmpty()
        ? targetId
        : forwarderIds.get(ThreadLocalRandom.current().nextInt(forwarderIds.size()));
  }
}
