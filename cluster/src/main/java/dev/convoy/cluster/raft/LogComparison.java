package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import java.util.Arrays;

/**
 * Compares a replica's log with that of {@code leaderId}. Raft takes entries at one position for
 * equal, but two histories that continue one backup can use the same terms.
 */
record LogComparison(RaftHost host, int groupId, RaftLog log, int leaderId) {
  /** Both histories may end with equal entries that only resolve transactions. */
  private static final int MAX_ENTRY_COUNT = 8;

  /** Returns whether an entry differs at one of the last positions that both logs have. Blocks. */
  boolean hasDifferentEntry() {
    long lastIndex = findLastSharedIndex();
    for (long index = lastIndex; index > Math.max(0, lastIndex - MAX_ENTRY_COUNT); index--) {
      LogEntry local = log.findEntry(index, getPosition(index));
      byte[] encodedEntry = local == null ? null : readLeaderEntry(index).encodedEntry();
      if (local == null || encodedEntry == null) {
        return false;
      }
      if (!Arrays.equals(getCommand(local), getCommand(V2Decoder.INSTANCE.decode(encodedEntry)))) {
        return true;
      }
    }
    return false;
  }

  /** A binary search that probes the end first. Returns 0 if the logs share no position. */
  private long findLastSharedIndex() {
    long sharedIndex = 0;
    long lowIndex = Math.max(1, log.getFirstLogIndex());
    long highIndex = log.getLastLogIndex();
    for (long index = highIndex; lowIndex <= highIndex; index = (lowIndex + highIndex) >>> 1) {
      RaftProtocol.EntryReply reply = readLeaderEntry(index);
      if (reply.encodedEntry() != null) {
        sharedIndex = index;
        lowIndex = index + 1;
      } else if (index <= reply.snapshotPosition().index()) {
        // The leader may have compacted this entry.
        lowIndex = index + 1;
      } else {
        highIndex = index - 1;
      }
    }
    return sharedIndex;
  }

  private RaftProtocol.EntryReply readLeaderEntry(long index) {
    RaftProtocol.ReadEntry request = new RaftProtocol.ReadEntry(groupId, index, getPosition(index));
    return Futures.await(host.callSource(leaderId, groupId, RaftProtocol.READ_ENTRY, request));
  }

  private LogPosition getPosition(long index) {
    return new LogPosition(log.getTerm(index), index);
  }

  private static byte[] getCommand(LogEntry entry) {
    return entry.getData() == null ? new byte[0] : StateApplier.getBytes(entry.getData());
  }
}
