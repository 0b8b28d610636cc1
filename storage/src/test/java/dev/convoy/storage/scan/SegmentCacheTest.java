package dev.convoy.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class SegmentCacheTest {
  private record SizedEntry(long estimateBytes) implements SegmentCache.Entry {}

  @Test
  void evictsOldestUnreadEntriesBeyondCapacity() {
    SegmentCache cache = new SegmentCache(3_500_000);
    for (int instanceId = 0; instanceId < 10; instanceId++) {
      cache.putEntry(instanceId, 0, new SizedEntry(100_000));
      cache.putEntry(instanceId, 0, new SizedEntry(1_000_000));
      assertThat(cache.findEntry(0, SizedEntry.class, 0)).isNotNull();
    }
    assertThat(
            LongStream.range(0, 10).filter(id -> cache.findEntry(id, SizedEntry.class, 0) != null))
        .containsExactly(0L, 8L, 9L);
  }
}
