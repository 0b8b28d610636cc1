package dev.convoy.distributed.coordinator;

import dev.convoy.distributed.schedule.SchedulingConfig;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The timeout of a node's fetch requests. It grows when all of them are slow, because repeating
 * them would add to an overload. Thread-safe.
 */
final class FetchTimeout {
  private static final long MIN_NANOS =
      TimeUnit.MILLISECONDS.toNanos(2 * SchedulingConfig.MAX_FETCH_MILLIS);
  private static final int LATENCY_FACTOR = 6;
  private static final int AVERAGED_REQUEST_COUNT = 32;

  private final AtomicLong meanNanos = new AtomicLong();

  Duration getTimeout() {
    return Duration.ofNanos(
        Math.clamp(
            LATENCY_FACTOR * meanNanos.get(), MIN_NANOS, SchedulingConfig.PEER_CHECK_AGE_NANOS));
  }

  void recordLatency(long nanos) {
    meanNanos.updateAndGet(mean -> mean + (nanos - mean) / AVERAGED_REQUEST_COUNT);
  }
}
