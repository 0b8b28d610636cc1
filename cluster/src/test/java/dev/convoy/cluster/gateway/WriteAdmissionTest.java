package dev.convoy.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(20)
final class WriteAdmissionTest {
  private static final long DURATION_NANOS = Duration.ofSeconds(3).toNanos();

  private final AtomicLong nanos = new AtomicLong();
  private final WriteAdmission admission =
      new WriteAdmission(
          new Ticker() {
            @Override
            public long read() {
              return nanos.get();
            }
          });
  private final List<WriteAdmission.Permit> permits = new ArrayList<>();

  @Test
  void lowersTheLimitDuringLongConflictsAndThenRaisesIt() {
    int initialCount = runTransactions(0.9);
    assertThat(runTransactions(0.9)).isLessThan(initialCount / 2);
    assertThat(IntStream.range(0, 15).map(_ -> runTransactions(0)).max().orElseThrow())
        .isGreaterThan(initialCount);
  }

  @Test
  void pausesASingleWriterThatMostlyWaits() {
    assertThat(IntStream.range(0, 10).map(_ -> runTransactions(1))).contains(0);
    nanos.addAndGet(DURATION_NANOS);
    assertThat(runTransactions(1)).isOne();
  }

  @Test
  void admitsMoreTransactionsBesideIdleOnes() {
    int initialCount = acquireAllPermits();
    nanos.addAndGet(DURATION_NANOS);
    assertThat(acquireAllPermits()).isEqualTo(2 * initialCount);
  }

  private int runTransactions(double conflictFraction) {
    int count = acquireAllPermits();
    nanos.addAndGet(count == 0 ? 0 : DURATION_NANOS);
    permits.forEach(permit -> permit.release((long) (conflictFraction * DURATION_NANOS)));
    permits.clear();
    return count;
  }

  private int acquireAllPermits() {
    try {
      while (true) {
        permits.add(
            admission.acquirePermit(
                () -> {
                  throw new CancellationException();
                }));
      }
    } catch (CancellationException _) {
      return permits.size();
    }
  }
}
