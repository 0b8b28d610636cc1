package dev.convoy.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class ReservedKeysTest {
  private static final long LIMIT_BYTES = 1 << 20;
  private static final int[] ABSENT_HASH = {0};

  private final AtomicLong availableBytes = new AtomicLong(LIMIT_BYTES);

  private static int[] createHashes(int count) {
    return new Random(1).ints(count, 1, 1 << 27).toArray();
  }

  @Test
  void containsEveryHashOnceTheLimitIsExceeded() {
    try (ReservedKeys small = new ReservedKeys(availableBytes);
        ReservedKeys large = new ReservedKeys(availableBytes)) {
      small.addHashes(createHashes(2000));
      long remainingBytes = availableBytes.get();
      large.addHashes(createHashes(1_000_000));
      assertThat(availableBytes).hasValue(remainingBytes);
      assertThat(large.containsAny(ABSENT_HASH)).isTrue();
      assertThat(small.containsAny(ABSENT_HASH)).isFalse();
      assertThat(small.containsAny(createHashes(1))).isTrue();
    }
    assertThat(availableBytes).hasValue(LIMIT_BYTES);
  }
}
