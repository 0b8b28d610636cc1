package dev.convoy.distributed.cache;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The subplans whose results are being recorded. Other queries wait for those before their lookup,
 * and then check the result against their own snapshot as usual. If the recording query fails, they
 * find none and compute their own. Thread-safe.
 */
final class RunningSubplans {
  private static final int MAX_SLOW_SUBPLAN_COUNT = 4096;

  private final Duration timeout;
  private final Map<Digest, Recording> recordings = new ConcurrentHashMap<>();
  // A wait for a recording that exceeds the timeout only adds latency.
  private final Cache<Digest, Boolean> slowSubplans =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_SLOW_SUBPLAN_COUNT)
          .expireAfterWrite(Duration.ofMinutes(1))
          .build();

  /** {@code end} has the value false after the timeout. */
  private record Recording(long lookupNumber, CompletableFuture<Boolean> end) {}

  /** {@code timeout} bounds the waits for a query with a slow client or a lost coordinator. */
  RunningSubplans(Duration timeout) {
    this.timeout = timeout;
  }

  void startRecordings(long lookupNumber, Collection<Digest> fingerprints) {
    for (Digest fingerprint : fingerprints) {
      Recording recording = new Recording(lookupNumber, new CompletableFuture<>());
      if (slowSubplans.getIfPresent(fingerprint) == null
          && recordings.putIfAbsent(fingerprint, recording) == null) {
        var _ =
            recording
                .end()
                .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
                .thenAccept(
                    isInTime -> {
                      if (!isInTime) {
                        slowSubplans.put(fingerprint, true);
                      }
                      recordings.remove(fingerprint, recording);
                    });
      }
    }
  }

  /** Continues the waiting lookups on this thread, which must hold no lock. */
  void endRecordings(long lookupNumber, Collection<Digest> fingerprints) {
    for (Digest fingerprint : fingerprints) {
      Recording recording = recordings.get(fingerprint);
      if (recording != null && recording.lookupNumber() == lookupNumber) {
        recording.end().complete(true);
      }
    }
  }

  /** Completes when the current recordings of {@code fingerprints} have ended. It never fails. */
  CompletableFuture<Void> awaitRecordings(List<Digest> fingerprints) {
    return CompletableFuture.allOf(
        fingerprints.stream()
            .map(recordings::get)
            .filter(Objects::nonNull)
            .map(Recording::end)
            .toArray(CompletableFuture<?>[]::new));
  }
}
