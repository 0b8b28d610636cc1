package dev.convoy.server.session;

import com.google.common.primitives.Ints;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.access.Role;
import dev.convoy.optimizer.binder.Binder;
import dev.convoy.optimizer.binder.DefinitionRules;
import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.server.activity.Phase;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.server.security.AccessCatalog;
import dev.convoy.server.security.Authorizer;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import dev.convoy.server.statement.ClientChannel;
import dev.convoy.server.statement.NodeServices;
import dev.convoy.server.statement.StatementContext;
import dev.convoy.server.system.SystemCatalog;
import dev.convoy.server.system.SystemFunctions;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.time.EvaluationContext;
import java.time.Instant;
import java.util.function.Function;

/** Takes the snapshots of a session's statements. */
record StatementContexts(
    NodeServices node,
    SessionActivity activity,
    ClientChannel client,
    TransactionState transactions) {
  /** Takes the statement's snapshot, which the caller closes. */
  StatementContext openContext(StatementTrace trace) {
    return openContext(trace, Transaction::acquireSnapshot);
  }

  /** See {@link Transaction#acquireTentativeSnapshot}. */
  StatementContext openTentativeContext(StatementTrace trace) {
    // The role of a session is checked before anything could confirm the snapshot.
    return transactions.getSettings().findRoleName().isEmpty()
        ? openContext(trace, Transaction::acquireTentativeSnapshot)
        : openContext(trace);
  }

  private StatementContext openContext(
      StatementTrace trace, Function<Transaction, Snapshot> snapshotSource) {
    int snapshotId = getRetainedSnapshotId();
    if (snapshotId != 0) {
      // Starts the statement in the transaction, from which the authorizer reads the newest roles.
      transactions.getTransaction().acquireSnapshot().close();
    }
    Snapshot snapshot =
        snapshotId == 0
            ? trace.measurePhase(
                Phase.SNAPSHOT, () -> snapshotSource.apply(transactions.getTransaction()))
            : node.cluster()
                .getRetainedSnapshots()
                .acquireSnapshot(snapshotId, activity.getProcessId());
    trace.setSnapshotVersion(snapshot.getVersion());
    try {
      Authorizer authorizer =
          Authorizer.create(
              transactions.getTransaction(),
              snapshot,
              activity.getLoginRole(),
              transactions.getSettings());
      if (snapshotId != 0 && !authorizer.isSuperuser()) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "permission denied: only a superuser may read a retained snapshot");
      }
      return createContext(snapshot, authorizer, trace);
    } catch (RuntimeException failure) {
      snapshot.close();
      throw failure;
    }
  }

  <T> T withBinder(EvaluationContext evaluation, Function<Binder, T> action) {
    try (Snapshot snapshot = acquireCatalogSnapshot()) {
      Authorizer authorizer =
          Authorizer.createForSnapshot(
              snapshot, activity.getLoginRole(), transactions.getSettings());
      SearchPath searchPath =
          authorizer.resolveSearchPath(transactions.getSettings().getValue(Setting.SEARCH_PATH));
      return action.apply(
          new Binder(
              new SystemCatalog(snapshot.getCatalog(), activity.getTemporarySchema()),
              searchPath,
              evaluation,
              new SystemFunctions(activity, transactions.getSettings(), snapshot, () -> searchPath),
              authorizer::checkUsage,
              DefinitionRules.DEFAULT));
    }
  }

  /** Returns whether a session searches the same schemas under both settings. */
  boolean haveEqualSearchPaths(Settings first, Settings second) {
    try (Snapshot snapshot = acquireCatalogSnapshot()) {
      return resolveSearchPath(snapshot, first).equals(resolveSearchPath(snapshot, second));
    }
  }

  private SearchPath resolveSearchPath(Snapshot snapshot, Settings settings) {
    return Authorizer.createForSnapshot(snapshot, activity.getLoginRole(), settings)
        .resolveSearchPath(settings.getValue(Setting.SEARCH_PATH));
  }

  /** Takes the snapshot in which a statement is described, which the caller closes. */
  Snapshot acquireCatalogSnapshot() {
    int snapshotId = getRetainedSnapshotId();
    return snapshotId == 0
        ? transactions.acquireCatalogSnapshot()
        : node.cluster()
            .getRetainedSnapshots()
            .acquireSnapshot(snapshotId, activity.getProcessId());
  }

  StatementContext createContext(Snapshot snapshot, Authorizer authorizer, StatementTrace trace) {
    transactions.applyLockTimeout();
    StatementContext context =
        new StatementContext(
            node,
            transactions.getTransaction(),
            snapshot,
            authorizer,
            activity,
            trace,
            transactions.getSettings(),
            createEvaluationContext(trace.getStartTime()),
            client,
            transactions.getTemporaryTables(),
            transactions.getSequences());
    context.activate();
    trace.setRoleName(authorizer.getRoleName());
    return context;
  }

  EvaluationContext createEvaluationContext(Instant statementStart) {
    return new EvaluationContext(
        transactions.getSettings().getValue(Setting.TIME_ZONE),
        transactions.getStartMicroseconds(),
        SessionActivity.toMicroseconds(statementStart));
  }

  /** Returns the role whose privileges the session has, for a statement without a snapshot. */
  Role readCurrentRole() {
    return AccessCatalog.readLatest(node.cluster())
        .getCurrentRole(activity.getLoginRole(), transactions.getSettings());
  }

  void checkNotReadOnly() {
    transactions.getSettings().checkNotReadOnly();
  }

  /** Returns 0 unless the session reads a retained snapshot. */
  private int getRetainedSnapshotId() {
    return Ints.saturatedCast(transactions.getSettings().getCount(Setting.SNAPSHOT_ID));
  }
}
