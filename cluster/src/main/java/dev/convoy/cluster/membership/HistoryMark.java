package dev.convoy.cluster.membership;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.types.Tag;

/**
 * A committed entry of the metadata log.
 *
 * @param termId the random id of the entry's term. Two histories can share a position, but not
 *     this.
 */
@Tag("HistoryMark")
public record HistoryMark(long clusterId, long termId, LogPosition position) {
  public static final HistoryMark NONE = new HistoryMark(0, 0, LogPosition.START);
}
