package dev.convoy.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.gateway.DeadlockBreaker.RowWaiter;
import dev.convoy.cluster.gateway.RowLockClient.Hold;
import dev.convoy.cluster.shard.RowLockProtocol;
import dev.convoy.cluster.shard.RowLockProtocol.Blocker;
import dev.convoy.storage.TransactionId;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportConfiguration;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class DeadlockBreakerTest {
  /**
   * Each row lists the ages of transactions that wait for the next; 1 is the oldest, 0 is no
   * victim.
   */
  @ParameterizedTest
  @CsvSource({"1 2 1, 2", "1 2 3 1, 3", "3 2 1 3, 3", "4 1 2 1, 2", "1 3 2, 0", "3 2 1, 0"})
  void failsOnlyTheYoungestMemberOfCycle(String waitChain, long expectedVictim)
      throws InterruptedException {
    assertThat(findVictims(waitChain, 10, Duration.ZERO, true))
        .isEqualTo(expectedVictim == 0 ? Set.of() : Set.of(expectedVictim));
  }

  @Test
  void findsACycleWhoseReportsAreSlow() throws InterruptedException {
    assertThat(findVictims("2 1 2", 2, Duration.ofMillis(350), true)).containsExactly(2L);
  }

  @Test
  void ignoresTheExpiredProbesOfEarlierWaits() throws InterruptedException {
    assertThat(findVictims("2 1 2", 2, Duration.ofMillis(350), false)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresTheProbesOfAnEndedCycle(boolean hasOlderRestarted) {
    TransactionId older = new TransactionId(1, 1);
    TransactionId younger = new TransactionId(1, 2);
    Blocker runningHolder = createBlocker(new TransactionId(1, 3), 1);
    try (Transport transport =
        Transport.start(
            new TransportConfiguration(
                1, "test", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null))) {
      DeadlockBreaker breaker =
          new DeadlockBreaker(transport, List::of, (_, _, _) -> new Hold.Firm());
      // With one startNanos for all waits, no unread probe expires on a slow machine.
      long startNanos = System.nanoTime();
      assertThat(
              List.of(
                  breaker.reportWait(
                      new RowWaiter(younger, 2, 2), createBlocker(older, 1), startNanos),
                  breaker.reportWait(
                      new RowWaiter(older, 2, 2, statement -> hasOlderRestarted && statement == 1),
                      createBlocker(younger, hasOlderRestarted ? 1 : 2),
                      startNanos),
                  breaker.reportWait(
                      hasOlderRestarted
                          ? new RowWaiter(younger, 2, 2)
                          : new RowWaiter(younger, 3, 3),
                      runningHolder,
                      startNanos)))
          .containsOnly(DeadlockBreaker.Action.WAIT);
    }
  }

  /** Without {@code continuesWaits}, each report belongs to a new wait. */
  private static Set<Long> findVictims(
      String waitChain, int roundCount, Duration reportInterval, boolean continuesWaits)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    List<TransactionId> chain =
        Pattern.compile(" ")
            .splitAsStream(waitChain)
            .map(sequence -> new TransactionId(1, Long.parseLong(sequence)))
            .toList();
    try (Transport transport =
        Transport.start(
            new TransportConfiguration(
                1, "test", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null))) {
      DeadlockBreaker breaker =
          new DeadlockBreaker(transport, List::of, (_, _, _) -> new Hold.Firm());
      Set<Long> victims = new HashSet<>();
      for (int round = 0; round < roundCount; round++) {
        for (int i = 0; i + 1 < chain.size(); i++) {
          Thread.sleep(reportInterval);
          if (breaker.reportWait(
                  new DeadlockBreaker.RowWaiter(chain.get(i), 2, 2),
                  createBlocker(chain.get(i + 1), 1),
                  continuesWaits ? startNanos : System.nanoTime())
              == DeadlockBreaker.Action.FAIL) {
            victims.add(chain.get(i).sequence());
          }
        }
      }
      return victims;
    }
  }

  private static Blocker createBlocker(TransactionId holder, int statementNumber) {
    return new Blocker(holder, RowLockProtocol.PREPARE_NUMBER, statementNumber, 0);
  }
}
