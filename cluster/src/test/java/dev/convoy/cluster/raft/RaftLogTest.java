package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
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
