package dev.convoy.server.session;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import dev.convoy.server.statement.GrantScopes;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A session's transaction, its savepoints, and the settings, which are transactional too. */
final class TransactionState {
  private record Savepoint(
      String name,
      int savepointId,
      Settings settings,
      Settings sessionSettings,
      Set<Portal> portals,
      Set<String> namesDroppedAtCommit) {}

  private final Cluster cluster;
  private final SessionObjects objects;
  private final TemporaryTables temporaryTables;
  private final List<Savepoint> savepoints = new ArrayList<>();
  private final List<Runnable> commitActions = new ArrayList<>();
  private TransactionStatus status = TransactionStatus.IDLE;
  private boolean isOpen;
  private boolean hasWrites;
  private long startMicroseconds;
  private @Nullable Transaction transaction;
  private GrantScopes grantScopes = new GrantScopes();
  private Settings committedSettings;
  // The settings that a commit keeps, and those in effect, which include SET LOCAL.
  private Settings sessionSettings;
  private Settings settings;

  /** The portals of {@code objects} are closed with their transaction. */
  TransactionState(
      Cluster cluster,
      Settings initialSettings,
      SessionObjects objects,
      TemporaryTables temporaryTables) {
    this.temporaryTables = temporaryTables;
    this.cluster = cluster;
    this.objects = objects;
    committedSettings = initialSettings;
    sessionSettings = initialSettings;
    settings = initialSettings;
  }

  TransactionStatus getStatus() {
    return status;
  }

  TemporaryTables getTemporaryTables() {
    return temporaryTables;
  }

  void dropTemporaryTables() {
    if (temporaryTables.hasCreatedTable()) {
      temporaryTables.dropTables(getTransaction(), _ -> true);
    }
  }

  GrantScopes getGrantScopes() {
    return grantScopes;
  }

  Settings getSettings() {
    return settings;
  }

  boolean isOpen() {
    return isOpen;
  }

  long getStartMicroseconds() {
    return startMicroseconds;
  }

  boolean hasWrites() {
    return hasWrites;
  }

  void markWrites() {
    hasWrites = true;
  }

  boolean isRepeatableRead() {
    return settings.getValue(Setting.TRANSACTION_ISOLATION).equals("repeatable read");
  }

  /** Returns whether the transaction holds locks or retains old row versions. */
  boolean holdsResources() {
    return transaction != null && (hasWrites || isRepeatableRead());
  }

  /** Returns whether the transaction is implicit and has neither read nor written. */
  boolean isImplicitAndUnused() {
    return status == TransactionStatus.IDLE && transaction == null;
  }

  /** Opens an implicit transaction unless a transaction is open. */
  void startStatement(long nowMicroseconds) {
    if (!isOpen) {
      isOpen = true;
      startMicroseconds = nowMicroseconds;
      settings =
          settings
              .withValue(
                  Setting.TRANSACTION_ISOLATION,
                  settings.getValue(Setting.DEFAULT_TRANSACTION_ISOLATION))
              .withValue(
                  Setting.TRANSACTION_READ_ONLY,
                  settings.getValue(Setting.DEFAULT_TRANSACTION_READ_ONLY));
    }
  }

  Transaction getTransaction() {
    if (transaction == null) {
      transaction =
          cluster.beginTransaction(
              isRepeatableRead() ? IsolationLevel.REPEATABLE_READ : IsolationLevel.READ_COMMITTED);
      if (settings.isEnabled(Setting.ALLOW_LARGE_CATALOG)) {
        transaction.raiseCatalogLimit();
      }
    }
    return transaction;
  }

  /** Returns a snapshot for describing a statement, without starting to use the transaction. */
  Snapshot acquireCatalogSnapshot() {
    return transaction == null ? cluster.acquireSnapshot() : transaction.acquireSnapshot();
  }

  void changeSetting(Setting setting, String value, boolean isLocal) {
    Settings changed = settings.withValue(setting, value);
    if (setting == Setting.TRANSACTION_ISOLATION
        && transaction != null
        && !changed.getValue(setting).equals(settings.getValue(setting))) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "SET TRANSACTION ISOLATION LEVEL must be called before any query");
    }
    if (setting == Setting.TRANSACTION_READ_ONLY
        && transaction != null
        && settings.isEnabled(setting)
        && !changed.isEnabled(setting)) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "transaction read-write mode must be set before any query or savepoint");
    }
    settings = changed;
    if (!isLocal) {
      sessionSettings = sessionSettings.withValue(setting, value);
    }
  }

  void resetSettings(Settings defaults) {
    sessionSettings = defaults;
    settings =
        defaults
            .withValue(
                Setting.TRANSACTION_ISOLATION, settings.getValue(Setting.TRANSACTION_ISOLATION))
            .withValue(
                Setting.TRANSACTION_READ_ONLY, settings.getValue(Setting.TRANSACTION_READ_ONLY));
  }

  void beginBlock() {
    status = TransactionStatus.IN_BLOCK;
  }

  void addCommitAction(Runnable action) {
    commitActions.add(action);
  }

  /** Commits and ends the transaction. If that fails, the caller rolls back. */
  OptionalLong commit() {
    objects.closeAllPortals();
    status = TransactionStatus.IDLE;
    OptionalLong version = commitWrites();
    committedSettings = sessionSettings;
    List<Runnable> actions = List.copyOf(commitActions);
    endTransaction();
    actions.forEach(Runnable::run);
    return version;
  }

  /** Commits the writes, and leaves the portals and the settings to {@link #commit}. */
  OptionalLong commitWrites() {
    try {
      if (transaction == null) {
        return OptionalLong.empty();
      }
      temporaryTables.prepareCommit(transaction);
      return transaction.commit();
    } finally {
      discardWrites();
    }
  }

  /** Aborts the writes and the snapshot. The next statement starts afresh. */
  void discardWrites() {
    if (transaction != null) {
      transaction.close();
    }
    transaction = null;
    hasWrites = false;
    grantScopes = new GrantScopes();
    temporaryTables.setNamesDroppedAtCommit(Set.of());
  }

  void rollBack() {
    objects.closeAllPortals();
    endTransaction();
  }

  /** Handles an error: an implicit transaction ends, and a block waits for ROLLBACK. */
  void fail() {
    if (status == TransactionStatus.IDLE) {
      rollBack();
      return;
    }
    status = TransactionStatus.FAILED;
    if (savepoints.isEmpty()) {
      objects.closeAllPortals();
      discardWrites();
    }
  }

  void checkNotFailed() {
    if (status == TransactionStatus.FAILED) {
      throw new SqlException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  void checkInBlock(String command) {
    if (status == TransactionStatus.IDLE) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
    }
  }

  void createSavepoint(String name) {
    checkInBlock("SAVEPOINT");
    savepoints.add(
        new Savepoint(
            name,
            getTransaction().createSavepoint(),
            settings,
            sessionSettings,
            objects.getOpenPortals(),
            temporaryTables.getNamesDroppedAtCommit()));
  }

  void releaseSavepoint(String name) {
    checkInBlock("RELEASE SAVEPOINT");
    savepoints.subList(findSavepoint(name), savepoints.size()).clear();
  }

  void rollBackToSavepoint(String name) {
    checkInBlock("ROLLBACK TO SAVEPOINT");
    savepoints.subList(findSavepoint(name) + 1, savepoints.size()).clear();
    Savepoint savepoint = savepoints.getLast();
    objects.closePortalsExcept(savepoint.portals());
    getTransaction().rollbackToSavepoint(savepoint.savepointId());
    temporaryTables.setNamesDroppedAtCommit(savepoint.namesDroppedAtCommit());
    settings = savepoint.settings();
    sessionSettings = savepoint.sessionSettings();
    status = TransactionStatus.IN_BLOCK;
  }

  private int findSavepoint(String name) {
    for (int index = savepoints.size() - 1; index >= 0; index--) {
      if (savepoints.get(index).name().equals(name)) {
        return index;
      }
    }
    throw new SqlException(SqlState.INVALID_SAVEPOINT, "savepoint \"" + name + "\" does not exist");
  }

  private void endTransaction() {
    discardWrites();
    savepoints.clear();
    commitActions.clear();
    sessionSettings = committedSettings;
    settings = committedSettings;
    status = TransactionStatus.IDLE;
    isOpen = false;
  }
}
