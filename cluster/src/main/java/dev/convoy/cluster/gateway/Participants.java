package dev.convoy.cluster.gateway;

import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.shard.ShardReply;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.ReadSnapshot;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shards that one transaction writes to. The writes to a shard are prepared in order, and
 * shards proceed in parallel. The first failure stops all of them.
 *
 * <p>A write that meets a lock is sent again until the holder has finished.
 */
final class Participants {
  private static final long LOCK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final long MAX_BACKOFF_MILLIS = 50;

  private final Gateway gateway;
  private final TransactionId transaction;
  private final Map<Integer, Shard> shards = new TreeMap<>();
  private final AtomicReference<@Nullable SqlException> failure = new AtomicReference<>();

  private volatile boolean isDeadlockVictim;

  private static final class Shard {
    CompletableFuture<?> lastWrite = CompletableFuture.allOf();
    LogPosition position = LogPosition.START;

    /** The fingerprint of the accepted writes through each statement that has some. */
    final NavigableMap<Integer, Long> fingerprints = new TreeMap<>();

    int lastSentStatement;
    long resolvedVersion;

    /** Whether the shard entered a new era between two writes, and may have dropped the first. */
    boolean hasChangedEra;

    long getFingerprint() {
      return fingerprints.isEmpty() ? 0 : fingerprints.lastEntry().getValue();
    }

    void advanceTo(ShardReply.Applied entry) {
      hasChangedEra |= position.index() > 0 && position.getEra() != entry.position().getEra();
      position = position.max(entry.position());
      resolvedVersion = Math.max(resolvedVersion, entry.resolvedVersion());
    }
  }

  Participants(Gateway gateway, TransactionId transaction) {
    this.gateway = gateway;
    this.transaction = transaction;
  }

  TransactionId getTransaction() {
    return transaction;
  }

  /** Queues {@code write} for a shard; the result completes with it once it is prepared. */
  CompletableFuture<EncodedWrite> enqueue(
      int shardId, int statementNumber, CompletableFuture<EncodedWrite> write) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    CompletableFuture<?> previous;
    Shard shard;
    synchronized (this) {
      shard = shards.computeIfAbsent(shardId, _ -> new Shard());
      previous = shard.lastWrite;
      shard.lastWrite = done;
      shard.lastSentStatement = statementNumber;
    }
    return previous
        .thenCompose(_ -> write)
        .thenCompose(encoded -> prepare(shardId, shard, encoded))
        .whenComplete(
            (_, cause) -> {
              if (cause != null) {
                fail(SqlException.from(cause));
              }
              done.complete(null);
            });
  }

  /** Makes the queued writes stop, and later calls throw {@code cause}, until a rollback. */
  void fail(SqlException cause) {
    failure.compareAndSet(null, cause);
  }

  void checkFailure() {
    SqlException cause = failure.get();
    if (cause != null) {
      throw cause;
    }
  }

  /** Returns a future that completes normally once no write is in flight. */
  synchronized CompletableFuture<Void> drain() {
    return CompletableFuture.allOf(
        shards.values().stream()
            .map(shard -> shard.lastWrite)
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Returns the shards that hold writes. Call after {@link #drain}. */
  synchronized List<CommitRequest.Participant> listPrepared() {
    requireUnchangedEras();
    return shards.entrySet().stream()
        .filter(entry -> !entry.getValue().fingerprints.isEmpty())
        .map(
            entry ->
                new CommitRequest.Participant(
                    entry.getKey(), entry.getValue().position, entry.getValue().resolvedVersion))
        .toList();
  }

  private void requireUnchangedEras() {
    shards.forEach(
        (shardId, shard) -> {
          if (shard.hasChangedEra) {
            throw CommitRequest.Participant.createFenceFailure(shardId);
          }
        });
  }

  /** The writes on one shard, as a reader must find them. */
  record PreparedWrites(LogPosition position, long fingerprint) {}

  /** Returns the writes by shard id. Call after {@link #drain}. */
  synchronized Map<Integer, PreparedWrites> describePrepared() {
    requireUnchangedEras();
    Map<Integer, PreparedWrites> writes = new HashMap<>();
    shards.forEach(
        (shardId, shard) -> {
          if (!shard.fingerprints.isEmpty()) {
            writes.put(shardId, new PreparedWrites(shard.position, shard.getFingerprint()));
          }
        });
    return writes;
  }

  /** Discards the writes of the statements in the inclusive range, and clears the failure. */
  void rollBack(int firstStatement, int lastStatement) {
    cancelWrites();
    Futures.await(drain());
    ShardCommand rollback = new ShardCommand.Rollback(transaction, firstStatement, lastStatement);
    List<CompletableFuture<Void>> replies = new ArrayList<>();
    copyShards()
        .forEach(
            (shardId, shard) -> {
              if (shard.lastSentStatement >= firstStatement) {
                replies.add(
                    gateway
                        .getChannel(shardId)
                        .send(rollback)
                        .thenAccept(reply -> recordRollback(shard, firstStatement, reply.entry())));
              }
            });
    Futures.await(Futures.collectAll(replies));
    isDeadlockVictim = false;
    failure.set(null);
  }

  /** Discards all writes. The transaction must be unable to commit. */
  CompletableFuture<?> abort() {
    cancelWrites();
    Stream<CompletableFuture<?>> aborts =
        copyShards().entrySet().stream()
            .map(
                entry ->
                    entry
                        .getValue()
                        .lastWrite
                        .thenCompose(_ -> gateway.getChannel(entry.getKey()).abort(transaction)));
    return CompletableFuture.allOf(aborts.toArray(CompletableFuture<?>[]::new));
  }

  private void cancelWrites() {
    fail(
        new SqlException(
            SqlState.IN_FAILED_SQL_TRANSACTION, "the transaction is being rolled back"));
  }

  private synchronized Map<Integer, Shard> copyShards() {
    return new TreeMap<>(shards);
  }

  private CompletableFuture<EncodedWrite> prepare(int shardId, Shard shard, EncodedWrite write) {
    checkFailure();
    ShardChannel channel = gateway.getChannel(shardId);
    CompletableFuture<EncodedWrite> result = new CompletableFuture<>();
    Attempts attempts = new Attempts(channel, shard, write, result);
    var _ =
        Futures.collectAll(write.createChunks(transaction).stream().map(channel::send).toList())
            .whenComplete((_, cause) -> attempts.sendUnlessFailed(cause));
    return result;
  }

  private synchronized void recordPrepare(
      Shard shard, EncodedWrite write, ShardReply.Applied entry) {
    shard.fingerprints.put(
        write.statementNumber(),
        shard.getFingerprint() + ReadSnapshot.hashWriteNumber(write.writeNumber()));
    shard.advanceTo(entry);
  }

  /** The position must cover the rollback, or a replica could show the discarded rows. */
  private synchronized void recordRollback(
      Shard shard, int firstStatement, ShardReply.Applied entry) {
    shard.fingerprints.tailMap(firstStatement).clear();
    shard.advanceTo(entry);
  }

  /**
   * Returns whether this transaction holds locks from statements before {@code statementNumber}.
   */
  private synchronized boolean hasPreparedBefore(int statementNumber) {
    return shards.values().stream()
        .anyMatch(shard -> shard.fingerprints.lowerKey(statementNumber) != null);
  }

  /**
   * Returns whether a deadlock has failed this transaction, which only releasing all its locks
   * ends.
   */
  boolean isDeadlockVictim() {
    return isDeadlockVictim;
  }

  /** Sends one prepare until it is no longer blocked. */
  private final class Attempts {
    private final ShardChannel channel;
    private final Shard shard;
    private final EncodedWrite write;
    private final CompletableFuture<EncodedWrite> result;
    private long firstBlockedNanos;
    private long backoffMillis;

    Attempts(
        ShardChannel channel,
        Shard shard,
        EncodedWrite write,
        CompletableFuture<EncodedWrite> result) {
      this.channel = channel;
      this.shard = shard;
      this.write = write;
      this.result = result;
    }

    void sendUnlessFailed(@Nullable Throwable cause) {
      Throwable reason = cause == null ? failure.get() : cause;
      if (reason != null) {
        result.completeExceptionally(reason);
        return;
      }
      var _ =
          channel
              .send(write.createPrepare(transaction))
              .thenAccept(this::handleReply)
              .exceptionally(
                  rejection -> {
                    result.completeExceptionally(rejection);
                    return null;
                  });
    }

    private void handleReply(ShardChannel.Result reply) {
      switch (reply.result()) {
        case CommandResult.Accepted _ -> {
          recordPrepare(shard, write, reply.entry());
          result.complete(write);
        }
        case CommandResult.Failed(SqlState state, String message) ->
            throw new SqlException(state, message);
        case CommandResult.Conflict _ -> throw createConflict("concurrent update");
        case CommandResult.Blocked(TransactionId holder) -> retryLater(holder);
      }
    }

    /** The next attempt carries a new view, and so the holder's outcome if there is one. */
    private void retryLater(TransactionId holder) {
      if (backoffMillis == 0) {
        firstBlockedNanos = System.nanoTime();
      } else if (System.nanoTime() - firstBlockedNanos > LOCK_TIMEOUT_NANOS) {
        throw createConflict(
            "a row of \"" + write.table().name() + "\" that another transaction has locked");
      }
      if (gateway.getDeadlockBreaker().reportWait(transaction, holder)) {
        isDeadlockVictim = hasPreparedBefore(write.statementNumber());
        throw createConflict("a deadlock on \"" + write.table().name() + "\"");
      }
      backoffMillis = Math.clamp(2 * backoffMillis, 1, MAX_BACKOFF_MILLIS);
      var _ =
          Futures.delay(backoffMillis)
              .thenCompose(_ -> gateway.readView())
              .whenComplete((_, cause) -> sendUnlessFailed(cause));
    }

    private static SqlException createConflict(String cause) {
      return new SqlException(
          SqlState.SERIALIZATION_FAILURE, "could not serialize access due to " + cause);
    }
  }
}
