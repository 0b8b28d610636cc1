package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/** Writes the log of a replica for the tests of other packages. */
public final class LogEntries {
  private LogEntries() {}

  /** Appends a data entry of {@code term} with the content {@code command}. */
  public static void appendCommand(Path replicaDirectory, long term, byte[] command)
      throws IOException {
    RaftLog log = new RaftLog(new StoredLog(replicaDirectory.resolve(ReplicaDisk.LOG_DIRECTORY)));
    try {
      long index = log.getLastLogIndex() + 1;
      List<LogEntry> entries = RaftLogTest.createEntries(index, index, term, 0);
      entries.getFirst().setData(ByteBuffer.wrap(command));
      log.append(entries);
    } finally {
      log.close();
    }
  }
}
