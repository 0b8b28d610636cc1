package dev.convoy.cluster.gateway;

import dev.convoy.cluster.gateway.RowLockClient.Hold;
import dev.convoy.cluster.gateway.RowLockRequest.Progress;
import dev.convoy.cluster.lock.LockStatus;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.shard.RowLockProtocol;
import dev.convoy.cluster.shard.RowLockProtocol.Blocker;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread's wait for a {@link RowLockRequest}. A grant ends it at once. Meanwhile it
 * <em>inspects</em> its blockers at growing intervals: to show them, to find deadlocks, and to
 * overtake them if they only wait themselves, which ends a convoy.
 */
final class RowLockWait implements AutoCloseable {
  private static final long CANCELLATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Most waits end sooner, and so cost no deadlock probe. */
  private static final long SHORT_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A holder with a higher rank yields much sooner, unless its leader cannot reach it. */
  private static final long YIELD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** One more than a leader lists would go unnoticed. */
  private static final int MAX_OVERTAKEN_COUNT = RowLockProtocol.MAX_BLOCKER_COUNT - 1;

  private final Gateway gateway;
  private final RowLockClient client;
  private final LockWaits waits;
  private final RowLockRequest request;
  private final Policy policy;
  private final LongSupplier inheritedRank;
  private final long startNanos = System.nanoTime();
  private @Nullable CompletableFuture<Inspection> inspection;
  private boolean isBlocked;
  private long blockedNanos;
  private long nextInspectionNanos = startNanos;
  private long nextInheritanceNanos = startNanos;
  private int eventCount;

  /**
   * @param relationName names the table in an error
   * @param restartStatement see {@link LockWaits#getRestartStatement}
   * @param cancellationCheck ends the wait by throwing
   * @param mayFindDeadlocks whether the wait takes part in the search for deadlocks now
   */
  record Policy(
      String relationName,
      int restartStatement,
      Runnable cancellationCheck,
      BooleanSupplier mayFindDeadlocks) {}

  /**
   * @param holders the transactions that have keys of the request on the inspected shards
   * @param firmBlocker one that keeps its key although the request may overtake others, or null
   */
  private record Inspection(List<TransactionId> holders, @Nullable Blocker firmBlocker) {}

  RowLockWait(
      Gateway gateway,
      LockWaits waits,
      RowLockRequest request,
      Policy policy,
      LongSupplier inheritedRank) {
    this.inheritedRank = inheritedRank;
    this.gateway = gateway;
    client = gateway.getRowLockClient();
    this.waits = waits;
    this.request = request;
    this.policy = policy;
  }

  /**
   * Returns the grants by group id. Returns null once another transaction has held a key for {@code
   * holderTimeout}, if that is given, or at once with a lock timeout. Until then the wait is
   * neither shown nor part of a deadlock. Throws 55P03 after the lock timeout, and 40001 to break a
   * deadlock.
   */
  @Nullable Map<Integer, RowLockProtocol.Grant> awaitGrants(@Nullable Duration holderTimeout) {
    while (true) {
      Map<Integer, RowLockProtocol.Grant> grants = request.findGrants();
      if (grants != null) {
        return grants;
      }
      policy.cancellationCheck().run();
      inheritRank();
      if (inspection != null && inspection.isDone()) {
        Inspection result = inspection.join();
        inspection = null;
        if (!continueWait(result, holderTimeout)) {
          return null;
        }
      }
      try {
        eventCount = request.awaitEvent(eventCount, startInspectionIfDue());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new SqlException(
            SqlState.QUERY_CANCELED, "canceling statement due to user request", e);
      }
    }
  }

  /** The members of a deadlock lower each other's ranks until it is found, so this is paced. */
  private void inheritRank() {
    long now = System.nanoTime();
    if (now - nextInheritanceNanos >= 0 && request.tryOvertake(inheritedRank.getAsLong())) {
      nextInheritanceNanos = now + Math.min((now - startNanos) / 4, MAX_INTERVAL_NANOS);
    }
  }

  /** Returns how long to sleep. */
  private long startInspectionIfDue() {
    long now = System.nanoTime();
    // The notice of a wait may be lost.
    if (inspection != null
        || (request.getProgress() != Progress.QUEUED && now - startNanos < MAX_INTERVAL_NANOS)) {
      return CANCELLATION_INTERVAL_NANOS;
    }
    if (now - nextInspectionNanos < 0) {
      return Math.min(CANCELLATION_INTERVAL_NANOS, nextInspectionNanos - now);
    }
    nextInspectionNanos =
        now + Math.clamp((now - startNanos) / 2, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    request.repeatOldCalls();
    inspection =
        CompletableFuture.supplyAsync(this::inspectBlockers, Thread::startVirtualThread)
            .exceptionally(_ -> new Inspection(List.of(), null));
    var _ = inspection.thenRun(request::wake);
    return CANCELLATION_INTERVAL_NANOS;
  }

  /**
   * Stops at the first firm blocker, so that an inspection costs a few messages however many
   * requests overlap. As in PostgreSQL, only the wait for that one can close a deadlock.
   */
  private Inspection inspectBlockers() {
    List<TransactionId> holders = new ArrayList<>();
    List<Blocker> overtaken = new ArrayList<>();
    long ownRank = request.getRank();
    long minRank = ownRank;
    for (int groupId : request.listWaitingGroupIds()) {
      List<Blocker> blockers = listBlockers(groupId);
      for (Blocker blocker : blockers) {
        if (overtaken.stream().anyMatch(other -> other.hasRequestOf(blocker))) {
          continue;
        }
        Hold hold = Futures.await(client.queryHold(blocker));
        if (hold instanceof Hold.Released) {
          continue;
        }
        holders.add(blocker.holder());
        if (hold instanceof Hold.Acquiring(long rank, _)
            && rank > ownRank
            && System.nanoTime() - startNanos < YIELD_TIMEOUT_NANOS) {
          continue;
        }
        if (!(hold instanceof Hold.Acquiring(long rank, boolean mayBeOvertaken))
            || !mayBeOvertaken
            || rank > ownRank
            || overtaken.size() == MAX_OVERTAKEN_COUNT) {
          request.markBlocked(groupId);
          return new Inspection(holders, blocker);
        }
        overtaken.add(blocker);
        minRank = Math.min(minRank, rank);
      }
    }
    if (!overtaken.isEmpty() && request.tryOvertake(RowLockClient.createRankBefore(minRank))) {
      overtaken.forEach(client::reportOvertaking);
    }
    return new Inspection(holders, null);
  }

  private List<Blocker> listBlockers(int groupId) {
    RowLockProtocol.Request query =
        new RowLockProtocol.ListBlockers(request.getTransaction(), request.getNumber());
    return ((RowLockProtocol.Blockers)
            Futures.await(client.callLeader(groupId, query, false, () -> false)))
        .blockers();
  }

  private boolean continueWait(Inspection result, @Nullable Duration holderTimeout) {
    Blocker blocker = result.firmBlocker();
    if (blocker == null) {
      return true;
    }
    if (!isBlocked) {
      isBlocked = true;
      blockedNanos = System.nanoTime();
    }
    long waitedNanos = System.nanoTime() - blockedNanos;
    if (holderTimeout != null) {
      return waitedNanos < holderTimeout.toNanos() && !waits.hasLockTimeout();
    }
    waits.setWait(this, new LockStatus.Wait(null, result.holders().stream().distinct().toList()));
    waits.checkLockTimeout(blockedNanos);
    nextInspectionNanos = waits.limitToLockTimeout(blockedNanos, nextInspectionNanos);
    if (waitedNanos > SHORT_WAIT_NANOS && policy.mayFindDeadlocks().getAsBoolean()) {
      breakDeadlock(blocker);
    }
    return true;
  }

  private void breakDeadlock(Blocker blocker) {
    DeadlockBreaker.RowWaiter waiter =
        new DeadlockBreaker.RowWaiter(
            request.getTransaction(),
            request.getStatementNumber(),
            policy.restartStatement(),
            waits::isRolledBack);
    switch (gateway.getDeadlockBreaker().reportWait(waiter, blocker, blockedNanos)) {
      case WAIT -> {}
      case REQUEUE -> client.requeueRequests(request.getTransaction());
      case RESTART ->
          throw DeadlockBreaker.createFailure(
              ConflictReason.STATEMENT_DEADLOCK, policy.relationName());
      case FAIL -> throw DeadlockBreaker.createFailure(policy.relationName());
    }
  }

  @Override
  public void close() {
    if (request.hasQueued()) {
      client.countWait(System.nanoTime() - startNanos);
    }
    if (isBlocked) {
      // Counts the time also if the wait has not been shown.
      waits.setWait(this, new LockStatus.Wait(null, List.of()));
      waits.finishWait(this, blockedNanos);
    }
  }
}
