package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.common.collect.Lists;
import dev.convoy.testsupport.LogRecords;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The log record of the snapshot's last entry is corrupt. */
final class SnapshotBoundaryTest {
  private static final LogPosition SNAPSHOT = new LogPosition(2, 3);

  @TempDir private Path directory;
  private IsolatedFollower follower;
  private ReplicaDisk disk;

  @BeforeEach
  void openEmptyDisk(@TempDir Path followerDirectory) throws IOException {
    follower = new IsolatedFollower(followerDirectory);
    disk = openDisk(true);
  }

  @AfterEach
  void closeDisk() throws IOException {
    disk.getLog().close();
    follower.close();
  }

  @ParameterizedTest
  @CsvSource({"1, 5", "2, 5", "4, 3", "5, 4"})
  void isDamagedOnlyByCorruptionAfterTheSnapshot(long corruptIndex, long expectedLastIndex)
      throws IOException {
    appendEntries(createEntries(SNAPSHOT.term(), SNAPSHOT.term()), 2);
    saveSnapshotAndCorruptRecord();
    LogRecords.corruptRecord(getLogDirectory(), corruptIndex);
    assertLogEndsAt(new LogPosition(SNAPSHOT.term(), expectedLastIndex), false);
    assertThat(disk.hasDamagedLog()).isEqualTo(expectedLastIndex < 5);
  }

  @ParameterizedTest
  @CsvSource({"2, 1, true", "2, 1, false", "3, 1, true", "2, 5, true"})
  void keepsLaterEntries(long laterTerm, int batchSize, boolean hasPeers) throws IOException {
    appendEntries(createEntries(SNAPSHOT.term(), laterTerm), batchSize);
    saveSnapshotAndCorruptRecord();
    assertLogEndsAt(new LogPosition(laterTerm, 5), hasPeers);
  }

  @Test
  void keepsLaterEntriesInNextFile() throws IOException {
    List<LogEntry> entries = createEntries(SNAPSHOT.term(), SNAPSHOT.term());
    appendEntries(entries.subList(0, 3), 1);
    disk.getLog().truncatePrefix(2);
    appendEntries(entries.subList(3, 5), 1);
    assertThat(LogFile.listFirstIndexes(getLogDirectory())).hasSize(2);
    saveSnapshotAndCorruptRecord();
    assertLogEndsAt(new LogPosition(SNAPSHOT.term(), 5), true);
  }

  /** The process ended after it had installed the snapshot, and before it cleared its log. */
  @Test
  void dropsLaterEntriesOfEarlierTerm() throws IOException {
    appendEntries(createEntries(1, 1), 1);
    saveSnapshotAndCorruptRecord();
    assertLogEndsAt(SNAPSHOT, true);
  }

  private void assertLogEndsAt(LogPosition expected, boolean hasPeers) throws IOException {
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      disk.getLog().close();
      disk = openDisk(hasPeers);
      assertThat(disk.getSnapshotIndex()).isEqualTo(SNAPSHOT.index());
      assertThat(disk.getLastPosition()).isEqualTo(expected);
      for (long index = SNAPSHOT.index() + 1; index <= expected.index(); index++) {
        assertThat(disk.findEntry(index).getId()).isEqualTo(new LogId(index, expected.term()));
      }
    }
  }

  private ReplicaDisk openDisk(boolean hasPeers) throws IOException {
    var options = (GroupOptions) follower.getRunning().getNode().getOptions();
    return new ReplicaDisk(directory, options, hasPeers, () -> {});
  }

  private void appendEntries(List<LogEntry> entries, int batchSize) throws IOException {
    for (List<LogEntry> batch : Lists.partition(entries, batchSize)) {
      disk.getLog().append(batch);
    }
  }

  private void saveSnapshotAndCorruptRecord() throws IOException {
    try (SnapshotWriter writer = disk.getSnapshots().create()) {
      LogId id = new LogId(SNAPSHOT.index(), SNAPSHOT.term());
      SnapshotDirectory.addFiles(
          writer,
          Map.of(),
          new ConfigurationEntry(id, PeerIds.toConfiguration(List.of(2)), new Configuration()),
          id);
      writer.saveMeta(
          SnapshotMeta.newBuilder()
              .setLastIncludedIndex(SNAPSHOT.index())
              .setLastIncludedTerm(SNAPSHOT.term())
              .addPeers(PeerIds.toPeerId(2).toString())
              .build());
    }
    LogRecords.corruptRecord(getLogDirectory(), SNAPSHOT.index());
  }

  private Path getLogDirectory() {
    return directory.resolve(ReplicaDisk.LOG_DIRECTORY);
  }

  /** Returns five entries of equal size. Those after the snapshot have {@code laterTerm}. */
  private static List<LogEntry> createEntries(long term, long laterTerm) {
    return LongStream.rangeClosed(1, 5)
        .mapToObj(
            index -> {
              LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_NO_OP);
              entry.setId(new LogId(index, index <= SNAPSHOT.index() ? term : laterTerm));
              return entry;
            })
        .toList();
  }
}
