package dev.convoy.server.session;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.server.activity.Canceller;
import dev.convoy.server.statement.ClientChannel;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;

/** Makes the session that created {@code index} wait until queries can use it. */
record IndexBuildWaiter(Cluster cluster, Canceller canceller, IndexDescriptor index) {
  /** Waits now if the statement has committed, and otherwise when its transaction does. */
  void awaitAfterCommit(TransactionState transactions, ClientChannel client) {
    if (!transactions.hasWrites()) {
      awaitBuild();
      return;
    }
    transactions.addCommitAction(
        () -> {
          try {
            if (isInCatalog()) {
              awaitBuild();
            }
          } catch (SqlException failure) {
            client.sendNotice(
                failure.getState(),
                "the transaction is committed, but CREATE INDEX failed: " + failure.getMessage());
          }
        });
  }

  /** Returns false if the transaction has dropped the index again, or rolled it back. */
  private boolean isInCatalog() {
    try (Snapshot snapshot = cluster.acquireSnapshot()) {
      return snapshot.getCatalog().getIndexes(index.tableId()).stream()
          .anyMatch(other -> other.getIndexId() == index.getIndexId());
    }
  }

  /** A cancellation drops the index. The build continues if the session ends in another way. */
  private void awaitBuild() {
    while (!cluster.awaitIndex(index)) {
      try {
        canceller.checkCancellation();
      } catch (SqlException reason) {
        if (reason.getState() == SqlState.QUERY_CANCELED) {
          try (Transaction transaction = cluster.beginTransaction(IsolationLevel.READ_COMMITTED)) {
            transaction.dropIndex(index);
            var _ = transaction.commit();
          }
        }
        throw reason;
      }
    }
  }
}
