package dev.convoy.cluster.gateway;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.convoy.cluster.gateway.RowLockClient.Hold;
import dev.convoy.cluster.lock.LockRequest;
import dev.convoy.cluster.metadata.Epochs;
import dev.convoy.cluster.shard.RowLockProtocol;
import dev.convoy.cluster.shard.RowLockProtocol.Blocker;
import dev.convoy.storage.TransactionId;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.SqlException;
import dev.convoy.types.Tag;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Finds deadlocks by edge chasing. At each retry, a waiter sends the holder's gateway a probe for
 * itself and for those that wait for it. A probe passes only to transactions older than its
 * initiator, so it returns only to the youngest member of a cycle, which gives up.
 *
 * <p>A wait is <em>soft</em> if it can end without a failure: that for a logged request or a {@link
 * RowLockRequest} which is not yet granted, and which then moves to the end of its queue. No probe
 * of the first kind passes through it. The member that could end it sends soft probes, which pass
 * to all transactions.
 *
 * <p>A statement locks its rows in no order, so it can close a cycle that PostgreSQL would not
 * have. A wait for its rows is therefore soft too while it waits itself and can restart. The
 * youngest such statement of a cycle does.
 */
final class DeadlockBreaker {
  private static final Endpoint<Probes, Void> PROBES =
      Endpoint.createOneWay("gateway.deadlockProbes", TrafficClass.CONTROL, Probes.class);
  private static final Comparator<TransactionId> OLDEST_FIRST =
      Comparator.comparingLong(TransactionId::sequence).thenComparingLong(TransactionId::epoch);

  /** Several retry intervals, after which an initiator no longer counts as waiting. */
  private static final Duration PROBE_LIFETIME = Duration.ofMillis(300);

  /** Exceeds the longest interval between two reports of one wait. */
  private static final Duration RETENTION = Duration.ofMinutes(1);

  private final Transport transport;
  private final PeerRouter router;
  private final HoldFinder holds;

  /** By transaction of this node: the probes that have reached it, and when each last did. */
  private final Cache<TransactionId, Map<Probe, Long>> receivedProbes =
      CacheBuilder.newBuilder().expireAfterAccess(RETENTION).build();

  /** See {@link RowLockClient#findHold}. */
  interface HoldFinder {
    Hold findHold(TransactionId transaction, int number, long key);
  }

  /** What a waiter does next. */
  enum Action {
    WAIT,
    REQUEUE,
    RESTART,
    FAIL
  }

  /** A restart of the statement would release the rows locked from {@code restartStatement} on. */
  record RowWaiter(
      TransactionId transaction,
      int statementNumber,
      int restartStatement,
      IntPredicate isRolledBack) {
    RowWaiter(TransactionId transaction, int statementNumber, int restartStatement) {
      this(transaction, statementNumber, restartStatement, _ -> false);
    }
  }

  /**
   * A probe can outlive its wait, and must then count for no later one. So {@code statementNumber}
   * is that of a statement which waits for a row, a negative hash of the start of a wait for a
   * table, or 0 in any other soft probe.
   */
  @Tag("Initiator")
  private record Initiator(TransactionId transaction, boolean isSoft, int statementNumber) {
    Initiator(TransactionId transaction, boolean isSoft) {
      this(transaction, isSoft, 0);
    }
  }

  /**
   * The sender waits for a logged request of the receiver, or for a row of one of its statements.
   * The other numbers are 0. {@code rowLockNumber} and {@code key} are those of a {@link Blocker}.
   */
  @Tag("Probe")
  private record Probe(
      Initiator initiator, long requestNumber, int statementNumber, int rowLockNumber, long key) {}

  @Tag("Probes")
  private record Probes(TransactionId holder, List<Probe> probes) {
    int getTargetId() {
      return Epochs.getNodeId(holder.epoch());
    }
  }

  /** {@code nodeIds} supplies the nodes that may forward a probe around a failed link. */
  DeadlockBreaker(Transport transport, Supplier<List<Integer>> nodeIds, HoldFinder holds) {
    this.holds = holds;
    this.transport = transport;
    router = new PeerRouter(transport, nodeIds);
    transport.registerReceiver(PROBES, (_, probes) -> receiveProbes(probes));
  }

  static SqlException createFailure(String relationName) {
    return createFailure(ConflictReason.DEADLOCK, relationName);
  }

  static SqlException createFailure(ConflictReason reason, String relationName) {
    return SqlException.createConflict(
        reason, "could not serialize access due to a deadlock on \"" + relationName + "\"", null);
  }

  private void receiveProbes(Probes message) {
    if (message.getTargetId() == transport.getLocalNodeId()) {
      Map<Probe, Long> received = getReceivedProbes(message.holder());
      message.probes().forEach(probe -> received.put(probe, System.nanoTime()));
    } else if (transport.isReachable(message.getTargetId())) {
      transport.send(message.getTargetId(), PROBES, message);
    }
  }

  Action reportWait(RowWaiter waiter, Blocker blocker, long startNanos) {
    TransactionId transaction = waiter.transaction();
    Initiator failing = new Initiator(transaction, false, waiter.statementNumber());
    Initiator restarting = new Initiator(transaction, true, waiter.statementNumber());
    List<Initiator> initiators = new ArrayList<>(List.of(failing));
    for (Probe probe : readProbes(transaction, startNanos)) {
      // A statement that runs again keeps the locks of its discarded writes.
      if (probe.rowLockNumber() == RowLockProtocol.PREPARE_NUMBER
          && waiter.isRolledBack().test(probe.statementNumber())) {
        continue;
      }
      Initiator initiator = probe.initiator();
      boolean isAcquiring = findHold(transaction, probe) instanceof Hold.Acquiring;
      boolean isSoftWait = isAcquiring || probe.statementNumber() >= waiter.restartStatement();
      if (initiator.equals(isSoftWait ? restarting : failing)) {
        removeProbesOf(initiator);
        if (isAcquiring) {
          return Action.REQUEUE;
        }
        return isSoftWait ? Action.RESTART : Action.FAIL;
      }
      if (isSoftWait) {
        initiators.add(restarting);
      }
      boolean takesPrecedence =
          initiator.isSoft()
              && (initiator.statementNumber() == 0
                  || OLDEST_FIRST.compare(transaction, initiator.transaction()) < 0);
      if (!initiator.transaction().equals(transaction) && (!isSoftWait || takesPrecedence)) {
        initiators.add(initiator);
      }
    }
    sendProbes(
        blocker.holder(),
        initiators,
        initiator ->
            new Probe(initiator, 0, blocker.statementNumber(), blocker.number(), blocker.key()));
    return Action.WAIT;
  }

  private Hold findHold(TransactionId holder, Probe probe) {
    return probe.rowLockNumber() == RowLockProtocol.PREPARE_NUMBER
        ? new Hold.Firm()
        : holds.findHold(holder, probe.rowLockNumber(), probe.key());
  }

  private void removeProbesOf(Initiator initiator) {
    getReceivedProbes(initiator.transaction())
        .keySet()
        .removeIf(probe -> probe.initiator().equals(initiator));
  }

  /**
   * The transaction's requests from {@code firstPendingNumber} on have not been granted. Each of
   * {@code waitingBlockers} gets only its own probes, since it would pass the others on to {@code
   * blockers}. A queue of n requests therefore sends n probes, and not n^3.
   */
  Action reportTableWait(
      LockRequest request,
      long firstPendingNumber,
      List<LockRequest> blockers,
      Set<LockRequest> waitingBlockers,
      long startNanos) {
    TransactionId waiter = request.transaction();
    Initiator failing = new Initiator(waiter, false, Long.hashCode(startNanos) | Integer.MIN_VALUE);
    List<Initiator> initiators = new ArrayList<>(List.of(failing));
    if (!request.lock().mode().isLocal()) {
      initiators.add(new Initiator(waiter, true));
    }
    for (Probe probe : readProbes(waiter, startNanos)) {
      Initiator initiator = probe.initiator();
      if (!initiator.isSoft() && probe.requestNumber() >= firstPendingNumber) {
        continue;
      }
      if (!initiator.transaction().equals(waiter)) {
        initiators.add(initiator);
      } else if (initiator.equals(failing)) {
        return Action.FAIL;
      } else if (initiator.isSoft() && probe.requestNumber() == request.number()) {
        return Action.REQUEUE;
      }
    }
    ListMultimap<TransactionId, Initiator> initiatorsByTransaction =
        Multimaps.index(initiators, Initiator::transaction);
    for (LockRequest blocker : blockers) {
      List<Initiator> passed =
          waitingBlockers.contains(blocker)
              ? initiatorsByTransaction.get(blocker.transaction())
              : initiators;
      if (!passed.isEmpty()) {
        long number = canOvertake(request, blocker) ? blocker.number() : 0;
        sendProbes(
            blocker.transaction(), passed, initiator -> new Probe(initiator, number, 0, 0, 0));
      }
    }
    return Action.WAIT;
  }

  /**
   * Returns whether {@code blocker}, if it is not granted, would requeue behind {@code request}.
   */
  private static boolean canOvertake(LockRequest request, LockRequest blocker) {
    return !blocker.lock().mode().isLocal()
        && (request.lock().mode().isLocal() || blocker.heldModes().isEmpty());
  }

  /** Forgets the probes of a wait that has ended. Those who still wait send theirs again. */
  void discardProbes(TransactionId transaction) {
    receivedProbes.invalidate(transaction);
  }

  private void sendProbes(
      TransactionId holder, List<Initiator> initiators, Function<Initiator, Probe> probeFactory) {
    Probes message =
        new Probes(
            holder,
            initiators.stream()
                .distinct()
                .filter(
                    initiator ->
                        initiator.isSoft()
                            || OLDEST_FIRST.compare(holder, initiator.transaction()) <= 0)
                .map(probeFactory)
                .toList());
    if (!message.probes().isEmpty()) {
      transport.send(router.selectNextHop(message.getTargetId()), PROBES, message);
    }
  }

  /**
   * Returns the current probes, and the unread ones of the wait since {@code startNanos}: on a slow
   * network, the interval between two reports exceeds the lifetime of a probe.
   */
  private Set<Probe> readProbes(TransactionId transaction, long startNanos) {
    Map<Probe, Long> received = getReceivedProbes(transaction);
    received.values().removeIf(nanos -> startNanos - nanos > PROBE_LIFETIME.toNanos());
    received.keySet().removeIf(probe -> findHold(transaction, probe) instanceof Hold.Released);
    Set<Probe> probes = Set.copyOf(received.keySet());
    received.values().removeIf(nanos -> System.nanoTime() - nanos > PROBE_LIFETIME.toNanos());
    return probes;
  }

  private Map<Probe, Long> getReceivedProbes(TransactionId transaction) {
    return receivedProbes.asMap().computeIfAbsent(transaction, _ -> new ConcurrentHashMap<>());
  }
}
