package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.storage.table.DiskSpace;
import org.junit.jupiter.api.Test;

final class DiskSpaceTest {
  /** A logged merge precedes the flushes and removals that would free space for it. */
  @Test
  void startsSmallMergesWithinTheLastQuarterOfTheReserve() {
    DiskSpace space = new DiskSpace(() -> 40 << 20, () -> 1L << 40);
    assertThat(space.measureMergeLimitBytes()).isNegative();
    assertThat(space.tryStartMerge(16 << 20)).isTrue();
    assertThat(space.tryStartMerge(16 << 20)).isFalse();
    space.finishMerge(16 << 20);
    assertThat(space.tryStartMerge(16 << 20)).isTrue();
  }

  @Test
  void leavesAQuarterOfTheReserveAfterALargeMerge() {
    DiskSpace space = new DiskSpace(() -> 200 << 20, () -> 1L << 40);

    assertThat(space.tryStartMerge(137 << 20)).isFalse();
    assertThat(space.tryStartMerge(136 << 20)).isTrue();
  }
}
