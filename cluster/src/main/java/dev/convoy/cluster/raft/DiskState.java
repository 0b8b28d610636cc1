package dev.convoy.cluster.raft;

import dev.convoy.types.Tag;

/** What a node can tell about a replica's disk without asking a peer. */
@Tag("DiskState")
public enum DiskState {
  UNKNOWN,
  /** It has everything that its {@link SyncRecord} names. */
  INTACT,
  /** Its files are a {@link DiskOrigin#COPY}, and nothing shows that they are old. */
  COPIED,
  /** Its log is behind the {@link SyncRecord}. */
  ROLLED_BACK,
  /** Its log lacks synced entries, because a record is corrupt. */
  DAMAGED,
  /** Only its term is behind the {@link SyncRecord}: the vote file is corrupt or rolled back. */
  VOTE_LOST;

  /** Returns the state of a disk about which no {@link SyncRecord} says anything. */
  public static DiskState fromOrigin(DiskOrigin origin) {
    return origin == DiskOrigin.COPY ? COPIED : UNKNOWN;
  }

  boolean isRestored() {
    return this == COPIED || isBehindRecord();
  }

  boolean isBehindRecord() {
    return this == ROLLED_BACK || this == VOTE_LOST;
  }
}
