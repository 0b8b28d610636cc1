package dev.convoy.cluster.raft;

import java.io.IOException;

/** Learns what a replica has synced before any peer does. A failure fails the write. */
interface SyncListener {
  SyncListener NONE =
      new SyncListener() {
        @Override
        public void recordLogEnd(LogPosition end) {}

        @Override
        public void recordVote(long term, int votedNodeId) {}
      };

  /** Called after the sync of an append, and before a suffix is removed; not for a repair. */
  void recordLogEnd(LogPosition end) throws IOException;

  void recordVote(long term, int votedNodeId) throws IOException;
}
