package dev.convoy.cluster.raft;

import static dev.convoy.cluster.raft.LogFormat.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.core.FSMCallerImpl;
import com.alipay.sofa.jraft.core.NodeMetrics;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.codec.v2.V2Encoder;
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
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RaftLogTest {
  private static final int LARGE_ENTRY_BYTES = 3 << 20;
  private static final int RECORD_BYTES =
      LogFormat.HEADER_BYTES
          + V2Encoder.INSTANCE.encode(createEntries(1, 1, 1, 10).getFirst()).length;

  @TempDir Path directory;

  @Test
  void keepsTruncationsAcrossReopening() throws IOException {
    RaftLog log = openLog();
    for (int index = 1; index <= 10; index++) {
      log.append(createEntries(index, index, 1, LARGE_ENTRY_BYTES));
    }
    log.truncateSuffix(5);
    log.append(createEntries(6, 7, 2, 10));
    log.truncatePrefix(5);
    log.close();

    RaftLog reopened = openLog();
    assertThat(reopened.getFirstLogIndex()).isBetween(2L, 5L);
    assertThat(LongStream.rangeClosed(5, 8).map(reopened::getTerm)).containsExactly(1L, 2L, 2L, 0L);
    assertThat(reopened.getEntry(5).getData().remaining()).isEqualTo(LARGE_ENTRY_BYTES);
    reopened.truncatePrefix(100);
    reopened.close();
    assertThat(readLastIndex()).isEqualTo(99);
  }

  @Test
  void dropsTornTailAtEveryLength() throws IOException {
    byte[] content = writeBatches(2, 2);
    for (int length : listOffsets(PAGE_BYTES)) {
      restoreLog(Arrays.copyOf(content, length), 2);
      assertAcceptsAppendAfter(length < PAGE_BYTES + RECORD_BYTES ? 2 : 3);
    }
  }

  /** The marker may be older than the last batch, or lost, because it is not synced with it. */
  @Test
  void treatsHoleInUnsyncedBatchAsTornWrite() throws IOException {
    byte[] content = writeBatches(1, 3);
    for (int offset : listOffsets(PAGE_BYTES)) {
      restoreLog(flipBit(content, offset), offset % 2);
      assertAcceptsAppendAfter(1 + Math.min(2, (offset - PAGE_BYTES) / RECORD_BYTES));
    }
  }

  @Test
  void detectsCorruptionBeforeALaterBatchWithoutTheMarker() throws IOException {
    byte[] content = writeBatches(1, 1);
    for (int offset : listOffsets(0)) {
      restoreLog(flipBit(content, offset), 0);
      assertDamaged(2L);
    }
  }

  @Test
  void detectsCorruptionAndTruncationOfTheLastSyncedBatch() throws IOException {
    byte[] content = writeBatches(1, 1);
    for (int offset : listOffsets(PAGE_BYTES)) {
      Files.write(getFile(), flipBit(content, offset));
      assertDamaged(1L);
      Files.write(getFile(), Arrays.copyOf(content, offset));
      assertDamaged(1L);
    }
    Files.delete(getFile());
    assertDamaged();
  }

  /** A power loss destroys every page that the append has changed. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void keepsSyncedEntriesIfAnAppendDestroysItsPages(int lastIndex) throws IOException {
    RaftLog log = openLog();
    log.append(createEntries(1, 3, 1, 10));
    log.removeAfter(lastIndex);
    Path file = LogFile.getPath(directory, LogFile.listFirstIndexes(directory).getLast());
    byte[] before = Files.readAllBytes(file);
    log.append(createEntries(lastIndex + 1, lastIndex + 1, 2, 10));
    log.close();
    byte[] after = Files.readAllBytes(file);
    Arrays.fill(
        after, Arrays.mismatch(before, after) / PAGE_BYTES * PAGE_BYTES, after.length, (byte) 0x55);
    Files.write(file, after);
    writeMarker(lastIndex);
    assertAcceptsAppendAfter(lastIndex);
  }

  @Test
  void keepsTermOfUnreadableEntryAndReportsIt() throws IOException {
    RaftLog log = openLog();
    log.append(createEntries(1, 1, 3, 10));
    log.append(createEntries(2, 2, 4, 10));
    byte[] content = Files.readAllBytes(getFile());
    content[25] ^= 1;
    Files.write(getFile(), content);
    List<RaftException> errors = new ArrayList<>();
    LogManagerImpl manager = startLogManager(log, errors);
    try {
      assertThat(manager.getTerm(1)).isEqualTo(3);
      assertThat(log.hasReadFailure()).as("the term was read from the file").isFalse();
      assertThat(manager.getEntry(1)).isNull();
      assertThat(log.hasReadFailure()).isTrue();
      assertThat(errors).hasSize(1);
    } finally {
      manager.shutdown();
      log.close();
    }
  }

  @Test
  void writesLastBatchAgainInsteadOfTrustingPageCache() throws IOException {
    byte[] content = writeBatches(1, 2);
    writeMarker(1);
    StoredLog stored = new StoredLog(directory);
    assertThat(stored.getSyncedIndex()).isOne();
    LogFile file = new LogFile(directory, 1);
    stored.getRecords().forEach(record -> file.addRecord(record.endOffset()));
    Files.setLastModifiedTime(getFile(), FileTime.fromMillis(0));
    file.rewriteFrom(2);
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
    RaftLog log = openLog();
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

  /** Returns each offset of the records in the page at {@code start}, and some of its padding. */
  private static int[] listOffsets(int start) {
    return IntStream.range(0, PAGE_BYTES)
        .filter(offset -> offset <= 3 * RECORD_BYTES || offset % 512 == 511)
        .map(offset -> start + offset)
        .toArray();
  }

  private static byte[] flipBit(byte[] content, int offset) {
    byte[] corrupt = content.clone();
    corrupt[offset] ^= 1;
    return corrupt;
  }

  private void restoreLog(byte[] content, long markedIndex) throws IOException {
    FileUtils.cleanDirectory(directory.toFile());
    Files.write(LogFile.getPath(directory, 1), content);
    writeMarker(markedIndex);
  }

  private void writeMarker(long index) throws IOException {
    SyncMarker marker = new SyncMarker(directory);
    marker.writePosition(new LogPosition(Math.min(index, 1), index));
    marker.close();
  }

  private void assertDamaged(Long... expectedIntactIndexes) throws IOException {
    StoredLog stored = new StoredLog(directory);
    assertThat(stored.isDamaged()).isTrue();
    assertThat(stored.getRecords())
        .extracting(record -> record.position().index())
        .containsExactly(expectedIntactIndexes);
  }

  private void assertAcceptsAppendAfter(long expectedLastIndex) throws IOException {
    RaftLog log = openLog();
    assertThat(log.getLastLogIndex()).isEqualTo(expectedLastIndex);
    log.append(createEntries(expectedLastIndex + 1, expectedLastIndex + 1, 2, 10));
    log.close();
    assertThat(readLastIndex()).isEqualTo(expectedLastIndex + 1);
  }

  private RaftLog openLog() throws IOException {
    return new RaftLog(new StoredLog(directory));
  }

  private long readLastIndex() throws IOException {
    RaftLog log = openLog();
    log.close();
    return log.getLastLogIndex();
  }

  static List<LogEntry> createEntries(long firstIndex, long lastIndex, long term, int byteCount) {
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
