package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.testsupport.KnownIssues;
import dev.convoy.types.io.ClusterVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Two logs whose first entries are synced in their own files. Writing that content back stands for
 * pages that the kernel has dropped, and a loop of symbolic links for a file that fails.
 */
final class SharedLogFaultTest {
  @TempDir private Path directory;
  private final List<RaftLog> logs = new ArrayList<>();
  private SharedLog sharedLog;
  private byte[] syncedContent;

  @BeforeEach
  void openLogs() throws IOException {
    restartSharedLog();
    for (int groupId = 0; groupId < 2; groupId++) {
      RaftLog log = new RaftLog(new StoredLog(getLogFile(groupId).getParent()));
      log.setSharedLog(sharedLog, groupId);
      log.append(createNextEntry(log));
      logs.add(log);
    }
    syncedContent = Files.readAllBytes(getLogFile(0));
  }

  @AfterEach
  void closeLogs() throws IOException {
    for (RaftLog log : logs) {
      log.close();
    }
  }

  /** The failed sync also drops the pages of the append that the other shared file holds. */
  @Test
  void repeatsTheWritesOfBothFilesAfterFailedSync() throws IOException {
    appendShared(0);
    RaftLog.SharedAppend later = logs.getFirst().prepareSharedAppend(createNextEntry(logs.get(0)));
    startFileErrors();
    assertThatThrownBy(sharedLog::checkpoint).isInstanceOf(IOException.class);
    assertThat(sharedLog.tryAppend(List.of(later.getWrite()), () -> {})).isTrue();
    dropCachedWrites();

    sharedLog.checkpoint();
    assertThat(listStoredIndexes(0)).containsExactly(1L, 2L, 3L);
  }

  @Test
  void repeatsWritesWhoseFailureAnotherDescriptorHasConsumed() throws IOException {
    appendShared(0);
    dropCachedWrites();

    sharedLog.checkpoint();
    assertThat(listStoredIndexes(0)).containsExactly(1L, 2L);
  }

  @Test
  void failsOnlyTheLogWhoseFileFailsAndKeepsItsWrites() throws IOException {
    appendShared(0);
    appendShared(1);
    startFileErrors();

    assertThat(logs.get(1).truncateSuffix(1)).isTrue();
    assertThat(logs.get(0).appendEntries(createNextEntry(logs.get(0)))).isZero();

    dropCachedWrites();
    restartSharedLog();
    assertThat(listStoredIndexes(0)).containsExactly(1L, 2L);
    assertThat(listStoredIndexes(1)).containsExactly(1L);
  }

  /** The file system would give the failing blocks of a deleted file to other logs. */
  @Test
  void keepsTheFailingFileOfCopiedLog() throws IOException {
    appendShared(0);
    Files.delete(getLogFile(0));
    Path failingFile = Path.of("/dev/full");
    Files.createSymbolicLink(getLogFile(0), failingFile);

    sharedLog.checkpointClosedLog(0);
    assertThat(listStoredIndexes(0)).containsExactly(2L);
    Path archive = directory.resolve("archived-shard-0-" + getLogFile(0).getFileName());
    assertThat(Files.readSymbolicLink(archive)).isEqualTo(failingFile);
  }

  /** Block 0 has entry 2. */
  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false", "1, true"})
  void replaysTheBlocksAfterCorruptBlock(int blockIndex, boolean isZeroed) throws IOException {
    for (int count = 0; count < 4; count++) {
      appendShared(0);
    }
    byte[] content = Files.readAllBytes(getSharedFile());
    int offset = blockIndex * LogFormat.PAGE_BYTES;
    if (isZeroed) {
      Arrays.fill(content, offset, offset + LogFormat.PAGE_BYTES, (byte) 0);
    } else {
      content[offset + 30] ^= 1;
    }
    Files.write(getSharedFile(), content);
    dropCachedWrites();

    restartSharedLog();
    assertThat(listStoredIndexes(0)).containsExactly(1L, 3L - blockIndex, 4L, 5L);
  }

  @Test
  void replaysTheWritesAfterCorruptRecordOfTheLog() throws IOException {
    appendShared(0);
    syncedContent[1] ^= 1;
    dropCachedWrites();

    restartSharedLog();
    assertThat(listStoredIndexes(0)).containsExactly(2L);
  }

  @Test
  void replaysNoBlockFromBeforeCheckpoint() throws IOException {
    appendShared(0);
    appendShared(0);
    logs.getFirst().removeAfter(1);

    restartSharedLog();
    assertThat(listStoredIndexes(0)).containsExactly(1L);
  }

  /** That release empties a file by zeroing its first page, and has positive generations. */
  @Test
  void replaysNoStaleBlockOfPreviousRelease() throws IOException {
    appendShared(0);
    appendShared(0);
    byte[] content = Files.readAllBytes(getSharedFile());
    Arrays.fill(content, 0, LogFormat.PAGE_BYTES, (byte) 0);
    ByteBuffer buffer = ByteBuffer.wrap(content).putLong(LogFormat.PAGE_BYTES + 8, 7);
    int length = buffer.getInt(LogFormat.PAGE_BYTES + 4);
    buffer.putInt(
        LogFormat.PAGE_BYTES,
        DurableFiles.computeChecksum(content, LogFormat.PAGE_BYTES + 4, length - 4));
    Files.write(getSharedFile(), content);
    dropCachedWrites();

    restartSharedLog();
    assertThat(listStoredIndexes(0)).containsExactly(1L);
  }

  /** That release has emptied the file of this build, and has removed the entries 2 and 3. */
  @Test
  void replaysNoBlockFromBeforeRollback() throws IOException {
    appendShared(0);
    appendShared(0);
    byte[] content = Files.readAllBytes(getSharedFile());
    logs.getFirst().removeAfter(1);
    Arrays.fill(content, 0, LogFormat.PAGE_BYTES, (byte) 0);
    Files.write(getSharedFile(), content);

    restartSharedLog(ClusterVersion.V4);
    assertThat(listStoredIndexes(0)).containsExactly(1L);
  }

  @Test
  void replaysTheBlocksAfterCorruptFirstBlockBeforeFinalization() throws IOException {
    appendShared(0);
    appendShared(0);
    byte[] content = Files.readAllBytes(getSharedFile());
    content[30] ^= 1;
    Files.write(getSharedFile(), content);
    dropCachedWrites();

    restartSharedLog(ClusterVersion.V4);
    assertThat(listStoredIndexes(0)).containsExactly(1L, 3L);
  }

  @Test
  void losesTheBlocksAfterZeroedFirstPageBeforeFinalization() throws Exception {
    appendShared(0);
    appendShared(0);
    byte[] content = Files.readAllBytes(getSharedFile());
    Arrays.fill(content, 0, LogFormat.PAGE_BYTES, (byte) 0);
    Files.write(getSharedFile(), content);
    dropCachedWrites();

    restartSharedLog(ClusterVersion.V4);
    List<Long> indexes = listStoredIndexes(0);
    KnownIssues.expectFailure("chronicle-1", () -> assertThat(indexes).containsExactly(1L, 3L));
  }

  private void restartSharedLog() throws IOException {
    restartSharedLog(ClusterVersion.LATEST);
  }

  private void restartSharedLog(ClusterVersion version) throws IOException {
    sharedLog = new SharedLog(directory, version, _ -> {});
    sharedLog.checkpoint();
  }

  private void startFileErrors() throws IOException {
    Files.delete(getLogFile(0));
    Files.createSymbolicLink(getLogFile(0), getLogFile(0));
  }

  private void dropCachedWrites() throws IOException {
    Files.delete(getLogFile(0));
    Files.write(getLogFile(0), syncedContent);
  }

  private void appendShared(int groupId) {
    RaftLog log = logs.get(groupId);
    List<LogEntry> entries = createNextEntry(log);
    RaftLog.SharedAppend append = log.prepareSharedAppend(entries);
    assertThat(sharedLog.tryAppend(List.of(append.getWrite()), append::writeToCache)).isTrue();
    assertThat(log.appendEntries(entries)).isOne();
  }

  private static List<LogEntry> createNextEntry(RaftLog log) {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_NO_OP);
    entry.setId(new LogId(log.getLastLogIndex() + 1, 1));
    return List.of(entry);
  }

  private List<Long> listStoredIndexes(int groupId) throws IOException {
    return new StoredLog(getLogFile(groupId).getParent())
        .getRecords().stream().map(record -> record.position().index()).toList();
  }

  private Path getSharedFile() {
    return directory.resolve("shared-log-1");
  }

  private Path getLogFile(int groupId) {
    return LogFile.getPath(directory.resolve("shard-" + groupId + "/log"), 1);
  }
}
