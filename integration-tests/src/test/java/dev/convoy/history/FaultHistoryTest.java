package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testsupport.PortRange;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class FaultHistoryTest {
  private static final long SEED = 1;
  private static final FaultSelection FAULTS = new FaultSelection(FaultKind.listKinds(Suite.BASIC));

  @TestFactory
  Stream<DynamicTest> reportsUnavailableFaults() {
    return FAULTS.createSkippedTests();
  }

  @Test
  void keepsEveryPromiseThroughOneFaultOfEachKind(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    List<FaultKind> kinds = FAULTS.listAvailableKinds();
    History history =
        HistoryMain.recordHistory(
            directory,
            FaultyCluster.Layout.create(3, 0),
            PortRange.reserve().getFirstPort(),
            false,
            SEED,
            Suite.BASIC,
            kinds,
            kinds.size());
    List<Violation> violations = HistoryChecker.findViolations(history);
    assertThat(violations)
        .withFailMessage(() -> directory + ": " + HistorySummary.formatSummary(history, violations))
        .isEmpty();
    assertThat(history.reads).hasSizeGreaterThan(100);
    assertThat(history.indexComparisonCount).hasValueGreaterThan(10);
    assertThat(history.indexPlanCount).hasValueGreaterThan(3);
    assertThat(
            history.writes.stream()
                .filter(write -> write.outcome() == History.Outcome.COMMITTED)
                .map(write -> WriteKind.fromWriteId(write.writeId()))
                .distinct())
        .containsExactlyInAnyOrderElementsOf(
            EnumSet.complementOf(EnumSet.of(WriteKind.ROLLED_BACK_TRANSFER)).stream()
                .filter(kind -> kind.getSuite() == Suite.BASIC)
                .toList());
  }
}
