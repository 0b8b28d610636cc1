package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import java.util.Arrays;

/**
 * Compares the end of a replica's log with a leader's. Raft takes entries at one position for
 * equal, but two histories that continue one backup can use the same terms.
 */
record LogComparison(RaftHost host, int groupId, RaftLog log) {
  /** Both histories may end with equal entries that only resolve transactions. */
  private static final int MAX_ENTRY_COUNT = 8;

  /** Returns whether {@code leaderId} has another entry at a position of the local log. Blocks. */
  boolean differsFrom(int leaderId) {
    LogPosition end = log.getLastPosition();
    for (long index = end.index(); index > Math.max(0, end.index() - MAX_ENTRY_COUNT); index--) {
      LogEntry local = log.findEntry(index, end);
      if (local == null) {
        return false;
      }
      RaftProtocol.ReadEntry request = new RaftProtocol.ReadEntry(groupId, index, end);
      byte[] encodedEntry =
          Futures.await(host.callSource(leaderId, groupId, RaftProtocol.READ_ENTRY, request))
              .encodedEntry();
      if (encodedEntry == null) {
        return false;
      }
      if (!Arrays.equals(getCommand(local), getCommand(V2Decoder.INSTANCE.decode(encodedEntry)))) {
        return true;
      }
    }
    return false;
  }

  private static byte[] getCommand(LogEntry entry) {
    return entry.getData() == null ? new byte[0] : StateApplier.getBytes(entry.getData());
  }
}
