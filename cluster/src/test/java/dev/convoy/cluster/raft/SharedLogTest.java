package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import dev.convoy.types.io.ClusterVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A log that is abandoned without a checkpoint stands for a crash. */
final class SharedLogTest {
  @TempDir private Path directory;
  private SharedLog sharedLog;
  private RaftLog log;

  @BeforeEach
  void openLogs() throws IOException {
    sharedLog = new SharedLog(directory, ClusterVersion.LATEST, _ -> {});
    sharedLog.checkpoint();
    log = new RaftLog(new StoredLog(getLogFile().getParent()));
    log.setSharedLog(sharedLog, 0);
  }

  @AfterEach
  void closeLog() throws IOException {
    log.close();
  }

  @Test
  void restoresTheWritesThatAPowerLossDropsFromTheCache() throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < 20; round++) {
      log.append(createNextEntry(1));
      byte[] syncedContent = Files.readAllBytes(getLogFile());
      for (int count = random.nextInt(12); count > 0; count--) {
        appendShared(1);
        if (random.nextInt(4) == 0) {
          sharedLog.checkpoint();
          syncedContent = Files.readAllBytes(getLogFile());
        }
      }
      LogPosition expected = log.getLastPosition();
      restartWith(syncedContent);
      assertThat(log.getLastPosition()).isEqualTo(expected);
    }
  }

  @Test
  void replaysNoTruncatedEntry() throws IOException {
    log.append(createNextEntry(1));
    appendShared(1);
    appendShared(1);
    log.removeAfter(1);
    log.append(createNextEntry(2));
    restartWith(Files.readAllBytes(getLogFile()));
    assertThat(log.getLastPosition()).isEqualTo(new LogPosition(2, 2));
  }

  @Test
  void extendsNoRestoredLogWithOtherEntries() throws IOException {
    log.append(createNextEntry(1));
    byte[] backup = Files.readAllBytes(getLogFile());
    log.removeAfter(0);
    log.append(createNextEntry(2));
    appendShared(2);
    Files.delete(getLogFile().resolveSibling(SyncMarker.FILE_NAME));
    restartWith(backup);
    assertThat(log.getLastPosition()).isEqualTo(new LogPosition(1, 1));
  }

  @Test
  void reportsDamageIfACorruptBlockHadTheOnlyCopy() throws IOException {
    log.append(createNextEntry(1));
    byte[] syncedContent = Files.readAllBytes(getLogFile());
    appendShared(1);
    appendShared(1);
    Path sharedFile = directory.resolve("shared-log-1");
    byte[] content = Files.readAllBytes(sharedFile);
    content[LogFormat.PAGE_BYTES + 30] ^= 1;
    Files.write(sharedFile, content);
    assertThatThrownBy(() -> restartWith(syncedContent)).hasMessageContaining("is damaged");
    assertThat(new StoredLog(getLogFile().getParent()).findIntactEnd(0)).isEqualTo(2);
  }

  @Test
  void keepsItsWritesUntilACheckpointSucceeds() throws IOException {
    log.append(createNextEntry(1));
    byte[] syncedContent = Files.readAllBytes(getLogFile());
    appendShared(1);
    Files.delete(getLogFile());
    Files.createSymbolicLink(getLogFile(), getLogFile());
    assertThatThrownBy(sharedLog::checkpoint).isInstanceOf(IOException.class);
    Files.delete(getLogFile());
    Files.write(getLogFile(), syncedContent);
    sharedLog.checkpoint();
    assertThat(new StoredLog(getLogFile().getParent()).findIntactEnd(0)).isEqualTo(2);
  }

  private void restartWith(byte[] logContent) throws IOException {
    log.close();
    Files.write(getLogFile(), logContent);
    openLogs();
  }

  private void appendShared(long term) {
    List<LogEntry> entries = createNextEntry(term);
    RaftLog.SharedAppend append = log.prepareSharedAppend(entries);
    assertThat(sharedLog.tryAppend(List.of(append.getWrite()), append::writeToCache)).isTrue();
    assertThat(log.appendEntries(entries)).isOne();
  }

  private List<LogEntry> createNextEntry(long term) {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_NO_OP);
    entry.setId(new LogId(log.getLastLogIndex() + 1, term));
    return List.of(entry);
  }

  private Path getLogFile() {
    return LogFile.getPath(directory.resolve("shard-0/log"), 1);
  }
}
