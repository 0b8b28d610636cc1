package dev.convoy.cluster.membership;

import dev.convoy.cluster.raft.Membership;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Which processes this node and its peers have met of each other. An <em>incarnation</em> is the
 * random id of a process. Thread-safe.
 */
public final class IncarnationTracker {
  private final long localIncarnation;

  /** The last processes of each peer, oldest first. */
  private final Map<Integer, List<Long>> peerIncarnations;

  /** The processes of this node that each peer met before the present one, oldest first. */
  private final Map<Integer, List<Long>> previousIncarnations = new HashMap<>();

  IncarnationTracker(long localIncarnation, Map<Integer, List<Long>> savedIncarnations) {
    this.localIncarnation = localIncarnation;
    peerIncarnations = new HashMap<>(savedIncarnations);
  }

  public long getLocalIncarnation() {
    return localIncarnation;
  }

  /**
   * Records the process of a peer that shares a group with this node. The evidence must be saved
   * before the peer gets a reply to its poll.
   */
  public synchronized void recordIncarnation(int peerId, long incarnation) {
    List<Long> known = listPeerIncarnations(peerId);
    if (!known.contains(incarnation)) {
      peerIncarnations.put(
          peerId,
          Stream.concat(known.stream(), Stream.of(incarnation))
              .skip(known.size() < Membership.KEPT_INCARNATION_COUNT ? 0 : 1)
              .toList());
    }
  }

  synchronized List<Long> listPeerIncarnations(int peerId) {
    return peerIncarnations.getOrDefault(peerId, List.of());
  }

  synchronized Map<Integer, List<Long>> capturePeerIncarnations() {
    return Map.copyOf(peerIncarnations);
  }

  /** {@code metIncarnations} are the processes of this node that the peer has met, oldest first. */
  synchronized void recordMetIncarnations(int peerId, List<Long> metIncarnations) {
    int index = metIncarnations.indexOf(localIncarnation);
    previousIncarnations.put(peerId, metIncarnations.subList(0, Math.max(index, 0)));
  }

  synchronized List<Long> listPreviousIncarnations(int peerId) {
    return previousIncarnations.getOrDefault(peerId, List.of());
  }
}
