package dev.convoy.cluster.shard;

import com.google.common.collect.Sets;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.types.io.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a shard's leader has received and not yet applied. It proposes them in order.
 * Small entries that arrive during a proposal share the next one, for which a busy shard also
 * waits. A <em>lazy</em> entry, whose sender needs only a provisional reply so far, waits for an
 * urgent one. Thread-safe. See journal/decisions/transactions/pipelined_prepares.md.
 */
final class ProposalQueue {
  /** A group stays on the control connections. */
  private static final int MAX_GROUP_BYTES = ShardClient.MAX_CONTROL_BYTES * 7 / 8;

  private static final long MAX_INTERVAL_NANOS = 4_000_000;
  private static final long MAX_LAZY_MILLIS = 200;
  private static final double LOAD_SMOOTHING = 1.0 / 16;

  /** Proposes one log entry, and returns its result. */
  interface Log {
    CompletableFuture<Object> propose(byte[] command);
  }

  /** {@code isIndependent} says that no earlier entry in the queue has one of the entry's locks. */
  record Submission(CompletableFuture<ShardReply> reply, boolean isIndependent) {}

  private record Entry(byte[] bytes, List<LockSet> locks, CompletableFuture<ShardReply> reply) {}

  private record Proposal(List<Entry> entries, CompletableFuture<Object> result) {}

  private final Log log;
  private final Set<Entry> unappliedEntries = Sets.newIdentityHashSet();
  private List<Entry> waitingEntries = new ArrayList<>();
  private int waitingBytes;
  private int proposalCount;
  private long lastProposalNanos = System.nanoTime();
  private boolean isTimerRunning;
  private boolean isLazyTimerRunning;
  private boolean hasUrgentEntry;

  /** The moving average of the fraction of entries that found others in the queue. */
  private double load;

  ProposalQueue(Log log) {
    this.log = log;
  }

  /** An entry that is not independent is urgent whatever {@code isLazy} says. */
  Submission submit(byte[] bytes, List<LockSet> locks, boolean isLazy) {
    Entry entry = new Entry(bytes, locks, new CompletableFuture<>());
    List<Proposal> proposals = new ArrayList<>();
    boolean isIndependent;
    synchronized (this) {
      isIndependent = locks.stream().noneMatch(this::isLocked);

      if (waitingBytes > 0 && waitingBytes + bytes.length > MAX_GROUP_BYTES) {
        proposals.add(proposeWaitingEntries());
      }
      if (isLazy && isIndependent) {
        startLazyTimer();
      } else {
        load += LOAD_SMOOTHING * ((proposalCount > 0 || hasUrgentEntry ? 1 : 0) - load);
        hasUrgentEntry = true;
      }
      unappliedEntries.add(entry);
      waitingEntries.add(entry);
      waitingBytes += bytes.length;
      proposeIfDue().ifPresent(proposals::add);
    }
    proposals.forEach(this::awaitResult);
    return new Submission(entry.reply(), isIndependent);
  }

  /** Makes the waiting entries urgent. */
  void flushEntries() {
    synchronized (this) {
      hasUrgentEntry = !waitingEntries.isEmpty();
    }
    proposeIfDue().ifPresent(this::awaitResult);
  }

  private void startLazyTimer() {
    if (!isLazyTimerRunning) {
      isLazyTimerRunning = true;
      var _ =
          Futures.delay(MAX_LAZY_MILLIS)
              .thenRun(
                  () -> {
                    synchronized (this) {
                      isLazyTimerRunning = false;
                    }
                    flushEntries();
                  });
    }
  }

  private boolean isLocked(LockSet locks) {
    for (Entry entry : unappliedEntries) {
      for (LockSet held : entry.locks()) {
        if (locks.intersects(held)) {
          return true;
        }
      }
    }
    return false;
  }

  private synchronized Optional<Proposal> proposeIfDue() {
    if (waitingBytes < MAX_GROUP_BYTES) {
      if (!hasUrgentEntry || proposalCount > 0 || isTimerRunning) {
        return Optional.empty();
      }
      long delayNanos =
          lastProposalNanos + (long) (MAX_INTERVAL_NANOS * load * load) - System.nanoTime();
      if (delayNanos > 0) {
        isTimerRunning = true;
        CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
            .execute(this::finishInterval);
        return Optional.empty();
      }
    }
    return Optional.of(proposeWaitingEntries());
  }

  private void finishInterval() {
    synchronized (this) {
      isTimerRunning = false;
      lastProposalNanos -= MAX_INTERVAL_NANOS;
    }
    proposeIfDue().ifPresent(this::awaitResult);
  }

  private Proposal proposeWaitingEntries() {
    List<Entry> entries = waitingEntries;
    waitingEntries = new ArrayList<>();
    waitingBytes = 0;
    hasUrgentEntry = false;
    proposalCount++;
    lastProposalNanos = System.nanoTime();
    byte[] command =
        entries.size() == 1
            ? entries.getFirst().bytes()
            : RecordCodec.encode(new EntryGroup(entries.stream().map(Entry::bytes).toList()));
    return new Proposal(
        entries, CompletableFuture.completedFuture(command).thenCompose(log::propose));
  }

  /** Call without the monitor: the callbacks of a reply may submit to any queue. */
  private void awaitResult(Proposal proposal) {
    var _ =
        proposal
            .result()
            .whenComplete((result, failure) -> finishProposal(proposal.entries(), result, failure));
  }

  private void finishProposal(List<Entry> entries, Object result, @Nullable Throwable failure) {
    synchronized (this) {
      entries.forEach(unappliedEntries::remove);
      proposalCount--;
    }
    proposeIfDue().ifPresent(this::awaitResult);
    for (int i = 0; i < entries.size(); i++) {
      CompletableFuture<ShardReply> reply = entries.get(i).reply();
      if (failure != null) {
        reply.completeExceptionally(failure);
      } else {
        reply.complete(
            result instanceof EntryGroup.Replies(var replies)
                ? replies.get(i)
                : (ShardReply) result);
      }
    }
  }
}
