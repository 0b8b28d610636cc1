package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ElasticExecutorTest {
  @Test
  void runsTasksBesideAnyNumberOfBlockedOnes() throws InterruptedException {
    ElasticExecutor executor = new ElasticExecutor("test", 1);
    CountDownLatch started = new CountDownLatch(100);
    for (int index = 0; index < 100; index++) {
      executor.execute(
          () -> {
            started.countDown();
            Uninterruptibles.awaitUninterruptibly(started);
          });
    }
    assertThat(started.await(1, TimeUnit.MINUTES)).isTrue();
  }

  @Test
  void runsEveryTaskOfConcurrentSubmitters() {
    ElasticExecutor executor = new ElasticExecutor("test", 3);
    IntStream.range(0, 50_000)
        .parallel()
        .forEach(
            index ->
                assertThat(CompletableFuture.supplyAsync(() -> index, executor))
                    .succeedsWithin(Duration.ofMinutes(1))
                    .isEqualTo(index));
  }
}
