package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.core.Scheduler;
import com.alipay.sofa.jraft.util.timer.Timer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class SharedTimerFactoryTest {
  private final SharedTimerFactory factory = new SharedTimerFactory();

  @Test
  void runsOtherTimersBesideBlockedTaskAndInterruptsItAtStop() throws InterruptedException {
    CountDownLatch started = new CountDownLatch(1);
    CountDownLatch interrupted = new CountDownLatch(1);
    CountDownLatch fired = new CountDownLatch(1);
    Timer blockedTimer = factory.getElectionTimer(true, "blocked");
    blockedTimer.newTimeout(
        _ -> {
          started.countDown();
          try {
            new CountDownLatch(1).await();
          } finally {
            interrupted.countDown();
          }
        },
        1,
        TimeUnit.MILLISECONDS);
    started.await();
    factory
        .getElectionTimer(true, "other")
        .newTimeout(_ -> fired.countDown(), 1, TimeUnit.MILLISECONDS);
    assertThat(fired.await(30, TimeUnit.SECONDS)).isTrue();
    blockedTimer.stop();
    assertThat(interrupted.await(30, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void runsOtherHeartbeatsBesideBlockedOne() {
    CompletableFuture<Boolean> secondHeartbeat = new CompletableFuture<>();
    Scheduler scheduler = factory.getRaftScheduler(true, 1, "heartbeats");
    var _ = scheduler.schedule(secondHeartbeat::join, 1, TimeUnit.MILLISECONDS);
    var _ = scheduler.schedule(() -> secondHeartbeat.complete(true), 5, TimeUnit.MILLISECONDS);
    assertThat(secondHeartbeat).succeedsWithin(Duration.ofSeconds(30));
  }
}
