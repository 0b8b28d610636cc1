package dev.convoy.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CpuSchedulerTest {
  @Test
  void stalledTaskDoesNotBlockOthers() throws Exception {
    CpuScheduler scheduler = new CpuScheduler(1);
    scheduler.acquire(0);
    CompletableFuture.runAsync(() -> scheduler.acquire(1)).get(30, TimeUnit.SECONDS);
    assertThat(scheduler.getRunnableCount()).isEqualTo(2);
    assertThat(scheduler.hasEarlierWaiter(0))
        .as("the extra permit is returned at the next checkpoint")
        .isTrue();
    scheduler.release();
    assertThat(scheduler.hasEarlierWaiter(0)).isFalse();
    scheduler.release();
    assertThat(scheduler.getRunnableCount()).isZero();
  }
}
