package dev.convoy.cluster.gateway;

import com.google.common.primitives.Longs;
import dev.convoy.cluster.lock.RowKeys;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.shard.LockSet;
import dev.convoy.cluster.shard.ShardReply;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends one prepare again until no lock blocks it, and completes its request. Thread-safe. */
final class PrepareAttempts {
  private static final long MAX_BACKOFF_MILLIS = 50;

  /** How long a lock may block the prepare although its leader sees no holder. */
  private static final Duration MAX_REPETITION_TIME = Duration.ofSeconds(60);

  /** A holder that ends sooner may still leave the row unchanged. */
  private static final Duration LOST_LOCK_DELAY = Duration.ofMillis(100);

  private final Gateway gateway;
  private final TransactionId transaction;
  private final LockWaits waits;
  private final RowLocks rowLocks;
  private final int shardId;
  private final ShardChannel channel;
  private final EncodedWrite write;
  private final boolean isBuffered;
  private final PendingRequests.Request request;
  private final Consumer<ShardReply.Applied> acceptanceListener;

  /** The keys of checked rows for whose holders the write has not waited yet. */
  private long[] checkedKeys;

  private long releaseNanos;
  private long backoffMillis;
  private @Nullable CommandResult releasedLock;

  /**
   * @param isBuffered whether {@code entry} comes from the {@link WriteBuffer}
   * @param acceptanceListener runs before {@code request} completes
   */
  PrepareAttempts(
      Gateway gateway,
      TransactionId transaction,
      LockWaits waits,
      RowLocks rowLocks,
      ShardWrite entry,
      boolean isBuffered,
      PendingRequests.Request request,
      Consumer<ShardReply.Applied> acceptanceListener) {
    this.gateway = gateway;
    this.transaction = transaction;
    this.waits = waits;
    this.rowLocks = rowLocks;
    shardId = entry.shardId();
    channel = gateway.getChannel(shardId);
    write = entry.write();
    checkedKeys = write.checkedKeys();
    this.isBuffered = isBuffered;
    this.request = request;
    this.acceptanceListener = acceptanceListener;
    if (expectsLock()) {
      waits.recordUnconfirmedLock(request.getResult());
    }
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
    return request.getResult();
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
      commands.add(attempts.write.createPrepare(attempts.transaction));
      long[] keys = attempts.listKeys();
      if (!attempts.write.table().isIndexStorage() && (keys == null || keys.length > 0)) {
        locks.add(new LockSet(attempts.transaction, attempts.write.table().tableId(), keys));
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

  private long @Nullable [] listKeys() {
    long[] keys = write.lockKeys();
    return keys == null || checkedKeys.length == 0
        ? keys
        : RowKeys.sortDistinct(Longs.concat(keys, checkedKeys));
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
      case CommandResult.Blocked _, CommandResult.Locked _ -> {
        var _ =
            CompletableFuture.runAsync(
                    () -> sendAfterLock(commandResult), Thread::startVirtualThread)
                .whenComplete((_, cause) -> failIfPresent(cause));
      }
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

  /** Takes the write's keys from their queues, which it then keeps until its statement ends. */
  private void sendAfterLock(CommandResult blocked) {
    if (waits.isReordering() && !isBuffered) {
      throw SqlException.createConcurrentUpdate(null);
    }
    delayRepetition(blocked);
    checkRequest();
    long[] keys = write.lockKeys();
    if (blocked instanceof CommandResult.Locked(_, long key)) {
      if (keys == null) {
        keys = new long[] {key};
      } else if (Arrays.binarySearch(checkedKeys, key) >= 0) {
        // A lock would keep the writers of the row waiting, so the write waits for it only once.
        checkedKeys = Arrays.stream(checkedKeys).filter(other -> other != key).toArray();
      } else if (Arrays.binarySearch(keys, key) < 0) {
        // The lock has blocked another write of the entry.
        sendEntry(List.of(this));
        return;
      }
    }
    RowLockRequest.Target target =
        new RowLockRequest.Target(
            Objects.requireNonNullElse(keys, new long[0]), blocked, null, List.of(), 0, false);
    if (!rowLocks.lockKeys(
        write.statementNumber(),
        Map.of(shardId, target),
        createPolicy(),
        expectsLock() ? LOST_LOCK_DELAY : null)) {
      throw createLostLockFailure();
    }
    if (backoffMillis == 0) {
      releaseNanos = System.nanoTime();
    }
    // The entry must carry the outcome of the holder.
    var _ = Futures.await(gateway.readMetadata());
    sendEntry(List.of(this));
  }

  /** A replica with a corrupt file can name a holder whose prepare is not pending. */
  private void delayRepetition(CommandResult blocked) {
    if (!blocked.equals(releasedLock)) {
      releasedLock = blocked;
      backoffMillis = 0;
      return;
    }
    if (System.nanoTime() - releaseNanos > MAX_REPETITION_TIME.toNanos()) {
      throw createConflict(
          "a row of \"" + write.table().name() + "\" that another transaction has locked");
    }
    backoffMillis = Math.min(2 * backoffMillis + 1, MAX_BACKOFF_MILLIS);
    Futures.await(Futures.delay(backoffMillis));
  }

  private RowLockWait.Policy createPolicy() {
    int restartStatement = waits.getRestartStatement();
    return new RowLockWait.Policy(
        write.table().name(),
        !isBuffered && write.statementNumber() >= restartStatement
            ? restartStatement
            : Integer.MAX_VALUE,
        this::checkRequest,
        // The holder may have taken a table row whose lock this transaction has lost. The write of
        // that row then ends this transaction, so the holder must not fail for the cycle.
        () -> !expectsLock() && !(write.table().isIndexStorage() && waits.hasUnconfirmedLocks()));
  }

  private void checkRequest() {
    if (!request.mayContinue()) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the write was abandoned by its transaction");
    }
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
