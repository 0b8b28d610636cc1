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

  private final FakeActivity activity = new FakeActivity();

  private static final class FakeActivity implements WriteAdmission.Activity {
    long conflictNanos;
    long stalledNanos;

    @Override
    public long getConflictNanos() {
      return conflictNanos;
    }

    @Override
    public long getStalledNanos() {
      return stalledNanos;
    }
  }

  @Test
  void lowersTheLimitDuringLongConflictsAndThenRaisesIt() {
    int initialCount = runTransactions(0.9);
    assertThat(runTransactions(0.9)).isLessThan(initialCount);
    assertThat(IntStream.range(0, 15).map(_ -> runTransactions(0)).max().orElseThrow())
        .isGreaterThan(initialCount);
  }

  @Test
  void halvesTheLimitWithinThreeRoundsOfLongConflicts() {
    int[] counts = IntStream.range(0, 4).map(_ -> runTransactions(0.9)).toArray();
    assertThat(2 * counts[3]).isLessThan(counts[0]);
  }

  @Test
  void pausesASingleWriterThatMostlyWaits() {
    assertThat(IntStream.range(0, 10).map(_ -> runTransactions(1))).contains(0);
    nanos.addAndGet(DURATION_NANOS);
    assertThat(runTransactions(1)).isOne();
  }

  @Test
  void admitsNoTransactionBesideSlowOnesThatConflict() {
    int initialCount = acquireAllPermits();
    activity.conflictNanos = nanos.addAndGet(20 * DURATION_NANOS);
    assertThat(acquireAllPermits()).isEqualTo(initialCount);
  }

  @Test
  void admitsOneTransactionBesideStalledOnes() {
    int initialCount = acquireAllPermits();
    activity.stalledNanos = nanos.addAndGet(DURATION_NANOS);
    permits.add(admission.acquirePermit(new FakeActivity(), () -> {}));
    assertThat(acquireAllPermits()).isEqualTo(initialCount + 1);
  }

  @Test
  void doesNotCountLongTransactions() {
    int initialCount = acquireAllPermits();
    nanos.addAndGet(2 * DURATION_NANOS);
    assertThat(acquireAllPermits()).isEqualTo(2 * initialCount);
  }

  private int runTransactions(double conflictFraction) {
    int count = acquireAllPermits();
    nanos.addAndGet(count == 0 ? 0 : DURATION_NANOS);
    activity.conflictNanos = (long) (conflictFraction * DURATION_NANOS);
    permits.forEach(WriteAdmission.Permit::release);
    permits.clear();
    return count;
  }

  private int acquireAllPermits() {
    try {
      while (true) {
        permits.add(
            admission.acquirePermit(
                activity,
                () -> {
                  throw new CancellationException();
                }));
      }
    } catch (CancellationException _) {
      return permits.size();
    }
  }
}
