package dev.convoy.server.session;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.security.AccessCatalog;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import dev.convoy.server.statement.GrantScopes;
import dev.convoy.server.statement.SessionSequences;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A session's transaction, its savepoints, and the settings, which are transactional too. */
final class TransactionState {
  private record Savepoint(
      String name,
      Transaction.Savepoint writes,
      Settings settings,
      Settings sessionSettings,
      long lastPortalNumber,
      TemporaryTables.State temporaryState,
      int sequenceAlterationCount,
      long byteCount) {}

  private static final int ENTRY_BYTES = 96;

  private static final long FAILURE_ROLLBACK_TIMEOUT_MILLIS = 1000;

  private final Cluster cluster;
  private final SessionActivity activity;
  private final SessionObjects objects;
  private final SessionMemory memory;
  private final TemporaryTables temporaryTables;
  private final SessionSequences sequences = new SessionSequences();
  private final List<Savepoint> savepoints = new ArrayList<>();
  private final List<Runnable> commitActions = new ArrayList<>();
  private TransactionStatus status = TransactionStatus.IDLE;
  private long commitActionBytes;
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
      SessionActivity activity,
      Settings initialSettings,
      SessionObjects objects,
      SessionMemory memory,
      TemporaryTables temporaryTables) {
    this.memory = memory;
    activity.setSequenceFunctions(sequences);
    this.temporaryTables = temporaryTables;
    this.cluster = cluster;
    this.activity = activity;
    this.objects = objects;
    committedSettings = initialSettings;
    sessionSettings = initialSettings;
    settings = initialSettings;
  }

  TransactionStatus getStatus() {
    return status;
  }

  SessionSequences getSequences() {
    return sequences;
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
    return getIsolationLevel(settings) == IsolationLevel.REPEATABLE_READ;
  }

  private static IsolationLevel getIsolationLevel(Settings settings) {
    return settings.getValue(Setting.TRANSACTION_ISOLATION).equals("repeatable read")
        ? IsolationLevel.REPEATABLE_READ
        : IsolationLevel.READ_COMMITTED;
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
      transaction = cluster.beginTransaction(getIsolationLevel(settings));
      transaction.setProcessId(activity.getProcessId());
      activity.setLocks(transaction.getLocks());
      if (settings.isEnabled(Setting.ALLOW_LARGE_CATALOG)) {
        transaction.raiseCatalogLimit();
      }
    }
    return transaction;
  }

  void applyLockTimeout() {
    getTransaction()
        .setLockTimeout(Duration.ofMillis(settings.getMilliseconds(Setting.LOCK_TIMEOUT)));
  }

  /** See {@link Transaction#flushDeferredUpserts}. A cancellation ends the wait. */
  void flushDeferredUpserts() {
    if (transaction != null && hasWrites) {
      applyLockTimeout();
      activity.getCanceller().runWatchingWrites(transaction, transaction::flushDeferredUpserts);
    }
  }

  /** Returns a snapshot for describing a statement, without starting to use the transaction. */
  Snapshot acquireCatalogSnapshot() {
    return transaction == null ? cluster.acquireSnapshot() : transaction.acquireSnapshot();
  }

  /** Returns the newest roles, with the changes of this transaction. */
  AccessCatalog readAccessCatalog() {
    if (transaction == null || !hasWrites) {
      return AccessCatalog.readLatest(cluster);
    }
    // Starts a statement in the transaction, which then reads the newest catalog.
    transaction.acquireSnapshot().close();
    return new AccessCatalog(transaction.readLatestSchema());
  }

  /** Returns the latest logged version. Does not take the transaction's snapshot. */
  String readLatestSnapshot(Function<Snapshot, String> reader) {
    try (Snapshot latest = cluster.acquireSnapshot()) {
      return reader.apply(latest);
    }
  }

  void changeSetting(Setting setting, String value, boolean isLocal) {
    Settings changed = settings.withValue(setting, value);
    if (setting == Setting.TRANSACTION_ISOLATION
        && transaction != null
        && !changed.getValue(setting).equals(settings.getValue(setting))
        && !(savepoints.isEmpty()
            && transaction.trySetIsolationLevel(getIsolationLevel(changed)))) {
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

  void changeCustomSetting(String name, String value, boolean isLocal) {
    settings = settings.withCustomValue(name, value);
    if (!isLocal) {
      sessionSettings = sessionSettings.withCustomValue(name, value);
    }
  }

  /** Resets all settings but the role. */
  void resetSettings(Settings initialSettings) {
    Settings defaults = initialSettings.withCustomNamesOf(settings);
    sessionSettings = defaults.withValue(Setting.ROLE, sessionSettings.getValue(Setting.ROLE));
    settings =
        defaults
            .withValue(Setting.ROLE, settings.getValue(Setting.ROLE))
            .withValue(
                Setting.TRANSACTION_ISOLATION, settings.getValue(Setting.TRANSACTION_ISOLATION))
            .withValue(
                Setting.TRANSACTION_READ_ONLY, settings.getValue(Setting.TRANSACTION_READ_ONLY));
  }

  void beginBlock() {
    status = TransactionStatus.IN_BLOCK;
  }

  /** {@code action} retains {@code retainedBytes} of the heap. Raises 53200. */
  void addCommitAction(long retainedBytes, Runnable action) {
    memory.reserveNamed(ENTRY_BYTES + retainedBytes);
    commitActionBytes += ENTRY_BYTES + retainedBytes;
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
      sequences.prepareCommit();
      if (transaction == null) {
        return OptionalLong.empty();
      }
      temporaryTables.prepareCommit(transaction);
      applyLockTimeout();
      activity.getCanceller().watchWrites(transaction);
      OptionalLong version = transaction.commit();
      temporaryTables.finishCommit();
      return version;
    } catch (SqlException failure) {
      if (failure.getState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        temporaryTables.failCommit();
      }
      throw failure;
    } finally {
      discardWrites();
    }
  }

  /** Aborts the writes and the snapshot. The next statement starts afresh. */
  void discardWrites() {
    sequences.endTransaction();
    if (transaction != null) {
      transaction.close();
    }
    transaction = null;
    activity.setLocks(null);
    hasWrites = false;
    grantScopes = new GrantScopes();
    temporaryTables.discardChanges();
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
    } else {
      Transaction.Savepoint savepoint = savepoints.getLast().writes();
      tryRollback(getTransaction(), savepoint);
      getTransaction().releaseLocksAfter(savepoint);
    }
  }

  /** An unavailable shard must not delay an error, so ROLLBACK TO may have to do the rest. */
  private static void tryRollback(Transaction failed, Transaction.Savepoint savepoint) {
    CompletableFuture<Void> rollback = new CompletableFuture<>();
    CompletableFuture<Void> cancellation =
        rollback
            .orTimeout(FAILURE_ROLLBACK_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .exceptionallyAsync(
                cause -> {
                  failed.cancelWrites(SqlException.from(cause));
                  return null;
                },
                Thread::startVirtualThread);
    try {
      failed.rollbackToSavepoint(savepoint);
    } catch (SqlException _) {
      // ROLLBACK TO repeats the rollback, and reports its error.
    } finally {
      rollback.complete(null);
      cancellation.join();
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
    Transaction.Savepoint writes = getTransaction().createSavepoint();
    long byteCount =
        ENTRY_BYTES + 2L * name.length() + writes.estimateBytes() + estimateUnsharedBytes();
    memory.reserveNamed(byteCount);
    savepoints.add(
        new Savepoint(
            name,
            writes,
            settings,
            sessionSettings,
            objects.getLastPortalNumber(),
            temporaryTables.getState(),
            sequences.getAlterationCount(),
            byteCount));
  }

  /** Returns the size of the session's state that the last savepoint does not retain already. */
  @SuppressWarnings("ReferenceEquality") // Equal copies take memory too.
  private long estimateUnsharedBytes() {
    Savepoint last = savepoints.isEmpty() ? null : savepoints.getLast();
    TemporaryTables.State temporaryState = temporaryTables.getState();
    return (last != null && last.settings() == settings ? 0 : settings.estimateBytes())
        + (last != null && last.sessionSettings() == sessionSettings
            ? 0
            : sessionSettings.estimateBytes())
        + (last != null && last.temporaryState() == temporaryState
            ? 0
            : temporaryState.estimateBytes());
  }

  private void removeSavepointsFrom(int index) {
    while (savepoints.size() > index) {
      memory.releaseNamed(savepoints.removeLast().byteCount());
    }
  }

  void releaseSavepoint(String name) {
    checkInBlock("RELEASE SAVEPOINT");
    int index = findSavepoint(name);
    // Unlike the other settings, READ ONLY ends with the savepoint in which it was set.
    Setting readOnly = Setting.TRANSACTION_READ_ONLY;
    if (settings.isEnabled(readOnly) && !savepoints.get(index).settings().isEnabled(readOnly)) {
      settings = settings.withValue(readOnly, "off");
    }
    removeSavepointsFrom(index);
  }

  void rollBackToSavepoint(String name) {
    checkInBlock("ROLLBACK TO SAVEPOINT");
    removeSavepointsFrom(findSavepoint(name) + 1);
    Savepoint savepoint = savepoints.getLast();
    objects.closePortalsAfter(savepoint.lastPortalNumber());
    getTransaction().rollbackToSavepoint(savepoint.writes());
    getTransaction().releaseLocksAfter(savepoint.writes());
    sequences.rollBackAlterations(getTransaction(), savepoint.sequenceAlterationCount());
    temporaryTables.setState(savepoint.temporaryState());
    settings = savepoint.settings().withCustomNamesOf(settings);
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
    removeSavepointsFrom(0);
    commitActions.clear();
    memory.releaseNamed(commitActionBytes);
    commitActionBytes = 0;
    committedSettings = committedSettings.withCustomNamesOf(settings);
    sessionSettings = committedSettings;
    settings = committedSettings;
    status = TransactionStatus.IDLE;
    isOpen = false;
  }
}
