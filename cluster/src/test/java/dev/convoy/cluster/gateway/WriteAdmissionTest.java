package dev.convoy.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.convoy.cluster.lock.LockStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(20)
final class WriteAdmissionTest {
  private final WriteAdmission admission = new WriteAdmission();
  private final List<LockWaits> blocked = List.of(new LockWaits(), new LockWaits());

  @BeforeEach
  void blockTransactions() {
    blocked.forEach(waits -> admission.awaitAdmission(waits, () -> {}));
    blocked.forEach(waits -> waits.setWait(this, new LockStatus.Wait(null, List.of())));
  }

  @Test
  void delaysATransactionUntilAWaitEnds() {
    AtomicInteger pollCount = new AtomicInteger();

    admission.awaitAdmission(
        new LockWaits(),
        () -> {
          if (pollCount.incrementAndGet() == 20) {
            blocked.getFirst().finishWait(this, System.nanoTime());
          }
        });

    assertThat(pollCount).hasValue(20);
  }

  @Test
  void endsTheDelayBesideAnIdleHolder() {
    Stopwatch delay = Stopwatch.createStarted();

    admission.awaitAdmission(new LockWaits(), () -> {});

    assertThat(delay.elapsed()).isBetween(Duration.ofSeconds(1), Duration.ofSeconds(10));
  }
}
