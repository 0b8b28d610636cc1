package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testsupport.PortRange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("latency")
class ZoneHistoryTest {
  private static final Duration MAX_WRITE_GAP = Duration.ofSeconds(5);

  @Test
  void keepsEveryPromiseWhileEachZoneIsKilledAndCutOff(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    History history =
        HistoryMain.recordHistory(
            directory,
            FaultyCluster.Layout.create(9, 0).withZones(3),
            PortRange.reserve().getFirstPort(),
            false,
            1,
            Suite.BASIC,
            List.of(FaultKind.KILL_ZONE, FaultKind.ISOLATE_ZONE),
            6,
            "--warm-up-rounds",
            "0");

    history.violations.addAll(HistorySummary.findSlowResumptions(history, MAX_WRITE_GAP));
    List<Violation> violations = HistoryChecker.findViolations(history);
    String summary = directory + ": " + HistorySummary.formatSummary(history, violations);
    System.out.println(summary);
    assertThat(violations).withFailMessage(() -> summary).isEmpty();
    assertThat(history.faults.stream().map(History.Fault::affectedNodeIds).distinct()).hasSize(3);
    assertThat(history.reads).hasSizeGreaterThan(100);
  }
}
