package dev.convoy.cluster.lock;

import dev.convoy.storage.TransactionId;
import io.netty.util.collection.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The row locks of one shard: a queue for each key, ordered by rank. A <em>claim</em> takes each of
 * its keys as soon as that is free, and is <em>granted</em> once it has all. Until then it loses
 * any key to a claim with a lower rank. The claims of one transaction share their keys. Not
 * thread-safe.
 *
 * @param <T> what the caller keeps with a claim
 */
public final class KeyLockTable<T> {
  /** A larger map is replaced once it is empty, because it never shrinks. */
  private static final int MAX_RETAINED_KEY_COUNT = 1 << 14;

  private static final long NOT_REPORTED = Long.MAX_VALUE;

  private final Listener<T> listener;

  /** By key: its only claim, or its {@link Queue}. */
  private LongObjectHashMap<Object> entries = new LongObjectHashMap<>();

  private int maxKeyCount;

  /** The claims whose keys or waiters the current call has changed. */
  private final Set<Claim<T>> changedClaims = new LinkedHashSet<>();

  /** Is called at the end of each change, and must not change the table. */
  public interface Listener<T> {
    void handleGrant(Claim<T> claim);

    /** Is called for the first waiter behind a granted claim, and for each with a lower rank. */
    void handleContention(Claim<T> holder, long waiterRank);
  }

  /** The keys that one request of a transaction holds or waits for. */
  public static final class Claim<T> {
    private final TransactionId transaction;
    private final int number;
    private final T attachment;
    private long[] keys;
    private long rank;
    private int missingKeyCount;
    private boolean isGranted;

    /** Whether one of its keys has had a queue. */
    private boolean hasMetOthers;

    private long reportedRank = NOT_REPORTED;

    /**
     * {@code number} orders the claims of a transaction. {@code keys} are ascending and distinct.
     */
    public Claim(TransactionId transaction, int number, long rank, long[] keys, T attachment) {
      this.number = number;
      this.transaction = transaction;
      this.rank = rank;
      this.keys = keys;
      this.attachment = attachment;
    }

    public TransactionId getTransaction() {
      return transaction;
    }

    public T getAttachment() {
      return attachment;
    }

    public long[] getKeys() {
      return keys;
    }

    public boolean isGranted() {
      return isGranted;
    }
  }

  /** {@code holder} has {@code key}, for which another claim waits. */
  public record Blocker<T>(Claim<T> holder, long key) {}

  /** The holders belong to one transaction, and the waiters to others. */
  private static final class Queue<T> {
    final List<Claim<T>> holders = new ArrayList<>(1);
    final List<Claim<T>> waiters = new ArrayList<>(1);

    boolean isHeldBy(TransactionId transaction) {
      return !holders.isEmpty() && holders.getFirst().transaction.equals(transaction);
    }

    void addWaiter(Claim<T> claim) {
      int index = waiters.size();
      while (index > 0 && waiters.get(index - 1).rank > claim.rank) {
        index--;
      }
      waiters.add(index, claim);
    }

    boolean isOpenTo(Claim<T> waiter) {
      for (Claim<T> holder : holders) {
        if (holder.isGranted || holder.rank <= waiter.rank) {
          return false;
        }
      }
      return true;
    }

    /** A later claim may still yield, and would hide that an earlier one keeps the key. */
    Claim<T> selectHolder() {
      return Collections.min(
          holders,
          Comparator.<Claim<T>, Boolean>comparing(holder -> !holder.isGranted)
              .thenComparingInt(holder -> holder.number));
    }
  }

  public KeyLockTable(Listener<T> listener) {
    this.listener = listener;
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  public void addClaim(Claim<T> claim) {
    for (long key : claim.keys) {
      Queue<T> queue = takeKeyOrFindQueue(key, claim);
      if (queue != null && queue.isHeldBy(claim.transaction)) {
        queue.holders.add(claim);
      } else if (queue != null) {
        claim.missingKeyCount++;
        queue.addWaiter(claim);
        advanceQueue(queue);
        if (!queue.waiters.isEmpty() && queue.waiters.getFirst() == claim) {
          changedClaims.addAll(queue.holders);
        }
      }
    }
    changedClaims.add(claim);
    reportChanges();
  }

  /**
   * Grants {@code claim} at once, for keys that its transaction holds in the log. The claims that
   * had them wait again, also granted ones.
   */
  public void imposeClaim(Claim<T> claim) {
    Set<Claim<T>> displaced = new LinkedHashSet<>();
    for (long key : claim.keys) {
      Queue<T> queue = takeKeyOrFindQueue(key, claim);
      if (queue != null) {
        if (!queue.isHeldBy(claim.transaction)) {
          displaced.addAll(queue.holders);
          passKey(queue, claim.transaction);
        }
        queue.holders.add(claim);
      }
    }
    changedClaims.add(claim);
    reportChanges();
    // Without their grants, they no longer keep their other keys from lower ranks.
    displaced.forEach(other -> requeueClaim(other, other.rank));
  }

  /**
   * Withdraws the grant of {@code claim}, if it has one, and queues it at {@code rank}. It keeps
   * the keys for which no claim with a lower rank waits.
   */
  public void requeueClaim(Claim<T> claim, long rank) {
    claim.isGranted = false;
    claim.rank = rank;
    if (claim.hasMetOthers) {
      for (long key : claim.keys) {
        Queue<T> queue = findQueue(key);
        if (queue != null) {
          if (queue.waiters.remove(claim)) {
            queue.addWaiter(claim);
          }
          advanceQueue(queue);
          changedClaims.addAll(queue.holders);
        }
      }
    }
    changedClaims.add(claim);
    reportChanges();
  }

  /** Releases the keys of a granted {@code claim} that are not among the ascending {@code keys}. */
  public void retainKeys(Claim<T> claim, long[] keys) {
    long[] retained = new long[claim.keys.length];
    int count = 0;
    for (long key : claim.keys) {
      if (Arrays.binarySearch(keys, key) >= 0) {
        retained[count++] = key;
      } else {
        releaseKey(key, claim);
      }
    }
    claim.keys = Arrays.copyOf(retained, count);
    reportChanges();
  }

  public void removeClaim(Claim<T> claim) {
    for (long key : claim.keys) {
      releaseKey(key, claim);
    }
    claim.keys = new long[0];
    claim.isGranted = false;
    changedClaims.remove(claim);
    reportChanges();
    if (entries.isEmpty() && maxKeyCount > MAX_RETAINED_KEY_COUNT) {
      entries = new LongObjectHashMap<>();
      maxKeyCount = 0;
    }
  }

  /** Returns the transaction that has {@code key}, whether its claim is granted or not. */
  public @Nullable TransactionId findHolder(long key) {
    return switch (entries.get(key)) {
      case null -> null;
      case Queue<?> queue -> queue.holders.getFirst().transaction;
      case Object claim -> ((Claim<?>) claim).transaction;
    };
  }

  /** Returns whether a granted claim has {@code key}. */
  public boolean isGranted(long key) {
    return switch (entries.get(key)) {
      case null -> false;
      case Queue<?> queue -> queue.selectHolder().isGranted;
      case Object claim -> ((Claim<?>) claim).isGranted;
    };
  }

  /** Returns the first {@code maxCount} claims, by rank, for which {@code claim} waits. */
  public List<Blocker<T>> listBlockers(Claim<T> claim, int maxCount) {
    Set<Claim<T>> holders = new LinkedHashSet<>();
    List<Blocker<T>> blockers = new ArrayList<>();
    for (int i = 0; i < claim.keys.length; i++) {
      Queue<T> queue = findQueue(claim.keys[i]);
      if (queue != null && !queue.isHeldBy(claim.transaction)) {
        Claim<T> holder = queue.selectHolder();
        if (holders.add(holder)) {
          blockers.add(new Blocker<>(holder, claim.keys[i]));
        }
      }
    }
    blockers.sort(Comparator.comparingLong(blocker -> blocker.holder().rank));
    return blockers.subList(0, Math.min(maxCount, blockers.size()));
  }

  /** Returns the lowest rank that waits for a key of {@code claim}, or {@link Long#MAX_VALUE}. */
  public long findWaiterRank(Claim<T> claim) {
    long rank = NOT_REPORTED;
    if (claim.hasMetOthers) {
      for (long key : claim.keys) {
        Queue<T> queue = findQueue(key);
        if (queue != null && !queue.waiters.isEmpty() && queue.isHeldBy(claim.transaction)) {
          rank = Math.min(rank, queue.waiters.getFirst().rank);
        }
      }
    }
    return rank;
  }

  @SuppressWarnings("unchecked")
  private @Nullable Queue<T> findQueue(long key) {
    return entries.get(key) instanceof Queue<?> queue ? (Queue<T>) queue : null;
  }

  /** Returns null if {@code key} was free. {@code claim} has it then. */
  @SuppressWarnings("unchecked")
  private @Nullable Queue<T> takeKeyOrFindQueue(long key, Claim<T> claim) {
    Object entry = entries.put(key, claim);
    if (entry == null) {
      maxKeyCount = Math.max(maxKeyCount, entries.size());
      return null;
    }
    claim.hasMetOthers = true;
    Queue<T> queue = entry instanceof Queue<?> ? (Queue<T>) entry : new Queue<>();
    if (entry instanceof Claim<?> holder) {
      holder.hasMetOthers = true;
      queue.holders.add((Claim<T>) holder);
    }
    entries.put(key, queue);
    return queue;
  }

  private void releaseKey(long key, Claim<T> claim) {
    Queue<T> queue = claim.hasMetOthers ? findQueue(key) : null;
    if (queue != null && (queue.holders.remove(claim) || queue.waiters.remove(claim))) {
      advanceQueue(queue);
    }
    if (queue == null || queue.holders.isEmpty()) {
      entries.remove(key);
    }
  }

  private void advanceQueue(Queue<T> queue) {
    if (!queue.waiters.isEmpty() && queue.isOpenTo(queue.waiters.getFirst())) {
      passKey(queue, queue.waiters.getFirst().transaction);
    }
  }

  private void passKey(Queue<T> queue, TransactionId successor) {
    for (Claim<T> holder : queue.holders) {
      holder.missingKeyCount++;
      holder.isGranted = false;
      queue.addWaiter(holder);
    }
    queue.holders.clear();
    queue.waiters.removeIf(
        waiter -> waiter.transaction.equals(successor) && queue.holders.add(waiter));
    for (Claim<T> holder : queue.holders) {
      holder.missingKeyCount--;
      changedClaims.add(holder);
    }
  }

  private void reportChanges() {
    for (Claim<T> claim : changedClaims) {
      if (!claim.isGranted && claim.missingKeyCount == 0) {
        claim.isGranted = true;
        claim.reportedRank = NOT_REPORTED;
        listener.handleGrant(claim);
      }
      long waiterRank = claim.isGranted ? findWaiterRank(claim) : NOT_REPORTED;
      if (waiterRank < claim.reportedRank) {
        claim.reportedRank = waiterRank;
        listener.handleContention(claim, waiterRank);
      }
    }
    changedClaims.clear();
  }
}
