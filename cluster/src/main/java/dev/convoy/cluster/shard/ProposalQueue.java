package dev.convoy.cluster.shard;

import dev.convoy.types.io.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a shard's leader has received and not yet applied. It proposes them in order.
 * Small entries that arrive during a proposal share the next one, for which a busy shard also
 * waits. Thread-safe. See journal/decisions/transactions/pipelined_prepares.md.
 */
final class ProposalQueue {
  /** A group stays on the control connections. */
  private static final int MAX_GROUP_BYTES = ShardClient.MAX_CONTROL_BYTES * 7 / 8;

  private static final long MAX_INTERVAL_NANOS = 4_000_000;

  private static final double LOAD_SMOOTHING = 1.0 / 16;

  /** Proposes one log entry, and returns its result. */
  interface Log {
    CompletableFuture<Object> propose(byte[] command);
  }

  private record Entry(byte[] bytes, CompletableFuture<ShardReply> reply) {}

  private record Proposal(List<Entry> entries, CompletableFuture<Object> result) {}

  private final Log log;

  private List<Entry> waitingEntries = new ArrayList<>();
  private int waitingBytes;
  private int proposalCount;
  private long lastProposalNanos = System.nanoTime();
  private boolean isTimerRunning;

  /** The moving average of the fraction of entries that found others in the queue. */
  private double load;

  ProposalQueue(Log log) {
    this.log = log;
  }

  CompletableFuture<ShardReply> submit(byte[] bytes) {
    Entry entry = new Entry(bytes, new CompletableFuture<>());
    List<Proposal> proposals = new ArrayList<>();
    synchronized (this) {
      if (waitingBytes > 0 && waitingBytes + bytes.length > MAX_GROUP_BYTES) {
        proposals.add(proposeWaitingEntries());
      }
      load += LOAD_SMOOTHING * ((proposalCount > 0 || !waitingEntries.isEmpty() ? 1 : 0) - load);
      waitingEntries.add(entry);
      waitingBytes += bytes.length;
      proposeIfDue().ifPresent(proposals::add);
    }
    proposals.forEach(this::awaitResult);
    return entry.reply();
  }

  private synchronized Optional<Proposal> proposeIfDue() {
    if (waitingBytes < MAX_GROUP_BYTES) {
      if (waitingEntries.isEmpty() || proposalCount > 0 || isTimerRunning) {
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
