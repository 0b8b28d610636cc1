package dev.convoy.cluster.raft;

import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The final state of a replica, written when its node stops. The disk is current if every one of
 * {@code confirmingPeerIds} confirms that {@code incarnation} was the node's last process, or if
 * that process still runs.
 *
 * @param waitingIncarnations the later processes that ended before they had started the replica
 */
@Tag("CleanShutdown")
public record CleanShutdown(
    long incarnation,
    long term,
    LogPosition lastPosition,
    List<Integer> confirmingPeerIds,
    @Appended @Nullable List<Long> waitingIncarnations) {
  private static final int MAX_WAITING_COUNT = 64;

  public CleanShutdown(
      long incarnation, long term, LogPosition lastPosition, List<Integer> confirmingPeerIds) {
    this(incarnation, term, lastPosition, confirmingPeerIds, null);
  }

  /** Returns the record for the disk while the process {@code waitingId} is in its gate. */
  public CleanShutdown withWaitingIncarnation(long waitingId) {
    return new CleanShutdown(
        incarnation,
        term,
        lastPosition,
        confirmingPeerIds,
        Stream.concat(Stream.of(waitingId), listWaitingIncarnations().stream())
            .distinct()
            .limit(MAX_WAITING_COUNT)
            .toList());
  }

  /**
   * {@code metIncarnations} are the earlier processes that a confirming peer has met, oldest first.
   */
  boolean isConfirmedBy(List<Long> metIncarnations) {
    return metIncarnations.reversed().stream()
        .dropWhile(listWaitingIncarnations()::contains)
        .limit(1)
        .anyMatch(met -> met == incarnation);
  }

  private List<Long> listWaitingIncarnations() {
    return waitingIncarnations == null ? List.of() : waitingIncarnations;
  }

  /**
   * Returns {@code answeringIds}, and as many other voters as a quorum needs. Any quorum will do: a
   * later process must poll one of its members, or else leave a new era or need an operator. Those
   * that polled last are the likeliest to return: a peer polls when it shuts down.
   *
   * @param pollTimes when each peer last polled this replica
   */
  public static List<Integer> chooseConfirmingPeers(
      Voters voters,
      int localNodeId,
      Collection<Integer> answeringIds,
      Map<Integer, Long> pollTimes) {
    Set<Integer> confirmingPeerIds = new TreeSet<>(answeringIds);
    List<Integer> pollerIds =
        voters.listIdsExcept(Set.of(localNodeId)).stream()
            .filter(pollTimes::containsKey)
            .sorted(Comparator.comparing(pollTimes::get))
            .toList();
    for (int peerId : pollerIds.reversed()) {
      if (!voters.hasQuorum(id -> id == localNodeId || confirmingPeerIds.contains(id))) {
        confirmingPeerIds.add(peerId);
      }
    }
    return List.copyOf(confirmingPeerIds);
  }
}
