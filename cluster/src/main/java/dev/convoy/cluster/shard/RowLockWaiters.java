package dev.convoy.cluster.shard;

import dev.convoy.storage.CommandResult;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.replica.ReplicaStore;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The requests that wait on a shard's leader for a row lock. Not replicated state. Thread-safe. */
final class RowLockWaiters {
  private final ReplicaStore store;
  private final Set<TransactionId> contendedTransactions = ConcurrentHashMap.newKeySet();
  private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();

  private record Waiter(
      CompletableFuture<ShardProtocol.LockState> reply, CommandResult.Blocked lock) {}

  RowLockWaiters(ReplicaStore store) {
    this.store = store;
  }

  void recordContention(TransactionId holder) {
    contendedTransactions.add(holder);
  }

  Set<TransactionId> drainContendedTransactions() {
    Set<TransactionId> transactions = Set.copyOf(contendedTransactions);
    contendedTransactions.removeAll(transactions);
    return transactions;
  }

  /** Does not block. */
  CompletableFuture<ShardProtocol.LockState> awaitRelease(ShardProtocol.LockWait wait) {
    CompletableFuture<ShardProtocol.LockState> reply = new CompletableFuture<>();
    recordContention(wait.lock().holder());
    Waiter waiter = new Waiter(reply, wait.lock());
    waiters.add(waiter);
    replyIfReleased(waiter);
    return reply
        .completeOnTimeout(
            new ShardProtocol.LockState(true), wait.timeoutMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((_, _) -> waiters.remove(waiter));
  }

  /** Call after each entry. */
  void checkLocks() {
    waiters.forEach(this::replyIfReleased);
  }

  private void replyIfReleased(Waiter waiter) {
    if (!store.isHeld(waiter.lock())) {
      waiter.reply().complete(new ShardProtocol.LockState(false));
    }
  }
}
