package dev.convoy.cluster.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.convoy.cluster.lock.KeyLockTable;
import dev.convoy.cluster.lock.KeyLockTable.Claim;
import dev.convoy.cluster.lock.RowKeys;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.shard.RowLockProtocol.Acquire;
import dev.convoy.cluster.shard.RowLockProtocol.Blocker;
import dev.convoy.cluster.shard.RowLockProtocol.Reply;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.replica.ReplicaStore;
import dev.convoy.types.SqlException;
import dev.convoy.types.vector.VectorHasher;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The row locks of one shard during one term of its leader. Not replicated state; the package
 * description has the invariants. Thread-safe.
 */
final class ShardLocks {
  private static final long CLAIM_BYTES = 320;
  private static final long BYTES_PER_KEY = 48;

  private final int groupId;
  private final ReplicaStore store;
  private final Environment environment;

  @GuardedBy("this")
  private final KeyLockTable<Lock> table = new KeyLockTable<>(new TableListener());

  /** By transaction and request number. */
  @GuardedBy("this")
  private final Map<TransactionId, Map<Integer, Lock>> locks = new HashMap<>();

  /** The locks that stand for a pending prepare for which a request waits. */
  @GuardedBy("this")
  private final ListMultimap<CommandResult.Blocked, Lock> prepareLocks = ArrayListMultimap.create();

  @GuardedBy("this")
  private final Set<Lock> contendedLocks = new LinkedHashSet<>();

  @GuardedBy("this")
  private final UnlockedWrites unlockedWrites;

  /** The versions of the unresolved commits that have released locks. */
  @GuardedBy("this")
  private final Map<TransactionId, Long> commitVersions = new HashMap<>();

  /** The locks that the current change has granted. */
  @GuardedBy("this")
  private final List<Lock> newGrants = new ArrayList<>();

  @GuardedBy("this")
  private boolean isFrozen;

  /** What the locks need from their node. No method may block or call them back. */
  interface Environment {
    boolean isLeader();

    LogPosition getAppliedPosition();

    void sendNotice(TransactionId transaction, RowLockProtocol.Notice notice);

    /** Raises 53200 if the locks of this node may not grow by {@code byteCount}. */
    void checkMemory(long byteCount);

    void addMemory(long byteCount);

    SqlException createNotLeader();
  }

  /** One request, or one key of a pending prepare. */
  private static final class Lock {
    final Claim<Lock> claim;

    /** Loses its token once the reply is sent. */
    Acquire request;

    /** Null once it is sent. */
    @Nullable CompletableFuture<Reply> reply;

    /** Changes with each grant, so that the read for a withdrawn one has no effect. */
    int grantCount;

    boolean hasWaited;
    long byteCount;

    Lock(Acquire request, long[] keys) {
      this.request = request;
      claim = new Claim<>(request.transaction(), request.number(), request.rank(), keys, this);
    }
  }

  /**
   * @param rejection null if the entry may be proposed
   * @param unapplied the arguments for {@link #markApplied}
   */
  record Admission(
      CommandResult.@Nullable Locked rejection, List<UnlockedWrites.Unapplied> unapplied) {}

  /** What a granted request reads, outside the monitor. */
  private record ReadState(
      Acquire request, List<Outcome> commits, boolean hasUnlockedWrites, LogPosition position) {}

  /** {@code inherited} are the granted requests of the previous leader. */
  ShardLocks(int groupId, ReplicaStore store, Environment environment, List<Acquire> inherited) {
    this.groupId = groupId;
    this.store = store;
    this.environment = environment;
    unlockedWrites = new UnlockedWrites(store);
    for (Acquire request : inherited) {
      table.imposeClaim(addLock(request, request.keys()).claim);
    }
    newGrants.clear();
  }

  /** The replica must have applied the position of the request's token. May block. */
  CompletableFuture<Reply> acquire(Acquire request) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    Lock lock;
    int grantCount;
    synchronized (this) {
      if (isFrozen) {
        throw environment.createNotLeader();
      }
      if (request.token() != null) {
        request.token().resolution().outcomes().forEach(this::releaseCommitted);
        removeDecidedPrepareLocks();
      }
      lock = findLock(request.transaction(), request.number());
      if (lock != null && request.attempt() < lock.request.attempt()) {
        startGrants();
        return CompletableFuture.completedFuture(new RowLockProtocol.Done());
      }
      try {
        lock = lock == null ? queueRequest(request) : requeueRequest(lock, request);
        lock.reply = reply;
        newGrants.remove(lock);
        dropBlockingKey(lock);
      } finally {
        startGrants();
      }
      if (!lock.claim.isGranted()) {
        reportWait(lock);
        return reply;
      }
      grantCount = lock.grantCount;
    }
    completeGrant(lock, grantCount);
    return reply;
  }

  @GuardedBy("this")
  private Lock queueRequest(Acquire request) {
    environment.checkMemory(estimateBytes(request));
    long[] blockingKeys =
        switch (request.blocker()) {
          case CommandResult.Blocked blocked -> findBlockingKeys(blocked);
          case CommandResult.Locked locked -> new long[] {locked.key()};
          case null, default -> new long[0];
        };
    Lock lock =
        addLock(
            request,
            blockingKeys.length == 0
                ? request.keys()
                : RowKeys.sortDistinct(Longs.concat(request.keys(), blockingKeys)));
    table.addClaim(lock.claim);
    return lock;
  }

  /** Returns a key that is held as long as {@code blocker} blocks, or none if it has ended. */
  @GuardedBy("this")
  private long[] findBlockingKeys(CommandResult.Blocked blocker) {
    if (!isUndecided(blocker)) {
      return new long[0];
    }
    // The rejection does not name the row, so a pseudo key stands for the holder's statement.
    long pseudoKey =
        VectorHasher.combineHashes(
            VectorHasher.combineHashes(blocker.holder().epoch(), blocker.holder().sequence()),
            VectorHasher.hashLong(blocker.statementNumber()));
    imposePrepareLock(blocker, pseudoKey);
    return new long[] {pseudoKey};
  }

  @GuardedBy("this")
  private Lock requeueRequest(Lock lock, Acquire request) {
    boolean isRepetition = request.attempt() == lock.request.attempt();
    sendReply(lock, new RowLockProtocol.Done());
    lock.request = request;
    lock.grantCount++;
    if (!isRepetition) {
      table.requeueClaim(lock.claim, request.rank());
    }
    return lock;
  }

  @GuardedBy("this")
  private void reportWait(Lock lock) {
    lock.hasWaited = true;
    Acquire request = lock.request;
    environment.sendNotice(
        request.transaction(),
        new RowLockProtocol.Queued(
            groupId, request.transaction(), request.number(), request.attempt()));
  }

  /** Replies with the rows, unless a pending prepare or a later attempt withdraws the grant. */
  private void completeGrant(Lock lock, int grantCount) {
    try {
      while (true) {
        CompletableFuture<?> unapplied;
        ReadState state;
        synchronized (this) {
          if (!isAwaitingRows(lock, grantCount)) {
            return;
          }
          unapplied = unlockedWrites.findUnapplied(lock.request);
          state = captureState(lock.request);
        }
        if (unapplied != null) {
          unapplied.join();
        } else if (tryReply(lock, grantCount, state)) {
          return;
        }
      }
    } catch (RuntimeException | Error failure) {
      synchronized (this) {
        if (isAwaitingRows(lock, grantCount)) {
          failRequest(lock, SqlException.from(failure));
          startGrants();
        }
      }
    }
  }

  @GuardedBy("this")
  private boolean isAwaitingRows(Lock lock, int grantCount) {
    return lock.claim.isGranted() && lock.grantCount == grantCount && lock.reply != null;
  }

  @GuardedBy("this")
  private ReadState captureState(Acquire request) {
    List<Outcome> commits = listCommits();
    LogPosition position = environment.getAppliedPosition();
    if (request.token() != null) {
      position = position.max(request.token().position());
    }
    return new ReadState(request, commits, unlockedWrites.mayBePending(request), position);
  }

  @GuardedBy("this")
  private List<Outcome> listCommits() {
    List<Outcome> commits = new ArrayList<>();
    commitVersions.forEach(
        (transaction, version) -> commits.add(new Outcome(transaction, version)));
    return commits;
  }

  private boolean tryReply(Lock lock, int grantCount, ReadState state) {
    LockedRowReader reader = new LockedRowReader(store, state.request(), state.commits());
    LockedRowReader.PendingRow pending = state.hasUnlockedWrites() ? reader.findPendingRow() : null;
    boolean hasWaited;
    synchronized (this) {
      if (pending != null) {
        if (isAwaitingRows(lock, grantCount) && isUndecided(pending.writer())) {
          imposePrepareLock(pending.writer(), pending.key());
          reportWait(lock);
          startGrants();
        }
        return false;
      }
      hasWaited = lock.hasWaited;
    }
    Reply grant =
        new RowLockProtocol.Grant(
            state.position(), hasWaited || reader.hasNewerRow(), reader.readRows());
    CompletableFuture<Reply> reply;
    synchronized (this) {
      if (!isAwaitingRows(lock, grantCount)) {
        return true;
      }
      // The successor may not know this grant.
      if (isFrozen || !environment.isLeader()) {
        throw environment.createNotLeader();
      }
      reply = lock.reply;
      lock.reply = null;
      lock.request = lock.request.withHeldKeys(lock.claim.getKeys());
    }
    requireNonNull(reply).complete(grant);
    return true;
  }

  @GuardedBy("this")
  private boolean isUndecided(CommandResult.Blocked writer) {
    return !commitVersions.containsKey(writer.holder()) && store.isHeld(writer);
  }

  @GuardedBy("this")
  private void imposePrepareLock(CommandResult.Blocked writer, long key) {
    if (prepareLocks.get(writer).stream().noneMatch(lock -> lock.claim.getKeys()[0] == key)) {
      long[] keys = {key};
      Acquire request =
          new Acquire(
              writer.holder(),
              RowLockProtocol.PREPARE_NUMBER,
              0,
              writer.statementNumber(),
              Long.MIN_VALUE,
              keys,
              null,
              null,
              List.of(),
              0);
      Lock lock = new Lock(request, keys);
      prepareLocks.put(writer, lock);
      table.imposeClaim(lock.claim);
    }
  }

  synchronized List<Blocker> listBlockers(TransactionId transaction, int number) {
    Lock lock = findLock(transaction, number);
    List<Blocker> blockers = new ArrayList<>();
    if (lock != null) {
      for (var blocker : table.listBlockers(lock.claim, RowLockProtocol.MAX_BLOCKER_COUNT)) {
        Acquire holder = blocker.holder().getAttachment().request;
        blockers.add(
            new Blocker(
                holder.transaction(), holder.number(), holder.statementNumber(), blocker.key()));
      }
    }
    return blockers;
  }

  synchronized void release(RowLockProtocol.Release release) {
    for (RowLockProtocol.Retained retained : release.requests()) {
      Lock lock = findLock(release.transaction(), retained.number());
      if (lock != null && retained.keys().length > 0 && lock.claim.isGranted()) {
        uncoverWrites(lock);
        table.retainKeys(lock.claim, retained.keys());
        lock.request = lock.request.withHeldKeys(lock.claim.getKeys());
      } else if (lock != null && retained.keys().length == 0) {
        uncoverWrites(lock);
        removeLock(lock);
      }
    }
    startGrants();
  }

  /** The replica must have applied all prepares of {@code commit}. */
  synchronized void recordCommit(Outcome commit) {
    releaseCommitted(commit);
    removeDecidedPrepareLocks();
    startGrants();
  }

  /** Releases the locks of {@code transactions}, which have ended. Their prepares keep theirs. */
  synchronized void releaseEnded(Collection<TransactionId> transactions) {
    transactions.forEach(this::removeLocks);
    startGrants();
  }

  /** Call after {@code entry} is applied. */
  synchronized void handleEntry(ShardEntry entry) {
    if (!locks.isEmpty()) {
      entry.resolution().outcomes().forEach(outcome -> removeLocks(outcome.transaction()));
      entry.finishedTransactions().forEach(this::removeLocks);
    }
    long resolvedVersion = store.getResolvedVersion();
    commitVersions.values().removeIf(version -> version <= resolvedVersion);
    removeDecidedPrepareLocks();
    startGrants();
  }

  @GuardedBy("this")
  private void releaseCommitted(Outcome commit) {
    TransactionId transaction = commit.transaction();
    if (commit.version() > store.getResolvedVersion()
        && commitVersions.put(transaction, commit.version()) == null) {
      unlockedWrites.removeTransaction(transaction);
      removeLocks(transaction);
    }
  }

  @GuardedBy("this")
  private void removeDecidedPrepareLocks() {
    if (!prepareLocks.isEmpty()) {
      for (CommandResult.Blocked writer : List.copyOf(prepareLocks.keySet())) {
        if (!isUndecided(writer)) {
          prepareLocks.removeAll(writer).forEach(this::removeClaim);
        }
      }
    }
  }

  @GuardedBy("this")
  private void removeLocks(TransactionId transaction) {
    Map<Integer, Lock> held = locks.remove(transaction);
    if (held != null) {
      for (Lock lock : held.values()) {
        uncoverWrites(lock);
        removeClaim(lock);
      }
    }
  }

  /** From now on only the store shows what was prepared under {@code lock}. */
  @GuardedBy("this")
  private void uncoverWrites(Lock lock) {
    if (!commitVersions.containsKey(lock.request.transaction())) {
      unlockedWrites.addTransaction(lock.request.transaction());
    }
  }

  /** Admits the prepares of one entry, unless another transaction has one of their keys. */
  synchronized Admission admitWrites(List<LockSet> writes) {
    boolean[] areLocked = new boolean[writes.size()];
    for (int index = 0; index < areLocked.length && !table.isEmpty(); index++) {
      TransactionId writer = writes.get(index).transaction();
      long[] keys = writes.get(index).keys();
      // The lock of a pending prepare ends with that prepare's statement.
      areLocked[index] =
          keys != null
              && prepareLocks.keySet().stream().noneMatch(other -> other.holder().equals(writer));
      for (long key : keys == null ? new long[0] : keys) {
        TransactionId holder = table.findHolder(key);
        if (holder != null && !holder.equals(writer)) {
          return new Admission(new CommandResult.Locked(holder, key), List.of());
        }
        areLocked[index] &= holder != null && table.isGranted(key);
      }
    }
    List<UnlockedWrites.Unapplied> unapplied = new ArrayList<>();
    for (int index = 0; index < areLocked.length; index++) {
      unapplied.add(unlockedWrites.addUnapplied(writes.get(index), areLocked[index]));
    }
    return new Admission(null, unapplied);
  }

  /** Call once the entry of an {@link Admission} is applied, or has failed. */
  void markApplied(List<UnlockedWrites.Unapplied> unapplied) {
    synchronized (this) {
      unapplied.forEach(unlockedWrites::markApplied);
    }
    unapplied.forEach(prepare -> prepare.end.complete(null));
  }

  /**
   * Returns the lock of a row that the admitted {@code rangeDelete} would delete, or null. May
   * block.
   */
  CommandResult.@Nullable Locked findLockInRange(ShardCommand.Prepare rangeDelete) {
    List<Acquire> granted;
    List<Outcome> commits;
    synchronized (this) {
      granted = listGranted();
      commits = listCommits();
    }
    for (Acquire request : granted) {
      OptionalLong key =
          request.transaction().equals(rangeDelete.transaction())
              ? OptionalLong.empty()
              : new LockedRowReader(store, request, commits)
                  .findKeyInRange(rangeDelete.table(), requireNonNull(rangeDelete.deletedRange()));
      if (key.isPresent()) {
        return new CommandResult.Locked(request.transaction(), key.getAsLong());
      }
    }
    return null;
  }

  /** Stops granting, and returns the granted requests. */
  synchronized List<Acquire> freeze() {
    isFrozen = true;
    return listGranted();
  }

  synchronized void unfreeze() {
    isFrozen = false;
  }

  @GuardedBy("this")
  private List<Acquire> listGranted() {
    return locks.values().stream()
        .flatMap(held -> held.values().stream())
        .filter(lock -> lock.claim.isGranted())
        .map(lock -> lock.request.withHeldKeys(lock.claim.getKeys()))
        .toList();
  }

  /** Sends the unanswered requests to the next leader. */
  synchronized void rejectWaiters() {
    for (Map<Integer, Lock> held : List.copyOf(locks.values())) {
      for (Lock lock : List.copyOf(held.values())) {
        if (lock.reply != null) {
          failRequest(lock, environment.createNotLeader());
        }
      }
    }
    newGrants.clear();
  }

  synchronized void close() {
    isFrozen = true;
    rejectWaiters();
    List.copyOf(locks.keySet()).forEach(this::removeLocks);
  }

  synchronized Set<TransactionId> listTransactions() {
    unlockedWrites.removeDecided();
    return Set.copyOf(locks.keySet());
  }

  /** Repeats the notices to the holders for which others wait, and returns those holders. */
  synchronized Set<TransactionId> repeatContentions() {
    Set<TransactionId> holders = new HashSet<>();
    for (Lock lock : List.copyOf(contendedLocks)) {
      long waiterRank = lock.claim.isGranted() ? table.findWaiterRank(lock.claim) : Long.MAX_VALUE;
      if (waiterRank != Long.MAX_VALUE) {
        holders.add(lock.request.transaction());
        sendContention(lock.request, waiterRank);
      }
    }
    return holders;
  }

  private void sendContention(Acquire holder, long waiterRank) {
    environment.sendNotice(
        holder.transaction(),
        new RowLockProtocol.Contention(
            groupId, holder.transaction(), holder.number(), holder.attempt(), waiterRank));
  }

  @GuardedBy("this")
  private @Nullable Lock findLock(TransactionId transaction, int number) {
    return locks.getOrDefault(transaction, Map.of()).get(number);
  }

  @GuardedBy("this")
  private Lock addLock(Acquire request, long[] keys) {
    Lock lock = new Lock(request, keys);
    lock.byteCount = estimateBytes(request);
    environment.addMemory(lock.byteCount);
    locks.computeIfAbsent(request.transaction(), _ -> new HashMap<>()).put(request.number(), lock);
    return lock;
  }

  private static long estimateBytes(Acquire request) {
    long byteCount = CLAIM_BYTES + BYTES_PER_KEY * request.keys().length;
    for (RowLockProtocol.Read read : request.reads()) {
      byteCount += read.primaryKeys() == null ? 0 : read.primaryKeys().length;
    }
    return byteCount;
  }

  @GuardedBy("this")
  private void failRequest(Lock lock, SqlException failure) {
    CompletableFuture<Reply> reply = requireNonNull(lock.reply);
    lock.reply = null;
    removeLock(lock);
    Thread.startVirtualThread(() -> reply.completeExceptionally(failure));
  }

  @GuardedBy("this")
  private void removeLock(Lock lock) {
    locks.computeIfPresent(
        lock.request.transaction(),
        (_, held) -> held.remove(lock.request.number(), lock) && held.isEmpty() ? null : held);
    removeClaim(lock);
  }

  @GuardedBy("this")
  private void removeClaim(Lock lock) {
    table.removeClaim(lock.claim);
    contendedLocks.remove(lock);
    environment.addMemory(-lock.byteCount);
    sendReply(lock, new RowLockProtocol.Done());
  }

  @GuardedBy("this")
  private void sendReply(Lock lock, Reply value) {
    CompletableFuture<Reply> reply = lock.reply;
    lock.reply = null;
    if (reply != null) {
      Thread.startVirtualThread(() -> reply.complete(value));
    }
  }

  /** Releases the key of the request's blocker, for which it only had to wait. */
  @GuardedBy("this")
  private void dropBlockingKey(Lock lock) {
    if (lock.claim.isGranted() && lock.claim.getKeys().length > lock.request.keys().length) {
      table.retainKeys(lock.claim, lock.request.keys());
    }
  }

  /** Call at the end of each change. */
  @GuardedBy("this")
  private void startGrants() {
    while (!newGrants.isEmpty()) {
      Lock lock = newGrants.removeLast();
      if (lock.reply != null && lock.claim.isGranted()) {
        dropBlockingKey(lock);
        int grantCount = lock.grantCount;
        Thread.startVirtualThread(() -> completeGrant(lock, grantCount));
      }
    }
  }

  /** The table calls it under the monitor of the locks. */
  @SuppressWarnings("GuardedBy")
  private final class TableListener implements KeyLockTable.Listener<Lock> {
    @Override
    public void handleGrant(Claim<Lock> claim) {
      claim.getAttachment().grantCount++;
      newGrants.add(claim.getAttachment());
    }

    @Override
    public void handleContention(Claim<Lock> holder, long waiterRank) {
      contendedLocks.add(holder.getAttachment());
      sendContention(holder.getAttachment().request, waiterRank);
    }
  }
}
