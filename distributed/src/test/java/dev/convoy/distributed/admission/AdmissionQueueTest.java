package dev.convoy.distributed.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.distributed.schedule.QueryShape;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the queue against a simulated server that ends its queries in order, at a fixed rate. */
class AdmissionQueueTest {
  private static final int QUERIES_PER_SECOND = 100;
  private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1) / QUERIES_PER_SECOND;

  private long nowNanos;
  private final AdmissionQueue queue =
      new AdmissionQueue(
          new AdmissionQueue.Limits(16, 0.5, 1_000_000_000, Duration.ofSeconds(1)),
          shape ->
              new ExpectedCost(CostClass.values()[shape.costExponent()], shape.hash() * 1_000_000L),
          () -> nowNanos);
  private final Queue<Query> running = new ArrayDeque<>();
  private long nextQueryId;
  private int refusedCount;
  private int endedCount;
  private long maxLatencyNanos;

  private record Query(long queryId, long arrivalNanos) {}

  private static QueryShape createShape(int millis, CostClass costClass) {
    return new QueryShape(millis, costClass.ordinal());
  }

  private void submitQueries(int count) {
    submitQueries(count, createShape(0, CostClass.STANDARD));
  }

  private void submitQueries(int count, QueryShape shape) {
    for (int i = 0; i < count; i++) {
      Query query = new Query(nextQueryId++, nowNanos);
      try {
        var _ = queue.requestSlot(query.queryId(), shape).thenRun(() -> running.add(query));
      } catch (SqlException refusal) {
        assertThat(refusal.getState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
        refusedCount++;
      }
    }
  }

  /** Resets the counters, and offers {@code load} times the server's rate. */
  private void simulateLoad(double load, int seconds, boolean isServing) {
    refusedCount = 0;
    endedCount = 0;
    maxLatencyNanos = 0;
    for (int tick = 0; tick < seconds * QUERIES_PER_SECOND; tick++) {
      submitQueries((int) ((tick + 1) * load) - (int) (tick * load));
      nowNanos += TICK_NANOS;
      Query ended = isServing ? running.poll() : null;
      if (ended != null) {
        queue.releaseSlot(ended.queryId());
        endedCount++;
        maxLatencyNanos = Math.max(maxLatencyNanos, nowNanos - ended.arrivalNanos());
      }
      queue.expireSlots();
    }
  }

  @Test
  void keepsThroughputAndBoundsLatencyDuringOverload() {
    simulateLoad(3, 30, true);
    simulateLoad(3, 10, true);
    assertThat(endedCount).isEqualTo(10 * QUERIES_PER_SECOND);
    assertThat(refusedCount).isBetween(19 * QUERIES_PER_SECOND, 21 * QUERIES_PER_SECOND);
    assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofMillis(1600));

    simulateLoad(0.8, 10, true);
    assertThat(refusedCount).isZero();
    assertThat(queue.getWaitingCount()).isZero();
  }

  @Test
  void refusesNothingInBurstOrFailover() {
    simulateLoad(0.5, 30, true);
    submitQueries(250);
    assertThat(refusedCount).isZero();
    simulateLoad(0.5, 10, true);
    assertThat(refusedCount).isZero();

    simulateLoad(0.7, 2, false);
    assertThat(refusedCount).isZero();
    simulateLoad(0.7, 10, true);
    assertThat(refusedCount).isZero();
  }

  @Test
  void refusesNothingWhileCold() {
    simulateLoad(0.3, 20, false);
    assertThat(refusedCount).isZero();
  }

  @Test
  void refusesBeyondMaximumLength() {
    submitQueries(16 + AdmissionQueue.MAX_WAITING_COUNT + 1);
    assertThat(refusedCount).isEqualTo(1);
  }

  @Test
  void takesSlotsFromLongQueries() {
    submitQueries(16);
    submitQueries(1, createShape(1, CostClass.STANDARD));
    assertThat(running).hasSize(16);
    simulateLoad(0, 1, false);
    assertThat(running).hasSize(17);
  }

  @ParameterizedTest
  @EnumSource
  void limitsQueriesThatDoNotEndWithoutDelayingOthers(CostClass expectedClass) {
    submitQueries(200, createShape(1, expectedClass));
    simulateLoad(0, 120, false);
    assertThat(running).hasSizeBetween(3, 16);

    running.clear();
    simulateLoad(0.5, 10, true);
    assertThat(endedCount).isEqualTo(5 * QUERIES_PER_SECOND);
    assertThat(maxLatencyNanos).isEqualTo(TICK_NANOS);
  }

  @Test
  void limitsCpuTimeInFlight() {
    submitQueries(16, createShape(400, CostClass.STANDARD));
    assertThat(running).hasSize(3);
  }

  @Test
  void forgetsCancelledQuery() {
    submitQueries(16);
    CompletableFuture<Boolean> admission =
        queue.requestSlot(-1, createShape(0, CostClass.STANDARD));
    queue.releaseSlot(-1);
    assertThat(admission).isCompletedWithValue(false);
    assertThat(queue.getWaitingCount()).isZero();
  }
}
