package dev.convoy.cluster.gateway;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.convoy.cluster.DeferredUpsert;
import dev.convoy.cluster.lock.RowKeys;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.runtime.Limits;
import dev.convoy.types.SqlException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one transaction whose statements have ended, and which no shard has accepted yet.
 * They name distinct keys, so they commute and can share a log entry.
 *
 * <p>The buffer is flushed before a statement reads or writes a row that it may hold, when it is
 * full, and at the commit. One thread at a time may call it, beside its own timer.
 */
final class WriteBuffer {
  private static final int MAX_STATEMENT_ROW_COUNT = 16_384;

  private static final long MAX_BYTES = 32 << 20;
  private static final long BYTES_PER_KEY = 64;

  /**
   * After this time the encoded writes are sent without a reader. A failover then no longer loses
   * their locks, and an idle transaction no longer holds back the horizon.
   */
  private static final long MAX_DELAY_MILLIS = 1000;

  private enum State {
    EMPTY,
    HOLDING,

    /**
     * As {@link #HOLDING}, while a statement looks other keys up. Its read tokens name the accepted
     * writes, so the timer must not send any.
     */
    LOOKING_UP,

    /** The encoded writes are in flight. Nothing is added or removed, and no lookup starts. */
    FLUSHING,

    /** A write was lost, or the transaction has ended. This state is final. */
    CLOSED
  }

  /** What one statement has added for one table. */
  sealed interface Entry {
    int statementNumber();

    /** Returns the {@link RowKeys} of the table rows. */
    long[] keyHashes();

    long estimateBytes();
  }

  /** Encoded writes to rows that the transaction has locked, and to their index rows. */
  private record LockedWrites(int statementNumber, long[] keyHashes, List<ShardWrite> writes)
      implements Entry {
    @Override
    public long estimateBytes() {
      return BYTES_PER_KEY * keyHashes.length + ShardWrite.estimateBytes(writes);
    }
  }

  /** An upsert that has neither locked nor read its rows. */
  record Upsert(int statementNumber, long[] keyHashes, DeferredUpsert upsert) implements Entry {
    @Override
    public long estimateBytes() {
      return BYTES_PER_KEY * keyHashes.length + upsert.input().getRetainedBytes();
    }

    /** Returns about how much of the leaders' memory its locks will take. */
    long estimateLockBytes() {
      return (long) RowLocks.BYTES_PER_KEY * keyHashes.length
          + upsert.selectKeys().getRetainedBytes();
    }

    Upsert selectRange(int firstRow, int endRow) {
      return new Upsert(
          statementNumber,
          Arrays.copyOfRange(keyHashes, firstRow, endRow),
          upsert.selectRange(firstRow, endRow));
    }
  }

  /** Is not called while the buffer is empty, since it gives the transaction an id. */
  private final Supplier<Participants> participants;

  private final MetadataReader metadataReader;
  private final WriteMemory.Account memory;

  @GuardedBy("this")
  private State state = State.EMPTY;

  @GuardedBy("this")
  private final List<Entry> entries = new ArrayList<>();

  /** The {@link RowKeys} of all entries. */
  @GuardedBy("this")
  private final Set<Long> keyHashes = new HashSet<>();

  @GuardedBy("this")
  private long byteCount;

  /** The flush requests the locks of all deferred upserts at once. */
  @GuardedBy("this")
  private long deferredLockBytes;

  /** Completes normally when the state is no longer {@link State#FLUSHING}. */
  @GuardedBy("this")
  private CompletableFuture<Void> flushEnd = CompletableFuture.allOf();

  /** Completes with true after the delay, and with false once no encoded write is left. */
  @GuardedBy("this")
  private CompletableFuture<Boolean> timer = CompletableFuture.completedFuture(false);

  /**
   * Null unless there are encoded writes. One that arrived after the horizon has passed the drop of
   * its index would create that again.
   */
  @GuardedBy("this")
  private MetadataReader.@Nullable Pin pin;

  WriteBuffer(
      Supplier<Participants> participants,
      MetadataReader metadataReader,
      WriteMemory.Account memory) {
    this.participants = participants;
    this.metadataReader = metadataReader;
    this.memory = memory;
  }

  /** Returns the most rows that one statement may add for a table. */
  static int getMaxStatementRowCount() {
    return Limits.getLimit("buffered statement rows", 1, MAX_STATEMENT_ROW_COUNT);
  }

  /**
   * Adds writes whose table rows the transaction has locked.
   *
   * @param hashes the {@link RowKeys} of these rows
   * @param metadata the statement's snapshot, which the caller has pinned
   */
  void addWrites(
      int statementNumber, long[] hashes, List<ShardWrite> writes, MetadataSnapshot metadata) {
    Participants shards = participants.get();
    runBetweenFlushes(
        () -> {
          addEntry(new LockedWrites(statementNumber, hashes, writes));
          startTimer(shards, metadata);
        });
  }

  /** The buffer must have none of its keys. */
  void addUpsert(Upsert upsert) {
    runBetweenFlushes(() -> addEntry(upsert));
  }

  synchronized List<Upsert> listUpserts() {
    return entries.stream().filter(Upsert.class::isInstance).map(Upsert.class::cast).toList();
  }

  /** Removes the deferred upserts. The caller adds their writes, or makes the transaction fail. */
  List<Upsert> takeUpserts() {
    List<Upsert> upserts = listUpserts();
    if (!upserts.isEmpty()) {
      runBetweenFlushes(() -> removeEntries(Upsert.class::isInstance));
    }
    return upserts;
  }

  private synchronized void startTimer(Participants shards, MetadataSnapshot metadata) {
    if (pin == null) {
      pin = metadataReader.pin(metadata).pin();
      timer =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(
                  true,
                  Limits.getLimit("write buffer delay", 1, MAX_DELAY_MILLIS),
                  TimeUnit.MILLISECONDS);
      var _ =
          timer.thenAccept(
              hasExpired -> {
                if (hasExpired) {
                  Thread.startVirtualThread(() -> sendIfOverdue(shards));
                }
              });
    }
  }

  private synchronized void addEntry(Entry entry) {
    entries.add(entry);
    for (long hash : entry.keyHashes()) {
      keyHashes.add(hash);
    }
    addBytes(entry.estimateBytes());
    deferredLockBytes += entry instanceof Upsert upsert ? upsert.estimateLockBytes() : 0;
    state = state == State.EMPTY ? State.HOLDING : state;
  }

  synchronized boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Returns whether the statements before {@code statementNumber} have left nothing. */
  synchronized boolean isEmptyBefore(int statementNumber) {
    return entries.stream().noneMatch(entry -> entry.statementNumber() < statementNumber);
  }

  synchronized boolean isFull() {
    return byteCount > Limits.getLimit("write buffer bytes", 1, MAX_BYTES)
        || RowLocks.isLarge(deferredLockBytes)
        || memory.isHeldLimitExceeded();
  }

  synchronized boolean containsAnyKey(long[] hashes) {
    for (long hash : hashes) {
      if (keyHashes.contains(hash)) {
        return true;
      }
    }
    return false;
  }

  /** Keeps the accepted writes unchanged until {@link #finishLookups} or a flush by the caller. */
  void startLookups() {
    runBetweenFlushes(() -> replaceState(State.HOLDING, State.LOOKING_UP));
  }

  void finishLookups() {
    replaceState(State.LOOKING_UP, State.HOLDING);
    sendIfOverdue(participants.get());
  }

  private synchronized void replaceState(State expected, State next) {
    state = state == expected ? next : state;
  }

  /** Sends the encoded writes, and waits until they are prepared. */
  void sendWrites() {
    sendWrites(UnaryOperator.identity());
  }

  /** As {@link #sendWrites()}, once no statement can be rolled back and no earlier one reads. */
  void sendMergedWrites() {
    sendWrites(ShardWrite::mergeWrites);
  }

  private void sendWrites(UnaryOperator<List<ShardWrite>> merger) {
    synchronized (this) {
      if (state == State.EMPTY) {
        return;
      }
    }
    // A cancellation ends only the wait, since the caller may be about to release the locks.
    startSending(participants.get(), EnumSet.of(State.HOLDING, State.LOOKING_UP), merger);
    runBetweenFlushes(() -> {});
  }

  private void sendIfOverdue(Participants shards) {
    synchronized (this) {
      if (!timer.getNow(false)) {
        return;
      }
    }
    startSending(shards, EnumSet.of(State.HOLDING), UnaryOperator.identity());
  }

  private void startSending(
      Participants shards, Set<State> expectedStates, UnaryOperator<List<ShardWrite>> merger) {
    List<ShardWrite> writes;
    CompletableFuture<Void> end = new CompletableFuture<>();
    synchronized (this) {
      if (!expectedStates.contains(state) || pin == null) {
        return;
      }
      state = State.FLUSHING;
      flushEnd = end;
      writes =
          entries.stream()
              .flatMap(
                  entry ->
                      entry instanceof LockedWrites locked
                          ? locked.writes().stream()
                          : Stream.empty())
              .toList();
    }
    var _ =
        CompletableFuture.completedFuture(writes)
            .thenApply(merger)
            .thenCompose(shards::sendBufferedWrites)
            .whenComplete(
                (_, cause) -> {
                  if (cause == null) {
                    removeEntries(LockedWrites.class::isInstance);
                  } else {
                    shards.failTransaction(SqlException.from(cause));
                    close();
                  }
                  end.complete(null);
                });
  }

  /** Discards the writes of the statements from {@code firstStatement} on, unless they are sent. */
  void discardStatements(int firstStatement) {
    runBetweenFlushes(() -> removeEntries(entry -> entry.statementNumber() >= firstStatement));
  }

  /** Runs {@code action} under the monitor. A cancellation ends the wait, but not the flush. */
  private void runBetweenFlushes(Runnable action) {
    Participants shards = participants.get();
    while (true) {
      CompletableFuture<Void> end;
      synchronized (this) {
        if (state != State.FLUSHING) {
          shards.checkFailure();
          action.run();
          return;
        }
        end = flushEnd;
      }
      shards.awaitUnlessFailed(end);
    }
  }

  private synchronized void removeEntries(Predicate<Entry> isRemoved) {
    List<Entry> removed = entries.stream().filter(isRemoved).toList();
    entries.removeIf(isRemoved);
    addBytes(-removed.stream().mapToLong(Entry::estimateBytes).sum());
    deferredLockBytes = listUpserts().stream().mapToLong(Upsert::estimateLockBytes).sum();
    if (entries.isEmpty()) {
      keyHashes.clear();
    } else {
      for (Entry entry : removed) {
        for (long hash : entry.keyHashes()) {
          keyHashes.remove(hash);
        }
      }
    }
    if (pin != null && entries.stream().noneMatch(LockedWrites.class::isInstance)) {
      pin.close();
      pin = null;
      timer.complete(false);
      timer = CompletableFuture.completedFuture(false);
    }
    if (state != State.CLOSED) {
      state = entries.isEmpty() ? State.EMPTY : State.HOLDING;
    }
  }

  @GuardedBy("this")
  private void addBytes(long addedBytes) {
    byteCount += addedBytes;
    memory.addHeldBytes(addedBytes);
  }

  /** Discards everything. The transaction must be unable to commit, unless the buffer is empty. */
  synchronized void close() {
    state = State.CLOSED;
    removeEntries(_ -> true);
  }
}
