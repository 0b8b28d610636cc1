package dev.convoy.cluster.raft;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Waits until a replica has applied log positions, and tracks the era of its state. */
final class AppliedPosition {
  private static final long APPLY_TIMEOUT_MILLIS = 200;

  private final JRaftNode node;
  private final ReplicaDisk disk;
  private final StateApplier applier;
  private final ReplicaFailures failures;

  /** At most the era of the last applied entry. */
  private volatile long appliedEra;

  AppliedPosition(
      JRaftNode node, ReplicaDisk disk, StateApplier applier, ReplicaFailures failures) {
    this.node = node;
    this.disk = disk;
    this.applier = applier;
    this.failures = failures;
  }

  /** Completes once {@code position}, which a leader has acknowledged, is applied here. */
  CompletableFuture<Void> awaitApplied(LogPosition position) {
    if (position.getEra() == Eras.getEra(disk.getVotes().getTerm())
        && position.getEra() == appliedEra) {
      return awaitIndex(position);
    }
    // Logs of different eras can have different entries at one index.
    return awaitIndex(position)
        .thenCompose(
            _ ->
                hasAppliedEntry(position)
                    ? CompletableFuture.allOf()
                    : failures.createFailedFuture("has another era of"));
  }

  /** The index of {@code position} must have been applied. */
  private boolean hasAppliedEntry(LogPosition position) {
    long term = node.getTerm(position.index());
    return term == 0 ? position.getEra() <= refreshAppliedEra() : term == position.term();
  }

  long getAppliedEra() {
    return appliedEra;
  }

  long refreshAppliedEra() {
    long era = Math.max(appliedEra, Eras.getEra(node.getTerm(node.getAppliedIndex())));
    appliedEra = era;
    return era;
  }

  private CompletableFuture<Void> awaitIndex(LogPosition position) {
    if (applier.hasApplied(position)) {
      return CompletableFuture.allOf();
    }
    CompletableFuture<Void> waiter = applier.addWaiter(position);
    if (!disk.getVotes().isSaving()) {
      node.commitThrough(position);
    }
    return waiter
        .orTimeout(APPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionallyCompose(_ -> failures.createFailedFuture("lags behind in"));
  }
}
