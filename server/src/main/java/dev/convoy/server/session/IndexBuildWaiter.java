package dev.convoy.server.session;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.server.activity.Canceller;
import dev.convoy.server.statement.ClientChannel;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.Objects;
import java.util.Optional;

/** Makes the session that created {@code index} wait until queries can use it. */
record IndexBuildWaiter(Cluster cluster, Canceller canceller, IndexDescriptor index) {
  /** Waits now if the statement has committed, and otherwise when its transaction does. */
  void awaitAfterCommit(TransactionState transactions, ClientChannel client) {
    if (!transactions.hasWrites()) {
      awaitBuild(client, /* dropsOnCancel= */ true);
      return;
    }
    transactions.addCommitAction(
        0,
        () -> {
          try {
            if (mayBeInCatalog()) {
              awaitBuild(client, /* dropsOnCancel= */ true);
            }
          } catch (SqlException failure) {
            client.sendNotice(
                failure.getState(),
                "the transaction is committed, but CREATE INDEX failed: " + failure.getMessage());
          }
        });
  }

  /** Returns false if the index is known to have been dropped or rolled back. */
  private boolean mayBeInCatalog() {
    try (Snapshot snapshot = cluster.acquireSnapshot()) {
      return snapshot.getCatalog().getIndexes(index.tableId()).stream()
          .anyMatch(other -> other.getIndexId() == index.getIndexId());
    } catch (SqlException _) {
      return true;
    }
  }

  /**
   * TRUNCATE and a rewriting ALTER TABLE replace an index by one with another id. It needs a build
   * of its own if {@code index} was created after the TRUNCATE and before its commit.
   */
  private Optional<IndexDescriptor> findReplacement() {
    try (Snapshot snapshot = cluster.acquireSnapshot()) {
      return snapshot.getContents().getMap(CatalogMap.INDEXES).values().stream()
          .map(IndexState::descriptor)
          .filter(other -> Objects.equals(other.nonce(), index.nonce()))
          .findFirst()
          .filter(
              other ->
                  other.tableId() != index.tableId()
                      && Objects.equals(other.predicateSql(), index.predicateSql()));
    } catch (SqlException _) {
      return Optional.empty();
    }
  }

  /** If the wait ends and the index remains, that is no error. */
  private void awaitBuild(ClientChannel client, boolean dropsOnCancel) {
    boolean isDropped = false;
    try {
      while (!cluster.awaitIndex(index)) {
        SqlException reason = canceller.getReason();
        if (reason != null) {
          if (dropsOnCancel && reason.getState() == SqlState.QUERY_CANCELED) {
            dropIndex();
            isDropped = true;
          }
          throw reason;
        }
      }
    } catch (SqlException failure) {
      IndexDescriptor replacement = isDropped ? null : findReplacement().orElse(null);
      if (replacement != null) {
        if (!replacement.isReady()) {
          // A match by name and predicate may be another session's index, so it is never dropped.
          new IndexBuildWaiter(cluster, canceller, replacement)
              .awaitBuild(client, /* dropsOnCancel= */ false);
        }
        return;
      }
      if (isDropped
          || failure.getState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN
          || !mayBeInCatalog()) {
        throw failure;
      }
      client.sendNotice(
          failure.getState(),
          "index \"%s\" is created, and its build continues in the background: %s"
              .formatted(index.storage().name(), failure.getMessage()));
    }
  }

  private void dropIndex() {
    try (Transaction transaction = cluster.beginTransaction(IsolationLevel.READ_COMMITTED)) {
      transaction.dropIndex(index);
      var _ = transaction.commit();
    }
  }
}
