package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.testsupport.LogRecords;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A log is described by the term of each entry, followed by x if its record is corrupt. */
final class DamagedLogTest {
  @TempDir private Path directory;
  private IsolatedFollower follower;
  private final List<ReplicaDisk> disks = new ArrayList<>();

  @BeforeEach
  void startHost(@TempDir Path followerDirectory) throws IOException {
    follower = new IsolatedFollower(followerDirectory);
  }

  @AfterEach
  void closeDisks() throws IOException {
    for (ReplicaDisk disk : disks) {
      disk.getLog().close();
    }
    follower.close();
  }

  @ParameterizedTest
  @CsvSource({
    "1 1x 1 1 1, 1 1 1 1x 1, 1 1 1 1 1",
    "1 1 1 1x 1, 1 1x 1 1 1, 1 1 1 1 1",
    "1x 1 1x 1 1x, 1 1x 1 1x 1, 1 1 1 1 1",
    "1 2x 3x 4 4, 1x 2 3 4, 1 2 3 4 4",
    "1 1x 1 1, 1 1, 1 1 1 1",
    "1 1x 1 1, 1 1x 1 1, 1",
    "1 3x 3, 1 2 2, 1",
    "1 1 3x, 1 1 2, 1 1"
  })
  void fetchesOnlyTheEntriesOfTheSameLog(String localLog, String peerLog, String expectedLog)
      throws IOException {
    ReplicaDisk local = createDisk("local", localLog);
    assertThat(local.hasDamagedLog()).isTrue();
    repairFrom(createDisk("peer", peerLog), local);
    for (ReplicaDisk disk : List.of(local, openDisk("local"))) {
      assertThat(describeLog(disk)).isEqualTo(expectedLog);
      assertThat(disk.hasDamagedLog()).isEqualTo(!expectedLog.equals(localLog.replace("x", "")));
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void repairsAFileWithAReadError() throws IOException {
    createDisk("local", "1 1 2").getLog().close();
    Path file = LogFile.getPath(directory.resolve("local/log"), 1);
    Files.delete(file);
    // A read at offset 0 fails with EIO.
    Files.createSymbolicLink(file, Path.of("/proc/self/mem"));
    ReplicaDisk local = openDisk("local");
    assertThat(local.hasDamagedLog()).isTrue();
    repairFrom(createDisk("peer", "1 1 2"), local);
    assertThat(local.hasDamagedLog()).isFalse();
    assertThat(describeLog(openDisk("local"))).isEqualTo("1 1 2");
  }

  @Test
  void continuesARepairAfterARestartAndFurtherDamage() throws IOException {
    ReplicaDisk local = createDisk("local", "1 1 1x 1 1x 1");
    repairFrom(createDisk("first", "1 1 1"), local);
    assertThat(describeLog(local)).isEqualTo("1 1 1 1");
    LogRecords.corruptRecord(directory.resolve("local/log"), 2);

    ReplicaDisk reopened = openDisk("local");
    repairFrom(createDisk("second", "1x 1x 1x 1x 1"), reopened);
    assertThat(describeLog(reopened)).isEqualTo("1 1 1 1 1 1");
    assertThat(reopened.hasDamagedLog()).isFalse();
  }

  @Test
  void keepsTheEntriesWithoutWhichTheGroupContinues() throws IOException {
    createDisk("local", "1 1x 1").releaseDamagedLogs();
    assertThat(openDisk("local").hasDamagedLog()).isFalse();
    Path archive = DurableFiles.listDirectory(directory.resolve("local")).getFirst();
    assertThat(new StoredLog(archive).getRecords())
        .extracting(record -> record.position().index())
        .containsExactly(1L, 3L);
  }

  private static void repairFrom(ReplicaDisk peer, ReplicaDisk local) throws IOException {
    local.restoreLog(
        (index, anchor) -> {
          byte[] bytes =
              peer.readEntry(new RaftProtocol.ReadEntry(0, index, anchor)).encodedEntry();
          return bytes == null ? null : V2Decoder.INSTANCE.decode(bytes);
        });
  }

  private static String describeLog(ReplicaDisk disk) {
    return LongStream.rangeClosed(1, disk.getLastPosition().index())
        .mapToObj(index -> Long.toString(disk.findEntry(index).getId().getTerm()))
        .collect(Collectors.joining(" "));
  }

  private ReplicaDisk createDisk(String name, String description) throws IOException {
    RaftLog log = openDisk(name).getLog();
    for (String entry : description.split(" ", -1)) {
      long index = log.getLastLogIndex() + 1;
      log.append(RaftLogTest.createEntries(index, index, entry.charAt(0) - '0', 10));
      if (entry.endsWith("x")) {
        LogRecords.corruptRecord(directory.resolve(name).resolve("log"), index);
      }
    }
    return openDisk(name);
  }

  private ReplicaDisk openDisk(String name) throws IOException {
    var options = (GroupOptions) follower.getRunning().getNode().getOptions();
    disks.add(new ReplicaDisk(directory.resolve(name), options, true, () -> {}));
    return disks.getLast();
  }
}
