package dev.convoy.cluster.gateway;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.convoy.cluster.gateway.RowLockClient.Hold;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.cluster.shard.RowLockProtocol;
import dev.convoy.cluster.shard.RowLockProtocol.Grant;
import dev.convoy.runtime.Limits;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.TransactionId;
import dev.convoy.transport.WriteBatch;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One request of a transaction for keys on several shards. It is atomic: until all shards have
 * granted it, nothing depends on its locks, and it yields them to any request with a lower rank.
 * Thread-safe.
 */
final class RowLockRequest {
  /**
   * How many later requests may overtake one that waits. In a model, 2 gives half or more of the
   * throughput of no limit, and 8 most; see journal/decisions/transactions/lock_queue.md.
   */
  private static final int MAX_OVERTAKING_COUNT = 8;

  /** A waiting request is repeated before its call times out. */
  private static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(20);

  private static final long YIELD_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final RowLockClient client;
  private final TransactionId transaction;
  private final int number;
  private final int statementNumber;

  @GuardedBy("this")
  private final Map<Integer, Part> parts = new TreeMap<>();

  @GuardedBy("this")
  private Phase phase = Phase.ACQUIRING;

  @GuardedBy("this")
  private long rank;

  @GuardedBy("this")
  private @Nullable SqlException failure;

  @GuardedBy("this")
  private boolean hasQueued;

  @GuardedBy("this")
  private int overtakingCount;

  /** Counts the events for which the waiting thread wakes. */
  @GuardedBy("this")
  private int eventCount;

  private enum Phase {
    ACQUIRING,
    HELD,
    RELEASED
  }

  /** How far a request has come. */
  enum Progress {
    /** A shard has not answered yet. */
    SENT,
    /** All shards have answered, and it waits on some. */
    QUEUED,
    GRANTED
  }

  /** The arguments of {@link RowLockProtocol.Acquire} that differ by shard. */
  record Target(
      long[] keys,
      @Nullable CommandResult blocker,
      @Nullable ReadToken token,
      List<RowLockProtocol.Read> reads,
      long maxReplyBytes,
      boolean isLarge) {
    Target withToken(ReadToken newToken) {
      return new Target(keys, blocker, newToken, reads, maxReplyBytes, isLarge);
    }
  }

  /** Keys that a leader still shows as held by the request {@code retained.number()}. */
  record Release(int groupId, RowLockProtocol.Retained retained, int keyCount) {}

  /** The request on one shard. */
  private static final class Part {
    final int groupId;

    /** Null once the request is held. */
    @Nullable Target target;

    long[] keys;
    Progress progress = Progress.SENT;
    @Nullable Grant grant;
    int attempt;
    int callCount;
    long sendNanos;
    long yieldedRank = Long.MAX_VALUE;
    long yieldNanos;
    boolean isContended;

    /** Whether the current attempt has met a firm blocker. */
    boolean isBlocked;

    /** Whether the leader has more keys than {@link #keys}. */
    boolean hasUnsentRelease;

    Part(int groupId, Target target) {
      this.groupId = groupId;
      this.target = target;
      keys = target.keys();
    }

    /** A yield has no effect on a key that another request of the transaction holds too. */
    boolean hasJustYieldedTo(long waiterRank) {
      return waiterRank == yieldedRank && System.nanoTime() - yieldNanos < YIELD_INTERVAL_NANOS;
    }
  }

  RowLockRequest(
      RowLockClient client,
      TransactionId transaction,
      int number,
      int statementNumber,
      long rank,
      Map<Integer, Target> targetsByGroup) {
    this.client = client;
    this.transaction = transaction;
    this.number = number;
    this.statementNumber = statementNumber;
    this.rank = rank;
    targetsByGroup.forEach((groupId, target) -> parts.put(groupId, new Part(groupId, target)));
  }

  TransactionId getTransaction() {
    return transaction;
  }

  int getNumber() {
    return number;
  }

  int getStatementNumber() {
    return statementNumber;
  }

  synchronized long getRank() {
    return rank;
  }

  synchronized boolean isHeld() {
    return phase == Phase.HELD;
  }

  synchronized boolean hasQueued() {
    return hasQueued;
  }

  /** Sends the request, or queues it again on all shards at {@code newRank}. */
  synchronized void queueAt(long newRank) {
    if (phase == Phase.ACQUIRING) {
      rank = newRank;
      startAttempts(_ -> true);
    }
  }

  /** The granted shards learn the lower {@code newRank} only if someone contends for them. */
  synchronized boolean tryOvertake(long newRank) {
    if (phase != Phase.ACQUIRING || newRank >= rank) {
      return false;
    }
    rank = newRank;
    startAttempts(part -> part.progress != Progress.GRANTED);
    return true;
  }

  synchronized void countOvertaking() {
    overtakingCount++;
  }

  /** Asks a shard for its rows again. */
  synchronized void replaceTarget(int groupId, Target target) {
    requireNonNull(parts.get(groupId)).target = target;
    startAttempts(part -> part.groupId == groupId);
  }

  /** Repeats the calls that have been waiting for long. That withdraws no grant. */
  synchronized void repeatOldCalls() {
    for (Part part : parts.values()) {
      if (phase == Phase.ACQUIRING
          && part.progress == Progress.QUEUED
          && System.nanoTime() - part.sendNanos > REPEAT_NANOS) {
        callLeader(part);
      }
    }
  }

  @GuardedBy("this")
  private void startAttempts(Predicate<Part> isSelected) {
    List<Part> selected = parts.values().stream().filter(isSelected).toList();
    for (Part part : selected) {
      part.attempt++;
      part.progress = Progress.SENT;
      part.isBlocked = false;
      part.grant = null;
    }
    new WriteBatch().flushWith(() -> selected.forEach(this::callLeader));
  }

  private synchronized void callLeader(Part part) {
    Target target = requireNonNull(part.target);
    int attempt = part.attempt;
    int callNumber = ++part.callCount;
    part.sendNanos = System.nanoTime();
    RowLockProtocol.Acquire request =
        new RowLockProtocol.Acquire(
            transaction,
            number,
            attempt,
            statementNumber,
            rank,
            target.keys(),
            target.blocker(),
            target.token(),
            target.reads(),
            target.maxReplyBytes());
    var _ =
        client
            .callLeader(part.groupId, request, target.isLarge(), () -> !isAwaited(part, callNumber))
            .whenComplete((reply, cause) -> handleReply(part, attempt, callNumber, reply, cause));
  }

  private synchronized boolean isAwaited(Part part, int callNumber) {
    return phase == Phase.ACQUIRING
        && part.callCount == callNumber
        && part.progress != Progress.GRANTED;
  }

  private synchronized void handleReply(
      Part part,
      int attempt,
      int callNumber,
      RowLockProtocol.@Nullable Reply reply,
      @Nullable Throwable cause) {
    if (reply instanceof Grant grant && phase == Phase.ACQUIRING && part.attempt == attempt) {
      part.grant = grant;
      part.progress = Progress.GRANTED;
      part.isBlocked = false;
      wakeUnlessSent();
    } else if (isAwaited(part, callNumber)
        && cause != null
        && part.progress == Progress.QUEUED
        && SqlException.from(cause).getState() == SqlState.CANNOT_CONNECT_NOW) {
      // The time in a queue has counted toward the search for the next leader.
      part.progress = Progress.SENT;
      callLeader(part);
    } else if (isAwaited(part, callNumber) && cause != null) {
      failure = SqlException.from(cause);
      wake();
    } else if (isAwaited(part, callNumber)) {
      // A late duplicate has taken the reply, or the leader believes that the transaction has
      // ended.
      callLeader(part);
    }
  }

  /** Lets later requests overtake this one until {@code groupId} grants it. */
  synchronized void markBlocked(int groupId) {
    Part part = requireNonNull(parts.get(groupId));
    part.isBlocked = part.progress != Progress.GRANTED;
  }

  synchronized void markQueued(int groupId, int attempt) {
    Part part = parts.get(groupId);
    if (part != null && part.attempt == attempt && part.progress == Progress.SENT) {
      part.progress = Progress.QUEUED;
      hasQueued = true;
      wakeUnlessSent();
    }
  }

  @GuardedBy("this")
  private void wakeUnlessSent() {
    if (getProgress() != Progress.SENT) {
      wake();
    }
  }

  synchronized void wake() {
    eventCount++;
    notifyAll();
  }

  synchronized Progress getProgress() {
    Progress progress = Progress.GRANTED;
    for (Part part : parts.values()) {
      if (part.progress == Progress.SENT) {
        return Progress.SENT;
      }
      progress = part.progress == Progress.QUEUED ? Progress.QUEUED : progress;
    }
    return progress;
  }

  /**
   * Waits until the event count differs from {@code knownCount}, or for the timeout, and returns
   * the count. Throws the failure of a shard.
   */
  synchronized int awaitEvent(int knownCount, long timeoutNanos) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    for (long left = timeoutNanos;
        eventCount == knownCount && left > 0;
        left = deadlineNanos - System.nanoTime()) {
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
    if (failure != null) {
      throw failure;
    }
    return eventCount;
  }

  synchronized List<Integer> listWaitingGroupIds() {
    return parts.values().stream()
        .filter(part -> part.progress != Progress.GRANTED)
        .map(part -> part.groupId)
        .toList();
  }

  /** Returns the grants by group id, or null unless all shards have granted the request. */
  synchronized @Nullable Map<Integer, Grant> findGrants() {
    if (getProgress() != Progress.GRANTED) {
      return null;
    }
    Map<Integer, Grant> grants = new TreeMap<>();
    parts.forEach((groupId, part) -> grants.put(groupId, requireNonNull(part.grant)));
    return grants;
  }

  /** Makes the locks firm, unless one of {@code grants} has been withdrawn. */
  @SuppressWarnings("ReferenceEquality")
  synchronized boolean tryHold(Map<Integer, Grant> grants) {
    if (parts.values().stream().anyMatch(part -> part.grant != grants.get(part.groupId))) {
      return false;
    }
    phase = Phase.HELD;
    for (Part part : parts.values()) {
      part.target = null;
      part.grant = null;
    }
    return true;
  }

  synchronized Hold findHold(long key) {
    return switch (phase) {
      case ACQUIRING ->
          new Hold.Acquiring(
              rank,
              parts.values().stream().anyMatch(part -> part.isBlocked)
                  && overtakingCount
                      < Limits.getLimit("row lock overtakings", 1, MAX_OVERTAKING_COUNT));
      case HELD ->
          parts.values().stream().anyMatch(part -> Arrays.binarySearch(part.keys, key) >= 0)
              ? new Hold.Firm()
              : new Hold.Released();
      case RELEASED -> new Hold.Released();
    };
  }

  /** Yields to a waiter with a lower rank, or tells the leader of released keys. */
  synchronized void handleContention(RowLockProtocol.Contention contention) {
    Part part = parts.get(contention.groupId());
    if (part == null) {
      return;
    }
    part.isContended = true;
    if (phase != Phase.ACQUIRING) {
      if (part.hasUnsentRelease) {
        sendRelease(part);
      }
    } else if ((contention.attempt() == part.attempt || part.progress == Progress.GRANTED)
        && contention.waiterRank() < rank
        && !part.hasJustYieldedTo(contention.waiterRank())
        && parts.values().stream()
            .anyMatch(other -> other != part && other.progress != Progress.GRANTED)) {
      client.countYield();
      part.yieldedRank = contention.waiterRank();
      part.yieldNanos = System.nanoTime();
      startAttempts(other -> other == part);
    }
  }

  /**
   * Releases the keys of a held request that {@code isRetained} rejects. Returns the releases that
   * are not sent, because nobody is known to wait.
   */
  synchronized List<Release> retainKeys(LongPredicate isRetained) {
    List<Release> unsent = new ArrayList<>();
    for (Part part : parts.values()) {
      long[] retained = Arrays.stream(part.keys).filter(isRetained).toArray();
      if (retained.length < part.keys.length) {
        releaseKeys(part, retained, unsent);
      }
    }
    return unsent;
  }

  /** As {@link #retainKeys}, for all keys, also of a request that is not granted. */
  synchronized List<Release> release() {
    List<Release> unsent = new ArrayList<>();
    if (phase != Phase.RELEASED) {
      phase = Phase.RELEASED;
      parts.values().forEach(part -> releaseKeys(part, new long[0], unsent));
    }
    return unsent;
  }

  private void releaseKeys(Part part, long[] retained, List<Release> unsent) {
    int releasedCount = part.keys.length - retained.length;
    part.keys = retained;
    part.hasUnsentRelease = true;
    if (part.isContended || part.progress != Progress.GRANTED) {
      sendRelease(part);
    } else {
      unsent.add(
          new Release(part.groupId, new RowLockProtocol.Retained(number, retained), releasedCount));
    }
  }

  private void sendRelease(Part part) {
    client.tellLeader(
        part.groupId,
        new RowLockProtocol.Release(
            transaction, List.of(new RowLockProtocol.Retained(number, part.keys))));
  }
}
