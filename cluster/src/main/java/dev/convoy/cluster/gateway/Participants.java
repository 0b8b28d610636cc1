package dev.convoy.cluster.gateway;

import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.shard.LockSet;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.cluster.shard.ShardReply;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.transport.WriteBatch;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shards that one transaction writes to. The writes to one table on a shard are prepared in
 * order, and all others proceed in parallel. The first failure stops all of them.
 *
 * <p>A <em>background</em> write, pipelined or deferred, outlasts its statement. If it fails, so
 * does the transaction, whatever its savepoints.
 */
final class Participants {

  private final Gateway gateway;
  private final TransactionId transaction;
  private final LockWaits waits;
  private final Map<Integer, Shard> shards = new TreeMap<>();
  private final PendingRequests requests = new PendingRequests();
  private final PendingRequests backgroundRequests = new PendingRequests();
  private final PrepareSender sender;
  private final DeferredIndexWrites deferredWrites;
  private volatile boolean defersDuplicates;
  private volatile boolean hasRowChecks;
  private volatile Runnable duplicateHandler = () -> {};

  /** A failure that is thrown once the other prepares of the statement have ended. */
  private final AtomicReference<@Nullable SqlException> deferredFailure = new AtomicReference<>();

  private CompletableFuture<Void> allRollbacks = CompletableFuture.allOf();

  private static final class Shard {
    final Map<Long, CompletableFuture<?>> lastWritesByTable = new HashMap<>();
    final Map<Long, CompletableFuture<?>> backgroundWritesByTable = new HashMap<>();

    /** The rollbacks of {@link #discardRejectedWrites}. Completes normally. */
    CompletableFuture<Void> rollbacks = CompletableFuture.allOf();

    final PipelinedWrites pipelinedWrites = new PipelinedWrites();

    /** Whether the leader may be delaying a pipelined write. */
    boolean hasLazyWrite;

    LogPosition position = LogPosition.START;

    final AcceptedWrites acceptedWrites = new AcceptedWrites();

    /** Whether a write has failed or was rolled back. */
    boolean hasDiscardedWrite;

    /** A written table; an index if there is one, because its scan checks the whole fingerprint. */
    @Nullable TableDescriptor writtenTable;

    int lastSentStatement;

    long resolvedVersion;

    /** Whether the shard entered a new era between two writes, and may have dropped the first. */
    boolean hasChangedEra;

    CompletableFuture<Void> getIdleFuture() {
      return CompletableFuture.allOf(
          lastWritesByTable.values().toArray(CompletableFuture<?>[]::new));
    }

    CompletableFuture<Void> getBackgroundFuture() {
      return CompletableFuture.allOf(
          backgroundWritesByTable.values().toArray(CompletableFuture<?>[]::new));
    }

    void recordSend(TableDescriptor table, int statementNumber) {
      lastSentStatement = Math.max(lastSentStatement, statementNumber);
      if (writtenTable == null || table.isIndexStorage()) {
        writtenTable = table;
      }
    }

    void advanceTo(ShardReply.Applied entry) {
      hasChangedEra |= position.index() > 0 && position.getEra() != entry.position().getEra();
      position = position.max(entry.position());
      resolvedVersion = Math.max(resolvedVersion, entry.resolvedVersion());
    }
  }

  Participants(Gateway gateway, TransactionId transaction, LockWaits waits) {
    this.waits = waits;
    this.gateway = gateway;
    this.transaction = transaction;
    sender = new PrepareSender(gateway, transaction, waits);
    deferredWrites =
        new DeferredIndexWrites(this::scheduleDeferredWrites, gateway.getMetadataReader());
  }

  LockWaits getLockWaits() {
    return waits;
  }

  TransactionId getTransaction() {
    return transaction;
  }

  /** Queues {@code write} for a shard; the result completes with it once it is prepared. */
  CompletableFuture<EncodedWrite> enqueue(
      int shardId,
      TableDescriptor table,
      int statementNumber,
      CompletableFuture<EncodedWrite> write) {
    return enqueue(shardId, table, statementNumber, write, null);
  }

  /** {@code keyHashes} are those of a pipelined write; see {@link PipelinedWrites}. */
  CompletableFuture<EncodedWrite> enqueue(
      int shardId,
      TableDescriptor table,
      int statementNumber,
      CompletableFuture<EncodedWrite> write,
      long @Nullable [] keyHashes) {
    LockSet keys = new LockSet(table.tableId(), keyHashes);
    long tableId = table.tableId();
    if (table.isIndexStorage()) {
      deferredWrites.sendWrites();
    }
    CompletableFuture<Void> done = new CompletableFuture<>();
    CompletableFuture<?> previous;
    CompletableFuture<?> background;
    Shard shard;
    synchronized (this) {
      shard = shards.computeIfAbsent(shardId, _ -> new Shard());
      previous =
          Objects.requireNonNullElseGet(
              shard.lastWritesByTable.put(tableId, done), CompletableFuture::allOf);
      background =
          keyHashes != null && !shard.pipelinedWrites.mayIntersect(keys, 0, Integer.MAX_VALUE)
              ? CompletableFuture.allOf()
              : shard.backgroundWritesByTable.getOrDefault(tableId, CompletableFuture.allOf());
      shard.recordSend(table, statementNumber);
    }
    if (!background.isDone()) {
      requestFinalReplies(id -> id == shardId);
    }
    return previous
        .thenCompose(_ -> watchFuture(background))
        .thenCompose(_ -> write)
        .thenCompose(encoded -> prepare(shardId, shard, encoded, keys))
        .whenComplete(
            (_, cause) -> {
              if (cause != null) {
                recordFailure(shard, SqlException.from(cause));
              }
              // After a failure the encoder may still run, and queue writes to the indexes.
              var _ = write.whenComplete((_, _) -> done.complete(null));
            });
  }

  /** Takes the index writes of a statement that holds its row locks, and has no write in flight. */
  void deferWrites(List<DeferredIndexWrites.ShardWrite> writes, MetadataSnapshot metadata) {
    if (writes.isEmpty()) {
      return;
    }
    synchronized (this) {
      writes.forEach(
          entry ->
              shards
                  .computeIfAbsent(entry.shardId(), _ -> new Shard())
                  .acceptedWrites
                  .addFingerprint(entry.write()));
    }
    // Bounds the memory of the writes that were sent earlier.
    await(watchFuture(deferredWrites.getSentFuture()));
    deferredWrites.addWrites(writes, metadata);
  }

  private synchronized Supplier<CompletableFuture<?>> scheduleDeferredWrites(
      List<DeferredIndexWrites.ShardWrite> writes) {
    List<Runnable> sends = new ArrayList<>();
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (DeferredIndexWrites.ShardWrite entry : writes) {
      Shard shard = Objects.requireNonNull(shards.get(entry.shardId()));
      shard.recordSend(entry.write().table(), entry.write().statementNumber());
      // This entry is urgent, and takes the lazy ones along.
      shard.hasLazyWrite = false;
      PendingRequests.Request request = backgroundRequests.startRequest();
      results.add(addBackgroundWrite(shard, entry.write(), request));
      sends.add(
          () -> {
            var _ =
                sender.sendWrite(
                    entry.shardId(),
                    entry.write(),
                    request,
                    reply -> recordDeferredWrite(shard, entry.write(), reply.join()));
          });
    }
    return () -> {
      PrepareSender.combineWrites(() -> sends.forEach(Runnable::run));
      return Futures.collectAll(results);
    };
  }

  private synchronized void recordDeferredWrite(
      Shard shard, EncodedWrite write, ShardReply.Applied reply) {
    shard.advanceTo(reply);
    shard.acceptedWrites.addRows(write);
  }

  /** The result completes normally, after a failure of {@code request} has been recorded. */
  private synchronized CompletableFuture<Void> addBackgroundWrite(
      Shard shard, EncodedWrite write, PendingRequests.Request request) {
    CompletableFuture<Void> done = watchBackgroundRequest(request);
    shard.backgroundWritesByTable.merge(
        write.table().tableId(), done, (earlier, later) -> CompletableFuture.allOf(earlier, later));
    return done;
  }

  private CompletableFuture<Void> watchBackgroundRequest(PendingRequests.Request request) {
    return request
        .getResult()
        .exceptionallyCompose(
            cause -> {
              failPermanently(SqlException.from(cause));
              return CompletableFuture.allOf();
            });
  }

  private void failPermanently(SqlException cause) {
    SqlException permanent =
        cause.getState() == SqlState.SERIALIZATION_FAILURE
            ? SqlException.createConflict(
                ConflictReason.TRANSACTION_INVALID, cause.getMessage(), cause)
            : cause;
    backgroundRequests.abandonRequests(permanent);
    fail(permanent);
  }

  /**
   * Waits for the background writes on the shards that {@code isIncluded} selects by id. With
   * {@code includesIndexes}, it first sends the deferred ones.
   */
  void awaitBackgroundWrites(IntPredicate isIncluded, boolean includesIndexes) {
    if (includesIndexes) {
      deferredWrites.sendWrites();
    }
    requestFinalReplies(isIncluded);
    await(watchFuture(getBackgroundFuture(isIncluded)));
  }

  /** Call once no statement can be rolled back, and no earlier one reads. */
  void mergeDeferredWrites() {
    List<DeferredIndexWrites.ShardWrite> absorbed = deferredWrites.mergeWrites();
    synchronized (this) {
      for (DeferredIndexWrites.ShardWrite entry : absorbed) {
        Objects.requireNonNull(shards.get(entry.shardId()))
            .acceptedWrites
            .removeFingerprint(entry.write());
      }
    }
  }

  void awaitAllBackgroundWrites() {
    awaitBackgroundWrites(_ -> true, true);
  }

  private synchronized CompletableFuture<Void> getBackgroundFuture(IntPredicate isIncluded) {
    return CompletableFuture.allOf(
        shards.entrySet().stream()
            .filter(entry -> isIncluded.test(entry.getKey()))
            .map(entry -> entry.getValue().getBackgroundFuture())
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Returns a future that completes with {@code future}, unless a failure abandons it. */
  private CompletableFuture<Void> watchFuture(CompletableFuture<?> future) {
    if (future.isDone()) {
      return CompletableFuture.allOf();
    }
    PendingRequests.Request request = requests.startRequest();
    var _ = future.thenRun(() -> request.succeed(() -> {}));
    return request.getResult();
  }

  /** Waits for writes. A cancellation stops them, and fails the transaction until a rollback. */
  void await(CompletableFuture<Void> future) {
    try {
      Futures.await(future);
      if (deferredFailure.get() != null) {
        Futures.await(drain());
        SqlException failure = Objects.requireNonNull(deferredFailure.get());
        if (failure.getState() == SqlState.UNIQUE_VIOLATION) {
          duplicateHandler.run();
          Futures.await(drain());
        }
        fail(failure);
      }
    } catch (SqlException e) {
      fail(e);
    }
    checkFailure();
  }

  /** As {@link #await}, between two batches. A statement with row checks continues to its end. */
  void awaitCapacity(CompletableFuture<Void> capacity) {
    if (!hasRowChecks) {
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

  /** See {@link dev.convoy.cluster.Transaction#deferDuplicates}. */
  void deferDuplicates() {
    defersDuplicates = true;
  }

  /** {@code handler} may queue further prepares, for which a deferred duplicate then waits too. */
  void setDuplicateHandler(Runnable handler) {
    duplicateHandler = handler;
  }

  /**
   * Defers the conflicts and duplicates of the current statement, so that each of its row checks
   * waits for the open deleters of its rows, whatever the other shards reply.
   */
  void recordRowChecks() {
    hasRowChecks = true;
  }

  void finishStatement() {
    defersDuplicates = false;
    hasRowChecks = false;
    duplicateHandler = () -> {};
  }

  /** Makes the queued writes stop, and later calls throw {@code cause}, until a rollback. */
  void fail(SqlException cause) {
    requests.abandonRequests(cause);
  }

  private void clearFailure() {
    deferredFailure.set(null);
    requests.clearFailure();
  }

  void checkFailure() {
    backgroundRequests.checkFailure();
    requests.checkFailure();
  }

  /** Returns a future that completes normally once only background writes are in flight. */
  synchronized CompletableFuture<Void> drain() {
    CompletableFuture<Void> idle =
        CompletableFuture.allOf(
            shards.values().stream()
                .map(Shard::getIdleFuture)
                .toArray(CompletableFuture<?>[]::new));
    // The encoding of a table's rows may queue writes to its indexes.
    return idle.isDone() ? idle : idle.thenCompose(_ -> drain());
  }

  /** Returns the shards that hold writes. Call once no write is in flight or deferred. */
  synchronized List<CommitRequest.Participant> listPrepared() {
    requireUnchangedEras();
    return shards.entrySet().stream()
        .filter(entry -> !entry.getValue().acceptedWrites.isEmpty())
        .map(
            entry ->
                new CommitRequest.Participant(
                    entry.getKey(), entry.getValue().position, entry.getValue().resolvedVersion))
        .toList();
  }

  /** Returns, for each shard, the rows of its accepted writes by table id. */
  synchronized List<Map<Long, CommitRequest.TableChange>> listAcceptedChanges() {
    return shards.values().stream().map(shard -> shard.acceptedWrites.sumChanges()).toList();
  }

  /** Returns a written table for each shard that has both accepted and discarded writes. */
  synchronized Map<Integer, TableDescriptor> listShardsToVerify() {
    Map<Integer, TableDescriptor> tablesByShard = new TreeMap<>();
    shards.forEach(
        (shardId, shard) -> {
          if (shard.hasDiscardedWrite && !shard.acceptedWrites.isEmpty()) {
            tablesByShard.put(shardId, Objects.requireNonNull(shard.writtenTable));
          }
        });
    return tablesByShard;
  }

  synchronized void requireUnchangedEras() {
    shards.forEach(
        (shardId, shard) -> {
          if (shard.hasChangedEra) {
            throw CommitRequest.Participant.createFenceFailure(shardId);
          }
        });
  }

  /**
   * Returns the token for {@code metadata} and the writes of the statements before {@code
   * readingStatement}.
   */
  synchronized ReadToken createReadToken(
      MetadataSnapshot metadata, int shardId, int readingStatement) {
    requireUnchangedEras();
    Shard shard = shards.get(shardId);
    Long fingerprint =
        shard == null ? null : shard.acceptedWrites.findFingerprintBefore(readingStatement);
    if (shard != null
        && fingerprint != null
        && shard.position.index() > 0
        && shard.position.getEra() < metadata.getPosition(shardId).getEra()) {
      throw CommitRequest.Participant.createFenceFailure(shardId);
    }
    return shard == null || fingerprint == null
        ? new ReadToken(metadata.getPosition(shardId), metadata.getResolution(shardId), null, 0, 0)
        : new ReadToken(
            metadata.getPosition(shardId).max(shard.position),
            metadata.getResolution(shardId),
            transaction,
            readingStatement,
            fingerprint);
  }

  /** Discards the writes of the statements in the inclusive range, and clears the failure. */
  void rollBack(int firstStatement, int lastStatement) {
    fail(createRollbackFailure());
    Futures.await(drain());

    // Cleared first, so that a cancellation ends the wait for the shards.
    clearFailure();
    finishStatement();
    deferredWrites.discardWrites(firstStatement);
    // A rollback that overtook a background write would make that fail.
    awaitBackgroundWrites(_ -> true, false);
    sendRollback(firstStatement, lastStatement);
    waits.recordRollback(firstStatement, lastStatement);
  }

  /**
   * Clears a conflict, and rolls a statement back on {@code shardIds}, which have accepted none of
   * its writes. That only guards against a delayed duplicate, so further writes do not wait for it.
   * The next statement must call {@link #awaitRollbacks}.
   */
  void discardRejectedWrites(List<Integer> shardIds, int statementNumber) {
    clearFailure();
    List<ShardCommand> rollback =
        List.of(new ShardCommand.Rollback(transaction, statementNumber, statementNumber));
    for (int shardId : shardIds) {
      PendingRequests.Request request = backgroundRequests.startRequest();
      CompletableFuture<Void> done = watchBackgroundRequest(request);
      Shard shard;
      synchronized (this) {
        shard = Objects.requireNonNull(shards.get(shardId));
        shard.rollbacks = CompletableFuture.allOf(shard.rollbacks, done);
        allRollbacks = CompletableFuture.allOf(allRollbacks, done);
      }
      completeRequest(
          shard,
          request,
          gateway.getChannel(shardId).sendCommands(rollback, List.of(), request.getResult()));
    }
  }

  void awaitRollbacks() {
    await(watchFuture(allRollbacks));
  }

  private void sendRollback(int firstStatement, int lastStatement) {
    Map<Integer, Shard> targets = copyShards();
    ShardCommand rollback = new ShardCommand.Rollback(transaction, firstStatement, lastStatement);
    PendingRequests.Request request = requests.startRequest();
    Map<Shard, CompletableFuture<ShardReply.Applied>> replies = new HashMap<>();
    targets.forEach(
        (shardId, shard) -> {
          if (shard.lastSentStatement >= firstStatement
              && gateway.getTopology().hasGroup(shardId)) {
            replies.put(
                shard,
                gateway
                    .getChannel(shardId)
                    .sendCommands(List.of(rollback), List.of(), request.getResult()));
          }
        });
    // The position must cover the rollback, or a replica could show the discarded rows.
    Runnable recordReplies =
        () -> {
          replies.forEach((shard, reply) -> recordPosition(shard, reply.join()));
          recordRollback(targets.values(), firstStatement);
        };
    var _ =
        Futures.collectAll(List.copyOf(replies.values()))
            .whenComplete(
                (_, cause) -> {
                  if (cause == null) {
                    request.succeed(recordReplies);
                  } else {
                    request.fail(cause);
                  }
                });
    await(request.getResult());
  }

  /** Discards all writes. The transaction must be unable to commit. */
  CompletableFuture<?> abort() {
    failPermanently(createRollbackFailure());
    requestFinalReplies(_ -> true);
    deferredWrites.discardWrites(0);
    deferredWrites.sendWrites();
    Stream<CompletableFuture<?>> aborts =
        copyShards().entrySet().stream()
            .filter(entry -> entry.getValue().lastSentStatement > 0)
            .map(
                entry ->
                    getIdleFuture(entry.getValue())
                        .thenCompose(_ -> gateway.getChannel(entry.getKey()).abort(transaction)));
    return CompletableFuture.allOf(aborts.toArray(CompletableFuture<?>[]::new));
  }

  private synchronized CompletableFuture<Void> getIdleFuture(Shard shard) {
    return CompletableFuture.allOf(
        shard.getIdleFuture(), shard.getBackgroundFuture(), shard.rollbacks);
  }

  private static SqlException createRollbackFailure() {
    return new SqlException(
        SqlState.IN_FAILED_SQL_TRANSACTION, "the transaction is being rolled back");
  }

  private synchronized Map<Integer, Shard> copyShards() {
    return new TreeMap<>(shards);
  }

  private CompletableFuture<EncodedWrite> prepare(
      int shardId, Shard shard, EncodedWrite write, LockSet keys) {
    checkFailure();
    return sender
        .sendWrite(
            shardId,
            write,
            requests.startRequest(),
            reply -> recordPrepare(shard, write, keys, reply))
        .thenApply(_ -> write);
  }

  private void recordPrepare(
      Shard shard, EncodedWrite write, LockSet keys, CompletableFuture<ShardReply.Applied> reply) {
    CompletableFuture<Void> completion = CompletableFuture.allOf();
    if (reply.state() == Future.State.SUCCESS) {
      recordPosition(shard, reply.resultNow());
    } else {
      PendingRequests.Request request = backgroundRequests.startRequest();
      completion = addBackgroundWrite(shard, write, request);
      completeRequest(shard, request, reply);
    }
    synchronized (this) {
      shard.acceptedWrites.addFingerprint(write);
      shard.acceptedWrites.addRows(write);
      if (!write.table().isIndexStorage()) {
        shard.pipelinedWrites.addWrite(write.statementNumber(), keys, completion);
        shard.hasLazyWrite |= !completion.isDone();
      }
    }
  }

  private void requestFinalReplies(IntPredicate isIncluded) {
    List<Integer> shardIds = new ArrayList<>();
    synchronized (this) {
      shards.forEach(
          (shardId, shard) -> {
            if (shard.hasLazyWrite && isIncluded.test(shardId)) {
              shard.hasLazyWrite = false;
              if (shard.pipelinedWrites.getFirstPendingStatement() != Integer.MAX_VALUE) {
                shardIds.add(shardId);
              }
            }
          });
    }
    if (!shardIds.isEmpty()) {
      new WriteBatch()
          .flushWith(() -> shardIds.forEach(id -> gateway.getChannel(id).requestFinalReplies()));
    }
  }

  /**
   * As {@link #createReadToken}, for a lookup of {@code keys}. Waits for the pipelined writes if
   * they may have changed one, and else hides them.
   */
  ReadToken createLookupToken(
      MetadataSnapshot metadata, int shardId, int readingStatement, LockSet keys) {
    synchronized (this) {
      Shard shard = shards.get(shardId);
      int firstPending =
          shard == null ? Integer.MAX_VALUE : shard.pipelinedWrites.getFirstPendingStatement();
      if (shard == null
          || !shard.pipelinedWrites.mayIntersect(keys, firstPending, readingStatement)) {
        backgroundRequests.checkFailure();
        return createReadToken(metadata, shardId, Math.min(firstPending, readingStatement));
      }
    }
    // The lookups on the other shards would probably wait next.
    requestFinalReplies(_ -> true);
    awaitBackgroundWrites(id -> id == shardId, false);
    return createReadToken(metadata, shardId, readingStatement);
  }

  private void completeRequest(
      Shard shard, PendingRequests.Request request, CompletableFuture<ShardReply.Applied> reply) {
    var _ =
        reply.whenComplete(
            (entry, cause) -> {
              if (cause == null) {
                request.succeed(() -> recordPosition(shard, entry));
              } else {
                request.fail(cause);
              }
            });
  }

  private synchronized void recordRollback(Collection<Shard> targets, int firstStatement) {
    for (Shard shard : targets) {
      shard.acceptedWrites.removeStatements(firstStatement);
      shard.hasDiscardedWrite |= shard.lastSentStatement >= firstStatement;
      shard.lastSentStatement = Math.min(shard.lastSentStatement, firstStatement - 1);
    }
  }

  private void recordFailure(Shard shard, SqlException cause) {
    synchronized (this) {
      shard.hasDiscardedWrite = true;
    }
    if ((defersDuplicates || hasRowChecks) && cause.getState() == SqlState.UNIQUE_VIOLATION) {
      deferredFailure.compareAndSet(null, cause);
    } else if (hasRowChecks && cause.getConflictReason() == ConflictReason.CONCURRENT_UPDATE) {
      deferredFailure.set(cause);
    } else {
      fail(cause);
    }
  }

  private synchronized void recordPosition(Shard shard, ShardReply.Applied entry) {
    shard.advanceTo(entry);
  }
}
