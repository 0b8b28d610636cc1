package dev.convoy.server.session;

import com.google.common.collect.Sets;
import dev.convoy.cluster.TableLocks;
import dev.convoy.cluster.lock.RelationLock;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.StatementEffects;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.expression.Constant;
import dev.convoy.server.statement.OutdatedWriteChecker;
import dev.convoy.server.statement.RequiredLocks;
import dev.convoy.server.statement.StatementContext;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A statement that holds its table locks, and is bound in a snapshot with the commits of their
 * earlier holders.
 *
 * @param readNames the relations that it reads, apart from the target of a write
 */
record LockedStatement(
    BoundStatement bound, StatementContext context, Set<CatalogContents.Name> readNames)
    implements AutoCloseable {
  /**
   * Binds and locks until the locks do not outdate the snapshot. Each snapshot that {@code
   * contextOpener} takes is closed here or by the result, and so is that of {@code firstContext}.
   */
  static LockedStatement bindAndLock(
      Statement.Bindable statement,
      List<Constant> parameters,
      StatementContext firstContext,
      Supplier<StatementContext> contextOpener) {
    return bindAndLock(
        statement,
        parameters,
        (context, readNames) -> context.bindStatement(statement, parameters, readNames),
        firstContext,
        contextOpener);
  }

  /** {@code binder} does the work of {@link StatementContext#bindStatement}. */
  static LockedStatement bindAndLock(
      Statement.Bindable statement,
      List<Constant> parameters,
      BiFunction<StatementContext, Set<CatalogContents.Name>, BoundStatement> binder,
      StatementContext firstContext,
      Supplier<StatementContext> contextOpener) {
    Set<RelationLock> acquiredLocks = new HashSet<>();
    for (StatementContext context = firstContext; ; context = contextOpener.get()) {
      LockedStatement locked = null;
      try {
        locked = tryBind(statement, parameters, binder, context, acquiredLocks);
        if (locked != null) {
          return locked;
        }
      } finally {
        if (locked == null) {
          context.snapshot().close();
        }
      }
    }
  }

  /**
   * Returns null if the statement needs a new snapshot. Adds its new locks to {@code
   * acquiredLocks}.
   */
  private static @Nullable LockedStatement tryBind(
      Statement.Bindable statement,
      List<Constant> parameters,
      BiFunction<StatementContext, Set<CatalogContents.Name>, BoundStatement> binder,
      StatementContext context,
      Set<RelationLock> acquiredLocks) {
    RequiredLocks required = new RequiredLocks(context, statement);
    Set<CatalogContents.Name> readNames = new LinkedHashSet<>();
    BoundStatement bound;
    try {
      bound = binder.apply(context, readNames);
    } catch (SqlException failure) {
      if (failure.getState() == SqlState.INSUFFICIENT_PRIVILEGE
          || acquireLocks(required, required.listLocks(null, readNames), acquiredLocks)) {
        throw failure;
      }
      return null;
    }
    List<RelationLock> locks = required.listLocks(bound, readNames);
    // A name may denote another relation than before a wait.
    for (RelationLock obsolete :
        Sets.difference(acquiredLocks, Set.copyOf(locks)).immutableCopy()) {
      context.transaction().getLocks().releaseLock(obsolete);
      acquiredLocks.remove(obsolete);
    }
    if (!acquireLocks(required, locks, acquiredLocks)) {
      return null;
    }
    new OutdatedWriteChecker(context, statement, parameters).checkChanges(bound);
    return new LockedStatement(bound, context, readNames);
  }

  /** Returns whether the snapshot is still valid. */
  private static boolean acquireLocks(
      RequiredLocks required, List<RelationLock> locks, Set<RelationLock> acquiredLocks) {
    StatementContext context = required.context();
    boolean isNoWait = required.statement() instanceof Statement.LockTable lock && lock.isNoWait();
    boolean isSnapshotValid = true;
    for (RelationLock lock : locks) {
      long previousWaitNanos = context.transaction().getLockWaitNanos();
      TableLocks.Outcome outcome = context.acquireLock(lock, isNoWait);
      if (outcome != TableLocks.Outcome.NOT_NEEDED) {
        acquiredLocks.add(lock);
      }
      isSnapshotValid &= outcome != TableLocks.Outcome.ACQUIRED_AFTER_SNAPSHOT;
      long waitNanos = context.transaction().getLockWaitNanos() - previousWaitNanos;
      context.trace().addTableWaitNanos(waitNanos);
      if (!isSnapshotValid && waitNanos > 0) {
        // The other names are resolved again first.
        break;
      }
    }
    return isSnapshotValid;
  }

  /** Call once the attempt has succeeded: a repeated one reads a later snapshot. */
  void recordReads() {
    StatementEffects effects = StatementEffects.of(context.getCatalog(), bound);
    if (effects.storesRows() || bound instanceof BoundStatement.CreateTable) {
      readNames.forEach(name -> context.recordRead(name, effects.storesRows()));
    }
    if (bound instanceof BoundStatement.Write write
        && write.deletesRows()
        && (write.kind() != BoundStatement.WriteKind.DELETE || !write.returningNames().isEmpty())) {
      context.recordRead(CatalogContents.Name.of(write.table()), true);
    }
  }

  @Override
  public void close() {
    context.snapshot().close();
  }
}
