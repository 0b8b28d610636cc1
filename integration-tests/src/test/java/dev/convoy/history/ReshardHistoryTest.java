package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ReshardHistoryTest {
  @Test
  void staysCorrectFrom4To12To5Shards(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    History history =
        ExtendedHistoryTest.checkHistory(
            directory,
            new FaultyCluster.Layout(
                List.of("all", "all", "all"), 4, FaultyCluster.REPLACEMENT_DELAY),
            Suite.KEYED,
            List.of(FaultKind.RESHARD, FaultKind.RESHARD));

    assertThat(history.faults).hasSize(2);
    assertThat(history.schemaChangeCount).hasPositiveValue();
  }
}
