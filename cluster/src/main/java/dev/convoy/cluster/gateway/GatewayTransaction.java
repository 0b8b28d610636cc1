package dev.convoy.cluster.gateway;

import com.google.common.collect.Maps;
import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogLimit;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.schema.LostColumns;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A transaction. It gets an id, and becomes known to the cluster, with its first write. */
final class GatewayTransaction implements Transaction {
  /** How long {@link #close} waits for the locks to be released; the shards do the rest. */
  private static final long ABORT_TIMEOUT_MILLIS = 1000;

  private final Gateway gateway;
  private final IsolationLevel isolationLevel;
  private final WriteMemory.Account memory;
  private final Executor encoder;
  private final long initialMetadataEra;
  private final AtomicInteger lastWriteNumber = new AtomicInteger();

  /** The writers of the current statement, by table id. */
  private final Map<Long, IndexedTableWriter> writers = new ConcurrentHashMap<>();

  private final Map<Long, CommitRequest.TableChange> tableChanges = new TreeMap<>();

  private final MaintainedIndexes maintainedIndexes = new MaintainedIndexes();
  private final List<SchemaChange> schemaChanges = new ArrayList<>();
  private long smallChangeBytes;

  /**
   * Keys that {@link #schemaChanges} already compares or increments. Repeating that adds nothing.
   */
  private final Set<String> requiredKeys = new HashSet<>();

  private final Set<String> incrementedKeys = new HashSet<>();
  private final Truncations truncations = new Truncations();
  private final SchemaOverlay snapshotOverlay = new SchemaOverlay();
  private final SchemaOverlay latestOverlay = new SchemaOverlay();
  private final Set<Long> reservedTableIds = new HashSet<>();
  private final TableOrigins tableOrigins = new TableOrigins();
  private TableRequirements tableRequirements = new TableRequirements(tableOrigins);
  private @Nullable MetadataSnapshot view;

  /** The newest committed schema, once the current statement has read it. */
  private @Nullable CatalogContents latestSchema;

  /** The last committed schema that passed {@link #checkPreconditions}. */
  private @Nullable CatalogContents checkedSchema;

  /** The {@link LostColumns#getBoundary boundary} in the view of the first write. */
  private long lossBoundary;

  private MetadataReader.@Nullable PinnedMetadata repeatableView;
  private volatile @Nullable Participants participants;
  private volatile Duration lockTimeout = Duration.ZERO;
  private int statementNumber = 1;
  private boolean isCommitSent;
  private volatile boolean isCatalogLimitRaised;
  private boolean isClosed;

  private record SavedState(
      int statementNumber,
      int schemaChangeCount,
      Map<Long, CommitRequest.TableChange> tableChanges,
      TableRequirements tableRequirements)
      implements Savepoint {
    private static final long FIXED_BYTES = 256;
    private static final long BYTES_PER_ENTRY = 64;

    @Override
    public long estimateBytes() {
      return FIXED_BYTES
          + BYTES_PER_ENTRY * (tableChanges.size() + tableRequirements.countEntries());
    }
  }

  GatewayTransaction(
      Gateway gateway,
      IsolationLevel isolationLevel,
      WriteMemory.Account memory,
      Executor encoder) {
    this.encoder = encoder;
    this.gateway = gateway;
    this.isolationLevel = isolationLevel;
    this.memory = memory;
    initialMetadataEra = gateway.getMetadataEra();
  }

  @Override
  public Snapshot acquireSnapshot() {
    flush();
    statementNumber++;
    MetadataReader views = gateway.getMetadataReader();
    if (isolationLevel == IsolationLevel.REPEATABLE_READ && repeatableView == null) {
      repeatableView = views.readPinned();
    }
    MetadataReader.PinnedMetadata pinned =
        repeatableView == null ? views.readPinned() : views.pin(repeatableView.view());
    view = pinned.view();
    latestSchema = null;
    try {
      if (repeatableView == null) {
        checkPreconditions(pinned.view().catalog().schema());
        checkRewrittenTables(pinned.view());
      }
      return new GatewaySnapshot(gateway, pinned, describeOwnWrites(pinned.view()));
    } catch (SqlException e) {
      pinned.pin().close();
      throw e;
    }
  }

  /**
   * Throws 40001 if {@code committedSchema} contradicts what the schema changes have read, or if a
   * READ COMMITTED statement would read it without the earlier writes, because their table is gone.
   */
  private void checkPreconditions(CatalogContents committedSchema) {
    if (!committedSchema.equals(checkedSchema)) {
      var _ = removeLateIndexes(committedSchema).applyChanges(schemaChanges);
      if (repeatableView == null) {
        tableRequirements.checkWrittenTables(committedSchema);
      }
      checkedSchema = committedSchema;
    }
  }

  /** Throws 40001 if a rewrite lacks a commit that {@code statementView} shows in other tables. */
  private void checkRewrittenTables(MetadataSnapshot statementView) {
    for (SchemaChange change : schemaChanges) {
      if (change instanceof SchemaChange.DropTable drop
          && statementView.tableVersions().getOrDefault(drop.table().tableId(), 0L)
              > drop.maxVersion()) {
        throw CatalogContents.createConcurrentWriteFailure(drop.table().name());
      }
    }
  }

  private GatewaySnapshot.@Nullable OwnWrites describeOwnWrites(MetadataSnapshot statementView) {
    Participants current = participants;
    if (current == null) {
      return null;
    }
    return new GatewaySnapshot.OwnWrites(
        -gateway.allocateIds(1),
        Maps.toMap(
            listPreparedShardIds(),
            shardId -> current.createReadToken(statementView, shardId, statementNumber)),
        Set.copyOf(tableChanges.keySet()),
        Stream.concat(
                truncations
                    .listLateIndexDrops(statementView.catalog().schema(), schemaChanges)
                    .stream(),
                SchemaOverlay.listEffects(schemaChanges).stream())
            .toList(),
        maintainedIndexes.listUnusableIds(
            statementView.catalog().schema(), gateway.getLatestSchema()));
  }

  private List<Integer> listPreparedShardIds() {
    return getParticipants().listPrepared().stream()
        .map(CommitRequest.Participant::shardId)
        .toList();
  }

  @Override
  public void insertRows(TableDescriptor table, Batch rows) {
    if (rows.getRowCount() > 0) {
      getWriter(table).insertRows(rows, table.shardKey(), true);
    }
  }

  @Override
  public void reinsertRows(TableDescriptor table, Batch rows) {
    if (rows.getRowCount() > 0) {
      getWriter(table).insertRows(rows, table.shardKey(), false);
    }
  }

  @Override
  public void deleteRows(TableDescriptor table, Batch keys) {
    if (keys.getRowCount() > 0) {
      // A transaction that may hold locks in the table does not wait, or it could cause a deadlock.
      if (!tableChanges.containsKey(table.tableId())
          && !writers.containsKey(table.tableId())
          && !reservedTableIds.contains(table.tableId())) {
        gateway
            .getReservations()
            .awaitRelease(
                getView().catalog().schema(),
                table.tableId(),
                () -> keys.getVector(1),
                getParticipants());
      }
      getWriter(table).deleteRows(keys);
    }
  }

  /** Returns this transaction's id, for which other writers of the table then wait. */
  TransactionId ignoreReservations(long tableId) {
    reservedTableIds.add(tableId);
    return getParticipants().getTransaction();
  }

  @Override
  public void checkRows(TableDescriptor table, Batch keys) {
    if (keys.getRowCount() > 0) {
      getWriter(table).checkRows(keys);
    }
  }

  @Override
  public void recordCopy(long tableId) {
    getView()
        .catalog()
        .schema()
        .findTable(tableId)
        .ifPresent(table -> tableRequirements.recordCopy(table, getView()));
  }

  @Override
  public void recordRead(TableDescriptor table) {
    CatalogContents committedSchema = getView().catalog().schema();
    // The lookup by id takes linear time. Only a table that this transaction changed needs it.
    Optional.ofNullable(
            committedSchema.tables().get(new CatalogContents.Name(table.schema(), table.name())))
        .filter(committed -> committed.tableId() == table.tableId())
        .or(() -> committedSchema.findTable(table.tableId()))
        .ifPresent(committed -> tableRequirements.recordRead(committed, getView()));
  }

  @Override
  public void recordInsert(long tableId) {
    tableRequirements.recordInsert(tableId);
  }

  @Override
  public void recordUpdate(long tableId) {
    tableRequirements.recordUpdate(tableId, getView().version());
  }

  @Override
  public void recordColumnDrop(long tableId) {
    getView()
        .catalog()
        .schema()
        .findTable(tableOrigins.getRowOriginId(tableId))
        .ifPresent(tableRequirements::recordColumnDrop);
  }

  @Override
  public void recordRewrite(long oldTableId, long newTableId) {
    tableOrigins.recordRewrite(oldTableId, newTableId);
  }

  private IndexedTableWriter getWriter(TableDescriptor table) {
    requireOpen();
    return writers.computeIfAbsent(
        table.tableId(),
        tableId -> {
          List<IndexState> indexes = getSchema().listIndexes(tableId);
          maintainedIndexes.recordWrite(tableId, indexes);
          getView()
              .catalog()
              .schema()
              .findTable(tableId)
              .ifPresent(
                  committed -> tableRequirements.recordWrite(committed, getView().version()));
          return new IndexedTableWriter(
              createWriteContext(), table, indexes, maintainedIndexes::containsIndex);
        });
  }

  private WriteContext createWriteContext() {
    return new WriteContext(
        gateway,
        getParticipants(),
        memory,
        lastWriteNumber,
        statementNumber,
        getView(),
        this::spreadKeys,
        encoder);
  }

  private IndexDescriptor spreadKeys(IndexDescriptor index, List<@Nullable Object> keys) {
    if (getView().catalog().schema().findIndex(index.getIndexId()).isPresent()) {
      return gateway.spreadKeys(index, keys);
    }
    // This transaction has created the index. The writers of several indexes may call at once.
    synchronized (this) {
      changeSchema(
          new SchemaChange.SpreadKeys(index.getIndexId(), index.spreadKeys().size(), keys));
      return getSchema().findIndex(index.getIndexId()).orElseThrow().descriptor();
    }
  }

  /**
   * Runs a statement that writes to one index alone, at the latest version whatever the isolation
   * level. Does nothing if the index has been dropped.
   */
  void writeIndex(long indexId, Consumer<IndexWriter> statement) {
    flush();
    statementNumber++;
    MetadataReader.PinnedMetadata pinned = gateway.getMetadataReader().readPinned();
    try (var _ = pinned.pin()) {
      view = pinned.view();
      CatalogContents schema = getSchema();
      IndexState index = schema.findIndex(indexId).orElse(null);
      if (index != null) {
        IndexWriter writer =
            new IndexWriter(
                createWriteContext(),
                schema.findTable(index.descriptor().tableId()).orElseThrow(),
                index,
                1);
        statement.accept(writer);
        recordChange(writer.finish());
        flush();
      }
    }
  }

  private void recordChange(CommitRequest.TableChange change) {
    tableChanges.merge(change.tableId(), change, CommitRequest.TableChange::add);
  }

  /**
   * Adapts the writes to the indexes that were created, copied or dropped since they were made.
   * Returns whether there were any.
   */
  private boolean reconcileIndexes(CatalogContents committedSchema) {
    boolean hasLateIndexes =
        !truncations.listLateIndexDrops(committedSchema, schemaChanges).isEmpty();
    if (hasLateIndexes) {
      List<SchemaChange> changes =
          truncations.moveLateIndexes(committedSchema, schemaChanges, gateway::allocateTableId);
      retainSchemaChanges(0);
      schemaChanges.addAll(changes);
    }
    CatalogContents schema = committedSchema.applyChanges(schemaChanges);
    List<Long> droppedIds = maintainedIndexes.removeDroppedIndexes(schema);
    droppedIds.forEach(tableChanges::remove);
    List<IndexState> staleIndexes = maintainedIndexes.listStaleIndexes(schema);
    for (IndexState index : staleIndexes) {
      boolean lacksInserts = !maintainedIndexes.containsIndex(index);
      writeIndex(
          index.descriptor().getIndexId(),
          writer -> writer.copyOwnWrites(listPreparedShardIds(), lacksInserts));
      maintainedIndexes.addIndex(index);
    }
    return hasLateIndexes || !droppedIds.isEmpty() || !staleIndexes.isEmpty();
  }

  @Override
  public void flush() {
    requireOpen();
    Participants current = participants;
    if (current != null) {
      current.checkFailure();
      writers.values().forEach(writer -> writer.finish().forEach(this::recordChange));
      writers.clear();
      current.await(current.drain());
      memory.releaseShare();
    }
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
    dropWithIndexes(new SchemaChange.DropTable(table, Long.MAX_VALUE, null));
  }

  @Override
  public void dropUnchangedTable(TableDescriptor table, List<Integer> droppedOrdinals) {
    dropWithIndexes(new SchemaChange.DropTable(table, getView().version(), droppedOrdinals));
  }

  private void dropWithIndexes(SchemaChange.DropTable drop) {
    getSchema().listIndexes(drop.table().tableId()).forEach(index -> dropIndex(index.descriptor()));
    changeSchema(drop);
  }

  @Override
  public TableDescriptor truncateTable(TableDescriptor table) {
    List<IndexState> indexes = getSchema().listIndexes(table.tableId());
    dropTable(table);
    TableDescriptor created = createTable(table);
    truncations.addReplacement(created);
    tableOrigins.recordTruncation(table.tableId(), created.tableId());
    indexes.forEach(index -> createIndex(created, index.descriptor()));
    return created;
  }

  @Override
  public IndexDescriptor createIndex(TableDescriptor table, IndexDescriptor index) {
    flush();
    boolean isTableNew = getView().catalog().schema().findTable(table.tableId()).isEmpty();
    IndexDescriptor created =
        index
            .withStorage(table.tableId(), index.storage().withTableId(gateway.allocateTableId()))
            .withReadiness(isTableNew && !tableChanges.containsKey(table.tableId()));
    changeSchema(new SchemaChange.CreateIndex(table, created));
    return created;
  }

  @Override
  public void dropIndex(IndexDescriptor index) {
    changeSchema(new SchemaChange.DropIndex(index.getIndexId()));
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
    incrementedKeys.remove(key);
  }

  @Override
  public void requireUnchangedProperty(String key) {
    if (!requiredKeys.contains(key)) {
      appendChange(new SchemaChange.RequireProperty(key, readLatestSchema().properties().get(key)));
      requiredKeys.add(key);
    }
  }

  @Override
  public void incrementProperty(String key) {
    if (!incrementedKeys.contains(key)) {
      changeSchema(new SchemaChange.IncrementProperty(key));
      incrementedKeys.add(key);
    }
  }

  @Override
  public void requireRelation(CatalogContents.Name name) {
    checkAndAddPrecondition(new SchemaChange.RequireRelation(name, null));
  }

  @Override
  public void requireUnchangedDefinition(CatalogContents.Name name) {
    checkAndAddPrecondition(
        new SchemaChange.RequireRelation(
            name, getSchema().findDefinitionDigest(name).orElseThrow()));
  }

  @Override
  public void requireUnchangedDependents(String relationName) {
    checkAndAddPrecondition(
        new SchemaChange.RequireDependents(
            relationName, getSchema().listDependentNames(relationName)));
  }

  @Override
  public CatalogContents readLatestSchema() {
    if (latestSchema == null) {
      latestSchema = repeatableView == null ? getView().catalog().schema() : gateway.readSchema();
    }
    checkPreconditions(latestSchema);
    return repeatableView == null
        ? getSchema()
        : latestOverlay.applyChanges(removeLateIndexes(latestSchema), schemaChanges);
  }

  /** {@code precondition} holds in the statement's snapshot, which may not be the newest state. */
  private void checkAndAddPrecondition(SchemaChange precondition) {
    if (repeatableView != null) {
      var _ = readLatestSchema().applyChanges(List.of(precondition));
    }
    appendChange(precondition);
  }

  private void appendChange(SchemaChange change) {
    getParticipants().checkFailure();
    long byteCount = smallChangeBytes + CatalogLimit.estimateSmallChangeBytes(change);
    CatalogLimit.checkSmallChangeBytes(byteCount);
    smallChangeBytes = byteCount;
    schemaChanges.add(change);
  }

  @Override
  public synchronized void raiseCatalogLimit() {
    isCatalogLimitRaised = true;
  }

  synchronized void changeSchema(SchemaChange change) {
    appendChange(change);
    try {
      if (CatalogLimit.addsDefinitions(change)) {
        var _ =
            removeLateIndexes(getView().catalog().schema())
                .applyChanges(
                    CatalogLimit.appendCheck(
                        SchemaOverlay.listEffects(schemaChanges), isCatalogLimitRaised));
      }
      var _ = getSchema();
    } catch (SqlException e) {
      smallChangeBytes -= CatalogLimit.estimateSmallChangeBytes(schemaChanges.removeLast());
      throw e;
    }
  }

  /**
   * Returns {@code committed} without the indexes that the commit will move; see {@link
   * Truncations}.
   */
  private CatalogContents removeLateIndexes(CatalogContents committed) {
    return committed.applyChanges(truncations.listLateIndexDrops(committed, schemaChanges));
  }

  private synchronized CatalogContents getSchema() {
    return snapshotOverlay.applyChanges(
        removeLateIndexes(getView().catalog().schema()), schemaChanges);
  }

  private MetadataSnapshot getView() {
    if (view == null) {
      view = Futures.await(gateway.readMetadata());
    }
    return view;
  }

  private synchronized Participants getParticipants() {
    requireOpen();
    if (participants == null) {
      // Prepares carry the gateway's view, which must have the commits that precede this one.
      lossBoundary = LostColumns.getBoundary(getView().catalog().schema());
      participants =
          new Participants(gateway, gateway.getLease().beginTransaction(), () -> lockTimeout);
    }
    return participants;
  }

  @Override
  public Savepoint createSavepoint() {
    flush();
    return new SavedState(
        ++statementNumber,
        schemaChanges.size(),
        Map.copyOf(tableChanges),
        tableRequirements.createCopy());
  }

  @Override
  public void setLockTimeout(Duration timeout) {
    lockTimeout = timeout;
  }

  @Override
  public long getLockWaitNanos() {
    Participants current = participants;
    return current == null ? 0 : current.getLockWaitNanos();
  }

  @Override
  public boolean isDeadlockVictim() {
    Participants current = participants;
    return current != null && current.isDeadlockVictim();
  }

  @Override
  public void rollbackToSavepoint(Savepoint target) {
    requireOpen();
    SavedState savepoint = (SavedState) target;
    discardBuffers();
    Participants current = participants;
    if (current != null) {
      current.rollBack(savepoint.statementNumber(), statementNumber);
    }
    statementNumber++;
    retainSchemaChanges(savepoint.schemaChangeCount());
    tableChanges.clear();
    tableChanges.putAll(savepoint.tableChanges());
    tableRequirements = savepoint.tableRequirements().createCopy();
    maintainedIndexes.retainTables(tableChanges.keySet());
    memory.releaseShare();
  }

  @Override
  public OptionalLong commit() {
    try {
      flush();
      Participants current = participants;
      if (current == null || (tableChanges.isEmpty() && schemaChanges.isEmpty())) {
        return OptionalLong.empty();
      }
      requireNoAcceptedLoss();
      // After reconciliation, the schema changes may no longer apply to the last snapshot.
      List<CommitRequest.RequiredTable> requiredTables =
          tableRequirements.listRequirements(getView().catalog().schema(), getSchema());
      var _ = reconcileIndexes(gateway.getLatestSchema());
      while (true) {
        try {
          return OptionalLong.of(sendCommit(current, requiredTables));
        } catch (SqlException e) {
          if (e.getState() != SqlState.SERIALIZATION_FAILURE
              || !reconcileIndexes(gateway.readSchema())) {
            throw e;
          }
        }
      }
    } finally {
      close();
    }
  }

  /** A loss ends all epochs, but a write on an earlier snapshot can get the next one. */
  private void requireNoAcceptedLoss() {
    if (gateway.getMetadataEra() != initialMetadataEra
        && LostColumns.getBoundary(gateway.readSchema()) != lossBoundary) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "the transaction was aborted, because an operator has accepted a loss of metadata since its snapshot");
    }
  }

  private long sendCommit(Participants current, List<CommitRequest.RequiredTable> requiredTables) {
    CommitRequest request =
        new CommitRequest(
            current.getTransaction(),
            current.listPrepared(),
            List.copyOf(tableChanges.values()),
            Stream.concat(
                    maintainedIndexes.listPreconditions().stream(),
                    CatalogLimit.appendCheck(schemaChanges, isCatalogLimitRaised).stream())
                .toList(),
            requiredTables);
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
    writers.clear();
    memory.close();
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

  private void retainSchemaChanges(int count) {
    schemaChanges.subList(count, schemaChanges.size()).clear();
    smallChangeBytes =
        schemaChanges.stream().mapToLong(CatalogLimit::estimateSmallChangeBytes).sum();
    snapshotOverlay.discardChanges();
    latestOverlay.discardChanges();
    requiredKeys.clear();
    incrementedKeys.clear();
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
