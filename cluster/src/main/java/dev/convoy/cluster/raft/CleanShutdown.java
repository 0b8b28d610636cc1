package dev.convoy.cluster.raft;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The final state of a replica, written when its node stops. The disk is current if every one of
 * {@code witnessIds} confirms that {@code incarnation} was the node's last process, or if that
 * process still runs.
 */
public record CleanShutdown(
    long incarnation, long term, LogPosition lastPosition, List<Integer> witnessIds) {
  /**
   * Returns {@code answeringIds}, and as many other voters as a quorum needs. Any quorum is safe,
   * because a later process must poll one of its members. Those that polled last are the likeliest
   * to return: a peer polls when it shuts down.
   *
   * @param pollTimes when each peer last polled this replica
   */
  public static List<Integer> chooseWitnesses(
      Voters voters,
      int localNodeId,
      Collection<Integer> answeringIds,
      Map<Integer, Long> pollTimes) {
    Set<Integer> witnessIds = new TreeSet<>(answeringIds);
    List<Integer> pollerIds =
        voters.listIdsExcept(Set.of(localNodeId)).stream()
            .filter(pollTimes::containsKey)
            .sorted(Comparator.comparing(pollTimes::get))
            .toList();
    for (int peerId : pollerIds.reversed()) {
      if (!voters.hasQuorum(id -> id == localNodeId || witnessIds.contains(id))) {
        witnessIds.add(peerId);
      }
    }
    return List.copyOf(witnessIds);
  }
}
