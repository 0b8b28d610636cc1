package dev.convoy.cluster.raft;

import dev.convoy.types.Tag;
import java.util.function.Predicate;

/**
 * The last vote and entry that a metadata replica has synced. The replica updates it in shared
 * memory before it tells any peer of them. It outlasts the process, and is in no backup or image of
 * the disk.
 *
 * @param diskToken a random value that is also on the disk. A replica that starts without a record
 *     of its disk's token chooses another, so a record that has missed writes proves nothing.
 */
@Tag("SyncRecord")
public record SyncRecord(long diskToken, long term, int votedNodeId, LogPosition lastPosition) {
  /**
   * Compares this record with the values on a disk.
   *
   * @param hasEntry whether the disk's log or snapshot has the entry at a position
   */
  public DiskState classifyDisk(
      SyncRecord disk, Predicate<LogPosition> hasEntry, DiskOrigin origin) {
    if (disk.lastPosition.isBefore(lastPosition)) {
      return DiskState.ROLLED_BACK;
    }
    if (disk.term < term) {
      return DiskState.VOTE_LOST;
    }
    // A process that is killed between a sync and the update leaves the disk ahead.
    boolean hasVote = disk.term > term || votedNodeId == 0 || votedNodeId == disk.votedNodeId;
    return origin != DiskOrigin.COPY
            && disk.diskToken == diskToken
            && hasVote
            && hasEntry.test(lastPosition)
        ? DiskState.INTACT
        : DiskState.fromOrigin(origin);
  }
}
