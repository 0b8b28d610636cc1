package dev.convoy.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.gateway.DeadlockBreaker.Action;
import dev.convoy.cluster.lock.LockMode;
import dev.convoy.cluster.lock.LockRequest;
import dev.convoy.cluster.lock.LockUpdate;
import dev.convoy.cluster.lock.NodeLockTable;
import dev.convoy.cluster.lock.RelationLock;
import dev.convoy.cluster.shard.RowLockProtocol;
import dev.convoy.storage.TransactionId;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportConfiguration;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The deadlock probes of a long queue for one table. */
final class LockQueueProbeTest {
  private final NodeLockTable table = new NodeLockTable();

  private static LockRequest createRequest(long number, LockMode mode) {
    return new LockRequest(
        new TransactionId(1, number), number, new RelationLock(1, mode), List.of());
  }

  private List<LockRequest> createExclusiveQueue(int length) {
    return setQueue(
        LongStream.rangeClosed(1, length)
            .mapToObj(number -> createRequest(number, LockMode.ACCESS_EXCLUSIVE))
            .toList());
  }

  private List<LockRequest> setQueue(List<LockRequest> queue) {
    table.applyUpdate(new LockUpdate(true, Map.of(1L, queue)), 1);
    return queue;
  }

  private Set<LockRequest> findWaitingBlockers(LockRequest request) {
    return table.findWaitingBlockers(request, table.findPredecessors(request).orElseThrow());
  }

  @Test
  void passesProbesOnlyToHolder() {
    List<LockRequest> queue = createExclusiveQueue(50);
    assertThat(findWaitingBlockers(queue.getLast())).isEqualTo(Set.copyOf(queue.subList(1, 49)));
  }

  /** A scan under the monitor would delay the thread that applies updates and serves heartbeats. */
  @Test
  void scansTheQueueWithoutTheMonitor() throws Exception {
    List<LockRequest> queue = createExclusiveQueue(50);
    FutureTask<Set<LockRequest>> scan =
        new FutureTask<>(() -> findWaitingBlockers(queue.getLast()));
    synchronized (table) {
      Thread.startVirtualThread(scan);
      assertThat(scan.get(10, TimeUnit.SECONDS)).hasSize(48);
    }
  }

  @Test
  void passesProbesToPredecessorThatWaitsForAnotherHolder() {
    List<LockRequest> queue =
        setQueue(
            List.of(
                createRequest(1, LockMode.SHARE),
                createRequest(2, LockMode.EXCLUSIVE),
                createRequest(3, LockMode.SHARE)));
    assertThat(findWaitingBlockers(queue.getLast())).isEmpty();
  }

  @Test
  void findsDeadlockOfHolderAndLastWaiter() {
    List<LockRequest> queue = createExclusiveQueue(20);
    long startNanos = System.nanoTime();
    Set<Long> victims = new HashSet<>();
    try (Transport transport =
        Transport.start(
            new TransportConfiguration(
                1, "test", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null))) {
      DeadlockBreaker breaker =
          new DeadlockBreaker(transport, List::of, (_, _, _) -> new RowLockClient.Hold.Firm());
      for (int round = 0; round < 10; round++) {
        assertThat(
                breaker.reportWait(
                    new DeadlockBreaker.RowWaiter(queue.getFirst().transaction(), 2, 2),
                    new RowLockProtocol.Blocker(queue.getLast().transaction(), 0, 1, 0),
                    startNanos))
            .isEqualTo(Action.WAIT);
        for (LockRequest waiter : queue.subList(1, queue.size())) {
          List<LockRequest> blockers = table.findPredecessors(waiter).orElseThrow();
          if (breaker.reportTableWait(
                  waiter, waiter.number(), blockers, findWaitingBlockers(waiter), startNanos)
              == Action.FAIL) {
            victims.add(waiter.number());
          }
        }
      }
    }
    assertThat(victims).containsExactly(20L);
  }
}
