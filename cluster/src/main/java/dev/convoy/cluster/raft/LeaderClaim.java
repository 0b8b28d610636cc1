package dev.convoy.cluster.raft;

import java.util.List;
import java.util.Set;

/**
 * A replica's belief that it leads {@code term}. What it read after a request was sent is current
 * if a majority of each of {@code voterSets}, asked after that, knows of no later term.
 *
 * @param voterSets two during a change of members, else one
 */
public record LeaderClaim(long term, List<List<Integer>> voterSets) {
  boolean isQuorum(Set<Integer> nodeIds) {
    return voterSets.stream()
        .allMatch(
            voterIds -> voterIds.stream().filter(nodeIds::contains).count() > voterIds.size() / 2);
  }
}
