package dev.convoy.cluster.shard;

import dev.convoy.storage.CommandResult;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.Map;
import dev.convoy.storage.replica.ReplicaStore;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import dev.convoy.storage.TransactionId;
/** The requests that wait on a shard's leader for a row lock. Not replicated state. Thread-safe. */
final class RowLockWaiters {
  private final ReplicaStore store;
  private final Set<TransactionId> contendedTransactions = ConcurrentHashMap.newKeySet();
  private final Map<CompletableFuture<ShardProtocol.LockState>, CommandResult.Blocked> locksByReply = new ConcurrentHashMap<>();

  RowLockWaiters(ReplicaStore store) { this.store = store; }

  void recordContention(TransactionId holder) { contendedTransactions.add(holder); }

  Set<TransactionId> drainContendedTransactions() {
    Set<TransactionId> transactions = Set.copyOf(contendedTransactions);
    contendedTransactions.removeAll(transactions);
    return transactions;
  }

  /** Does not block. */
  CompletableFuture<ShardProtocol.LockState> awaitRelease(ShardProtocol.LockWait wait) {
    CompletableFuture<ShardProtocol.LockState> reply = new CompletableFuture<>();
    recordContention(wait.lock().holder());
    locksByReply.put(reply, wait.lock());
    replyIfReleased(reply, wait.lock());
    return reply.completeOnTimeout(new ShardProtocol.LockState(true), wait.timeoutMillis(), TimeUnit.MILLISECONDS).whenComplete((_, _) -> locksByReply.remove(reply));
  }

  /** Call after each entry. */
  void checkLocks() { locksByReply.forEach(this::replyIfReleased); }

  private void replyIfReleased(CompletableFuture<ShardProtocol.LockState> reply, CommandResult.Blocked lock) {
    if (!store.isHeld(lock)) { reply.complete(new ShardProtocol.LockState(false)); }
  }
}
