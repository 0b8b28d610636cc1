package dev.convoy.server.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SourceSnapshotTest {
  @Test
  void hidesRunningAndLaterTransactions() {
    assertThat(LongStream.range(9, 17).filter(SourceSnapshot.parseText("10:15:10,13")::isVisible))
        .containsExactly(9L, 11L, 12L, 14L);
  }

  @Test
  void comparesIdsAcrossWraparound() {
    SourceSnapshot snapshot = SourceSnapshot.parseText("4294967300:4294967300:");
    assertThat(LongStream.of(4294967295L, 3, 4, 5).filter(snapshot::isVisible))
        .containsExactly(4294967295L, 3L);
  }
}
