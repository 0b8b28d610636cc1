package dev.convoy.cluster.gateway;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.convoy.types.ConflictReason;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * The failure of a write that its statement raises only once its other prepares have ended. One of
 * those may wait for a transaction whose commit gives the statement other rows. Thread-safe.
 */
final class PostponedFailure {
  /** The failures that the current statement postpones. */
  private enum Scope {
    NONE,
    DUPLICATES,

    /** Each row check must wait for the open deleters of its rows, whatever other shards reply. */
    DUPLICATES_AND_CONFLICTS
  }

  @GuardedBy("this")
  private Scope scope = Scope.NONE;

  @GuardedBy("this")
  private Runnable duplicateHandler = () -> {};

  @GuardedBy("this")
  private @Nullable SqlException failure;

  /** {@code handler} may queue further prepares, for which a duplicate then waits too. */
  synchronized void postponeDuplicates(Runnable handler) {
    scope = scope == Scope.NONE ? Scope.DUPLICATES : scope;
    duplicateHandler = handler;
  }

  synchronized void postponeConflicts() {
    scope = Scope.DUPLICATES_AND_CONFLICTS;
  }

  synchronized boolean postponesConflicts() {
    return scope == Scope.DUPLICATES_AND_CONFLICTS;
  }

  /**
   * Returns false if {@code cause} must stop the statement at once. A conflict replaces a
   * duplicate.
   */
  synchronized boolean tryPostpone(SqlException cause) {
    if (scope != Scope.NONE && cause.getState() == SqlState.UNIQUE_VIOLATION) {
      failure = failure == null ? cause : failure;
      return true;
    }
    if (postponesConflicts() && cause.getConflictReason() == ConflictReason.CONCURRENT_UPDATE) {
      failure = cause;
      return true;
    }
    return false;
  }

  /** Throws the failure, if there is one, after {@code awaitPrepares} has returned. */
  void throwAfter(Runnable awaitPrepares) {
    if (getFailure() == null) {
      return;
    }
    awaitPrepares.run();
    SqlException cause = requireNonNull(getFailure());
    if (cause.getState() == SqlState.UNIQUE_VIOLATION) {
      getDuplicateHandler().run();
      awaitPrepares.run();
    }
    throw cause;
  }

  private synchronized @Nullable SqlException getFailure() {
    return failure;
  }

  private synchronized Runnable getDuplicateHandler() {
    return duplicateHandler;
  }

  /** Call when the statement has ended or was rolled back. */
  synchronized void reset() {
    scope = Scope.NONE;
    duplicateHandler = () -> {};
    failure = null;
  }
}
