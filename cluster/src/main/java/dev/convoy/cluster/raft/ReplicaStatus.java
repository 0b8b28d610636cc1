package dev.convoy.cluster.raft;

import dev.convoy.types.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's answer to a poll.
 *
 * @param lastPosition includes entries that are not yet synced
 * @param voters the last configuration in the log, committed or not
 * @param successors the configuration that let this node delete an earlier replica of the group
 * @param diskState a running replica reports that of its start until it has become current
 * @param missingCommit a committed entry after {@code lastPosition} that the sync record names;
 *     null for a running replica
 */
@Tag("ReplicaStatus")
public record ReplicaStatus(
    Phase phase,
    long term,
    LogPosition lastPosition,
    Voters voters,
    @Nullable Successors successors,
    DiskState diskState,
    @Nullable LogPosition missingCommit) {
  public ReplicaStatus(
      Phase phase,
      long term,
      LogPosition lastPosition,
      Voters voters,
      @Nullable Successors successors,
      DiskState diskState) {
    this(phase, term, lastPosition, voters, successors, diskState, null);
  }

  public ReplicaStatus(
      Phase phase,
      long term,
      LogPosition lastPosition,
      Voters voters,
      @Nullable Successors successors) {
    this(phase, term, lastPosition, voters, successors, DiskState.UNKNOWN);
  }

  /** The members of a log that ends at {@code position}. */
  @Tag("Successors")
  public record Successors(LogPosition position, List<Integer> memberIds) {}

  public static ReplicaStatus createAbsent(@Nullable Successors successors) {
    return new ReplicaStatus(Phase.ABSENT, 0, LogPosition.START, Voters.NONE, successors);
  }

  public ReplicaStatus withMissingCommit(LogPosition position) {
    return new ReplicaStatus(phase, term, lastPosition, voters, successors, diskState, position);
  }

  /** The topology can be ahead of the group, so only the group's leader can confirm a removal. */
  public boolean confirmsRemovalOf(int nodeId) {
    return phase == Phase.STABLE_LEADER && !voters.listIds().contains(nodeId);
  }

  public Successors toSuccessors() {
    return new Successors(lastPosition, voters.listIds());
  }

  /** What the replica is doing. */
  @Tag("Phase")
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
    /** The leader, during a membership change. */
    LEADER,
    /** The leader, with no membership change in progress. */
    STABLE_LEADER,
    /** Takes part in the group and does not lead, but a write of its log or vote is overdue. */
    STALLED
  }

  public boolean isRunning() {
    return phase == Phase.STARTED || phase == Phase.CURRENT || phase == Phase.STALLED || isLeader();
  }

  boolean isLeader() {
    return phase == Phase.LEADER || phase == Phase.STABLE_LEADER;
  }
}
