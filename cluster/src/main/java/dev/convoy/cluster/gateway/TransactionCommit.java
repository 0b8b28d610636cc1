package dev.convoy.cluster.gateway;

import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Ends one transaction: commits it, or tells its shards that it is aborted. */
final class TransactionCommit {
  /** How long an abort waits for the row locks to be released; the shards do the rest. */
  private static final long ABORT_TIMEOUT_MILLIS = 1000;

  private final Gateway gateway;
  private final TransactionContext context;
  private final TransactionSchema schema;
  private final TransactionWrites writes;
  private final TransactionIndexes indexes;
  private boolean isCommitSent;
  private boolean isEmpty;

  TransactionCommit(
      Gateway gateway,
      TransactionContext context,
      TransactionSchema schema,
      TransactionWrites writes,
      TransactionIndexes indexes) {
    this.gateway = gateway;
    this.context = context;
    this.schema = schema;
    this.writes = writes;
    this.indexes = indexes;
  }

  /**
   * Returns the commit version. Call once all writes are prepared. A commit that a changed index
   * has failed is sent again.
   */
  long commit() {
    var _ = indexes.reconcileIndexes(gateway.getLatestSchema());
    while (true) {
      try {
        return sendCommit(context.getParticipants());
      } catch (SqlException e) {
        if (e.getState() != SqlState.SERIALIZATION_FAILURE
            || !indexes.reconcileIndexes(gateway.readSchema())) {
          throw e;
        }
      }
    }
  }

  private long sendCommit(Participants participants) {

    writes.getTables().verifyWrites(gateway);
    CommitRequest request =
        new CommitRequest(
            participants.getTransaction(),
            participants.listPrepared(),
            writes.getTables().listChanges(),
            Stream.concat(
                    indexes.maintainedIndexes().listPreconditions().stream(),
                    schema.listCommitChanges().stream())
                .toList(),
            writes.getTables().getShardMapVersion());
    isCommitSent = true;
    try {
      return gateway.commit(request);
    } catch (SqlException e) {
      isCommitSent = e.getState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN;
      throw e;
    }
  }

  /** Declares a commit without changes. It ends as an abort does, but is not counted as one. */
  void markEmpty() {
    isEmpty = true;
  }

  /** Does nothing if the transaction has committed, or may have. */
  void abortUnlessCommitted() {
    Participants participants = context.findParticipants().orElse(null);
    if (participants != null && !isCommitSent) {
      gateway.getRowLockClient().reportAbort(participants.getTransaction());
      gateway.getLease().finishTransaction(participants.getTransaction());
      if (!isEmpty) {
        gateway.countAbort();
      }
      participants
          .abort()
          .orTimeout(ABORT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
          .handle((_, _) -> true)
          .join();
    }
  }
}
