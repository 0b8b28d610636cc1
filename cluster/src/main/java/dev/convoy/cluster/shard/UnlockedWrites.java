package dev.convoy.cluster.shard;

import dev.convoy.cluster.lock.RowKeys;
import dev.convoy.cluster.shard.RowLockProtocol.Acquire;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.replica.ReplicaStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The prepares of a shard that may hold keys which the leader's lock table does not show. A grant
 * searches the store for pending writes only while its tables have one. Not thread-safe.
 */
final class UnlockedWrites {
  /** No table has this id. */
  private static final long ALL_TABLES = 0;

  private final ReplicaStore store;

  private final Set<Unapplied> unapplied = new LinkedHashSet<>();

  private final Map<TransactionId, Set<Long>> tableIdsByTransaction = new HashMap<>();

  /** A prepare that is on its way into the log. */
  static final class Unapplied {
    final LockSet write;

    /** The caller completes it after {@link #markApplied}. */
    final CompletableFuture<Void> end = new CompletableFuture<>();

    /** Whether the lock table still shows all its keys. */
    private boolean isLocked;

    private Unapplied(LockSet write, boolean isLocked) {
      this.isLocked = isLocked;
      this.write = write;
    }
  }

  UnlockedWrites(ReplicaStore store) {
    this.store = store;
    for (TransactionId inherited : store.getPendingTransactions()) {
      addPending(inherited, ALL_TABLES);
    }
  }

  Unapplied addUnapplied(LockSet write, boolean isLocked) {
    Unapplied prepare = new Unapplied(write, isLocked);
    unapplied.add(prepare);
    return prepare;
  }

  void markApplied(Unapplied prepare) {
    unapplied.remove(prepare);
    if (!prepare.isLocked) {
      addPending(prepare.write.transaction(), prepare.write.tableId());
    }
  }

  /** Call when {@code transaction} gives up locks under which it may have prepared writes. */
  void addTransaction(TransactionId transaction) {
    addPending(transaction, ALL_TABLES);
    for (Unapplied prepare : unapplied) {
      prepare.isLocked &= !prepare.write.transaction().equals(transaction);
    }
  }

  private void addPending(TransactionId transaction, long tableId) {
    if (store.isPending(transaction)) {
      tableIdsByTransaction.computeIfAbsent(transaction, _ -> new HashSet<>()).add(tableId);
    }
  }

  void removeTransaction(TransactionId transaction) {
    tableIdsByTransaction.remove(transaction);
  }

  void removeDecided() {
    tableIdsByTransaction.keySet().removeIf(transaction -> !store.isPending(transaction));
  }

  /** Returns the end of an unapplied prepare that may write a row of {@code request}, or null. */
  @Nullable CompletableFuture<Void> findUnapplied(Acquire request) {
    for (Unapplied prepare : unapplied) {
      LockSet write = prepare.write;
      long[] keys = write.keys();
      if (!prepare.isLocked
          && !write.transaction().equals(request.transaction())
          && readsTable(request, write.tableId())
          && (keys == null || RowKeys.intersect(keys, request.keys()))) {
        return prepare.end;
      }
    }
    return null;
  }

  /** Returns false if the lock table shows each undecided write to the rows of {@code request}. */
  boolean mayBePending(Acquire request) {
    removeDecided();
    return tableIdsByTransaction.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(request.transaction()))
        .anyMatch(entry -> entry.getValue().stream().anyMatch(id -> readsTable(request, id)));
  }

  private static boolean readsTable(Acquire request, long tableId) {
    return request.reads().stream()
        .anyMatch(read -> tableId == ALL_TABLES || read.table().tableId() == tableId);
  }
}
