package dev.convoy.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.runtime.CpuScheduler.Rank;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class CpuSchedulerTest {
  private static final Rank FOREGROUND = new Rank(false, 100);
  private static final Rank BACKGROUND = new Rank(true, 0);

  private final CpuScheduler scheduler = new CpuScheduler(1, _ -> {});
  private final List<Rank> granted = new CopyOnWriteArrayList<>();

  @Test
  void grantsForegroundByDeadlineBeforeBackground() {
    Rank boosted = new Rank(false, 50);
    List.of(BACKGROUND, BACKGROUND, FOREGROUND, boosted).forEach(this::requestPermit);
    assertThat(scheduler.shouldYield(BACKGROUND)).isTrue();
    for (int i = 0; i < 3; i++) {
      scheduler.releasePermit();
    }
    assertThat(granted).containsExactly(BACKGROUND, boosted, FOREGROUND, BACKGROUND);
  }

  @Test
  void backgroundKeepsFixedShareWhateverItsTaskCount() {
    requestPermit(FOREGROUND);
    for (int i = 0; i < 200; i++) {
      requestPermit(BACKGROUND);
    }
    assertThat(countSlices(BACKGROUND, 1000)).isBetween(95, 105);
  }

  @Test
  void foregroundKeepsHalfOfTheCpuAfterABurstOfUrgentTasks() {
    for (int i = 0; i < 50; i++) {
      requestPermit(new Rank(CpuScheduler.Tier.URGENT, 200));
    }
    requestPermit(FOREGROUND);
    assertThat(countSlices(FOREGROUND, 25)).isZero();
    assertThat(countSlices(FOREGROUND, 1000)).isBetween(495, 505);
  }

  @Test
  void promotedRequestIsGrantedFirst() {
    List.of(FOREGROUND, FOREGROUND).forEach(this::requestPermit);
    Runnable listener = () -> granted.add(BACKGROUND);
    scheduler.requestPermit(BACKGROUND, listener);
    scheduler.promoteRequests(Set.of(listener));
    scheduler.releasePermit();
    assertThat(granted).containsExactly(FOREGROUND, BACKGROUND);
  }

  @Test
  void stalledTaskDoesNotBlockOthers() {
    CpuScheduler watched = new CpuScheduler(1, Thread::startVirtualThread);
    CompletableFuture<Boolean> grant = new CompletableFuture<>();
    assertThat(watched.requestPermit(FOREGROUND, () -> {})).isTrue();
    assertThat(watched.requestPermit(FOREGROUND, () -> grant.complete(true))).isFalse();
    assertThat(grant).succeedsWithin(Duration.ofSeconds(30));
    assertThat(watched.getRunnableCount()).isEqualTo(2);
    assertThat(watched.shouldYield(FOREGROUND))
        .as("the extra permit is returned at the next checkpoint")
        .isTrue();
    watched.releasePermit();
    assertThat(watched.shouldYield(FOREGROUND)).isFalse();
    watched.releasePermit();
    assertThat(watched.getRunnableCount()).isZero();
  }

  @Test
  void onlyLastingBacklogOfUrgentTasksIsOverload() {
    long laterNanos = System.nanoTime() + Duration.ofHours(1).toNanos();
    List.of(FOREGROUND, FOREGROUND).forEach(this::requestPermit);
    assertThat(scheduler.isOverloaded(laterNanos)).isFalse();
    long startNanos = System.nanoTime();
    requestPermit(new Rank(CpuScheduler.Tier.URGENT, 0));
    assertThat(scheduler.isOverloaded(startNanos + Duration.ofSeconds(4).toNanos())).isFalse();
    assertThat(scheduler.isOverloaded(laterNanos)).isTrue();
    scheduler.releasePermit();
    assertThat(scheduler.isOverloaded(laterNanos)).isFalse();
  }

  @Test
  void longBacklogIsOverloadAtShorterWait() {
    List.of(FOREGROUND, FOREGROUND).forEach(this::requestPermit);
    for (int i = 0; i < 99; i++) {
      requestPermit(new Rank(CpuScheduler.Tier.URGENT, 0));
    }
    assertThat(scheduler.getMaxUrgentWaitNanos()).isEqualTo(Duration.ofMillis(500).toNanos());
    requestPermit(new Rank(CpuScheduler.Tier.URGENT, 0));
    assertThat(scheduler.getMaxUrgentWaitNanos()).isEqualTo(Duration.ofMillis(25).toNanos());
  }

  @Test
  void grantsAPermitWhileAllLentOnesAreBlocked() {
    CpuScheduler watched = new CpuScheduler(1, Thread::startVirtualThread);
    for (int i = 0; i < 3; i++) {
      var _ = watched.requestPermit(FOREGROUND, () -> {});
    }
    CompletableFuture<Boolean> grant = new CompletableFuture<>();
    assertThat(watched.requestPermit(BACKGROUND, () -> grant.complete(true))).isFalse();
    assertThat(grant).succeedsWithin(Duration.ofSeconds(30));
  }

  /** Runs {@code sliceCount} slices of endless tasks, and returns how many {@code rank} got. */
  private int countSlices(Rank rank, int sliceCount) {
    int count = 0;
    for (int slice = 0; slice < sliceCount; slice++) {
      Rank running = granted.getLast();
      count += running.equals(rank) ? 1 : 0;
      scheduler.recordSlice(running, CpuScheduler.TIME_SLICE_NANOS);
      if (scheduler.shouldYield(running)) {
        scheduler.releasePermit();
        requestPermit(running);
      }
    }
    return count;
  }

  private void requestPermit(Rank rank) {
    if (scheduler.requestPermit(rank, () -> granted.add(rank))) {
      granted.add(rank);
    }
  }
}
