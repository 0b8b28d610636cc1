package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import dev.convoy.cluster.migration.UnsendableEntries;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class UnsendableEntryTest {
  private static final int MAX_BYTES = 10_000;

  /**
   * In {@code entries}, L is a large entry, s a small one, and digits are a configuration. Only an
   * entry that node 1 could not commit alone may be removed.
   */
  @ParameterizedTest
  @CsvSource({
    "123 s L s, 0, 2",
    "123 s s, 0, 3",
    "1 L s, 0, 3",
    "123 L 1 s, 0, 4",
    "1 L 123 s L s, 0, 4",
    "123 L s, 2, 3"
  })
  void removesOnlyUncommittedEntries(
      String entries, long snapshotIndex, long expectedLastIndex, @TempDir Path directory)
      throws IOException {
    Path logDirectory = directory.resolve(ReplicaDisk.LOG_DIRECTORY);
    RaftLog log = new RaftLog(new StoredLog(logDirectory));
    for (String description : entries.split(" ", -1)) {
      log.append(List.of(createEntry(description, log.getLastLogIndex() + 1)));
    }
    log.close();
    Files.createDirectories(directory.resolve("snapshot/snapshot_" + snapshotIndex));
    UnsendableEntries.truncateLog(directory, 1, MAX_BYTES);

    RaftLog reopened = new RaftLog(new StoredLog(logDirectory));
    assertThat(reopened.getLastLogIndex()).isEqualTo(expectedLastIndex);
    reopened.close();
  }

  private static LogEntry createEntry(String description, long index) {
    boolean isConfiguration = Character.isDigit(description.charAt(0));
    LogEntry entry =
        new LogEntry(
            isConfiguration ? EntryType.ENTRY_TYPE_CONFIGURATION : EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, 1));
    if (isConfiguration) {
      entry.setPeers(description.chars().mapToObj(digit -> PeerIds.toPeerId(digit - '0')).toList());
    } else {
      entry.setData(ByteBuffer.allocate(description.equals("L") ? MAX_BYTES + 1 : 10));
    }
    return entry;
  }
}
