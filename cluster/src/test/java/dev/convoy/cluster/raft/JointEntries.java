package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Leaves the log of a stopped replica as a crash in the middle of a move would. */
public final class JointEntries {
  private JointEntries() {}

  public static void appendEntry(Path logDirectory, List<Integer> oldIds, List<Integer> newIds)
      throws IOException {
    RaftLog log = new RaftLog(new StoredLog(logDirectory));
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
    entry.setId(new LogId(log.getLastLogIndex() + 1, log.getTerm(log.getLastLogIndex())));
    entry.setOldPeers(PeerIds.toConfiguration(oldIds).getPeers());
    entry.setPeers(PeerIds.toConfiguration(newIds).getPeers());
    log.append(List.of(entry));
    log.close();
  }
}
