package dev.convoy.cluster;

import dev.convoy.cluster.shard.RetentionLimit;
import java.time.Duration;

/**
 * The oldest version whose rows the cluster keeps, and what holds it back.
 *
 * @param ageMillis how long the holder has held its version. For a holder other than an open
 *     snapshot, it starts again with a new metadata leader.
 * @param nodeId the node of the holder, or 0
 * @param processId the session of the holder, or 0
 * @param obstructingVersion a node is short of disk or heap because of the snapshots through this
 *     version; or {@link RetentionLimit#NO_VERSION}
 */
public record HorizonStatus(
    long version,
    Holder holder,
    long ageMillis,
    int nodeId,
    int processId,
    long obstructingVersion) {
  /** A younger snapshot is not ended. */
  public static final Duration MIN_ENDED_AGE = Duration.ofSeconds(10);

  public static final HorizonStatus UNKNOWN =
      new HorizonStatus(0, Holder.NONE, 0, 0, 0, RetentionLimit.NO_VERSION);

  public enum Holder {
    NONE,
    /** A statement, cursor or transaction of a client. */
    SESSION,
    /** The work of a node itself, such as a restore. */
    BACKGROUND_TASK,
    /** A node that has stopped reporting, until its lease expires. */
    SILENT_NODE,
    RETAINED_SNAPSHOT,
    INDEX_BUILD,
    RESHARDING
  }

  /** Returns whether the retained snapshots at {@link #version} must be released. */
  public boolean endsRetainedSnapshots() {
    return holder == Holder.RETAINED_SNAPSHOT
        && version <= obstructingVersion
        && ageMillis >= MIN_ENDED_AGE.toMillis();
  }
}
