package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testsupport.PortRange;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The clients and faults that {@link FaultHistoryTest} lacks. */
class ExtendedHistoryTest {
  private static final long SEED = 1;

  @Test
  void staysCorrectThroughOneFaultOfEachExtendedKind(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    List<FaultKind> kinds = new ArrayList<>(FaultKind.listKinds(Suite.EXTENDED));
    kinds.removeAll(FaultKind.listKinds(Suite.BASIC));
    // PowerLossTest runs it, and reports if it cannot.
    kinds.remove(FaultKind.POWER_LOSS);
    History history = checkHistory(directory, Suite.EXTENDED, kinds);
    assertThat(history.schemaChangeCount).hasPositiveValue();
    assertThat(history.refreshCount).hasPositiveValue();
    assertThat(
            history.writes.stream()
                .filter(write -> write.outcome() == History.Outcome.COMMITTED)
                .map(write -> WriteKind.fromWriteId(write.writeId()))
                .distinct())
        .containsAll(
            Stream.of(WriteKind.values())
                .filter(kind -> kind.getSuite() == Suite.EXTENDED)
                .toList());
  }

  /**
   * Injects one fault of each of {@code kinds} into three nodes, and requires a correct history.
   */
  static History checkHistory(Path directory, Suite suite, List<FaultKind> kinds) throws Exception {
    return checkHistory(directory, FaultyCluster.Layout.create(3, 0), suite, kinds);
  }

  static History checkHistory(
      Path directory, FaultyCluster.Layout layout, Suite suite, List<FaultKind> kinds)
      throws Exception {
    History history;
    try (PortRange ports = PortRange.reserve()) {
      history =
          HistoryMain.recordHistory(
              directory,
              layout,
              ports.getFirstPort(),
              false,
              SEED,
              suite,
              kinds,
              kinds.size(),
              "--warm-up-rounds",
              "0");
    }
    List<Violation> violations =
        HistoryChecker.findViolations(history).stream()
            .filter(violation -> !Promise.LOAD_DEPENDENT.contains(violation.promise()))
            .toList();
    assertThat(violations)
        .withFailMessage(() -> directory + ": " + HistorySummary.formatSummary(history, violations))
        .isEmpty();
    return history;
  }
}
