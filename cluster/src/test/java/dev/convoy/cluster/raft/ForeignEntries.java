package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Gives a stopped replica the log of another history that has used the same terms. */
public final class ForeignEntries {
  private ForeignEntries() {}

  /**
   * Replaces the entries after {@code lastKeptIndex} by empty ones at the same positions, and
   * appends {@code addedCount} more in the last term.
   */
  public static void replaceEntries(Path logDirectory, long lastKeptIndex, int addedCount)
      throws IOException {
    RaftLog log = new RaftLog(new StoredLog(logDirectory));
    try {
      List<LogEntry> entries = new ArrayList<>();
      for (long index = lastKeptIndex + 1; index <= log.getLastLogIndex() + addedCount; index++) {
        LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_NO_OP);
        entry.setId(new LogId(index, log.getTerm(Math.min(index, log.getLastLogIndex()))));
        entries.add(entry);
      }
      log.removeAfter(lastKeptIndex);
      log.append(entries);
    } finally {
      log.close();
    }
  }
}
