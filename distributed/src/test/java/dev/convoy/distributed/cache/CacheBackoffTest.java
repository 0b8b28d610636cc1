package dev.convoy.distributed.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class CacheBackoffTest {
  private static final long SHAPE = 1;
  private static final CacheBackoff.Check MISS =
      new CacheBackoff.Check(true, 1000, 10, TimeUnit.MILLISECONDS.toNanos(10));

  private long nanos;
  private final CacheBackoff backoff = new CacheBackoff(() -> nanos);

  private void recordMisses(int count) {
    for (int i = 0; i < count; i++) {
      assertThat(backoff.getSuspensionNanos(SHAPE)).isZero();
      backoff.recordCheck(SHAPE, MISS);
    }
  }

  @Test
  void suspendsShapeInProportionToCostOfCheck() {
    recordMisses(CacheBackoff.MAX_MISS_COUNT);
    nanos += TimeUnit.SECONDS.toNanos(4);
    assertThat(backoff.getSuspensionNanos(SHAPE)).isPositive();
    assertThat(backoff.getSuspensionNanos(SHAPE + 1)).isZero();
    nanos += TimeUnit.SECONDS.toNanos(2);
    recordMisses(1);
    assertThat(backoff.getSuspensionNanos(SHAPE)).isPositive();
  }

  @Test
  void resumesOnlyIfLargeSubplanIsUnchanged() {
    recordMisses(CacheBackoff.MAX_MISS_COUNT);
    backoff.recordCheck(SHAPE, new CacheBackoff.Check(false, 10, 10, 0));
    assertThat(backoff.getSuspensionNanos(SHAPE)).isPositive();
    backoff.recordCheck(SHAPE, new CacheBackoff.Check(true, 1000, 500, 0));
    recordMisses(CacheBackoff.MAX_MISS_COUNT);
  }
}
