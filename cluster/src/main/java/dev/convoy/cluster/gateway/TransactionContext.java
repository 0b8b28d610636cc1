package dev.convoy.cluster.gateway;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.LostColumns;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the parts of a transaction share: the current statement, its snapshot, and the shards. */
final class TransactionContext {
  private final Gateway gateway;
  private IsolationLevel isolationLevel;
  private final long initialMetadataEra;
  private @Nullable MetadataSnapshot metadata;

  /** The {@link LostColumns#getBoundary boundary} in the snapshot of the first write. */
  private long lossBoundary;

  private MetadataReader.@Nullable PinnedMetadata repeatableMetadata;
  private volatile @Nullable Participants participants;
  private final LockWaits lockWaits = new LockWaits();
  private final SnapshotOwner snapshotOwner = new SnapshotOwner(0);

  /** Whether a statement before the current one has used a snapshot. */
  private boolean hadUsedSnapshot;

  /** As {@link #hadUsedSnapshot}, with the current statement. */
  private boolean hasUsedSnapshot;

  /** Whether this node has read the metadata since the current statement began. */
  private volatile boolean hasReadLatestMetadata;

  private int statementNumber = 1;
  private boolean isClosed;

  TransactionContext(Gateway gateway, IsolationLevel isolationLevel) {
    this.gateway = gateway;
    this.isolationLevel = isolationLevel;
    initialMetadataEra = gateway.getMetadataEra();
  }

  /** Starts a statement at the snapshot of the isolation level. The caller closes the pin. */
  MetadataReader.PinnedMetadata startStatement() {
    hadUsedSnapshot = hasUsedSnapshot;
    hasUsedSnapshot = true;
    if (isolationLevel == IsolationLevel.READ_COMMITTED) {
      return startStatementAtLatestVersion();
    }
    MetadataReader reader = gateway.getMetadataReader();
    hasReadLatestMetadata = repeatableMetadata == null;
    if (repeatableMetadata == null) {
      repeatableMetadata = reader.readPinned(snapshotOwner);
    }
    return startStatementAt(reader.pin(repeatableMetadata.metadata(), snapshotOwner));
  }

  /** As {@link #startStatement} under READ COMMITTED, whatever the isolation level. */
  MetadataReader.PinnedMetadata startStatementAtLatestVersion() {
    return startStatementAt(gateway.getMetadataReader().readPinned(snapshotOwner));
  }

  private MetadataReader.PinnedMetadata startStatementAt(MetadataReader.PinnedMetadata pinned) {
    advanceStatementNumber();
    metadata = pinned.metadata();
    return pinned;
  }

  /**
   * Declares that the current statement makes no use of its snapshot. Returns whether the next
   * statement gets a new one.
   */
  boolean discardUnusedSnapshot() {
    hasUsedSnapshot = hadUsedSnapshot;
    if (repeatableMetadata != null && !hasUsedSnapshot) {
      repeatableMetadata.pin().close();
      repeatableMetadata = null;
    }
    return repeatableMetadata == null;
  }

  boolean trySetIsolationLevel(IsolationLevel level) {
    if (!hasUsedSnapshot) {
      isolationLevel = level;
    }
    return !hasUsedSnapshot;
  }

  SnapshotOwner getSnapshotOwner() {
    return snapshotOwner;
  }

  LockWaits getLockWaits() {
    return lockWaits;
  }

  Optional<RowLocks> findRowLocks() {
    return findParticipants().map(Participants::getRowLocks);
  }

  int getStatementNumber() {
    return statementNumber;
  }

  void advanceStatementNumber() {
    statementNumber++;
  }

  /** Returns whether all statements share one snapshot, which has been taken. */
  boolean isRepeatableRead() {
    return repeatableMetadata != null;
  }

  /** Returns the snapshot of the current statement. */
  MetadataSnapshot getMetadata() {
    if (metadata == null) {
      metadata = Futures.await(gateway.readMetadata());
    }
    return metadata;
  }

  /** The pin of the statement's earlier snapshot covers {@code later}. */
  void setMetadata(MetadataSnapshot later) {
    metadata = later;
  }

  /** Returns the schema of the current statement, without the transaction's own changes. */
  CatalogContents getCommittedSchema() {
    return getMetadata().catalog().schema();
  }

  /**
   * Returns a schema with all commits that were acknowledged before the current statement began.
   */
  CatalogContents readLatestSchema() {
    if (!hasReadLatestMetadata) {
      var _ = gateway.readSchema();
      hasReadLatestMetadata = true;
    }
    return gateway.getLatestSchema();
  }

  /** Gives the transaction an id, unless it has one. */
  synchronized Participants getParticipants() {
    requireOpen();
    if (participants == null) {
      // Prepares carry the gateway's metadata, which must have the commits that precede this one.
      lossBoundary = LostColumns.getBoundary(getCommittedSchema());
      participants = new Participants(gateway, gateway.getLease().beginTransaction(), lockWaits);
    }
    return participants;
  }

  /** Returns nothing until the transaction has an id. */
  Optional<Participants> findParticipants() {
    return Optional.ofNullable(participants);
  }

  /** A loss ends all epochs, but a write on an earlier snapshot can get the next one. */
  void requireNoAcceptedLoss() {
    if (gateway.getMetadataEra() != initialMetadataEra
        && LostColumns.getBoundary(gateway.readSchema()) != lossBoundary) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "the transaction was aborted, because an operator has accepted a loss of metadata since its snapshot");
    }
  }

  void requireOpen() {
    if (isClosed) {
      throw new SqlException(SqlState.NO_ACTIVE_SQL_TRANSACTION, "the transaction has ended");
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
    if (repeatableMetadata != null) {
      repeatableMetadata.pin().close();
    }
  }
}
