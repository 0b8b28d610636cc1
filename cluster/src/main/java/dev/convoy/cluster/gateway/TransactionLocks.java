package dev.convoy.cluster.gateway;

import dev.convoy.cluster.TableLocks;
import dev.convoy.cluster.lock.LockMode;
import dev.convoy.cluster.lock.LockRequest;
import dev.convoy.cluster.lock.LockStatus;
import dev.convoy.cluster.lock.RelationLock;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaVersions;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.Outcome;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The table locks that one transaction holds. */
final class TransactionLocks implements TableLocks {
  /** How long a client waits for the release of logged requests, which then goes on without it. */
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(1);

  private final Gateway gateway;
  private final TransactionContext context;

  /**
   * In the order of acquisition. Guarded by this, since the thread of a query may lock a sequence.
   */
  private final SequencedMap<RelationLock, LockRequest> heldLocks = new LinkedHashMap<>();

  /**
   * The {@link NodeLockTable#getChangeIndex change index} before the first of {@link #heldLocks}
   * was requested.
   */
  private long initialChangeIndex;

  private boolean isClosed;

  TransactionLocks(Gateway gateway, TransactionContext context) {
    this.gateway = gateway;
    this.context = context;
  }

  @Override
  public Outcome acquireLock(RelationLock lock, boolean isNoWait, Runnable cancellationCheck) {
    return acquireLock(
        lock, isNoWait, cancellationCheck, relation -> checkSnapshot(relation, lock.mode()));
  }

  /** The lock is released if {@code grantHandler} throws. */
  private Outcome acquireLock(
      RelationLock lock,
      boolean isNoWait,
      Runnable cancellationCheck,
      Function<RelationDescriptor, Outcome> grantHandler) {
    RelationDescriptor relation =
        holdsLock(lock)
            ? null
            : context.getCommittedSchema().findRelation(lock.relationId()).orElse(null);
    if (relation == null) {
      return Outcome.NOT_NEEDED;
    }
    LockClient client = gateway.getLockClient();
    long changeIndex = client.getTable().getChangeIndex();
    List<LockMode> heldModes =
        Arrays.stream(LockMode.values())
            .filter(mode -> holdsLock(new RelationLock(lock.relationId(), mode)))
            .toList();
    LockAcquisition acquisition =
        new LockAcquisition(
            gateway,
            context.getLockWaits(),
            client.createRequest(context.getParticipants().getTransaction(), lock, heldModes),
            relation.name(),
            isNoWait,
            cancellationCheck);
    try {
      acquisition.acquireLock();
      Outcome outcome = grantHandler.apply(relation);
      synchronized (this) {
        if (isClosed) {
          throw new SqlException(SqlState.NO_ACTIVE_SQL_TRANSACTION, "the transaction has ended");
        }
        if (heldLocks.isEmpty()) {
          initialChangeIndex = changeIndex;
        }
        heldLocks.put(lock, acquisition.getRequest());
      }
      return outcome;
    } catch (RuntimeException | Error failure) {
      releaseRequests(List.of(acquisition.getRequest()));
      throw failure;
    }
  }

  private synchronized boolean holdsLock(RelationLock lock) {
    return heldLocks.containsKey(lock);
  }

  private synchronized List<LockRequest> listRequests() {
    return List.copyOf(heldLocks.values());
  }

  private Outcome checkSnapshot(RelationDescriptor relation, LockMode mode) {
    boolean isSnapshotOld =
        !mode.isLocal()
            || context.getMetadata().index() < gateway.getLockClient().getTable().getChangeIndex();
    boolean needsSnapshot = isSnapshotOld && context.discardUnusedSnapshot();
    // Under a local lock, each statement checks whether it depends on what has changed.
    if (context.isRepeatableRead()
        && !mode.isLocal()
        && !gateway
            .readSchema()
            .findRelation(relation.relationId())
            .equals(Optional.of(relation))) {
      throw SchemaVersions.createConflict(relation.name());
    }
    return needsSnapshot ? Outcome.ACQUIRED_AFTER_SNAPSHOT : Outcome.ACQUIRED;
  }

  @Override
  public RelationDescriptor.Sequence lockSequence(
      RelationDescriptor.Sequence sequence, Runnable cancellationCheck) {
    // No rollback undoes the use of a sequence.
    context.confirmSnapshot();
    long relationId = sequence.relationId();
    if (!context.getCommittedSchema().findRelation(relationId).equals(Optional.of(sequence))) {
      // This transaction has created or changed it.
      return sequence;
    }
    var _ =
        acquireLock(
            new RelationLock(relationId, LockMode.ROW_EXCLUSIVE),
            false,
            cancellationCheck,
            _ -> Outcome.ACQUIRED);
    return (RelationDescriptor.Sequence)
        gateway
            .getLatestSchema()
            .findRelation(relationId)
            .orElseThrow(() -> CatalogContents.createConcurrentChangeFailure(sequence.name()));
  }

  @Override
  public Optional<SchemaVersions> findSchemaVersions() {
    return context.isRepeatableRead()
        ? Optional.of(new SchemaVersions(context.getCommittedSchema(), context.readLatestSchema()))
            .filter(versions -> !versions.snapshot().equals(versions.latest()))
        : Optional.empty();
  }

  @Override
  public SchemaVersions readSchemaVersions() {
    return new SchemaVersions(context.getCommittedSchema(), gateway.readSchema());
  }

  @Override
  public void requireLatestRows(TableDescriptor table) {
    if (gateway
            .getMetadataReader()
            .getLatestMetadata()
            .tableVersions()
            .getOrDefault(table.tableId(), 0L)
        > context.getMetadata().version()) {
      throw SqlException.createConflict(
          ConflictReason.STALE_READ,
          CatalogContents.createConcurrentWriteFailure(table.name()).getMessage(),
          null);
    }
  }

  @Override
  public void releaseLock(RelationLock lock) {
    releaseRequests(
        listRequests().stream().filter(request -> request.lock().equals(lock)).toList());
  }

  @Override
  public synchronized Optional<LockStatus> getStatus() {
    return context
        .findParticipants()
        .map(
            participants ->
                context
                    .getLockWaits()
                    .createStatus(participants.getTransaction(), List.copyOf(heldLocks.keySet())));
  }

  /** Returns the ids of the relations that are locked in ACCESS EXCLUSIVE mode. */
  synchronized List<Long> listExclusiveRelationIds() {
    return heldLocks.keySet().stream()
        .filter(lock -> lock.mode() == LockMode.ACCESS_EXCLUSIVE)
        .map(RelationLock::relationId)
        .toList();
  }

  synchronized int getLockCount() {
    return heldLocks.size();
  }

  /** Releases all but the first {@code lockCount} locks. */
  void retainLocks(int lockCount) {
    releaseRequests(listRequests().stream().skip(lockCount).toList());
  }

  /**
   * Throws 40001 if the end of the epoch has released the locks. A commit with changes checks that
   * too.
   */
  void requireLoggedLocks() {
    LockRequest logged =
        listRequests().stream()
            .filter(request -> !request.lock().mode().isLocal())
            .findFirst()
            .orElse(null);
    if (logged != null) {
      Futures.await(gateway.readMetadata());
      if (!gateway.getLockClient().getTable().isQueued(logged)) {
        throw gateway.getLease().handleEndedEpoch(logged.transaction().epoch());
      }
    } else if (mayHaveMissedRequest()) {
      requireHeldLocks();
    }
  }

  /**
   * Only a logged request conflicts with a local lock. A node that knows of none since its first
   * lock has read nothing that the holder of one has committed.
   */
  private synchronized boolean mayHaveMissedRequest() {
    return !heldLocks.isEmpty()
        && gateway.getLockClient().getTable().getChangeIndex() != initialChangeIndex;
  }

  @Override
  public void requireHeldLocks() {
    if (getLockCount() == 0) {
      return;
    }
    long epoch = context.getParticipants().getTransaction().epoch();
    if (Futures.await(gateway.getLockClient().hasEpochEnded(epoch))) {
      throw gateway.getLease().handleEndedEpoch(epoch);
    }
  }

  /** Releases all locks. After a commit with an unknown outcome, they stay until it is settled. */
  void close() {
    synchronized (this) {
      isClosed = true;
      if (heldLocks.isEmpty()) {
        return;
      }
    }
    CompletableFuture<Void> finish =
        gateway.getLease().getFinishFuture(heldLocks.firstEntry().getValue().transaction());
    if (finish.isDone()) {
      retainLocks(0);
    } else {
      var _ = finish.thenRunAsync(() -> retainLocks(0), Thread::startVirtualThread);
    }
  }

  private void releaseRequests(List<LockRequest> requests) {
    synchronized (this) {
      requests.forEach(request -> heldLocks.remove(request.lock()));
    }
    var _ =
        Futures.awaitCompletion(gateway.getLockClient().releaseRequests(requests), RELEASE_TIMEOUT);
  }
}
