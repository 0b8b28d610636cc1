package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class UnsendableEntryTest {
  private static final int MAX_BYTES = 1000;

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
    RaftLog log = new RaftLog(directory, true);
    for (String description : entries.split(" ", -1)) {
      log.append(List.of(createEntry(description, log.getLastLogIndex() + 1)));
    }
    ConfigurationEntry snapshot = new ConfigurationEntry();
    snapshot.setId(new LogId(snapshotIndex, 1));
    log.removeUnsendableEntries(MAX_BYTES, 1, snapshot);
    log.close();

    RaftLog reopened = new RaftLog(directory, false);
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
