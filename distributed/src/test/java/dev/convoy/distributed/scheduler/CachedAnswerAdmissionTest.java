package dev.convoy.distributed.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.distributed.admission.AdmissionQueue;
import dev.convoy.distributed.cache.Digest;
import dev.convoy.distributed.cache.TestDirectories;
import dev.convoy.distributed.placement.ReplicaCandidates;
import dev.convoy.distributed.placement.ReplicaLoads;
import dev.convoy.distributed.schedule.QueryShape;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CachedAnswerAdmissionTest {
  private static final int SLOT_COUNT = 10;
  private static final Digest CACHED = new Digest(1, 1);
  private static final Digest UNCACHED = new Digest(2, 2);
  private static final Digest SHARED_SUBPLAN = new Digest(3, 3);

  private final SchedulerService scheduler =
      new SchedulerService(
          new ReplicaLoads(1, List::of),
          1,
          new AdmissionQueue.Limits(SLOT_COUNT, 1, Long.MAX_VALUE, Duration.ofSeconds(4)),
          TestDirectories.createWithAnswer(CACHED),
          () -> 0);
  private long lastQueryId;

  @Test
  void cachedAnswerPassesWaitingMissesAndChecksNothingElse() {
    fillSlots(Duration.ofMillis(10));

    CompletableFuture<LeaseGrant> grant = acquireLease(CACHED);

    assertThat(grant).isDone();
    assertThat(grant.join().cachedSubplans().lookupResults().keySet()).containsExactly(CACHED);
  }

  @Test
  void cachedAnswerWaitsIfAMissWouldBeExpensive() {
    fillSlots(Duration.ofMillis(200));

    assertThat(acquireLease(CACHED)).isNotDone();
  }

  @Test
  void fullQueueRefusesReadButQueuesWrite() {
    fillSlots(Duration.ofMillis(10));
    assertThatThrownBy(
            () ->
                IntStream.range(0, 2000)
                    .forEach(_ -> assertThat(acquireLease(UNCACHED)).isNotDone()))
        .hasMessageContaining("overloaded");
    assertThat(acquireLease(UNCACHED, false)).isNotDone();
  }

  private void fillSlots(Duration missCpuTime) {
    acquireLease(UNCACHED).join();
    scheduler.acceptNotice(
        new LeaseMessages.ReleaseLease(
            lastQueryId, new QueryUsage(true, false, 1, missCpuTime.toNanos(), Map.of())));
    for (int index = 0; index < SLOT_COUNT; index++) {
      assertThat(acquireLease(UNCACHED)).isDone();
    }
    assertThat(acquireLease(UNCACHED)).isNotDone();
  }

  private CompletableFuture<LeaseGrant> acquireLease(Digest answer) {
    return acquireLease(answer, true);
  }

  private CompletableFuture<LeaseGrant> acquireLease(Digest answer, boolean mayBeRefused) {
    return scheduler.acquireLease(
        2,
        new LeaseMessages.Request(
            ++lastQueryId,
            new QueryShape(1, 1),
            false,
            mayBeRefused,
            ReplicaCandidates.NONE,
            Set.of(),
            0,
            List.of(answer, SHARED_SUBPLAN),
            answer));
  }
}
