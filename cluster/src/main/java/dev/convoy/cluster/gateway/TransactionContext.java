package dev.convoy.cluster.gateway;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.LostColumns;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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

  /** The snapshot of the current statement, which may have been closed. */
  private @Nullable GatewaySnapshot snapshot;

  private UpsertReads upsertReads = UpsertReads.IN_SNAPSHOT;

  /** Null unless the snapshot of the current statement is tentative. */
  private volatile @Nullable Confirmation confirmation;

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

  /** How the rows that deferred upserts have read relate to the current statement. */
  private enum UpsertReads {
    /** Its snapshot has their commits, or there are none. */
    IN_SNAPSHOT,

    /** They may be newer than its snapshot, which can still advance. */
    AFTER_SNAPSHOT,

    /** They may be newer than rows that it has already read. */
    AFTER_STATEMENT_READS
  }

  /** {@code read} began after its statement, which is bound in {@code tentative}. */
  private record Confirmation(
      MetadataSnapshot tentative, CompletableFuture<MetadataSnapshot> read) {}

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
      hasReadLatestMetadata = true;
      return startStatementAtLatestVersion();
    }
    MetadataReader reader = gateway.getMetadataReader();
    hasReadLatestMetadata = repeatableMetadata == null;
    if (repeatableMetadata == null) {
      repeatableMetadata = reader.readPinned(snapshotOwner);
    }
    return startStatementAt(reader.pin(repeatableMetadata.metadata(), snapshotOwner));
  }

  /** See {@link dev.convoy.cluster.Transaction#acquireTentativeSnapshot}. */
  MetadataReader.PinnedMetadata startTentativeStatement() {
    MetadataReader reader = gateway.getMetadataReader();
    // The first statement would miss the previous commit of its own session, and wait for its
    // locks.
    // A logged lock announces a schema change, after which a name may denote another table.
    MetadataReader.PinnedMetadata pinned =
        isolationLevel != IsolationLevel.READ_COMMITTED
                || metadata == null
                || gateway.getLockClient().getTable().hasLoggedRequests()
            ? null
            : reader.tryPinLatest(snapshotOwner).orElse(null);
    if (pinned == null) {
      return startStatement();
    }
    hadUsedSnapshot = hasUsedSnapshot;
    hasUsedSnapshot = true;
    hasReadLatestMetadata = true;
    confirmation = new Confirmation(pinned.metadata(), reader.read());
    return startStatementAt(pinned);
  }

  boolean isSnapshotTentative() {
    return confirmation != null;
  }

  /**
   * Returns metadata with all commits that were acknowledged before the current statement began.
   */
  CompletableFuture<MetadataSnapshot> getConfirmedMetadata() {
    Confirmation pending = confirmation;
    return pending == null ? CompletableFuture.completedFuture(getMetadata()) : pending.read();
  }

  /**
   * See {@link dev.convoy.cluster.Transaction#confirmSnapshot}. A failure repeats until a rollback.
   */
  void confirmSnapshot() {
    Confirmation pending = confirmation;
    if (pending == null) {
      return;
    }
    MetadataSnapshot latest = Futures.await(pending.read());
    if (!latest.catalog().schema().equals(pending.tentative().catalog().schema())
        || !latest.shardMap().equals(pending.tentative().shardMap())) {
      throw SqlException.createConflict(
          ConflictReason.OUTDATED_SCHEMA,
          "could not serialize access due to a concurrent schema change",
          null);
    }
    confirmation = null;
    if (latest.version() >= getMetadata().version()) {
      metadata = latest;
    }
    if (snapshot != null) {
      snapshot.confirmAt(getMetadata());
    }
  }

  /** Call when the current statement is rolled back. */
  void discardConfirmation() {
    confirmation = null;
  }

  /** As {@link #startStatement} under READ COMMITTED, whatever the isolation level. */
  MetadataReader.PinnedMetadata startStatementAtLatestVersion() {
    return startStatementAt(gateway.getMetadataReader().readPinned(snapshotOwner));
  }

  private MetadataReader.PinnedMetadata startStatementAt(MetadataReader.PinnedMetadata pinned) {
    advanceStatementNumber();
    upsertReads = UpsertReads.IN_SNAPSHOT;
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

  /**
   * Pins the snapshot of the current statement. If that has ended, takes the last one that this
   * node knows, and reads the metadata only if the horizon may have passed that.
   */
  MetadataReader.Pin pinMetadata() {
    MetadataReader reader = gateway.getMetadataReader();
    MetadataReader.PinnedMetadata pinned =
        findOpenSnapshot() != null
            ? reader.pin(getMetadata(), snapshotOwner)
            : reader.tryPinLatest(snapshotOwner).orElseGet(() -> reader.readPinned(snapshotOwner));
    metadata = pinned.metadata();
    return pinned.pin();
  }

  void setSnapshot(GatewaySnapshot current) {
    snapshot = current;
  }

  /**
   * Moves a running statement to the metadata with which deferred upserts were written. Throws
   * 40001 if that has another schema, or if the statement has read rows before. Its next attempt
   * has nothing to flush.
   */
  void advanceOpenSnapshot() {
    GatewaySnapshot open = findOpenSnapshot();
    if (open == null) {
      return;
    }
    if (upsertReads == UpsertReads.AFTER_STATEMENT_READS) {
      // A reordered attempt may itself have deferred the upserts.
      throw lockWaits.isReordering()
          ? SqlException.createConcurrentUpdate(null)
          : SqlException.createChangedLockedRow();
    }
    if (open.getVersion() != getMetadata().version()) {
      open.advanceTo(getMetadata());
    }
  }

  private @Nullable GatewaySnapshot findOpenSnapshot() {
    return snapshot != null && snapshot.isOpen() ? snapshot : null;
  }

  void recordUpsertReads() {
    GatewaySnapshot open = findOpenSnapshot();
    upsertReads =
        open != null && open.hasBeenRead()
            ? UpsertReads.AFTER_STATEMENT_READS
            : UpsertReads.AFTER_SNAPSHOT;
  }

  /**
   * Call before a read without locks. The snapshot must have the commits that deferred upserts have
   * seen, or it would show their rows beside versions that others have deleted in between.
   */
  void includeUpsertReads() {
    if (upsertReads == UpsertReads.AFTER_SNAPSHOT && findOpenSnapshot() != null) {
      if (lockWaits.isReordering()) {
        throw SqlException.createConcurrentUpdate(null);
      }
      metadata = Futures.await(gateway.readMetadata());
      upsertReads = UpsertReads.IN_SNAPSHOT;
    }
    advanceOpenSnapshot();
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
