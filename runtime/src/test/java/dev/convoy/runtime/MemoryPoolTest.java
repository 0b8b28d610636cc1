package dev.convoy.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.types.HeapShare;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private static final long PERCENT = 20 << 20;
  private static final long HEAP_BYTES = 100 * PERCENT;

  private final MemoryPool pool = new MemoryPool(HEAP_BYTES);
  private final NodeResources node = new NodeResources(1, pool, Path.of("unused"), 0);
  private final MemoryReservation reservation = node.openQuery(Long.MAX_VALUE).createReservation();

  @Test
  void sharesSumToTheHeap() {
    assertThat(Arrays.stream(HeapShare.values()).mapToLong(share -> share.getBytes(100)).sum())
        .isEqualTo(100);
  }

  @Test
  void consumersStayWithinThePoolInAnyOrderOfGrowth() {
    Random random = new Random(1);
    long segmentBytes = 8 * PERCENT;
    long bufferBytes = 0;
    long replicaBytes = 0;
    long peakBytes = 0;
    pool.addReplicaBytes(0, segmentBytes);
    for (int step = 0; step < 10_000; step++) {
      long requestedBytes = random.nextInt(70) * PERCENT;
      long newBufferBytes = bufferBytes;
      long oldReplicaBytes = replicaBytes;
      switch (random.nextInt(3)) {
        case 0 -> tryReserve(requestedBytes);
        case 1 -> newBufferBytes = requestedBytes;
        default -> replicaBytes = Math.min(requestedBytes, pool.getReplicaWriteLimitBytes());
      }
      pool.addReplicaBytes(replicaBytes - oldReplicaBytes, 0);
      newBufferBytes = Math.min(newBufferBytes, pool.getBufferLimitBytes());
      pool.addBufferBytes(newBufferBytes - bufferBytes);
      bufferBytes = newBufferBytes;
      peakBytes =
          Math.max(
              peakBytes, node.getReservedMemoryBytes() + bufferBytes + replicaBytes + segmentBytes);
    }
    assertThat(peakBytes).isEqualTo(HeapShare.POOL.getBytes(HEAP_BYTES));
  }

  @Test
  void lightUseByOthersLowersNeitherTheSpillLimitNorTheBufferLimit() {
    pool.addReplicaBytes(3 * PERCENT, PERCENT);
    pool.addBufferBytes(2 * PERCENT);
    assertThat(reservation.tryResize(40 * PERCENT)).isTrue();
    reservation.resize(25 * PERCENT);
    assertThat(pool.getBufferLimitBytes()).isEqualTo(25 * PERCENT);
  }

  @Test
  void writesLeaveHalfOfThePoolAndTheReserveToQueries() {
    pool.addBufferBytes(25 * PERCENT);
    pool.addReplicaBytes(25 * PERCENT, 0);
    assertThat(reservation.tryResize(25 * PERCENT)).isFalse();
    assertThat(tryReserve(31 * PERCENT)).isFalse();
    assertThat(tryReserve(30 * PERCENT)).isTrue();
    node.openQuery(0).createReservation().resize(PERCENT / 4);
    assertThat(node.getReservedMemoryBytes()).isEqualTo(30 * PERCENT + PERCENT / 4);
  }

  private boolean tryReserve(long byteCount) {
    try {
      reservation.resize(byteCount);
      return true;
    } catch (SqlException refusal) {
      return false;
    }
  }
}
