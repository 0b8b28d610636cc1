package dev.convoy.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.gateway.DeadlockBreaker.Action;
import dev.convoy.cluster.gateway.DeadlockBreaker.RowWaiter;
import dev.convoy.storage.CommandResult.Blocked;
import dev.convoy.storage.TransactionId;
import dev.convoy.testsupport.KnownIssues;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportConfiguration;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

final class KnownDeadlockIssueTest {
  private static final TransactionId OLDER = new TransactionId(1, 1);
  private static final TransactionId YOUNGER = new TransactionId(1, 2);
  private static final TransactionId RUNNING = new TransactionId(1, 3);

  @Test
  void failsOnTheProbeOfAnEndedWait() throws Exception {
    assertThat(reportWaitAfterSoftCycle(1)).isEqualTo(Action.WAIT);
    Action action = reportWaitAfterSoftCycle(2);

    KnownIssues.expectFailure("commit-5", () -> assertThat(action).isEqualTo(Action.WAIT));
  }

  /**
   * Statement 1 of YOUNGER is in a soft cycle with OLDER, which then ends. Returns the action for a
   * later wait of statement {@code statementNumber} for RUNNING, which waits for no transaction.
   */
  private static Action reportWaitAfterSoftCycle(int statementNumber) {
    try (Transport transport =
        Transport.start(
            new TransportConfiguration(
                1, "test", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null))) {
      DeadlockBreaker breaker = new DeadlockBreaker(transport, List::of);
      // With one startNanos for all waits, no unread probe expires on a slow machine.
      long startNanos = System.nanoTime();
      assertThat(
              breaker.reportWait(new RowWaiter(YOUNGER, 1, 1), new Blocked(OLDER, 1), startNanos))
          .isEqualTo(Action.WAIT);
      assertThat(
              breaker.reportWait(new RowWaiter(OLDER, 2, 2), new Blocked(YOUNGER, 1), startNanos))
          .isEqualTo(Action.WAIT);
      return breaker.reportWait(
          new RowWaiter(YOUNGER, statementNumber, statementNumber),
          new Blocked(RUNNING, 1),
          startNanos);
    }
  }
}
