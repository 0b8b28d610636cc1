package dev.convoy.cluster.gateway;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.cluster.shard.ShardReply;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The shards that one transaction writes to. Thread-safe.
 *
 * <p>A write belongs either to the current statement or to the {@link WriteBuffer}. The first
 * failure of the statement stops its other writes, until it is rolled back. The writes of the
 * buffer outlast that, and their failure is final.
 */
final class Participants {
  private final Gateway gateway;
  private final TransactionId transaction;
  private final LockWaits waits;
  private final RowLocks rowLocks;

  private final PendingRequests statementRequests = new PendingRequests();
  private final PendingRequests bufferRequests = new PendingRequests();
  private final PostponedFailure postponedFailure = new PostponedFailure();

  /** The monitor also guards the state of each value. */
  @GuardedBy("this")
  private final Map<Integer, Participant> shards = new TreeMap<>();

  Participants(Gateway gateway, TransactionId transaction, LockWaits waits) {
    this.waits = waits;
    this.gateway = gateway;
    this.transaction = transaction;
    rowLocks = new RowLocks(gateway, transaction, waits, this::checkFailure);
  }

  RowLocks getRowLocks() {
    return rowLocks;
  }

  LockWaits getLockWaits() {
    return waits;
  }

  TransactionId getTransaction() {
    return transaction;
  }

  PostponedFailure getPostponedFailure() {
    return postponedFailure;
  }

  /**
   * Streams a write of the current statement: it is sent once the previous one to {@code table} on
   * that shard is prepared. The result completes with {@code write} once that is prepared too.
   */
  CompletableFuture<EncodedWrite> enqueue(
      int shardId,
      TableDescriptor table,
      int statementNumber,
      CompletableFuture<EncodedWrite> write) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    return addStatementWrite(shardId, table, statementNumber, end)
        .thenCompose(_ -> write)
        .thenCompose(
            encoded -> {
              checkFailure();
              PrepareAttempts attempts =
                  createAttempts(new ShardWrite(shardId, encoded), statementRequests, false);
              PrepareSender.sendPrepares(List.of(attempts));
              return attempts.getResult().thenApply(_ -> encoded);
            })
        .whenComplete(
            (_, cause) -> {
              recordStatementResult(shardId, cause);
              // After a failure the encoder may still run, and queue writes to the indexes.
              var _ = write.whenComplete((_, _) -> end.complete(null));
            });
  }

  /**
   * Sends writes of the current statement in one entry for each shard. No other write to their
   * tables may be in flight. The result completes normally once all have ended.
   */
  CompletableFuture<?> sendStatementWrites(List<ShardWrite> writes) {
    checkFailure();
    List<PrepareAttempts> prepares = new ArrayList<>();
    for (ShardWrite entry : writes) {
      CompletableFuture<Void> end = new CompletableFuture<>();
      var _ =
          addStatementWrite(
              entry.shardId(), entry.write().table(), entry.write().statementNumber(), end);
      prepares.add(createAttempts(entry, statementRequests, false));
      var _ =
          prepares
              .getLast()
              .getResult()
              .whenComplete(
                  (_, cause) -> {
                    recordStatementResult(entry.shardId(), cause);
                    end.complete(null);
                  });
    }
    PrepareSender.sendPrepares(prepares);
    return drain();
  }

  /**
   * Sends writes whose rows are locked, in one entry for each shard. If the result fails, so has
   * the transaction.
   */
  CompletableFuture<?> sendBufferedWrites(List<ShardWrite> writes) {
    List<PrepareAttempts> prepares = new ArrayList<>();
    for (ShardWrite entry : writes) {
      CompletableFuture<Void> end = new CompletableFuture<>();
      synchronized (this) {
        getShard(entry.shardId()).addBufferedWrite(entry.write(), end);
      }
      prepares.add(createAttempts(entry, bufferRequests, true));
      var _ =
          prepares
              .getLast()
              .getResult()
              .whenComplete(
                  (_, cause) -> {
                    if (cause != null) {
                      failTransaction(SqlException.from(cause));
                    }
                    end.complete(null);
                  });
    }
    PrepareSender.sendPrepares(prepares);
    return getWritesEnd(Participant::getBufferedWritesEnd).thenRun(bufferRequests::checkFailure);
  }

  private PrepareAttempts createAttempts(
      ShardWrite entry, PendingRequests requests, boolean isBuffered) {
    return new PrepareAttempts(
        gateway,
        transaction,
        waits,
        rowLocks,
        entry,
        isBuffered,
        requests.startRequest(),
        reply -> {
          synchronized (this) {
            getShard(entry.shardId()).recordAcceptance(entry.write(), reply);
          }
        });
  }

  private synchronized CompletableFuture<?> addStatementWrite(
      int shardId, TableDescriptor table, int statementNumber, CompletableFuture<?> end) {
    return getShard(shardId).addStatementWrite(table, statementNumber, end);
  }

  private void recordStatementResult(int shardId, @Nullable Throwable cause) {
    if (cause == null) {
      return;
    }
    synchronized (this) {
      getShard(shardId).recordFailure();
    }
    if (!postponedFailure.tryPostpone(SqlException.from(cause))) {
      fail(SqlException.from(cause));
    }
  }

  @GuardedBy("this")
  private Participant getShard(int shardId) {
    return shards.computeIfAbsent(shardId, Participant::new);
  }

  /** Returns a future that completes normally once no write of the statement is in flight. */
  CompletableFuture<Void> drain() {
    CompletableFuture<Void> end = getWritesEnd(Participant::getStatementWritesEnd);
    // The encoding of a table's rows may queue writes to its indexes.
    return end.isDone() ? end : end.thenCompose(_ -> drain());
  }

  private synchronized CompletableFuture<Void> getWritesEnd(
      Function<Participant, CompletableFuture<?>> selector) {
    return CompletableFuture.allOf(
        shards.values().stream().map(selector).toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Waits for writes of the statement. A cancellation stops them, and fails it until a rollback.
   */
  void await(CompletableFuture<?> future) {
    try {
      Futures.await(future);
      postponedFailure.throwAfter(() -> Futures.await(drain()));
    } catch (SqlException e) {
      fail(e);
    }
    checkFailure();
  }

  /** As {@link #await}, for a future that completes normally, and that a failure does not stop. */
  void awaitUnlessFailed(CompletableFuture<?> future) {
    if (!future.isDone()) {
      PendingRequests.Request request = statementRequests.startRequest();
      var _ = future.thenRun(() -> request.succeed(() -> {}));
      await(request.getResult());
    }
    checkFailure();
  }

  /** As {@link #await}, between two batches. A statement with row checks continues to its end. */
  void awaitCapacity(CompletableFuture<Void> capacity) {
    if (!postponedFailure.postponesConflicts()) {
      await(capacity);
      return;
    }
    try {
      Futures.await(capacity);
    } catch (SqlException e) {
      fail(e);
    }
    checkFailure();
  }

  /**
   * Stops the writes of the statement, and makes later calls throw {@code cause}, until a rollback.
   */
  void fail(SqlException cause) {
    statementRequests.abandonRequests(cause);
  }

  /** Stops all writes, and makes all later calls throw, whatever is rolled back. */
  void failTransaction(SqlException cause) {
    SqlException permanent =
        cause.getState() == SqlState.SERIALIZATION_FAILURE
            ? SqlException.createConflict(
                ConflictReason.TRANSACTION_INVALID, cause.getMessage(), cause)
            : cause;
    bufferRequests.abandonRequests(permanent);
    fail(permanent);
  }

  void checkFailure() {
    bufferRequests.checkFailure();
    statementRequests.checkFailure();
  }

  /** Returns the shards that hold writes. Call once no write is in flight or buffered. */
  synchronized List<CommitRequest.Participant> listPrepared() {
    requireUnchangedEras();
    return shards.values().stream()
        .filter(Participant::hasAcceptedWrites)
        .map(Participant::describeForCommit)
        .toList();
  }

  /** Returns, for each shard, the rows of its accepted writes by table id. */
  synchronized List<Map<Long, CommitRequest.TableChange>> listAcceptedChanges() {
    return shards.values().stream().map(Participant::sumChanges).toList();
  }

  /** Returns a written table for each shard that has both accepted and discarded writes. */
  synchronized Map<Integer, TableDescriptor> listShardsToVerify() {
    Map<Integer, TableDescriptor> tablesByShard = new TreeMap<>();
    for (Participant shard : shards.values()) {
      TableDescriptor table = shard.findTableToVerify();
      if (table != null) {
        tablesByShard.put(shard.getShardId(), table);
      }
    }
    return tablesByShard;
  }

  synchronized void requireUnchangedEras() {
    shards.values().forEach(Participant::requireUnchangedEra);
  }

  /**
   * Returns the token for {@code metadata} and the accepted writes of the statements before {@code
   * readingStatement}. A read with it fails if the shard has accepted another of their writes.
   */
  synchronized ReadToken createReadToken(
      MetadataSnapshot metadata, int shardId, int readingStatement) {
    requireUnchangedEras();
    Participant shard = shards.get(shardId);
    return shard == null
        ? metadata.createReadToken(shardId)
        : shard.createReadToken(metadata, transaction, readingStatement);
  }

  /** Ends the writes of the statement that are in flight, and clears its failure. */
  void stopStatement() {
    fail(createRollbackFailure());
    Futures.await(drain());
    postponedFailure.reset();
    statementRequests.clearFailure();
  }

  /**
   * Discards the sent writes of the statements in the inclusive range. Call after {@link
   * #stopStatement}, with no write in flight: a rollback that overtook one would make it fail.
   */
  void rollBack(int firstStatement, int lastStatement) {
    List<ShardCommand> rollback =
        List.of(new ShardCommand.Rollback(transaction, firstStatement, lastStatement));
    PendingRequests.Request request = statementRequests.startRequest();
    Map<Integer, CompletableFuture<ShardReply.Applied>> replies = new TreeMap<>();
    for (int shardId : listShardIdsFrom(firstStatement)) {
      if (gateway.getTopology().hasGroup(shardId)) {
        replies.put(
            shardId,
            gateway.getChannel(shardId).sendCommands(rollback, List.of(), request.getResult()));
      }
    }
    var _ =
        Futures.collectAll(List.copyOf(replies.values()))
            .whenComplete(
                (_, cause) -> {
                  if (cause == null) {
                    request.succeed(() -> recordRollback(firstStatement, replies));
                  } else {
                    request.fail(cause);
                  }
                });
    await(request.getResult());
    waits.recordRollback(firstStatement, lastStatement);
  }

  /** The position must cover the rollback, or a replica could show the discarded rows. */
  private synchronized void recordRollback(
      int firstStatement, Map<Integer, CompletableFuture<ShardReply.Applied>> replies) {
    for (Participant shard : shards.values()) {
      CompletableFuture<ShardReply.Applied> reply = replies.get(shard.getShardId());
      if (reply != null) {
        shard.recordPosition(reply.join());
      }
      shard.recordRollback(firstStatement);
    }
  }

  /** Returns the shards that may have a write of {@code firstStatement} or a later one. */
  private synchronized List<Integer> listShardIdsFrom(int firstStatement) {
    return shards.values().stream()
        .filter(shard -> shard.hasSentFrom(firstStatement))
        .map(Participant::getShardId)
        .toList();
  }

  /** Discards all writes. The transaction must be unable to commit. */
  CompletableFuture<?> abort() {
    failTransaction(createRollbackFailure());
    return CompletableFuture.allOf(
        listShardIdsFrom(1).stream()
            .map(
                shardId ->
                    getWritesEnd(shardId)
                        .thenCompose(_ -> gateway.getChannel(shardId).abort(transaction)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private synchronized CompletableFuture<Void> getWritesEnd(int shardId) {
    Participant shard = getShard(shardId);
    return CompletableFuture.allOf(shard.getStatementWritesEnd(), shard.getBufferedWritesEnd());
  }

  private static SqlException createRollbackFailure() {
    return new SqlException(
        SqlState.IN_FAILED_SQL_TRANSACTION, "the transaction is being rolled back");
  }
}
