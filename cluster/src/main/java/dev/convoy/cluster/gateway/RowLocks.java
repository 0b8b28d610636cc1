package dev.convoy.cluster.gateway;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.convoy.cluster.KeyedRead;
import dev.convoy.cluster.LockedRows;
import dev.convoy.cluster.gateway.RowLockRequest.Target;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.cluster.shard.RowLockProtocol;
import dev.convoy.cluster.shard.RowLockProtocol.Grant;
import dev.convoy.runtime.Limits;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.Cancellation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The keys that one transaction has locked in the memory of the shards' leaders. A leader learns of
 * a release only once it reports a waiter, or when many are due. Thread-safe.
 */
final class RowLocks {
  /** Few waits last so long, and pay for the lookup that tells which keys they need. */
  private static final Duration SELECTION_DELAY = Duration.ofMillis(100);

  private static final Duration SELECTION_DELAY_PER_KEY = Duration.ofNanos(100_000);

  private static final int MAX_HELD_BYTES = 2 << 20;
  static final int BYTES_PER_KEY = 48;
  private static final int MAX_UNSENT_KEY_COUNT = 1 << 14;

  /** A request takes as much of a leader's memory as this many keys. */
  private static final int KEYS_PER_REQUEST = 8;

  private final Gateway gateway;
  private final RowLockClient client;
  private final TransactionId transaction;
  private final LockWaits waits;
  private final Runnable failureCheck;

  /** The requests that are not released, by number. */
  @GuardedBy("this")
  private final NavigableMap<Integer, RowLockRequest> requests = new TreeMap<>();

  @GuardedBy("this")
  private final Set<RowLockRequest> acquiringRequests = new LinkedHashSet<>();

  /** The requests whose locks the end of the statement releases, except those of written keys. */
  @GuardedBy("this")
  private final List<StatementRequest> statementRequests = new ArrayList<>();

  @GuardedBy("this")
  private final List<RowLockRequest.Release> unsentReleases = new ArrayList<>();

  @GuardedBy("this")
  private int unsentKeyCount;

  /**
   * The leaders' memory for the requests since the last {@link #releasePrepared}, also released
   * ones.
   */
  @GuardedBy("this")
  private long requestedBytes;

  @GuardedBy("this")
  private int lastNumber;

  @GuardedBy("this")
  private @Nullable Long firstHoldNanos;

  @GuardedBy("this")
  private boolean isClosed;

  /**
   * Below the rank of each request that has waited for a held lock of this transaction. Its own
   * requests take this rank, so that they never wait for a request that waits for them.
   */
  private final AtomicLong inheritedRank = new AtomicLong(Long.MAX_VALUE);

  /** Names the snapshot and the prepares of this transaction that a shard's rows must include. */
  interface TokenFactory {
    ReadToken createToken(MetadataSnapshot metadata, int groupId);
  }

  /** {@code written} has the indexes of those {@code keys} that stay locked. */
  private record StatementRequest(RowLockRequest request, long[] keys, BitSet written) {}

  /** {@code failureCheck} ends the waits of a statement by throwing. */
  RowLocks(Gateway gateway, TransactionId transaction, LockWaits waits, Runnable failureCheck) {
    this.gateway = gateway;
    client = gateway.getRowLockClient();
    this.transaction = transaction;
    this.waits = waits;
    this.failureCheck = failureCheck;
  }

  /**
   * Locks the keys of {@code reads}, also absent ones, with one request for each shard, and returns
   * their current rows. The locks last until the transaction ends or {@code statementNumber} is
   * rolled back. Until this returns, another request may take some of them, which only prolongs the
   * call.
   *
   * <p>Afterwards this node's latest metadata has the commit of each row that has changed since
   * {@code metadata}. A deposed leader may return older rows, which the prepares then notice.
   */
  LockedRows lockRows(
      int statementNumber, MetadataSnapshot metadata, List<KeyedRead> reads, TokenFactory tokens) {
    return lockRows(
        statementNumber,
        metadata,
        reads,
        CompletableFuture.completedFuture(metadata),
        tokens,
        false,
        null);
  }

  /**
   * As {@link #lockRows}. The rows also include the commits of {@code snapshot}, which may still be
   * on its way. The end of the statement releases the keys that it has not {@linkplain
   * #recordWrites written}. See {@link dev.convoy.cluster.Transaction#lockRows} for {@code
   * neededReads}.
   */
  LockedRows lockStatementRows(
      int statementNumber,
      MetadataSnapshot metadata,
      List<KeyedRead> reads,
      CompletableFuture<MetadataSnapshot> snapshot,
      TokenFactory tokens,
      @Nullable Supplier<List<KeyedRead>> neededReads) {
    return lockRows(statementNumber, metadata, reads, snapshot, tokens, true, neededReads);
  }

  private LockedRows lockRows(
      int statementNumber,
      MetadataSnapshot metadata,
      List<KeyedRead> reads,
      CompletableFuture<MetadataSnapshot> snapshot,
      TokenFactory tokens,
      boolean isForStatement,
      @Nullable Supplier<List<KeyedRead>> neededReads) {
    long rank = client.createRank();
    RowLockRequest replaced = null;
    while (true) {
      LockedReads plan = new LockedReads(reads, metadata, tokens, !isForStatement);
      RowLockRequest request = startRequest(statementNumber, rank, plan.getTargets());
      if (replaced != null) {
        releaseRequest(replaced);
      }
      boolean isHeld = false;
      try (RowLockWait wait = createWait(request, createStatementPolicy(plan.getTableName()))) {
        while (!isHeld && replaced != request) {
          Map<Integer, Grant> grants =
              wait.awaitGrants(
                  neededReads == null
                      ? null
                      : SELECTION_DELAY.plus(
                          SELECTION_DELAY_PER_KEY.multipliedBy(countKeys(reads))));
          if (grants == null) {
            List<KeyedRead> needed = requireNonNull(neededReads).get();
            neededReads = null;
            if (countKeys(needed) < countKeys(reads)) {
              reads = needed;
              replaced = request;
              rank = request.getRank();
            }
          } else {
            isHeld =
                plan.requestMissingRows(request, grants, Futures.await(snapshot))
                    && request.tryHold(grants);
            if (isHeld) {
              recordHold(request, isForStatement ? plan.listKeys() : null);
              LockedRows rows = plan.collectRows(grants);
              if (rows.hasChanged()) {
                var _ = Futures.await(gateway.readMetadata());
              }
              return rows;
            }
          }
        }
      } finally {
        if (!isHeld && replaced != request) {
          releaseRequest(request);
        }
      }
    }
  }

  private static int countKeys(List<KeyedRead> reads) {
    return reads.stream().mapToInt(read -> read.keys().getRowCount()).sum();
  }

  RowLockWait.Policy createStatementPolicy(String tableName) {
    return new RowLockWait.Policy(
        tableName,
        waits.getRestartStatement(),
        () -> {
          Cancellation.checkCancellation();
          failureCheck.run();
        },
        () -> true);
  }

  /**
   * Locks keys until the current statement ends, and reads nothing. Returns false after {@code
   * holderTimeout}; see {@link RowLockWait#awaitGrants}.
   */
  boolean lockKeys(
      int statementNumber,
      Map<Integer, Target> targetsByGroup,
      RowLockWait.Policy policy,
      @Nullable Duration holderTimeout) {
    RowLockRequest request = startRequest(statementNumber, client.createRank(), targetsByGroup);
    boolean isHeld = false;
    try (RowLockWait wait = createWait(request, policy)) {
      while (!isHeld) {
        Map<Integer, Grant> grants = wait.awaitGrants(holderTimeout);
        if (grants == null) {
          return false;
        }
        isHeld = request.tryHold(grants);
      }
      recordHold(request, new long[0]);
      return true;
    } finally {
      if (!isHeld) {
        releaseRequest(request);
      }
    }
  }

  private RowLockWait createWait(RowLockRequest request, RowLockWait.Policy policy) {
    return new RowLockWait(gateway, waits, request, policy, inheritedRank::get);
  }

  private RowLockRequest startRequest(
      int statementNumber, long rank, Map<Integer, Target> targetsByGroup) {
    RowLockRequest request;
    synchronized (this) {
      if (lastNumber == 0 && !isClosed) {
        client.register(transaction, this);
      }
      request =
          new RowLockRequest(
              client, transaction, ++lastNumber, statementNumber, rank, targetsByGroup);
      requests.put(lastNumber, request);
      acquiringRequests.add(request);
      for (Target target : targetsByGroup.values()) {
        requestedBytes += (long) BYTES_PER_KEY * (KEYS_PER_REQUEST + target.keys().length);
        for (RowLockProtocol.Read read : target.reads()) {
          requestedBytes += read.primaryKeys() == null ? 0 : read.primaryKeys().length;
        }
      }
    }
    request.queueAt(Math.min(rank, inheritedRank.get()));
    return request;
  }

  /** {@code statementKeys} is null if the request outlasts its statement. */
  private synchronized void recordHold(RowLockRequest request, long @Nullable [] statementKeys) {
    acquiringRequests.remove(request);
    if (firstHoldNanos == null) {
      firstHoldNanos = System.nanoTime();
    }
    if (statementKeys != null) {
      statementRequests.add(new StatementRequest(request, statementKeys, new BitSet()));
    }
  }

  /** Keeps the locks on {@code keys} beyond the current statement. */
  synchronized void recordWrites(Supplier<long[]> keys) {
    long[] written = null;
    for (StatementRequest held : statementRequests) {
      if (held.keys().length > 0) {
        written = written == null ? keys.get() : written;
        for (long key : written) {
          int index = Arrays.binarySearch(held.keys(), key);
          if (index >= 0) {
            held.written().set(index);
          }
        }
      }
    }
  }

  /** Releases the keys that the statement has not written. Its prepares keep their own rows. */
  synchronized void finishStatement() {
    for (StatementRequest held : statementRequests) {
      if (held.written().isEmpty()) {
        releaseRequest(held.request());
      } else if (held.written().cardinality() < held.keys().length) {
        addUnsentReleases(
            held.request()
                .retainKeys(key -> held.written().get(Arrays.binarySearch(held.keys(), key))));
      }
    }
    statementRequests.clear();
  }

  /**
   * Call when the writes from {@code firstStatement} on are discarded. Their locks stay until the
   * statement ends, so that its next attempt meets no conflict.
   */
  synchronized void discardWrites(int firstStatement) {
    statementRequests.removeIf(held -> held.request().getStatementNumber() >= firstStatement);
    for (RowLockRequest request : listRequestsFrom(firstStatement)) {
      statementRequests.add(new StatementRequest(request, new long[0], new BitSet()));
    }
  }

  /** Returns whether the locks may take much of the leaders' memory. */
  synchronized boolean isLarge() {
    return isLarge(requestedBytes);
  }

  static boolean isLarge(long lockBytes) {
    return lockBytes > Limits.getLimit("held row lock bytes", 1, MAX_HELD_BYTES);
  }

  /** Releases all locks. Call between statements, once their prepares hold the written rows. */
  synchronized void releasePrepared() {
    releaseStatements(0);
    requestedBytes = 0;
  }

  /** Releases the locks of the statements from {@code firstStatement} on. */
  synchronized void releaseStatements(int firstStatement) {
    statementRequests.removeIf(held -> held.request().getStatementNumber() >= firstStatement);
    listRequestsFrom(firstStatement).forEach(this::releaseRequest);
  }

  @GuardedBy("this")
  private List<RowLockRequest> listRequestsFrom(int firstStatement) {
    return requests.values().stream()
        .filter(request -> request.getStatementNumber() >= firstStatement)
        .toList();
  }

  private synchronized void releaseRequest(RowLockRequest request) {
    requests.remove(request.getNumber());
    acquiringRequests.remove(request);
    addUnsentReleases(request.release());
  }

  @GuardedBy("this")
  private void addUnsentReleases(List<RowLockRequest.Release> releases) {
    for (RowLockRequest.Release release : releases) {
      unsentReleases.add(release);
      unsentKeyCount += KEYS_PER_REQUEST + release.keyCount();
    }
    if (unsentKeyCount > Limits.getLimit("unsent row lock releases", 1, MAX_UNSENT_KEY_COUNT)) {
      unsentReleases.stream()
          .collect(
              Collectors.groupingBy(
                  RowLockRequest.Release::groupId,
                  Collectors.mapping(RowLockRequest.Release::retained, Collectors.toList())))
          .forEach(
              (groupId, retained) ->
                  client.tellLeader(groupId, new RowLockProtocol.Release(transaction, retained)));
      unsentReleases.clear();
      unsentKeyCount = 0;
    }
  }

  synchronized @Nullable RowLockRequest findRequest(int number) {
    return requests.get(number);
  }

  /** Moves the requests that are not yet held to the ends of their queues. */
  synchronized void requeueRequests() {
    acquiringRequests.forEach(request -> request.queueAt(client.createRank()));
  }

  synchronized void handleContention(RowLockProtocol.Contention contention) {
    RowLockRequest request = requests.get(contention.number());
    if (request != null) {
      request.handleContention(contention);
    } else if (contention.number() != RowLockProtocol.PREPARE_NUMBER) {
      client.tellLeader(
          contention.groupId(),
          new RowLockProtocol.Release(
              contention.transaction(),
              List.of(new RowLockProtocol.Retained(contention.number(), new long[0]))));
      return;
    }
    if ((request == null || request.isHeld()) && contention.waiterRank() <= inheritedRank.get()) {
      inheritedRank.set(RowLockClient.createRankBefore(contention.waiterRank()));
      acquiringRequests.forEach(RowLockRequest::wake);
    }
  }

  /** Call once the transaction has ended. The leaders learn that from its outcome. */
  synchronized void close() {
    isClosed = true;
    if (lastNumber > 0) {
      client.unregister(transaction);
    }
    if (firstHoldNanos != null) {
      client.countHold(System.nanoTime() - firstHoldNanos);
    }
  }
}
