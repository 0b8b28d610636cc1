package dev.convoy.cluster.gateway;

import dev.convoy.cluster.lock.LockStatus;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.cluster.shard.ShardReply;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.ReadSnapshot;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shards that one transaction writes to. The writes to one table on a shard are prepared in
 * order, and all others proceed in parallel. The first failure stops all of them.
 *
 * <p>A write that meets a lock is sent again until the holder has finished.
 */
final class Participants {
  private static final Duration DEFAULT_LOCK_TIMEOUT = Duration.ofSeconds(60);

  private static final long MAX_BACKOFF_MILLIS = 50;

  private final Gateway gateway;
  private final TransactionId transaction;
  private final LockWaits waits;
  private final Map<Integer, Shard> shards = new TreeMap<>();
  private final AtomicReference<@Nullable SqlException> failure = new AtomicReference<>();
  private final PendingRequests requests = new PendingRequests();

  /**
   * The channels that hold back this transaction's prepares; null outside {@link #combineWrites}.
   */
  private @Nullable Set<ShardChannel> deferringChannels;

  private static final class Shard {
    final Map<Long, CompletableFuture<?>> lastWritesByTable = new HashMap<>();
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

    CompletableFuture<Void> getIdleFuture() {
      return CompletableFuture.allOf(
          lastWritesByTable.values().toArray(CompletableFuture<?>[]::new));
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
  }

  LockWaits getLockWaits() {
    return waits;
  }

  TransactionId getTransaction() {
    return transaction;
  }

  /** Queues {@code write} for a shard; the result completes with it once it is prepared. */
  CompletableFuture<EncodedWrite> enqueue(
      int shardId, long tableId, int statementNumber, CompletableFuture<EncodedWrite> write) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    CompletableFuture<?> previous;
    Shard shard;
    synchronized (this) {
      shard = shards.computeIfAbsent(shardId, _ -> new Shard());
      previous =
          Objects.requireNonNullElseGet(
              shard.lastWritesByTable.put(tableId, done), CompletableFuture::allOf);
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

  /**
   * Runs {@code action}, and sends the small prepares that it queues for a shard in one log entry.
   */
  void combineWrites(Runnable action) {
    Set<ShardChannel> channels = new HashSet<>();
    setDeferringChannels(channels);
    try {
      action.run();
    } finally {
      setDeferringChannels(null);
      channels.forEach(ShardChannel::sendDeferred);
    }
  }

  private synchronized void setDeferringChannels(@Nullable Set<ShardChannel> channels) {
    deferringChannels = channels;
  }

  private CompletableFuture<ShardChannel.Result> sendPrepare(
      ShardChannel channel, ShardCommand prepare, CompletableFuture<?> cancellation) {
    synchronized (this) {
      if (deferringChannels != null && ShardChannel.isSmall(prepare)) {
        deferringChannels.add(channel);
        return channel.defer(prepare);
      }
    }
    return channel.send(prepare, cancellation);
  }

  /** Waits for writes. A cancellation stops them, and fails the transaction until a rollback. */
  void await(CompletableFuture<Void> future) {
    try {
      Futures.await(future);
    } catch (SqlException e) {
      fail(e);
    }
    checkFailure();
  }

  /** Makes the queued writes stop, and later calls throw {@code cause}, until a rollback. */
  void fail(SqlException cause) {
    if (failure.compareAndSet(null, cause)) {
      requests.abandonRequests(cause);
    }
  }

  /** Returns a request that a later failure abandons. Throws an earlier failure. */
  private PendingRequests.Request startRequest() {
    PendingRequests.Request request = requests.startRequest();
    SqlException cause = failure.get();
    if (cause != null) {
      request.fail(cause);
      throw cause;
    }
    return request;
  }

  void checkFailure() {
    SqlException cause = failure.get();
    if (cause != null) {
      throw cause;
    }
  }

  /** Returns a future that completes normally once no write is in flight. */
  synchronized CompletableFuture<Void> drain() {
    CompletableFuture<Void> idle =
        CompletableFuture.allOf(
            shards.values().stream()
                .map(Shard::getIdleFuture)
                .toArray(CompletableFuture<?>[]::new));
    // The encoding of a table's rows may queue writes to its indexes.
    return idle.isDone() ? idle : idle.thenCompose(_ -> drain());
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

  /**
   * Returns the token for {@code metadata} and the writes of the statements before {@code
   * statementNumber}.
   */
  synchronized ReadToken createReadToken(
      MetadataSnapshot metadata, int shardId, int statementNumber) {
    requireUnchangedEras();
    Shard shard = shards.get(shardId);
    Map.Entry<Integer, Long> fingerprint =
        shard == null ? null : shard.fingerprints.lowerEntry(statementNumber);
    if (shard != null
        && fingerprint != null
        && shard.position.getEra() < metadata.getPosition(shardId).getEra()) {
      throw CommitRequest.Participant.createFenceFailure(shardId);
    }
    return shard == null || fingerprint == null
        ? new ReadToken(metadata.getPosition(shardId), metadata.getResolution(shardId), null, 0, 0)
        : new ReadToken(
            metadata.getPosition(shardId).max(shard.position),
            metadata.getResolution(shardId),
            transaction,
            statementNumber,
            fingerprint.getValue());
  }

  /** Discards the writes of the statements in the inclusive range, and clears the failure. */
  void rollBack(int firstStatement, int lastStatement) {
    cancelWrites();
    Futures.await(drain());
    ShardCommand rollback = new ShardCommand.Rollback(transaction, firstStatement, lastStatement);

    // Cleared first, so that a cancellation ends the wait for the shards.
    failure.set(null);
    PendingRequests.Request request = startRequest();
    Map<Shard, CompletableFuture<ShardChannel.Result>> replies = new HashMap<>();
    copyShards()
        .forEach(
            (shardId, shard) -> {
              if (shard.lastSentStatement >= firstStatement) {
                replies.put(shard, gateway.getChannel(shardId).send(rollback, request.getResult()));
              }
            });
    Runnable recordReplies =
        () ->
            replies.forEach(
                (shard, reply) -> recordRollback(shard, firstStatement, reply.join().entry()));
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
    cancelWrites();
    Stream<CompletableFuture<?>> aborts =
        copyShards().entrySet().stream()
            .map(
                entry ->
                    getIdleFuture(entry.getValue())
                        .thenCompose(_ -> gateway.getChannel(entry.getKey()).abort(transaction)));
    return CompletableFuture.allOf(aborts.toArray(CompletableFuture<?>[]::new));
  }

  private synchronized CompletableFuture<Void> getIdleFuture(Shard shard) {
    return shard.getIdleFuture();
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
    PendingRequests.Request request = startRequest();
    ShardChannel channel = gateway.getChannel(shardId);
    Attempts attempts = new Attempts(channel, shard, write, request);
    List<CompletableFuture<ShardReply.Applied>> chunks =
        IntStream.range(0, write.countChunks())
            .mapToObj(
                index ->
                    channel
                        .sendChunk(() -> write.createChunk(transaction, index), request.getResult())
                        .whenComplete((_, cause) -> attempts.failIfPresent(cause)))
            .toList();
    var _ = Futures.collectAll(chunks).thenRun(() -> attempts.sendUnlessFailed(null));
    return request.getResult().whenComplete((_, _) -> attempts.finishWait()).thenApply(_ -> write);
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

  /** Sends one prepare until it is no longer blocked. */
  private final class Attempts {
    private final ShardChannel channel;
    private final Shard shard;
    private final EncodedWrite write;
    private final PendingRequests.Request request;
    private volatile long firstBlockedNanos;
    private long backoffMillis;

    Attempts(
        ShardChannel channel, Shard shard, EncodedWrite write, PendingRequests.Request request) {
      this.channel = channel;
      this.shard = shard;
      this.write = write;
      this.request = request;
    }

    void finishWait() {
      waits.finishWait(this, firstBlockedNanos);
    }

    void failIfPresent(@Nullable Throwable cause) {
      if (cause != null) {
        request.fail(cause);
      }
    }

    void sendUnlessFailed(@Nullable Throwable cause) {

      failIfPresent(cause == null ? failure.get() : cause);
      if (!request.getResult().isDone()) {
        var _ =
            sendPrepare(channel, write.createPrepare(transaction), request.getResult())
                .thenAccept(this::handleReply)
                .whenComplete((_, rejection) -> failIfPresent(rejection));
      }
    }

    private void handleReply(ShardChannel.Result reply) {
      if (request.getResult().isDone()) {
        return;
      }
      switch (reply.result()) {
        case CommandResult.Accepted _ ->
            request.succeed(() -> recordPrepare(shard, write, reply.entry()));
        case CommandResult.Failed failed -> throw failed.toException();
        case CommandResult.Conflict _ -> throw SqlException.createConcurrentUpdate(null);
        case CommandResult.Blocked(TransactionId holder) -> retryLater(holder);
      }
    }

    /** The next attempt carries new metadata, and so the holder's outcome if there is one. */
    private void retryLater(TransactionId holder) {
      if (backoffMillis == 0) {
        firstBlockedNanos = System.nanoTime();
      } else if (waits.hasWaitExpired(firstBlockedNanos, DEFAULT_LOCK_TIMEOUT)) {
        throw createConflict(
            "a row of \"" + write.table().name() + "\" that another transaction has locked");
      }
      if (gateway.getDeadlockBreaker().reportWait(transaction, holder, firstBlockedNanos)) {
        throw DeadlockBreaker.createFailure(write.table().name());
      }
      waits.setWait(this, new LockStatus.Wait(null, List.of(holder)));
      if (request.getResult().isDone()) {
        finishWait();
      }
      backoffMillis = Math.clamp(2 * backoffMillis, 1, MAX_BACKOFF_MILLIS);
      var _ =
          Futures.delay(backoffMillis)
              .thenCompose(_ -> gateway.readMetadata())
              .whenComplete((_, cause) -> sendUnlessFailed(cause));
    }

    private static SqlException createConflict(String cause) {
      return new SqlException(
          SqlState.SERIALIZATION_FAILURE, "could not serialize access due to " + cause);
    }
  }
}
