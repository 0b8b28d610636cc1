package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the Raft calls of peers to a running replica, or refuses them. */
final class PeerCallHandler {
  private static final Logger LOG = LoggerFactory.getLogger(PeerCallHandler.class);

  /** A replica refuses calls once a write to its log has taken this many stall timeouts. */
  private static final int REFUSAL_TIMEOUT_FACTOR = 20;

  private static final long CAPACITY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long CAPACITY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final JRaftNode node;
  private final ReplicaDisk disk;
  private final StateApplier applier;
  private final AppliedPosition appliedPosition;
  private final EarlyElection election;
  private final Executor hostExecutor;
  private final Duration stallTimeout;
  private final ReplicaFailures failures;
  private final Consumer<String> restarter;
  private final OrderedExecutor appendExecutor;
  private volatile boolean hasMissedEra;

  PeerCallHandler(
      JRaftNode node,
      ReplicaDisk disk,
      StateApplier applier,
      AppliedPosition appliedPosition,
      EarlyElection election,
      Executor hostExecutor,
      Duration stallTimeout,
      ReplicaFailures failures,
      Consumer<String> restarter) {
    this.node = node;
    this.disk = disk;
    this.applier = applier;
    this.appliedPosition = appliedPosition;
    this.election = election;
    this.hostExecutor = hostExecutor;
    this.stallTimeout = stallTimeout;
    this.failures = failures;
    this.restarter = restarter;
    appendExecutor = new OrderedExecutor(hostExecutor);
  }

  CompletableFuture<RaftProtocol.Reply> handleCall(RaftProtocol.Call call) {
    // Each call would keep a thread waiting for the node's lock.
    if (disk.getVotes().isSaveOverdue(stallTimeout)) {
      return failures.createFailedFuture("cannot save its vote in");
    }
    // Answers to heartbeats would keep a leader from stepping down, although it cannot commit.
    Duration refusalTimeout = stallTimeout.multipliedBy(REFUSAL_TIMEOUT_FACTOR);
    if (disk.getLog().isWriteOverdue(refusalTimeout)) {
      return failures.createFailedFuture("cannot write the log of");
    }
    if (disk.getLog().isReadOverdue(refusalTimeout)) {
      return failures.createFailedFuture("cannot read the log of");
    }
    return CompletableFuture.completedFuture(call)
        .thenComposeAsync(this::dispatch, selectExecutor(call))
        .thenApply(
            reply -> {
              requireSavedTerm();
              return reply;
            });
  }

  /** When JRaft steps down to a higher term, it only logs a failed save, and continues. */
  void requireSavedTerm() {
    if (disk.getVotes().hasUnsavedTerm()) {
      throw failures.createUnavailable("cannot save its term in");
    }
  }

  /**
   * Entries stay in order, and heartbeats overtake them. An append of the current term only queues
   * its entries, so a small one can run on the event loop, unless the lock is held, perhaps for the
   * save of a vote.
   */
  private Executor selectExecutor(RaftProtocol.Call call) {
    boolean isCurrentAppend =
        call.kind() == RaftProtocol.Kind.APPEND_ENTRIES && call.term() == disk.getVotes().getTerm();
    boolean mayRunInline =
        isCurrentAppend
            && (!call.hasEntries()
                || (call.body().length <= RaftProtocol.MAX_CONTROL_BYTES
                    && node.hasLogCapacity()
                    && appendExecutor.isIdle()));
    Executor executor = call.hasEntries() ? this::enqueueAppend : hostExecutor;
    return task -> {
      if (!mayRunInline || !node.tryRunAppend(task)) {
        executor.execute(task);
      }
    };
  }

  private void enqueueAppend(Runnable append) {
    appendExecutor.execute(
        () -> {
          awaitLogCapacity();
          append.run();
        });
  }

  /** Delays the entries before it refuses them: the leader would send them again at once. */
  private void awaitLogCapacity() {
    long deadlineNanos = System.nanoTime() + CAPACITY_TIMEOUT_NANOS;
    while (!node.hasLogCapacity()
        && node.getNodeState().isActive()
        && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(CAPACITY_POLL_NANOS);
    }
  }

  private CompletableFuture<RaftProtocol.Reply> dispatch(RaftProtocol.Call call) {
    // JRaft would let a leadership transfer start an election on a node that has shut down.
    if (!node.getNodeState().isActive()) {
      return failures.createFailedFuture("is stopping its replica of");
    }
    if (mayHaveDiverged(call)) {
      hasMissedEra = true;
      restarter.accept("its group has entered a later era");
      return failures.createFailedFuture("is restarting its replica of");
    }
    if (call.hasEntries() && !node.hasLogCapacity()) {
      LOG.warn("Refusing entries of {}: too many are unsynced or unapplied", node.getGroupId());
      return failures.createFailedFuture("has too many unapplied entries of");
    }
    if (call.kind() == RaftProtocol.Kind.REQUEST_VOTE) {
      return election.handleVoteRequest(call);
    }
    CompletableFuture<RaftProtocol.Reply> reply = RequestDispatcher.dispatch(node, call);
    applier.commitAwaitedEntries();
    return reply;
  }

  /** Returns whether the replica restarts only to rebuild its state from a later era's log. */
  boolean hasMissedEra() {
    return hasMissedEra;
  }

  private boolean mayHaveDiverged(RaftProtocol.Call call) {
    if (Eras.getEra(call.term()) <= appliedPosition.getAppliedEra()
        || call.term() < disk.getVotes().getTerm()) {
      return false;
    }
    LogPosition leaderPosition =
        call.parseRequest() instanceof RpcRequests.AppendEntriesRequest append
            ? new LogPosition(append.getPrevLogTerm(), append.getPrevLogIndex())
            : LogPosition.START;
    return Eras.mayHaveDiverged(
        call.term(), leaderPosition, node.getLastPosition(), appliedPosition.refreshAppliedEra());
  }
}
