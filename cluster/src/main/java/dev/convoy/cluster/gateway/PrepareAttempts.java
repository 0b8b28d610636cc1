package dev.convoy.cluster.gateway;

import dev.convoy.cluster.lock.LockStatus;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.shard.LockSet;
import dev.convoy.cluster.shard.ShardReply;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends one prepare again until no lock blocks it, and completes its request. Thread-safe. */
final class PrepareAttempts {
  private static final Duration DEFAULT_LOCK_TIMEOUT = Duration.ofSeconds(60);

  /** The reply names one lock. Another row may have got a conflict meanwhile. */
  private static final Duration RESEND_INTERVAL = Duration.ofSeconds(2);

  private static final long MAX_BACKOFF_MILLIS = 50;
  private static final long MAX_URGENT_BACKOFF_MILLIS = 10;
  private static final long URGENT_WAIT_MILLIS = 500;

  private final Gateway gateway;
  private final TransactionId transaction;
  private final LockWaits waits;
  private final int shardId;
  private final ShardChannel channel;
  private final EncodedWrite write;
  private final boolean isBuffered;
  private final PendingRequests.Request request;
  private final Consumer<ShardReply.Applied> acceptanceListener;
  private final CompletableFuture<Void> result;
  private volatile long firstBlockedNanos;
  private long backoffMillis;
  private long lastSendNanos;

  /** If this blocks the prepare again, the leader cannot wait for it. */
  private CommandResult.@Nullable Blocked releasedLock;

  /**
   * @param isBuffered whether {@code entry} comes from the {@link WriteBuffer}
   * @param acceptanceListener runs before {@code request} completes
   */
  PrepareAttempts(
      Gateway gateway,
      TransactionId transaction,
      LockWaits waits,
      ShardWrite entry,
      boolean isBuffered,
      PendingRequests.Request request,
      Consumer<ShardReply.Applied> acceptanceListener) {
    this.gateway = gateway;
    this.transaction = transaction;
    this.waits = waits;
    shardId = entry.shardId();
    channel = gateway.getChannel(shardId);
    write = entry.write();
    this.isBuffered = isBuffered;
    this.request = request;
    this.acceptanceListener = acceptanceListener;
    if (expectsLock()) {
      waits.recordUnconfirmedLock(request.getResult());
    }
    result = request.getResult().whenComplete((_, _) -> finishWait());
  }

  /** Returns whether the transaction has locked the rows in the memory of their leader. */
  private boolean expectsLock() {
    return isBuffered && !write.table().isIndexStorage();
  }

  int getShardId() {
    return shardId;
  }

  EncodedWrite getWrite() {
    return write;
  }

  /** Completes once the shard has accepted or rejected the write. */
  CompletableFuture<Void> getResult() {
    return result;
  }

  /** Sends the leading chunks of a large payload, and then the prepare in an entry of its own. */
  void sendWithChunks() {
    List<CompletableFuture<ShardReply.Applied>> chunks =
        IntStream.range(0, write.countChunks())
            .mapToObj(
                index ->
                    channel
                        .sendChunk(() -> write.createChunk(transaction, index), request.getResult())
                        .whenComplete((_, cause) -> failIfPresent(cause)))
            .toList();
    var _ =
        Futures.collectAll(chunks)
            .thenRun(() -> sendEntry(List.of(this)))
            .whenComplete((_, cause) -> failIfPresent(cause));
  }

  /** Sends {@code prepares}, which have one shard and are abandoned together, as one entry. */
  static void sendEntry(List<PrepareAttempts> prepares) {
    List<PrepareAttempts> active =
        prepares.stream().filter(attempts -> attempts.request.mayContinue()).toList();
    if (active.isEmpty()) {
      return;
    }
    List<ShardCommand> commands = new ArrayList<>();
    List<LockSet> locks = new ArrayList<>();
    for (PrepareAttempts attempts : active) {
      attempts.lastSendNanos = System.nanoTime();
      commands.add(attempts.write.createPrepare(attempts.transaction));
      if (!attempts.write.table().isIndexStorage()) {
        locks.add(attempts.write.locks());
      }
    }
    PrepareAttempts first = active.getFirst();
    CompletableFuture<ShardReply.Applied> entry =
        CompletableFuture.completedFuture(commands)
            .thenCompose(
                _ -> first.channel.sendCommands(commands, locks, first.request.getResult()));
    for (int index = 0; index < active.size(); index++) {
      active.get(index).awaitReply(entry, index);
    }
  }

  private void awaitReply(CompletableFuture<ShardReply.Applied> entry, int commandIndex) {
    var _ =
        entry
            .thenAccept(applied -> handleResult(applied.results().get(commandIndex), applied))
            .whenComplete((_, rejection) -> failIfPresent(rejection));
  }

  private void handleResult(CommandResult commandResult, ShardReply.Applied entry) {
    switch (commandResult) {
      case CommandResult.Accepted _ -> request.succeed(() -> acceptanceListener.accept(entry));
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
                        hasEnded
                            ? gateway.getLease().handleEndedEpoch(epoch)
                            : explainRejection(rejection)))
            .whenComplete((_, cause) -> failIfPresent(cause));
  }

  /** The key of a buffered write was absent when its statement ended. */
  private SqlException explainRejection(SqlException rejection) {
    return expectsLock() && rejection.getState() == SqlState.UNIQUE_VIOLATION
        ? createLostLockFailure()
        : rejection;
  }

  private void retryLater(CommandResult.Blocked blocked) {
    if (waits.isReordering() && !isBuffered) {
      throw SqlException.createConcurrentUpdate(null);
    }
    if (expectsLock() && blocked.equals(releasedLock)) {
      throw createLostLockFailure();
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
        Math.min(2 * backoffMillis + 1, isUrgent ? MAX_URGENT_BACKOFF_MILLIS : MAX_BACKOFF_MILLIS);
    var _ =
        (expectsLock() || blocked.equals(releasedLock)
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
    // The holder may have taken a table row whose lock this transaction has lost. The write of that
    // row then ends this transaction, so the holder must not fail for the cycle.
    if (expectsLock() || (write.table().isIndexStorage() && waits.hasUnconfirmedLocks())) {
      return DeadlockBreaker.Action.WAIT;
    }
    int restartStatement = waits.getRestartStatement();
    DeadlockBreaker.RowWaiter waiter =
        new DeadlockBreaker.RowWaiter(
            transaction,
            write.statementNumber(),
            !isBuffered && write.statementNumber() >= restartStatement
                ? restartStatement
                : Integer.MAX_VALUE,
            waits::isRolledBack);
    return gateway.getDeadlockBreaker().reportWait(waiter, blocked, firstBlockedNanos);
  }

  private void continueWait(CommandResult.Blocked blocked, boolean isHeld) {
    releasedLock = isHeld ? null : blocked;
    if (!isHeld || System.nanoTime() - lastSendNanos > RESEND_INTERVAL.toNanos()) {
      sendEntry(List.of(this));
    } else if (request.mayContinue()) {
      retryLater(blocked);
    }
  }

  private void finishWait() {
    waits.finishWait(this, firstBlockedNanos);
  }

  private void failIfPresent(@Nullable Throwable cause) {
    if (cause != null) {
      request.fail(cause);
    }
  }

  private SqlException createLostLockFailure() {
    return createConflict(
        "a row of \""
            + write.table().name()
            + "\" whose lock was lost with the leader of its shard");
  }

  private static SqlException createConflict(String cause) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE, "could not serialize access due to " + cause);
  }
}
