package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Changes the log of a stopped replica. */
public final class UncommittedEntries {
  private UncommittedEntries() {}

  /** Appends an entry that no peer has, in a term that no election of a test reaches. */
  public static void appendEntry(Path replicaDirectory) throws IOException {
    RaftLog log = new RaftLog(new StoredLog(replicaDirectory.resolve(ReplicaDisk.LOG_DIRECTORY)));
    try {
      LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_NO_OP);
      entry.setId(
          new LogId(
              log.getLastLogIndex() + 1,
              new VoteFile(replicaDirectory.resolve("vote")).getTerm() + 1000));
      log.append(List.of(entry));
    } finally {
      log.close();
    }
  }
}
