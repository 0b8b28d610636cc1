package dev.convoy.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class QueryResourcesTest {
  private static final long MEGABYTE = 1 << 20;

  @TempDir Path spillDirectory;

  /** A pass over the queue for each task would take minutes. */
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void cancelsManyWaitingTasksInLinearTime() throws InterruptedException {
    int taskCount = 200_000;
    QueryResources query = new NodeResources(1, MEGABYTE, spillDirectory, 0).openQuery(0);
    CompletableFuture<Void> release = new CompletableFuture<>();
    CountDownLatch ended = new CountDownLatch(taskCount);
    for (int index = 0; index < taskCount; index++) {
      query
          .createTask()
          .startThread(
              () -> {
                release.join();
                ended.countDown();
              });
    }
    query.cancel(new SqlException(SqlState.QUERY_CANCELED, "cancelled"));
    release.complete(null);
    assertThat(ended.await(30, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void reservationsRespectTheQueryLimitAndTheNodeLimit() {
    NodeResources node = new NodeResources(1, 100 * MEGABYTE, spillDirectory, 0);
    try (QueryResources first = node.openQuery(80 * MEGABYTE);
        QueryResources second = node.openQuery(80 * MEGABYTE)) {
      MemoryReservation reservation = first.createReservation();
      assertThat(reservation.tryResize(81 * MEGABYTE)).isFalse();
      assertThat(reservation.tryResize(80 * MEGABYTE)).isTrue();
      assertThat(second.createReservation().tryResize(21 * MEGABYTE)).isFalse();
      assertThat(second.getReservedBytes()).isZero();
      second.createReservation().resize(115 * MEGABYTE / 2);
      assertThatThrownBy(() -> second.createReservation().resize(1))
          .hasMessageContaining("out of memory");
      try (QueryResources small = node.openQuery(MEGABYTE)) {
        small.createReservation().resize(MEGABYTE / 2);
        assertThat(small.getReservedBytes()).isEqualTo(MEGABYTE / 2);
      }
    }
    assertThat(node.getReservedMemoryBytes()).isZero();
  }

  @Test
  void closingAQueryReleasesASpillFileThatExceededTheLimit() {
    NodeResources node = new NodeResources(1, MEGABYTE, spillDirectory, MEGABYTE);
    FlatVector values = FlatVector.create(SqlType.BIGINT);
    new Random(1).longs(Batch.MAX_ROW_COUNT).forEach(values::appendValue);
    Batch batch = new Batch(Batch.MAX_ROW_COUNT, values);
    try (QueryResources query = node.openQuery(MEGABYTE)) {
      SpillFile file = query.createSpillFile(batch.getTypes());
      assertThatThrownBy(() -> IntStream.range(0, 100).forEach(_ -> file.writeBatch(batch)))
          .hasMessageContaining("spill space is full");
      assertThat(node.getSpillBytes()).isPositive();
    }
    assertThat(node.getSpillBytes()).isZero();
    assertThat(spillDirectory).isEmptyDirectory();
  }

  @Test
  void waitingTaskHoldsNoPermitAndWakesOnCancellation() {
    NodeResources node = new NodeResources(1, MEGABYTE, spillDirectory, 0);
    QueryResources query = node.openQuery(MEGABYTE);
    TaskContext waiting = query.createTask();
    waiting.acquirePermit();
    SqlException reason = new SqlException(SqlState.QUERY_CANCELED, "cancelled");
    CompletableFuture<Void> waited =
        CompletableFuture.runAsync(
            () -> waiting.await(new CompletableFuture<>()), Thread::startVirtualThread);
    CompletableFuture<Void> cancelled =
        CompletableFuture.runAsync(
            () -> {
              TaskContext other = query.createTask();
              other.acquirePermit();
              query.cancel(reason);
              other.releasePermit();
            },
            Thread::startVirtualThread);
    assertThat(cancelled).succeedsWithin(Duration.ofSeconds(30));
    assertThat(waited)
        .failsWithin(Duration.ofSeconds(30))
        .withThrowableThat()
        .havingCause()
        .isSameAs(reason);
    assertThat(node.getRunnableTaskCount()).isZero();
  }
}
