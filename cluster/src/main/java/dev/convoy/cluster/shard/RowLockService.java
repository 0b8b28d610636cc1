package dev.convoy.cluster.shard;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.raft.RunningReplica;
import dev.convoy.cluster.shard.RowLockProtocol.Acquire;
import dev.convoy.cluster.shard.RowLockProtocol.Handover;
import dev.convoy.cluster.shard.RowLockProtocol.Part;
import dev.convoy.cluster.shard.RowLockProtocol.Reply;
import dev.convoy.runtime.MemoryPool;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;

/** Serves the row locks of the shards that this node leads. Thread-safe. */
public final class RowLockService {
  /** A larger request may use only half of the memory for locks. */
  private static final long MAX_SMALL_REQUEST_BYTES = 1 << 20;

  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(1);

  /** How long locks are kept without a leadership. A transfer that fails resumes the term. */
  private static final Duration RETENTION = Duration.ofSeconds(10);

  private final Transport transport;
  private final ShardService shards;
  private final MemoryPool memoryPool;
  private final LongToIntFunction nodeIdsByEpoch;
  private final AtomicLong usedBytes = new AtomicLong();
  private final Map<Integer, Leadership> leaderships = new ConcurrentHashMap<>();

  /** The locks that a leader has announced for the next term, by group id. */
  @GuardedBy("this")
  private final Map<Integer, Inheritance> inheritances = new HashMap<>();

  private record Inheritance(Handover handover, long receivedNanos) {}

  RowLockService(
      Transport transport,
      ShardService shards,
      MemoryPool memoryPool,
      LongToIntFunction nodeIdsByEpoch) {
    this.nodeIdsByEpoch = nodeIdsByEpoch;
    this.transport = transport;
    this.shards = shards;
    this.memoryPool = memoryPool;
    transport.registerHandler(RowLockProtocol.CALL, (_, part) -> handlePart(part));
    transport.registerHandler(RowLockProtocol.BULK_CALL, (_, part) -> handlePart(part));
    transport.registerHandler(RowLockProtocol.HAND_OVER, (_, handover) -> inherit(handover));
  }

  private CompletableFuture<Part> handlePart(Part part) {
    Leadership leadership = getLeadership(part.groupId());
    return CompletableFuture.completedFuture(part.body())
        .thenComposeAsync(
            body ->
                serveRequest(leadership, RecordCodec.decode(body, RowLockProtocol.Request.class)),
            Thread::startVirtualThread)
        .thenApply(reply -> new Part(part.groupId(), RecordCodec.encode(reply)));
  }

  private CompletableFuture<Reply> serveRequest(
      Leadership leadership, RowLockProtocol.Request request) {
    ShardLocks locks = leadership.locks;
    switch (request) {
      case Acquire acquire -> {
        if (acquire.token() != null) {
          // A deposed leader lacks this position, or else has every row of the snapshot.
          var _ = shards.openShard(leadership.groupId, acquire.token());
        }
        return locks.acquire(acquire);
      }
      case RowLockProtocol.ListBlockers(TransactionId transaction, int number) -> {
        return CompletableFuture.completedFuture(
            new RowLockProtocol.Blockers(locks.listBlockers(transaction, number)));
      }
      case RowLockProtocol.Release release -> locks.release(release);
      case RowLockProtocol.End end when end.commitVersion() == 0 ->
          locks.releaseEnded(List.of(end.transaction()));
      case RowLockProtocol.End end -> {
        Futures.await(leadership.replica.awaitApplied(end.position()));
        locks.recordCommit(new Outcome(end.transaction(), end.commitVersion()));
      }
    }
    return CompletableFuture.completedFuture(new RowLockProtocol.Done());
  }

  /**
   * Calls {@code proposal} unless another transaction has locked a row of {@code request}. Each
   * command is then rejected, and nothing is logged.
   */
  CompletableFuture<ShardReply> proposeUnlessLocked(
      ShardProtocol.Append request, Supplier<CompletableFuture<ShardReply>> proposal) {
    if (request.locks().isEmpty()) {
      return proposal.get();
    }
    Leadership leadership = getLeadership(request.groupId());
    ShardLocks locks = leadership.locks;
    ShardLocks.Admission admission = locks.admitWrites(request.locks());
    if (admission.rejection() != null) {
      // The holder may have committed before the sender's snapshot.
      ShardEntry entry = RecordCodec.decode(request.entry(), ShardEntry.class);
      locks.releaseEnded(entry.resolution().outcomes().stream().map(Outcome::transaction).toList());
      admission = locks.admitWrites(request.locks());
      if (admission.rejection() != null) {
        return leadership.rejectEntry(entry, admission.rejection());
      }
    }
    List<UnlockedWrites.Unapplied> unapplied = admission.unapplied();
    CompletableFuture<ShardProtocol.Append> start = CompletableFuture.completedFuture(request);
    return (request.locks().stream().allMatch(write -> write.keys() != null)
            ? start.thenCompose(_ -> proposal.get())
            : start.thenComposeAsync(
                _ -> proposeUnlessRangeLocked(leadership, request, proposal),
                Thread::startVirtualThread))
        .whenComplete((_, _) -> locks.markApplied(unapplied));
  }

  private static CompletableFuture<ShardReply> proposeUnlessRangeLocked(
      Leadership leadership,
      ShardProtocol.Append request,
      Supplier<CompletableFuture<ShardReply>> proposal) {
    ShardEntry entry = RecordCodec.decode(request.entry(), ShardEntry.class);
    for (ShardCommand command : entry.commands()) {
      if (command instanceof ShardCommand.Prepare prepare && prepare.deletedRange() != null) {
        CommandResult.Locked locked = leadership.locks.findLockInRange(prepare);
        if (locked != null) {
          return leadership.rejectEntry(entry, locked);
        }
      }
    }
    return proposal.get();
  }

  /** Raises 57P03 unless this node leads the group. */
  private Leadership getLeadership(int groupId) {
    RunningReplica<ShardState> replica = shards.getLeader(groupId);
    long term = replica.getLeaderTerm();
    if (term == 0) {
      throw shards.createNotLeader(groupId);
    }
    Leadership current = leaderships.get(groupId);
    return current != null && current.replica.equals(replica) && current.term == term
        ? current
        : startLeadership(groupId, replica, term);
  }

  private synchronized Leadership startLeadership(
      int groupId, RunningReplica<ShardState> replica, long term) {
    Leadership previous = leaderships.get(groupId);
    if (previous != null && previous.replica.equals(replica) && previous.term >= term) {
      return previous;
    }
    if (previous != null) {
      previous.locks.close();
    }
    Inheritance inheritance = inheritances.remove(groupId);
    Leadership next =
        new Leadership(
            groupId,
            replica,
            term,
            inheritance == null || inheritance.handover().term() >= term
                ? List.of()
                : inheritance.handover().requests());
    replica.getState().setEntryListener(next.locks::handleEntry);
    leaderships.put(groupId, next);
    return next;
  }

  private synchronized CompletableFuture<RowLockProtocol.Done> inherit(Handover handover) {
    inheritances.put(handover.groupId(), new Inheritance(handover, System.nanoTime()));
    return CompletableFuture.completedFuture(new RowLockProtocol.Done());
  }

  /**
   * Sends the granted locks of a group to its other members, and then runs {@code transfer}, which
   * starts to pass the leadership on. No lock is granted in between. Blocks.
   */
  public boolean transferWithLocks(int groupId, BooleanSupplier transfer) {
    // Locks that this node has inherited, and not served yet, are passed on too.
    checkLeaderships();
    Leadership leadership = leaderships.get(groupId);
    if (leadership == null || !leadership.isLeader()) {
      return transfer.getAsBoolean();
    }
    try {
      Handover handover = new Handover(groupId, leadership.term, leadership.locks.freeze());
      if (!handover.requests().isEmpty()) {
        var _ =
            Futures.await(
                Futures.collectSuccesses(
                    leadership.replica.listReachablePeerIds(),
                    nodeId ->
                        transport.call(
                            nodeId, RowLockProtocol.HAND_OVER, handover, HANDOVER_TIMEOUT)));
      }
      return transfer.getAsBoolean();
    } finally {
      leadership.locks.unfreeze();
      if (!leadership.isLeader()) {
        leadership.locks.rejectWaiters();
      }
    }
  }

  /** Sends the waiters of lost leaderships to the next leader. Call several times a second. */
  synchronized void checkLeaderships() {
    long now = System.nanoTime();
    shards
        .getRunningReplicas()
        .forEach(
            (groupId, replica) -> {
              long term = replica.getLeaderTerm();
              if (term != 0 && hasInheritance(groupId)) {
                var _ = startLeadership(groupId, replica, term);
              }
            });
    inheritances.values().removeIf(entry -> now - entry.receivedNanos() > RETENTION.toNanos());
    for (Leadership leadership : List.copyOf(leaderships.values())) {
      if (leadership.isLeader()) {
        leadership.lastLeadingNanos = now;
      } else if (now - leadership.lastLeadingNanos > RETENTION.toNanos()) {
        leaderships.remove(leadership.groupId);
        leadership.locks.close();
      } else {
        leadership.locks.rejectWaiters();
      }
    }
  }

  private synchronized boolean hasInheritance(int groupId) {
    return inheritances.containsKey(groupId);
  }

  /** Tells the holders for which others wait in a group again, and returns them. */
  public Set<TransactionId> repeatContentions(int groupId) {
    Leadership leadership = leaderships.get(groupId);
    return leadership == null || !leadership.isLeader()
        ? Set.of()
        : leadership.locks.repeatContentions();
  }

  /** Returns the transactions that hold or await locks in a group. */
  public Set<TransactionId> listTransactions(int groupId) {
    Leadership leadership = leaderships.get(groupId);
    return leadership == null ? Set.of() : leadership.locks.listTransactions();
  }

  /** Releases the locks of {@code transactions}, which have committed or never will. */
  public void releaseEnded(int groupId, Collection<TransactionId> transactions) {
    Leadership leadership = leaderships.get(groupId);
    if (leadership != null) {
      leadership.locks.releaseEnded(transactions);
    }
  }

  /** Returns an estimate of the heap that the locks take. */
  public long getUsedBytes() {
    return usedBytes.get();
  }

  synchronized void close() {
    leaderships.values().forEach(leadership -> leadership.locks.close());
    leaderships.clear();
  }

  /** One term in which this node leads a group. */
  private final class Leadership implements ShardLocks.Environment {
    final int groupId;
    final RunningReplica<ShardState> replica;
    final long term;
    final ShardLocks locks;
    long lastLeadingNanos = System.nanoTime();

    Leadership(
        int groupId, RunningReplica<ShardState> replica, long term, List<Acquire> inherited) {
      this.groupId = groupId;
      this.replica = replica;
      this.term = term;
      locks = new ShardLocks(groupId, replica.getState().getStore(), this, inherited);
    }

    CompletableFuture<ShardReply> rejectEntry(ShardEntry entry, CommandResult result) {
      return CompletableFuture.completedFuture(
          new ShardReply.Applied(
              LogPosition.START,
              replica.getState().getStore().getResolvedVersion(),
              Collections.nCopies(entry.commands().size(), result)));
    }

    @Override
    public boolean isLeader() {
      return replica.getLeaderTerm() == term;
    }

    @Override
    public LogPosition getAppliedPosition() {
      return replica.getState().getAppliedPosition();
    }

    @Override
    public void sendNotice(TransactionId transaction, RowLockProtocol.Notice notice) {
      transport.send(
          nodeIdsByEpoch.applyAsInt(transaction.epoch()), RowLockProtocol.NOTICE, notice);
    }

    @Override
    public void checkMemory(long byteCount) {
      long limitBytes =
          memoryPool.getRowLockLimitBytes() / (byteCount > MAX_SMALL_REQUEST_BYTES ? 2 : 1);
      if (usedBytes.get() + byteCount > limitBytes) {
        throw new SqlException(
            SqlState.OUT_OF_MEMORY,
            "row locks would take %d MB on node %d, more than the limit of %d MB: commit more often, or use fewer connections"
                .formatted(
                    (usedBytes.get() + byteCount) >> 20,
                    transport.getLocalNodeId(),
                    limitBytes >> 20));
      }
    }

    @Override
    public void addMemory(long byteCount) {
      usedBytes.addAndGet(byteCount);
      memoryPool.addReplicaBytes(byteCount, 0);
    }

    @Override
    public SqlException createNotLeader() {
      return shards.createNotLeader(groupId);
    }
  }
}
