package dev.convoy.cluster.gateway;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.metadata.ClusterView;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.Schema;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A transaction. It gets an id, and becomes known to the cluster, with its first write. */
final class GatewayTransaction implements Transaction {
  /** How long {@link #close} waits for the locks to be released; the shards do the rest. */
  private static final long ABORT_TIMEOUT_MILLIS = 1000;

  private final Gateway gateway;
  private final IsolationLevel isolationLevel;
  private final WriteMemory.Account memory;
  private final AtomicInteger lastWriteNumber = new AtomicInteger();

  /** The writers of the current statement, by table id. */
  private final Map<Long, TableWriter> writers = new ConcurrentHashMap<>();

  private final Map<Long, CommitRequest.TableChange> tableChanges = new TreeMap<>();
  private final List<SchemaChange> schemaChanges = new ArrayList<>();
  private final List<Savepoint> savepoints = new ArrayList<>();
  private @Nullable ClusterView view;
  private ViewReader.@Nullable PinnedView repeatableView;
  private volatile @Nullable Participants participants;
  private int statementNumber = 1;
  private boolean isCommitSent;
  private boolean isClosed;

  private record Savepoint(
      int statementNumber,
      int schemaChangeCount,
      Map<Long, CommitRequest.TableChange> tableChanges) {}

  GatewayTransaction(Gateway gateway, IsolationLevel isolationLevel, WriteMemory.Account memory) {
    this.gateway = gateway;
    this.isolationLevel = isolationLevel;
    this.memory = memory;
  }

  @Override
  public Snapshot acquireSnapshot() {
    flush();
    statementNumber++;
    ViewReader views = gateway.getViews();
    if (isolationLevel == IsolationLevel.REPEATABLE_READ && repeatableView == null) {
      repeatableView = views.readPinned();
    }
    ViewReader.PinnedView pinned =
        repeatableView == null ? views.readPinned() : views.pin(repeatableView.view());
    view = pinned.view();
    try {
      return new ViewSnapshot(gateway, pinned, describeOwnWrites());
    } catch (SqlException e) {
      pinned.pin().close();
      throw e;
    }
  }

  private ViewSnapshot.@Nullable OwnWrites describeOwnWrites() {
    Participants current = participants;
    if (current == null) {
      return null;
    }
    return new ViewSnapshot.OwnWrites(
        current.getTransaction(),
        statementNumber,
        -gateway.allocateIds(1),
        current.describePrepared(),
        Set.copyOf(tableChanges.keySet()),
        List.copyOf(schemaChanges));
  }

  @Override
  public void insertRows(TableDescriptor table, Batch rows) {
    if (rows.getRowCount() > 0) {
      awaitWriter(table).insertRows(rows, true);
    }
  }

  @Override
  public void reinsertRows(TableDescriptor table, Batch rows) {
    if (rows.getRowCount() > 0) {
      awaitWriter(table).insertRows(rows, false);
    }
  }

  @Override
  public void deleteRows(TableDescriptor table, Batch keys) {
    if (keys.getRowCount() > 0) {
      awaitWriter(table).deleteRows(keys);
    }
  }

  /** Waits until the transaction has memory for more rows. */
  private TableWriter awaitWriter(TableDescriptor table) {
    Participants current = getParticipants();
    await(current, memory.getCapacity());
    return writers.computeIfAbsent(
        table.tableId(),
        _ -> new TableWriter(gateway, current, memory, lastWriteNumber, table, statementNumber));
  }

  @Override
  public void flush() {
    requireOpen();
    Participants current = participants;
    if (current != null) {
      current.checkFailure();
      writers.values().stream()
          .map(TableWriter::finish)
          .forEach(
              change ->
                  tableChanges.merge(change.tableId(), change, CommitRequest.TableChange::add));
      writers.clear();
      await(current, current.drain());
      memory.releaseShare();
    }
  }

  /** Waits for writes. A cancellation stops them, and fails the transaction until a rollback. */
  private static void await(Participants current, CompletableFuture<Void> future) {
    try {
      Futures.await(future);
    } catch (SqlException e) {
      current.fail(e);
    }
    current.checkFailure();
  }

  @Override
  public void cancelWrites(SqlException reason) {
    Participants current = participants;
    if (current != null) {
      current.fail(reason);
    }
  }

  @Override
  public TableDescriptor createTable(TableDescriptor table) {
    TableDescriptor created = table.withTableId(gateway.allocateTableId());
    changeSchema(new SchemaChange.CreateTable(created));
    return created;
  }

  @Override
  public void dropTable(TableDescriptor table) {
    changeSchema(new SchemaChange.DropTable(table, Long.MAX_VALUE));
  }

  @Override
  public void dropUnchangedTable(TableDescriptor table) {
    changeSchema(new SchemaChange.DropTable(table, getView().version()));
  }

  @Override
  public TableDescriptor truncateTable(TableDescriptor table) {
    dropTable(table);
    return createTable(table);
  }

  @Override
  public void alterTable(TableDescriptor table) {
    TableDescriptor previous =
        getSchema()
            .findTable(table.tableId())
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.UNDEFINED_TABLE,
                        "relation \"" + table.name() + "\" does not exist"));
    changeSchema(new SchemaChange.AlterTable(previous, table));
  }

  @Override
  public void createView(ViewDescriptor descriptor, boolean isReplaceAllowed) {
    changeSchema(new SchemaChange.CreateView(descriptor, isReplaceAllowed));
  }

  @Override
  public void dropView(ViewDescriptor descriptor) {
    changeSchema(new SchemaChange.DropView(descriptor));
  }

  @Override
  public void setProperty(String key, @Nullable String value) {
    requireUnchangedProperty(key);
    changeSchema(new SchemaChange.SetProperty(key, value));
  }

  @Override
  public void requireUnchangedProperty(String key) {
    changeSchema(new SchemaChange.RequireProperty(key, getSchema().properties().get(key)));
  }

  @Override
  public Map<String, String> readLatestProperties() {
    ClusterView latest = repeatableView == null ? getView() : Futures.await(gateway.readView());
    return Collections.unmodifiableMap(
        latest.catalog().schema().applyChanges(schemaChanges).properties());
  }

  private void changeSchema(SchemaChange change) {
    getParticipants().checkFailure();
    var _ = getSchema().applyChanges(List.of(change));
    schemaChanges.add(change);
  }

  private Schema getSchema() {
    return getView().catalog().schema().applyChanges(schemaChanges);
  }

  private ClusterView getView() {
    if (view == null) {
      view = Futures.await(gateway.readView());
    }
    return view;
  }

  private synchronized Participants getParticipants() {
    requireOpen();
    if (participants == null) {
      // Prepares carry the gateway's view, which must have the commits that precede this one.
      var _ = getView();
      participants = new Participants(gateway, gateway.getLease().beginTransaction());
    }
    return participants;
  }

  @Override
  public int createSavepoint() {
    flush();
    savepoints.add(
        new Savepoint(++statementNumber, schemaChanges.size(), Map.copyOf(tableChanges)));
    return savepoints.size() - 1;
  }

  @Override
  public boolean isDeadlockVictim() {
    Participants current = participants;
    return current != null && current.isDeadlockVictim();
  }

  @Override
  public void rollbackToSavepoint(int savepointId) {
    requireOpen();
    Savepoint savepoint = savepoints.get(savepointId);
    discardBuffers();
    Participants current = participants;
    if (current != null) {
      current.rollBack(savepoint.statementNumber(), statementNumber);
    }
    statementNumber++;
    savepoints.subList(savepointId + 1, savepoints.size()).clear();
    schemaChanges.subList(savepoint.schemaChangeCount(), schemaChanges.size()).clear();
    tableChanges.clear();
    tableChanges.putAll(savepoint.tableChanges());
  }

  @Override
  public OptionalLong commit() {
    try {
      flush();
      Participants current = participants;
      if (current == null || (tableChanges.isEmpty() && schemaChanges.isEmpty())) {
        return OptionalLong.empty();
      }
      return OptionalLong.of(sendCommit(current));
    } finally {
      close();
    }
  }

  private long sendCommit(Participants current) {
    CommitRequest request =
        new CommitRequest(
            current.getTransaction(),
            current.listPrepared(),
            List.copyOf(tableChanges.values()),
            List.copyOf(schemaChanges));
    isCommitSent = true;
    try {
      return gateway.commit(request);
    } catch (SqlException e) {
      isCommitSent = e.getState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN;
      throw e;
    }
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    discardBuffers();
    if (repeatableView != null) {
      repeatableView.pin().close();
    }
    Participants current = participants;
    if (current != null && !isCommitSent) {
      gateway.recordAbort(current.getTransaction());
      current
          .abort()
          .orTimeout(ABORT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
          .handle((_, _) -> true)
          .join();
    }
  }

  private void discardBuffers() {
    writers.clear();
    memory.releaseShare();
  }

  private void requireOpen() {
    if (isClosed) {
      throw new SqlException(SqlState.NO_ACTIVE_SQL_TRANSACTION, "the transaction has ended");
    }
  }
}
