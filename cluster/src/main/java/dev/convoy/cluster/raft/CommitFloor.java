package dev.convoy.cluster.raft;

import dev.convoy.types.Tag;

/**
 * What is known about a group outside it: in the commit log for a shard, and on the nodes for the
 * metadata group.
 *
 * @param position the group has committed this position
 * @param era the group has entered this era, or must enter it
 * @param acceptedEra an operator has accepted the loss of entries from the eras before this one
 */
@Tag("CommitFloor")
public record CommitFloor(LogPosition position, long era, long acceptedEra) {
  /** Returns whether the group is a shard that has yet to log an accepted loss. */
  boolean isLossPending() {
    return acceptedEra == Long.MAX_VALUE;
  }
}
