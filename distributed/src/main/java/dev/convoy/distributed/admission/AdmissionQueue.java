package dev.convoy.distributed.admission;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Limits the queries that run at once, first come first served, and refuses new ones during a
 * lasting overload.
 *
 * <p>The number of slots follows the throughput, so that admitted queries keep the workers busy but
 * do not queue on them for long. A query gives up its slot with its first rows or after a time, so
 * that long queries and slow clients do not block short queries. A query that has been queued is
 * never refused. Thread-safe.
 */
final class AdmissionQueue {
  static final int MAX_WAITING_COUNT = 1000;
  // The slots hold the queries that end in this time.
  private static final double SLOT_SECONDS = 0.5;
  // During an overload, the queue holds the queries that start in this time.
  private static final double MAX_WAIT_SECONDS = 1;
  private static final int MIN_QUEUE_LENGTH = 16;
  // A queue that has not been empty for this long is an overload, and not a burst or a failover.
  private static final long OVERLOAD_NANOS = TimeUnit.SECONDS.toNanos(5);
  // The first queries run code that is not compiled yet, so their speed says little.
  private static final int COLD_QUERY_COUNT = 1000;
  private static final long COLD_OVERLOAD_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final double RATE_WINDOW_SECONDS = 2;

  private final int minSlotCount;
  private final long maxHoldNanos;
  private final LongSupplier clock;
  private final LinkedHashMap<Long, CompletableFuture<Boolean>> waiting = new LinkedHashMap<>();
  private final LinkedHashMap<Long, Long> admissionNanos = new LinkedHashMap<>();
  private long waitingSinceNanos;
  private long endedCount;
  // The slots that were given up per second, as a moving average at rateNanos.
  private double rate;
  private long rateNanos;

  /** {@code clock} returns nanoseconds. */
  AdmissionQueue(int minSlotCount, Duration maxHoldTime, LongSupplier clock) {
    this.minSlotCount = minSlotCount;
    maxHoldNanos = maxHoldTime.toNanos();
    this.clock = clock;
    rateNanos = clock.getAsLong();
  }

  /** Returns a future that completes when the query may start, or raises 53000. */
  synchronized CompletableFuture<Boolean> requestSlot(long queryId) {
    long now = clock.getAsLong();
    if (waiting.isEmpty()) {
      waitingSinceNanos = now;
    }
    boolean isOverloaded =
        now - waitingSinceNanos
            > (endedCount < COLD_QUERY_COUNT ? COLD_OVERLOAD_NANOS : OVERLOAD_NANOS);
    if (waiting.size() >= MAX_WAITING_COUNT
        || (isOverloaded
            && waiting.size() >= Math.max(MIN_QUEUE_LENGTH, getRate() * MAX_WAIT_SECONDS))) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the cluster is overloaded: "
              + waiting.size()
              + " queries are waiting, and "
              + Math.round(getRate())
              + " end each second; retry later");
    }
    CompletableFuture<Boolean> admission = new CompletableFuture<>();
    waiting.put(queryId, admission);
    admitWaiting();
    return admission;
  }

  /** Returns the future that {@link #requestSlot} returned, or an equivalent one. */
  synchronized CompletableFuture<Boolean> getAdmission(long queryId) {
    return waiting.getOrDefault(queryId, CompletableFuture.completedFuture(true));
  }

  /** Frees the query's slot or its position in the queue, if it still has one. */
  synchronized void releaseSlot(long queryId) {
    CompletableFuture<Boolean> abandoned = waiting.remove(queryId);
    if (abandoned != null) {
      abandoned.complete(false);
    }
    if (admissionNanos.remove(queryId) != null) {
      rate = getRate() + 1 / RATE_WINDOW_SECONDS;
      rateNanos = clock.getAsLong();
      endedCount++;
      admitWaiting();
    }
  }

  /**
   * Applies {@link #releaseSlot} to the queries that {@code isSelected} accepts, queued ones first.
   */
  synchronized void releaseSlots(LongPredicate isSelected) {
    Stream.concat(waiting.keySet().stream(), admissionNanos.keySet().stream())
        .filter(isSelected::test)
        .toList()
        .forEach(this::releaseSlot);
  }

  /** Frees the slots that have been held for the maximum time. Call it several times a second. */
  synchronized void expireSlots() {
    long now = clock.getAsLong();
    while (!admissionNanos.isEmpty()
        && now - admissionNanos.firstEntry().getValue() >= maxHoldNanos) {
      releaseSlot(admissionNanos.firstEntry().getKey());
    }
  }

  synchronized int getWaitingCount() {
    return waiting.size();
  }

  private double getRate() {
    return rate * Math.exp((double) (rateNanos - clock.getAsLong()) / 1e9 / RATE_WINDOW_SECONDS);
  }

  private void admitWaiting() {
    while (!waiting.isEmpty()
        && admissionNanos.size() < Math.max(minSlotCount, getRate() * SLOT_SECONDS)) {
      Map.Entry<Long, CompletableFuture<Boolean>> first = waiting.pollFirstEntry();
      admissionNanos.put(first.getKey(), clock.getAsLong());
      first.getValue().complete(true);
    }
  }
}
