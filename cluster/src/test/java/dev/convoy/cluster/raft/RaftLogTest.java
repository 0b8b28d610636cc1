package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.core.FSMCallerImpl;
import com.alipay.sofa.jraft.core.NodeMetrics;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.option.LogManagerOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import dev.convoy.runtime.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RaftLogTest {
  private static final int LARGE_ENTRY_BYTES = 3 << 20;

  @TempDir Path directory;

  @Test
  void keepsTruncationsAcrossReopening() throws IOException {
    RaftLog log = new RaftLog(directory, false);
    for (int index = 1; index <= 10; index++) {
      log.append(createEntries(index, index, 1, LARGE_ENTRY_BYTES));
    }
    log.truncateSuffix(5);
    log.append(createEntries(6, 7, 2, 10));
    log.truncatePrefix(5);
    log.close();

    RaftLog reopened = new RaftLog(directory, false);
    assertThat(reopened.getFirstLogIndex()).isBetween(2L, 5L);
    assertThat(LongStream.rangeClosed(5, 8).map(reopened::getTerm)).containsExactly(1L, 2L, 2L, 0L);
    assertThat(reopened.getEntry(5).getData().remaining()).isEqualTo(LARGE_ENTRY_BYTES);
    reopened.truncatePrefix(100);
    reopened.close();
    assertThat(readLastIndex(false)).isEqualTo(99);
  }

  @Test
  void dropsTornTailAtEveryLength() throws IOException {
    byte[] content = writeBatches(2, 1);
    long previousLastIndex = 3;
    for (int length = content.length; length >= 0; length--) {
      Files.write(getFile(), Arrays.copyOf(content, length));
      long lastIndex = readLastIndex(false);
      assertThat(lastIndex).isBetween(previousLastIndex - 1, previousLastIndex);
      previousLastIndex = lastIndex;
    }
    assertThat(previousLastIndex).isZero();
  }

  @Test
  void treatsHoleInLastBatchAsTornWrite() throws IOException {
    byte[] content = writeBatches(1, 2);
    content[content.length / 2] ^= 1;
    Files.write(getFile(), content);
    assertThat(readLastIndex(false)).isOne();
  }

  @Test
  void detectsCorruptionOfEveryByteOfSyncedEntry() throws IOException {
    byte[] content = writeBatches(1, 1);
    for (int offset = 0; offset < content.length / 2; offset++) {
      byte[] corrupt = content.clone();
      corrupt[offset] ^= 1;
      Files.write(getFile(), corrupt);
      assertThatThrownBy(() -> readLastIndex(false)).hasMessageContaining("entry 1 in");
    }
    assertThat(readLastIndex(true)).isZero();
  }

  @Test
  void keepsEntriesAfterCorruptionThatSnapshotCovers() throws IOException {
    byte[] content = writeBatches(1, 3, 1);
    Path file = getFile();
    for (int offset = 0; offset < 2 * content.length / 5; offset++) {
      byte[] corrupt = content.clone();
      corrupt[offset] ^= 1;
      // A remaining copy of the suffix is the state after a crash during the previous repair.
      if (offset % 3 != 2) {
        Files.delete(getFile());
      }
      Files.write(file, corrupt);
      RaftLog log = new RaftLog(directory, offset % 2 == 0, 3);
      assertThat(LongStream.rangeClosed(2, 6).map(log::getTerm))
          .containsExactly(0L, 1L, 1L, 1L, 0L);
      assertThat(log.getEntry(4).getId().getIndex()).isEqualTo(4);
      log.close();
      assertThat(readLastIndex(false)).isEqualTo(5);
    }
  }

  @Test
  void detectsCorruptionOnBothSidesOfSnapshot() throws IOException {
    byte[] content = writeBatches(1, 1, 1, 1, 1);
    content[0] ^= 1;
    content[content.length / 2] ^= 1;
    Files.write(getFile(), content);
    for (long snapshotIndex : new long[] {1, 2}) {
      assertThatThrownBy(() -> new RaftLog(directory, false, snapshotIndex))
          .hasMessageContaining("is corrupt");
    }
  }

  @Test
  void keepsTermOfUnreadableEntryAndFailsNextWrite() throws IOException {
    RaftLog log = new RaftLog(directory, true);
    log.append(createEntries(1, 1, 3, 10));
    log.append(createEntries(2, 2, 4, 10));
    byte[] content = Files.readAllBytes(getFile());
    content[25] ^= 1;
    Files.write(getFile(), content);
    List<RaftException> errors = new ArrayList<>();
    LogManagerImpl manager = startLogManager(log, errors);
    try {
      assertThat(manager.getTerm(1)).isEqualTo(3);
      assertThat(log.appendEntries(createEntries(3, 3, 4, 10))).isZero();
      assertThat(manager.getEntry(1)).isNull();
      assertThat(errors).hasSize(1);
    } finally {
      manager.shutdown();
      log.close();
    }
  }

  @Test
  void writesLastBatchAgainInsteadOfTrustingPageCache() throws IOException {
    byte[] content = writeBatches(1, 2);
    LogFile file = new LogFile(directory, 1);
    assertThat(file.load(_ -> {})).isTrue();
    Files.setLastModifiedTime(getFile(), FileTime.fromMillis(0));
    file.rewriteLastBatch();
    file.close();
    assertThat(Files.getLastModifiedTime(getFile()).toMillis()).isPositive();
    assertThat(Files.readAllBytes(getFile())).startsWith(content);
  }

  private static LogManagerImpl startLogManager(RaftLog log, List<RaftException> errors) {
    LogManagerOptions options = new LogManagerOptions();
    options.setGroupId("test");
    options.setLogStorage(log);
    options.setConfigurationManager(new ConfigurationManager());
    options.setRaftOptions(new RaftOptions());
    options.setNodeMetrics(new NodeMetrics(false));
    options.setFsmCaller(
        new FSMCallerImpl() {
          @Override
          public boolean onError(RaftException error) {
            return errors.add(error);
          }
        });
    LogManagerImpl manager = new LogManagerImpl();
    assertThat(manager.init(options)).isTrue();
    return manager;
  }

  private byte[] writeBatches(int... entryCounts) throws IOException {
    RaftLog log = new RaftLog(directory, false);
    for (int entryCount : entryCounts) {
      log.append(
          createEntries(log.getLastLogIndex() + 1, log.getLastLogIndex() + entryCount, 1, 10));
    }
    log.close();
    return Arrays.copyOf(Files.readAllBytes(getFile()), (int) log.getAppendedBytes());
  }

  private Path getFile() throws IOException {
    return DurableFiles.listDirectory(directory).getFirst();
  }

  private long readLastIndex(boolean isLossAllowed) throws IOException {
    RaftLog log = new RaftLog(directory, isLossAllowed);
    log.close();
    return log.getLastLogIndex();
  }

  private static List<LogEntry> createEntries(
      long firstIndex, long lastIndex, long term, int byteCount) {
    List<LogEntry> entries = new ArrayList<>();
    for (long index = firstIndex; index <= lastIndex; index++) {
      LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
      entry.setId(new LogId(index, term));
      entry.setData(ByteBuffer.allocate(byteCount));
      entries.add(entry);
    }
    return entries;
  }
}
