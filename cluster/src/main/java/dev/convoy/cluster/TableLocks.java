package dev.convoy.cluster;

import dev.convoy.cluster.lock.LockStatus;
import dev.convoy.cluster.lock.RelationLock;
import dev.convoy.cluster.schema.SchemaVersions;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import java.util.Optional;

/** The locks of one transaction on tables and views. They last until it ends. */
public interface TableLocks {
  /** The result of {@link #acquireLock}. */
  enum Outcome {
    /** The transaction already has the lock, or has created the relation. */
    NOT_NEEDED,
    ACQUIRED,
    /** The snapshot may lack a commit of an earlier holder, so the statement needs a new one. */
    ACQUIRED_AFTER_SNAPSHOT
  }

  /**
   * Locks a relation of the current statement's snapshot. Throws 55P03 after the lock timeout or,
   * with {@code isNoWait}, in place of a wait for another transaction. Throws 40001 to break a
   * deadlock, or if the relation has been redefined since a snapshot that cannot be replaced.
   *
   * @param cancellationCheck ends the wait by throwing
   */
  Outcome acquireLock(RelationLock lock, boolean isNoWait, Runnable cancellationCheck);

  /**
   * Locks {@code sequence} against schema changes, and returns its current definition: the
   * transaction's own, or else the latest, whatever the snapshot has. Fails as {@link
   * #acquireLock}. May be called from any thread.
   */
  RelationDescriptor.Sequence lockSequence(
      RelationDescriptor.Sequence sequence, Runnable cancellationCheck);

  /**
   * Returns nothing unless a schema change has committed since the snapshot of REPEATABLE READ. The
   * first call for a later statement of such a transaction makes a round trip.
   */
  Optional<SchemaVersions> findSchemaVersions();

  /** Returns the schema of the current statement, and the latest one, at every isolation level. */
  SchemaVersions readSchemaVersions();

  /**
   * Throws 40001 if the snapshot lacks a commit to {@code table}, on which this transaction holds a
   * lock that excludes writers.
   */
  void requireLatestRows(TableDescriptor table);

  /**
   * Throws 40001 if the end of this node's epoch has released the locks. Makes a round trip if
   * there are any.
   */
  void requireHeldLocks();

  /** Releases a lock that the current statement has acquired and has not used. */
  void releaseLock(RelationLock lock);

  /** Returns nothing before the first lock or write. May be called from any thread. */
  Optional<LockStatus> getStatus();
}
