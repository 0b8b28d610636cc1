package dev.convoy.cluster.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's answer to a poll.
 *
 * @param lastPosition includes entries that are not yet synced
 * @param memberIds the voters of the last configuration in the log; for an empty log, the members
 *     that the node otherwise knows of
 * @param successors the configuration that let this node delete an earlier replica of the group
 */
public record ReplicaStatus(
    Phase phase,
    long term,
    LogPosition lastPosition,
    List<Integer> memberIds,
    @Nullable Voters successors) {
  /** The voters of a log that ends at {@code position}. */
  public record Voters(LogPosition position, List<Integer> memberIds) {}

  public Voters getVoters() {
    return new Voters(lastPosition, memberIds);
  }

  /**
   * Returns the voters of the most current log that the node has seen, its own or a successor's.
   */
  Voters getNewestVoters() {
    return successors != null && lastPosition.isBefore(successors.position())
        ? successors
        : getVoters();
  }

  /** What the replica is doing. */
  public enum Phase {
    /** The node has no files of this group. */
    ABSENT,
    /** In the recovery gate. */
    RECOVERING,
    /** In the recovery gate, with a corrupt snapshot. */
    DAMAGED,
    /** Takes part in the group, but has not confirmed with a leader that it is current. */
    STARTED,
    CURRENT,
    /** The leader, with no membership change in progress. */
    STABLE_LEADER
  }

  public boolean isRunning() {
    return phase == Phase.STARTED || phase == Phase.CURRENT || phase == Phase.STABLE_LEADER;
  }
}
