package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Batches of changes by key, index entries, compactions and migrations under faults. */
class KeyedHistoryTest {
  private static final int FLUSH_ROW_COUNT = 2048;
  private static final FaultSelection FAULTS =
      new FaultSelection(
          List.of(
              FaultKind.KILL,
              FaultKind.PAUSE,
              FaultKind.ISOLATE,
              FaultKind.FLAPPING_LINKS,
              FaultKind.KILL_DURING_RECOVERY,
              FaultKind.RESTART_CLUSTER,
              FaultKind.POWER_LOSS));

  @TestFactory
  Stream<DynamicTest> reportsUnavailableFaults() {
    return FAULTS.createSkippedTests();
  }

  @Test
  void staysCorrectThroughKillsPausesPartitionsAndPowerLoss(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    List<FaultKind> kinds = FAULTS.listAvailableKinds();
    History history = ExtendedHistoryTest.checkHistory(directory, Suite.KEYED, kinds);
    List<WriteKind> commits =
        history.writes.stream()
            .filter(write -> write.outcome() == History.Outcome.COMMITTED)
            .map(write -> WriteKind.fromWriteId(write.writeId()))
            .filter(kind -> kind.getSuite() == Suite.KEYED)
            .toList();
    assertThat(commits)
        .containsAll(
            Stream.of(WriteKind.values()).filter(kind -> kind.getSuite() == Suite.KEYED).toList());
    assertThat(history.countKeyedChanges())
        .as("changed rows, which must suffice for a flush per fault on each shard")
        .isGreaterThanOrEqualTo(
            kinds.size() * FLUSH_ROW_COUNT * FaultyCluster.Layout.create(3, 0).shardCount());
  }
}
