package dev.convoy.cluster.gateway;

import dev.convoy.cluster.lock.LockStatus;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.shard.ShardClient;
import dev.convoy.cluster.shard.ShardReply;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.transport.WriteBatch;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends the prepares of one transaction, each until no lock blocks it. Thread-safe. */
final class PrepareSender {
  private static final Duration DEFAULT_LOCK_TIMEOUT = Duration.ofSeconds(60);

  /** The reply names one lock. Another row may have got a conflict meanwhile. */
  private static final Duration RESEND_INTERVAL = Duration.ofSeconds(2);

  private static final long MAX_BACKOFF_MILLIS = 50;
  private static final long MAX_URGENT_BACKOFF_MILLIS = 10;
  private static final long URGENT_WAIT_MILLIS = 500;
  static final int MAX_COMBINED_BYTES = ShardClient.MAX_CONTROL_BYTES / 2;
  private static final ScopedValue<Map<ShardChannel, List<Attempts>>> COMBINED =
      ScopedValue.newInstance();

  private final Gateway gateway;
  private final TransactionId transaction;
  private final LockWaits waits;

  /** Runs before the request of an accepted write completes. */
  interface Listener {
    /** {@code reply} is done unless the leader has accepted a pipelined write provisionally. */
    void recordAcceptance(CompletableFuture<ShardReply.Applied> reply);
  }

  PrepareSender(Gateway gateway, TransactionId transaction, LockWaits waits) {
    this.gateway = gateway;
    this.transaction = transaction;
    this.waits = waits;
  }

  /**
   * Runs {@code action}, which must not wait for a prepare. The small prepares that it sends share
   * one entry for each shard, and one packet for each node.
   */
  static void combineWrites(Runnable action) {
    if (COMBINED.isBound()) {
      action.run();
      return;
    }
    Map<ShardChannel, List<Attempts>> writesByChannel = new HashMap<>();
    try {
      ScopedValue.where(COMBINED, writesByChannel).run(action);
    } finally {
      new WriteBatch().flushWith(() -> writesByChannel.forEach(PrepareSender::sendEntry));
    }
  }

  private static void sendEntry(ShardChannel channel, List<Attempts> writes) {
    if (writes.size() == 1
        && writes.getFirst().write.isPipelined()
        && writes.getFirst().backoffMillis == 0) {
      writes.getFirst().sendPipelined();
      return;
    }
    CompletableFuture<ShardReply.Applied> entry =
        channel.sendCommands(
            writes.stream().map(Attempts::createPrepare).toList(),
            writes.stream()
                .map(attempts -> attempts.write)
                .filter(write -> !write.table().isIndexStorage())
                .map(EncodedWrite::locks)
                .toList(),
            writes.getFirst().request.getResult());
    for (int i = 0; i < writes.size(); i++) {
      writes.get(i).awaitReply(entry, i);
    }
  }

  /**
   * Completes {@code request}, and the result, once the shard has accepted or rejected {@code
   * write}.
   */
  CompletableFuture<Void> sendWrite(
      int shardId, EncodedWrite write, PendingRequests.Request request, Listener listener) {
    ShardChannel channel = gateway.getChannel(shardId);
    Attempts attempts = new Attempts(channel, write, request, listener);
    List<CompletableFuture<ShardReply.Applied>> chunks =
        IntStream.range(0, write.countChunks())
            .mapToObj(
                index ->
                    channel
                        .sendChunk(() -> write.createChunk(transaction, index), request.getResult())
                        .whenComplete((_, cause) -> attempts.failIfPresent(cause)))
            .toList();
    var _ =
        Futures.collectAll(chunks)
            .thenRun(attempts::sendPrepare)
            .whenComplete((_, cause) -> attempts.failIfPresent(cause));
    return request.getResult().whenComplete((_, _) -> attempts.finishWait());
  }

  private final class Attempts {
    private final ShardChannel channel;
    private final EncodedWrite write;
    private final PendingRequests.Request request;
    private final Listener listener;
    private volatile long firstBlockedNanos;
    private long backoffMillis;

    private long lastSendNanos;

    /** If this blocks the prepare again, the leader cannot wait for it. */
    private CommandResult.@Nullable Blocked releasedLock;

    Attempts(
        ShardChannel channel,
        EncodedWrite write,
        PendingRequests.Request request,
        Listener listener) {
      this.channel = channel;
      this.write = write;
      this.request = request;
      this.listener = listener;
    }

    ShardCommand createPrepare() {
      return write.createPrepare(transaction);
    }

    void finishWait() {
      waits.finishWait(this, firstBlockedNanos);
    }

    void failIfPresent(@Nullable Throwable cause) {
      if (cause != null) {
        request.fail(cause);
      }
    }

    void sendPrepare() {
      if (!request.mayContinue()) {
        return;
      }
      lastSendNanos = System.nanoTime();
      if (COMBINED.isBound() && write.estimateBytes() <= MAX_COMBINED_BYTES) {
        COMBINED.get().computeIfAbsent(channel, _ -> new ArrayList<>()).add(this);
      } else {
        sendEntry(channel, List.of(this));
      }
    }

    /** Whichever of the two replies comes first completes the request. */
    private void sendPipelined() {
      CompletableFuture<Void> provisional = new CompletableFuture<>();
      CompletableFuture<ShardReply.Applied> entry =
          channel.sendPipelined(
              createPrepare(),
              write.locks(),
              request.getResult(),
              () -> provisional.complete(null));
      awaitReply(entry, 0);
      var _ =
          provisional.thenRun(
              () -> {
                if (!entry.isDone()) {
                  request.succeed(
                      () -> {
                        CompletableFuture<ShardReply.Applied> confirmation =
                            entry.thenApply(this::requireAccepted);
                        waits.recordProvisionalWrite(confirmation);
                        listener.recordAcceptance(confirmation);
                      });
                }
              });
    }

    private ShardReply.Applied requireAccepted(ShardReply.Applied entry) {
      if (!(entry.results().getFirst() instanceof CommandResult.Accepted)) {
        throw createConflict(
            "a row of \""
                + write.table().name()
                + "\" whose lock was lost with the leader of its shard");
      }
      return entry;
    }

    void awaitReply(CompletableFuture<ShardReply.Applied> entry, int commandIndex) {
      var _ =
          entry
              .thenAccept(applied -> handleResult(applied.results().get(commandIndex), entry))
              .whenComplete((_, rejection) -> failIfPresent(rejection));
    }

    private void handleResult(CommandResult result, CompletableFuture<ShardReply.Applied> entry) {
      switch (result) {
        case CommandResult.Accepted _ -> request.succeed(() -> listener.recordAcceptance(entry));
        case CommandResult.Failed failed -> reportRejection(failed.toException());
        case CommandResult.Conflict _ -> throw SqlException.createConcurrentUpdate(null);
        case CommandResult.Blocked blocked -> retryLater(blocked);
      }
    }

    /**
     * Once the epoch has ended, a shard discards the transaction's earlier writes, and checks later
     * ones without them. {@code rejection} may then name a key that the transaction has deleted.
     */
    private void reportRejection(SqlException rejection) {
      long epoch = transaction.epoch();
      var _ =
          gateway
              .getLockClient()
              .hasEpochEnded(epoch)
              .thenAccept(
                  hasEnded ->
                      request.fail(
                          hasEnded ? gateway.getLease().handleEndedEpoch(epoch) : rejection))
              .whenComplete((_, cause) -> failIfPresent(cause));
    }

    private void retryLater(CommandResult.Blocked blocked) {
      // A write to any other index may be a deferred one, whose failure would end the transaction.
      if (waits.isReordering()
          && (!write.table().isIndexStorage() || !write.table().primaryKey().isEmpty())) {
        throw SqlException.createConcurrentUpdate(null);
      }
      if (backoffMillis == 0) {
        firstBlockedNanos = System.nanoTime();
      } else if (waits.hasWaitExpired(firstBlockedNanos, DEFAULT_LOCK_TIMEOUT)) {
        throw createConflict(
            "a row of \"" + write.table().name() + "\" that another transaction has locked");
      }
      waits.setWait(this, new LockStatus.Wait(null, List.of(blocked.holder())));
      if (request.getResult().isDone()) {
        finishWait();
      }
      switch (reportWait(blocked)) {
        case WAIT -> {}
        case REQUEUE ->
            throw DeadlockBreaker.createFailure(
                ConflictReason.STATEMENT_DEADLOCK, write.table().name());
        case FAIL -> throw DeadlockBreaker.createFailure(write.table().name());
      }
      long waitedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - firstBlockedNanos);

      // A deadlock probe advances by one transaction for each attempt.
      boolean isUrgent = write.deletedRowIds().length > 1 && waitedMillis < URGENT_WAIT_MILLIS;
      backoffMillis =
          Math.min(
              2 * backoffMillis + 1, isUrgent ? MAX_URGENT_BACKOFF_MILLIS : MAX_BACKOFF_MILLIS);
      var _ =
          (blocked.equals(releasedLock)
                  ? Futures.delay(backoffMillis).thenApply(_ -> false)
                  : channel.awaitLock(blocked, backoffMillis))
              .thenCompose(
                  isHeld ->
                      gateway
                          .readMetadata()
                          .thenRun(
                              () ->
                                  continueWait(
                                      blocked, isHeld && !channel.carriesCommit(blocked.holder()))))
              .whenComplete((_, cause) -> failIfPresent(cause));
    }

    private DeadlockBreaker.Action reportWait(CommandResult.Blocked blocked) {
      // The holder may have taken a table row whose provisional lock this transaction has lost. The
      // final reply then ends this transaction, so the holder must not fail for the cycle.
      // That reply is itself a blocked one, for a request that has already succeeded.
      if (request.getResult().isDone()
          || (write.table().isIndexStorage() && waits.hasProvisionalWrites())) {
        return DeadlockBreaker.Action.WAIT;
      }
      // A background write belongs to an earlier statement, which cannot restart.
      int restartStatement = waits.getRestartStatement();
      DeadlockBreaker.RowWaiter waiter =
          new DeadlockBreaker.RowWaiter(
              transaction,
              write.statementNumber(),
              write.statementNumber() >= restartStatement ? restartStatement : Integer.MAX_VALUE,
              waits::isRolledBack);
      return gateway.getDeadlockBreaker().reportWait(waiter, blocked, firstBlockedNanos);
    }

    private void continueWait(CommandResult.Blocked blocked, boolean isHeld) {
      releasedLock = isHeld ? null : blocked;
      if (!isHeld
          && waits.isRetryPartial()
          && write.deletedRowIds().length > 0
          && write.statementNumber() >= waits.getRestartStatement()) {
        // Unless the holder has aborted, the shard would log the prepare only to reject it.
        throw SqlException.createConcurrentUpdate(null);
      }
      if (!isHeld || System.nanoTime() - lastSendNanos > RESEND_INTERVAL.toNanos()) {
        sendPrepare();
      } else if (request.mayContinue()) {
        retryLater(blocked);
      }
    }

    private static SqlException createConflict(String cause) {
      return new SqlException(
          SqlState.SERIALIZATION_FAILURE, "could not serialize access due to " + cause);
    }
  }
}
