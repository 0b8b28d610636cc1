package dev.convoy.cluster.raft;

import dev.convoy.types.Tag;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A configuration. A quorum has a majority of each of {@code sets}.
 *
 * @param sets none for an empty log, two during a change of members, else one
 */
@Tag("Voters")
public record Voters(List<List<Integer>> sets) {
  public static final Voters NONE = new Voters(List.of());

  /** Returns the voters of all sets, ascending. */
  public List<Integer> listIds() {
    return sets.stream().flatMap(List::stream).distinct().sorted().toList();
  }

  public boolean isJointWith(int nodeId) {
    return sets.size() > 1 && listIds().contains(nodeId);
  }

  public List<Integer> listIdsExcept(Set<Integer> excludedIds) {
    return listIds().stream().filter(nodeId -> !excludedIds.contains(nodeId)).toList();
  }

  /** Returns whether the voters that {@code filter} accepts are a quorum. */
  public boolean hasQuorum(Predicate<Integer> filter) {
    return !sets.isEmpty() && sets.stream().allMatch(ids -> isMajority(ids, filter));
  }

  /**
   * Returns whether {@code replies} show a running majority of {@code targetIds} with all new
   * members. Those copy the log in their recovery gate.
   */
  public boolean mayChangeTo(List<Integer> targetIds, Map<Integer, ReplicaStatus> replies) {
    Predicate<Integer> isRunning =
        nodeId -> replies.containsKey(nodeId) && replies.get(nodeId).isRunning();
    return isMajority(targetIds, isRunning)
        && targetIds.stream().allMatch(isRunning.or(listIds()::contains));
  }

  public static boolean isMajority(List<Integer> nodeIds, Predicate<Integer> filter) {
    return nodeIds.stream().filter(filter).count() > nodeIds.size() / 2;
  }
}
