package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class PowerLossTest {
  @Test
  void losesNoAcknowledgedCommit(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    LoopVolume.findUnavailabilityReason().ifPresent(Assumptions::abort);
    History history =
        ExtendedHistoryTest.checkHistory(directory, Suite.EXTENDED, List.of(FaultKind.POWER_LOSS));
    assertThat(history.writes).anyMatch(History.Write::isMultiShardCommit);
  }
}
