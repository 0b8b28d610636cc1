package dev.convoy.cluster.gateway;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.metadata.Epochs;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.shard.RowLockProtocol;
import dev.convoy.cluster.shard.RowLockProtocol.Blocker;
import dev.convoy.cluster.shard.ShardClient;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.TransactionId;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.transport.WriteBatch;
import dev.convoy.types.Tag;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's side of the row locks. It tells a leader that a transaction has ended only if that
 * leader has reported a waiter, and answers the waiters of other nodes. Thread-safe.
 */
final class RowLockClient {
  private static final Endpoint<Blocker, Hold> QUERY_HOLD =
      new Endpoint<>("gateway.queryRowLock", TrafficClass.CONTROL, Blocker.class, Hold.class);
  private static final Endpoint<Blocker, Void> OVERTAKEN =
      Endpoint.createOneWay("gateway.rowLockOvertaken", TrafficClass.CONTROL, Blocker.class);
  private static final Duration QUERY_TIMEOUT = Duration.ofMillis(500);

  /** The low bits of a rank are random, so that those of two nodes differ. */
  private static final int RANKS_PER_MICROSECOND = 1024;

  private final Transport transport;
  private final ShardClient shards;
  private final GatewayLease lease;
  private final MetadataReader metadataReader;
  private final Map<TransactionId, RowLocks> locksByTransaction = new ConcurrentHashMap<>();
  private final AtomicLong lastRank = new AtomicLong();

  /** The groups whose leaders have waiters for a transaction. */
  @GuardedBy("this")
  private final SetMultimap<TransactionId, Integer> contendedGroupIds = HashMultimap.create();

  private final LongAdder holdCount = new LongAdder();
  private final LongAdder holdNanos = new LongAdder();
  private final LongAdder waitCount = new LongAdder();
  private final LongAdder waitNanos = new LongAdder();
  private final LongAdder yieldCount = new LongAdder();

  /** How a transaction holds a key for which another waits. */
  @Tag("RowLockHold")
  sealed interface Hold {
    /** Its leader is about to learn that. */
    @Tag("RowLockReleased")
    record Released() implements Hold {}

    /** Until its statement or its transaction ends. */
    @Tag("RowLockFirm")
    record Firm() implements Hold {}

    /**
     * The request still lacks other keys, and yields to any with a lower rank.
     *
     * @param mayBeOvertaken whether a later request may take such a rank
     */
    @Tag("RowLockAcquiring")
    record Acquiring(long rank, boolean mayBeOvertaken) implements Hold {}
  }

  RowLockClient(
      Transport transport, ShardClient shards, GatewayLease lease, MetadataReader metadataReader) {
    this.transport = transport;
    this.shards = shards;
    this.lease = lease;
    this.metadataReader = metadataReader;
    // A local leader sends it under its monitor.
    transport.registerReceiver(
        RowLockProtocol.NOTICE,
        (_, notice) -> Thread.startVirtualThread(() -> handleNotice(notice)));
    transport.registerHandler(
        QUERY_HOLD,
        (_, blocker) ->
            CompletableFuture.completedFuture(
                findHold(blocker.holder(), blocker.number(), blocker.key())));
    transport.registerReceiver(
        OVERTAKEN,
        (_, blocker) -> {
          RowLockRequest request = findRequest(blocker.holder(), blocker.number());
          if (request != null) {
            request.countOvertaking();
          }
        });
  }

  /** Returns a rank behind those of the requests that began earlier, as far as the clocks agree. */
  long createRank() {
    long rank =
        ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) * RANKS_PER_MICROSECOND
            + ThreadLocalRandom.current().nextInt(RANKS_PER_MICROSECOND);
    return lastRank.updateAndGet(last -> Math.max(last + 1, rank));
  }

  static long createRankBefore(long rank) {
    return rank - ThreadLocalRandom.current().nextInt(1, RANKS_PER_MICROSECOND);
  }

  void register(TransactionId transaction, RowLocks locks) {
    locksByTransaction.put(transaction, locks);
  }

  void unregister(TransactionId transaction) {
    locksByTransaction.remove(transaction);
  }

  CompletableFuture<RowLockProtocol.Reply> callLeader(
      int groupId, RowLockProtocol.Request request, boolean isLarge, BooleanSupplier isAbandoned) {
    return shards.callRowLocks(groupId, request, isLarge, isAbandoned);
  }

  /** A leader that misses {@code request} repeats its notice. */
  void tellLeader(int groupId, RowLockProtocol.Request request) {
    var _ = callLeader(groupId, request, false, () -> false);
  }

  /** A holder that does not answer counts as firm. */
  CompletableFuture<Hold> queryHold(Blocker blocker) {
    return transport
        .call(Epochs.getNodeId(blocker.holder().epoch()), QUERY_HOLD, blocker, QUERY_TIMEOUT)
        .exceptionally(_ -> new Hold.Firm());
  }

  void reportOvertaking(Blocker blocker) {
    transport.send(Epochs.getNodeId(blocker.holder().epoch()), OVERTAKEN, blocker);
  }

  /** Returns how the request {@code number} of a transaction of this node holds {@code key}. */
  Hold findHold(TransactionId transaction, int number, long key) {
    if (lease.getFinishFuture(transaction).isDone()) {
      return new Hold.Released();
    }
    // Without its locks, an unfinished transaction awaits the outcome of its commit.
    if (number == RowLockProtocol.PREPARE_NUMBER || !locksByTransaction.containsKey(transaction)) {
      return new Hold.Firm();
    }
    RowLockRequest request = findRequest(transaction, number);
    return request == null ? new Hold.Released() : request.findHold(key);
  }

  private @Nullable RowLockRequest findRequest(TransactionId transaction, int number) {
    RowLocks locks = locksByTransaction.get(transaction);
    return locks == null ? null : locks.findRequest(number);
  }

  /** See {@link RowLocks#requeueRequests}. */
  void requeueRequests(TransactionId transaction) {
    RowLocks locks = locksByTransaction.get(transaction);
    if (locks != null) {
      locks.requeueRequests();
    }
  }

  private void handleNotice(RowLockProtocol.Notice notice) {
    switch (notice) {
      case RowLockProtocol.Queued queued -> {
        RowLockRequest request = findRequest(queued.transaction(), queued.number());
        if (request != null) {
          request.markQueued(queued.groupId(), queued.attempt());
        }
      }
      case RowLockProtocol.Contention contention -> {
        reportEndWhenFinished(contention.transaction(), contention.groupId());
        RowLocks locks = locksByTransaction.get(contention.transaction());
        if (locks != null) {
          locks.handleContention(contention);
        }
      }
    }
  }

  private void reportEndWhenFinished(TransactionId transaction, int groupId) {
    synchronized (this) {
      if (!contendedGroupIds.put(transaction, groupId)) {
        return;
      }
    }
    CompletableFuture<Void> finish = lease.getFinishFuture(transaction);
    var _ = finish.thenRunAsync(() -> reportUnknownEnd(transaction), Thread::startVirtualThread);
  }

  private synchronized Set<Integer> removeContendedGroups(TransactionId transaction) {
    return contendedGroupIds.removeAll(transaction);
  }

  /** Call before the lease finishes the transaction. */
  void reportCommit(CommitRequest request, long version) {
    TransactionId transaction = request.transaction();
    Set<Integer> groupIds = removeContendedGroups(transaction);
    if (!groupIds.isEmpty()) {
      new WriteBatch()
          .flushWith(
              () -> {
                for (CommitRequest.Participant shard : request.participants()) {
                  if (groupIds.contains(shard.shardId())) {
                    tellLeader(
                        shard.shardId(),
                        new RowLockProtocol.End(transaction, version, shard.position()));
                  }
                }
                for (int groupId : groupIds) {
                  if (request.participants().stream()
                      .noneMatch(shard -> shard.shardId() == groupId)) {
                    tellLeader(groupId, createAbort(transaction));
                  }
                }
              });
    }
  }

  /** Call once {@code transaction} can no longer commit, before the lease finishes it. */
  void reportAbort(TransactionId transaction) {
    removeContendedGroups(transaction)
        .forEach(groupId -> tellLeader(groupId, createAbort(transaction)));
  }

  private static RowLockProtocol.End createAbort(TransactionId transaction) {
    return new RowLockProtocol.End(transaction, 0, LogPosition.START);
  }

  /** The transaction had finished before its notice, or without an answer to its commit. */
  private void reportUnknownEnd(TransactionId transaction) {
    Set<Integer> groupIds = removeContendedGroups(transaction);
    if (!groupIds.isEmpty()) {
      var _ =
          metadataReader
              .read()
              .thenAccept(
                  metadata ->
                      groupIds.forEach(
                          groupId -> tellLeader(groupId, findEnd(metadata, transaction, groupId))));
    }
  }

  private static RowLockProtocol.End findEnd(
      MetadataSnapshot metadata, TransactionId transaction, int groupId) {
    for (Outcome outcome : metadata.getResolution(groupId).outcomes()) {
      if (outcome.transaction().equals(transaction)) {
        return new RowLockProtocol.End(
            transaction, outcome.version(), metadata.getPosition(groupId));
      }
    }
    return createAbort(transaction);
  }

  void countHold(long nanos) {
    holdCount.increment();
    holdNanos.add(nanos);
  }

  void countWait(long nanos) {
    waitCount.increment();
    waitNanos.add(nanos);
  }

  void countYield() {
    yieldCount.increment();
  }

  void addMetrics(Map<String, Long> metrics) {
    metrics.put("convoy_row_lock_holds_total", holdCount.sum());
    metrics.put("convoy_row_lock_hold_microseconds_total", holdNanos.sum() / 1000);
    metrics.put("convoy_row_lock_waits_total", waitCount.sum());
    metrics.put("convoy_row_lock_wait_microseconds_total", waitNanos.sum() / 1000);
    metrics.put("convoy_row_lock_yields_total", yieldCount.sum());
  }
}
