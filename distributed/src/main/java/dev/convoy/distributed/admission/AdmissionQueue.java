package dev.convoy.distributed.admission;

import static java.util.Objects.requireNonNull;

import dev.convoy.distributed.schedule.QueryShape;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Limits the queries that run at once, first come first served within each {@link CostClass}, and
 * refuses new ones during a lasting overload of their class. Not thread-safe.
 *
 * <p>The number of slots follows the throughput, so that admitted queries keep the workers busy but
 * do not queue on them for long. A query gives up its slot with its first rows. One that holds it
 * for too long loses it and is <em>overdue</em>: it then delays only long queries and those of its
 * own shape. A query that has been queued is never refused.
 */
public final class AdmissionQueue {
  static final int MAX_WAITING_COUNT = 1000;

  // During an overload, the slots and the queue together hold the queries that end in this time.
  private static final double MAX_LATENCY_SECONDS = 1.5;
  private static final int MIN_QUEUE_LENGTH = 16;
  // A queue that has not been empty for this long is an overload, and not a burst or a failover.
  private static final long OVERLOAD_NANOS = TimeUnit.SECONDS.toNanos(5);
  // The first queries run code that is not compiled yet, so their speed says little.
  private static final int COLD_QUERY_COUNT = 1000;
  private static final long SLOW_OVERLOAD_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final double RATE_WINDOW_SECONDS = 2;
  private static final Duration UNMEASURED_HOLD_TIME = Duration.ofSeconds(1);
  private static final Duration LONG_HOLD_TIME = Duration.ofSeconds(20);
  // No long query starts while this many per long slot are running or overdue.
  private static final int MAX_LONG_QUERIES_PER_SLOT = 4;
  // An unmeasured shape with this many overdue queries is long.
  private static final int MAX_UNMEASURED_OVERDUE_COUNT = 2;

  private final Limits limits;
  private final LongSupplier clock;
  private final Function<QueryShape, ExpectedCost> classifier;
  private final Map<CostClass, SlotPool> pools;
  private final LinkedHashMap<Long, WaitingQuery> waiting = new LinkedHashMap<>();
  private final Map<Long, QueryShape> overdue = new HashMap<>();
  private final Map<QueryShape, Integer> overdueCounts = new HashMap<>();
  private long endedCount;

  private record WaitingQuery(QueryShape shape, CompletableFuture<Boolean> admission) {}

  private record AdmittedQuery(QueryShape shape, long coreNanos, long admissionNanos) {}

  /**
   * The limits on light and standard queries.
   *
   * @param slotSeconds the slots hold the queries that end in this time
   * @param maxCoreNanos the expected CPU time of the standard queries in flight
   */
  public record Limits(
      int minSlotCount, double slotSeconds, long maxCoreNanos, Duration maxHoldTime) {}

  /** {@code clock} returns nanoseconds. {@code classifier} is asked again while a query waits. */
  public AdmissionQueue(
      Limits limits, Function<QueryShape, ExpectedCost> classifier, LongSupplier clock) {
    int minSlotCount = limits.minSlotCount();
    this.limits = limits;
    this.classifier = classifier;
    this.clock = clock;
    pools =
        Map.of(
            CostClass.LIGHT, new SlotPool(minSlotCount, limits.maxHoldTime()),
            CostClass.STANDARD, new SlotPool(minSlotCount, limits.maxHoldTime()),
            CostClass.UNMEASURED, new SlotPool(minSlotCount / 2, UNMEASURED_HOLD_TIME),
            CostClass.LONG, new SlotPool(minSlotCount / 5, LONG_HOLD_TIME));
  }

  /**
   * Returns a future that completes with true when the query may start, and with false if it is
   * released before. Raises 53000 during an overload.
   */
  public CompletableFuture<Boolean> requestSlot(long queryId, QueryShape shape) {
    CostClass costClass = classifyShape(shape);
    SlotPool pool = getPool(costClass);
    long overloadNanos =
        endedCount < COLD_QUERY_COUNT || costClass == CostClass.LONG
            ? SLOW_OVERLOAD_NANOS
            : OVERLOAD_NANOS;
    if (pool.waitingCount >= MAX_WAITING_COUNT
        || (pool.waitingCount
                >= Math.max(
                    MIN_QUEUE_LENGTH, pool.getRate() * (MAX_LATENCY_SECONDS - limits.slotSeconds()))
            && clock.getAsLong() - pool.waitingSinceNanos > overloadNanos)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the cluster is overloaded: %d %squeries are waiting, and %d end each second; retry later"
              .formatted(
                  pool.waitingCount,
                  costClass == CostClass.LONG ? "long " : "",
                  Math.round(pool.getRate())));
    }
    return enqueueQuery(queryId, shape);
  }

  /** As {@link #requestSlot}, but never refuses. */
  public CompletableFuture<Boolean> enqueueQuery(long queryId, QueryShape shape) {
    CompletableFuture<Boolean> admission = new CompletableFuture<>();
    waiting.put(queryId, new WaitingQuery(shape, admission));
    admitWaiting();
    return admission;
  }

  /** Frees the query's slot or its position in the queue, if it still has one. */
  public void releaseSlot(long queryId) {
    releaseSlots(List.of(queryId));
  }

  /** As {@link #releaseSlot}, but none of {@code queryIds} is admitted in place of another. */
  public void releaseSlots(List<Long> queryIds) {
    for (long queryId : queryIds) {
      WaitingQuery abandoned = waiting.remove(queryId);
      if (abandoned != null) {
        abandoned.admission().complete(false);
      }
      QueryShape overdueShape = overdue.remove(queryId);
      if (overdueShape != null) {
        overdueCounts.computeIfPresent(overdueShape, (_, count) -> count == 1 ? null : count - 1);
      }
      pools.values().forEach(pool -> pool.freeSlot(queryId));
    }
    admitWaiting();
  }

  /** Frees the slots that have been held for the maximum time. Call it several times a second. */
  public void expireSlots() {
    long now = clock.getAsLong();
    for (SlotPool pool : pools.values()) {
      while (!pool.admitted.isEmpty()
          && now - pool.admitted.firstEntry().getValue().admissionNanos() >= pool.maxHoldNanos) {
        Map.Entry<Long, AdmittedQuery> oldest = pool.admitted.firstEntry();
        overdue.put(oldest.getKey(), oldest.getValue().shape());
        overdueCounts.merge(oldest.getValue().shape(), 1, Integer::sum);
        pool.freeSlot(oldest.getKey());
      }
    }
    admitWaiting();
  }

  public int getWaitingCount() {
    return waiting.size();
  }

  private CostClass classifyShape(QueryShape shape) {
    CostClass expected = classifier.apply(shape).costClass();
    int maxOverdueCount =
        expected == CostClass.UNMEASURED
            ? MAX_UNMEASURED_OVERDUE_COUNT
            : getPool(expected).minSlotCount;
    return overdueCounts.getOrDefault(shape, 0) >= maxOverdueCount ? CostClass.LONG : expected;
  }

  private SlotPool getPool(CostClass costClass) {
    return requireNonNull(pools.get(costClass));
  }

  private boolean hasFreeSlot(CostClass costClass) {
    SlotPool pool = getPool(costClass);
    return pool.admitted.size() < Math.max(pool.minSlotCount, pool.getRate() * limits.slotSeconds())
        && (costClass != CostClass.STANDARD || pool.coreNanos < limits.maxCoreNanos())
        && (costClass != CostClass.LONG
            || pool.admitted.size() + overdue.size()
                < MAX_LONG_QUERIES_PER_SLOT * pool.minSlotCount);
  }

  private void admitWaiting() {
    long now = clock.getAsLong();
    for (SlotPool pool : pools.values()) {
      pool.waitingSinceNanos = pool.waitingCount == 0 ? now : pool.waitingSinceNanos;
      pool.waitingCount = 0;
    }
    List<WaitingQuery> started = new ArrayList<>();
    for (var entries = waiting.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Long, WaitingQuery> entry = entries.next();
      CostClass costClass = classifyShape(entry.getValue().shape());
      SlotPool pool = getPool(costClass);
      if (pool.waitingCount == 0 && hasFreeSlot(costClass)) {
        QueryShape shape = entry.getValue().shape();
        pool.takeSlot(
            entry.getKey(), new AdmittedQuery(shape, classifier.apply(shape).coreNanos(), now));
        started.add(entry.getValue());
        entries.remove();
      } else {
        pool.waitingCount++;
      }
    }
    started.forEach(query -> query.admission().complete(true));
  }

  /** The slots of one class. */
  private final class SlotPool {
    final int minSlotCount;
    final long maxHoldNanos;
    final LinkedHashMap<Long, AdmittedQuery> admitted = new LinkedHashMap<>();
    long coreNanos;
    int waitingCount;
    long waitingSinceNanos;
    // The slots that were given up per second, as a moving average at rateNanos.
    private double rate;
    private long rateNanos = clock.getAsLong();

    SlotPool(int minSlotCount, Duration maxHoldTime) {
      this.minSlotCount = minSlotCount;
      maxHoldNanos = maxHoldTime.toNanos();
    }

    void takeSlot(long queryId, AdmittedQuery query) {
      admitted.put(queryId, query);
      coreNanos += query.coreNanos();
    }

    void freeSlot(long queryId) {
      AdmittedQuery query = admitted.remove(queryId);
      if (query != null) {
        coreNanos -= query.coreNanos();
        rate = getRate() + 1 / RATE_WINDOW_SECONDS;
        rateNanos = clock.getAsLong();
        endedCount++;
      }
    }

    double getRate() {
      return rate * Math.exp((double) (rateNanos - clock.getAsLong()) / 1e9 / RATE_WINDOW_SECONDS);
    }
  }
}
