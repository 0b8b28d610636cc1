package dev.convoy.cluster.gateway;

import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogLimit;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The schema changes of one transaction, and their preconditions. */
final class TransactionSchema {
  private final Gateway gateway;
  private final TransactionContext context;
  private final TableOrigins tableOrigins;
  private final LongPredicate isTableWritten;
  private final List<SchemaChange> schemaChanges = new ArrayList<>();
  private long smallChangeBytes;
  private volatile boolean isCatalogLimitRaised;

  /**
   * Keys that {@link #schemaChanges} already compares or increments. Repeating that adds nothing.
   */
  private final Set<String> requiredKeys = new HashSet<>();

  private final Set<String> incrementedKeys = new HashSet<>();
  private final Truncations truncations = new Truncations();
  private final SchemaOverlay snapshotOverlay = new SchemaOverlay();
  private final SchemaOverlay latestOverlay = new SchemaOverlay();

  /** The newest committed schema, once the current statement has read it. */
  private @Nullable CatalogContents latestSchema;

  /** The last committed schema that passed {@link #checkPreconditions}. */
  private @Nullable CatalogContents checkedSchema;

  TransactionSchema(
      Gateway gateway,
      TransactionContext context,
      TableOrigins tableOrigins,
      LongPredicate isTableWritten) {
    this.gateway = gateway;
    this.context = context;
    this.tableOrigins = tableOrigins;
    this.isTableWritten = isTableWritten;
  }

  /** Throws 40001 if the changes do not apply to the snapshot of the statement that has started. */
  void startStatement() {
    latestSchema = null;
    if (!context.isRepeatableRead()) {
      checkPreconditions(context.getCommittedSchema());
      checkRewrittenTables(context.getMetadata());
    }
  }

  int getChangeCount() {
    return schemaChanges.size();
  }

  /** Returns the steps from the current statement's committed schema to {@link #getSchema}. */
  List<SchemaChange> listEffects() {
    return Stream.concat(
            truncations.listLateIndexDrops(context.getCommittedSchema(), schemaChanges).stream(),
            SchemaOverlay.listEffects(schemaChanges).stream())
        .toList();
  }

  /** Returns the steps that the commit log checks and applies. */
  List<SchemaChange> listCommitChanges() {
    return CatalogLimit.appendCheck(schemaChanges, isCatalogLimitRaised);
  }

  /** Returns {@code committedSchema} with the changes. Throws 40001 if a precondition fails. */
  CatalogContents applyChanges(CatalogContents committedSchema) {
    return committedSchema.applyChanges(schemaChanges);
  }

  /** See {@link Truncations}. Returns whether {@code committedSchema} has a late index. */
  boolean moveLateIndexes(CatalogContents committedSchema) {
    if (truncations.listLateIndexDrops(committedSchema, schemaChanges).isEmpty()) {
      return false;
    }
    List<SchemaChange> changes =
        truncations.moveLateIndexes(committedSchema, schemaChanges, gateway::allocateTableId);
    retainSchemaChanges(0);
    schemaChanges.addAll(changes);
    return true;
  }

  TableDescriptor createTable(TableDescriptor table) {
    TableDescriptor created = table.withTableId(gateway.allocateTableId());
    changeSchema(new SchemaChange.CreateTable(created));
    return created;
  }

  void dropTable(TableDescriptor table) {
    dropWithIndexes(new SchemaChange.DropTable(table, Long.MAX_VALUE, null));
  }

  void dropUnchangedTable(TableDescriptor table, List<Integer> droppedOrdinals) {
    dropWithIndexes(
        new SchemaChange.DropTable(table, context.getMetadata().version(), droppedOrdinals));
  }

  private void dropWithIndexes(SchemaChange.DropTable drop) {
    getSchema().listIndexes(drop.table().tableId()).forEach(index -> dropIndex(index.descriptor()));
    changeSchema(drop);
  }

  TableDescriptor truncateTable(TableDescriptor table) {
    List<IndexState> indexes = getSchema().listIndexes(table.tableId());
    dropTable(table);
    TableDescriptor created = createTable(table);
    truncations.addReplacement(created);
    tableOrigins.recordTruncation(table.tableId(), created.tableId());
    indexes.forEach(index -> createIndex(created, index.descriptor()));
    return created;
  }

  IndexDescriptor createIndex(TableDescriptor table, IndexDescriptor index) {
    boolean isTableNew = context.getCommittedSchema().findTable(table.tableId()).isEmpty();
    IndexDescriptor created =
        index
            .withStorage(table.tableId(), index.storage().withTableId(gateway.allocateTableId()))
            .withReadiness(isTableNew && !isTableWritten.test(table.tableId()));
    changeSchema(new SchemaChange.CreateIndex(table, created));
    return created;
  }

  void dropIndex(IndexDescriptor index) {
    changeSchema(new SchemaChange.DropIndex(index.getIndexId()));
  }

  void alterTable(TableDescriptor table) {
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

  void createView(ViewDescriptor descriptor, boolean isReplaceAllowed) {
    changeSchema(new SchemaChange.CreateView(descriptor, isReplaceAllowed));
  }

  void dropView(ViewDescriptor descriptor) {
    changeSchema(new SchemaChange.DropView(descriptor));
  }

  void setProperty(String key, @Nullable String value) {
    requireUnchangedProperty(key);
    changeSchema(new SchemaChange.SetProperty(key, value));
    incrementedKeys.remove(key);
  }

  void requireUnchangedProperty(String key) {
    if (!requiredKeys.contains(key)) {
      appendChange(new SchemaChange.RequireProperty(key, readLatestSchema().properties().get(key)));
      requiredKeys.add(key);
    }
  }

  void incrementProperty(String key) {
    if (!incrementedKeys.contains(key)) {
      changeSchema(new SchemaChange.IncrementProperty(key));
      incrementedKeys.add(key);
    }
  }

  void requireRelation(CatalogContents.Name name) {
    checkAndAddPrecondition(new SchemaChange.RequireRelation(name, null));
  }

  void requireUnchangedDefinition(CatalogContents.Name name) {
    checkAndAddPrecondition(
        new SchemaChange.RequireRelation(
            name, getSchema().findDefinitionDigest(name).orElseThrow()));
  }

  void requireUnchangedDependents(String relationName) {
    checkAndAddPrecondition(
        new SchemaChange.RequireDependents(
            relationName, getSchema().listDependentNames(relationName)));
  }

  CatalogContents readLatestSchema() {
    if (latestSchema == null) {
      latestSchema =
          !context.isRepeatableRead() ? context.getCommittedSchema() : gateway.readSchema();
    }
    checkPreconditions(latestSchema);
    return !context.isRepeatableRead()
        ? getSchema()
        : latestOverlay.applyChanges(removeLateIndexes(latestSchema), schemaChanges);
  }

  synchronized void raiseCatalogLimit() {
    isCatalogLimitRaised = true;
  }

  synchronized void changeSchema(SchemaChange change) {
    appendChange(change);
    try {
      if (CatalogLimit.addsDefinitions(change)) {
        var _ =
            removeLateIndexes(context.getCommittedSchema())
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

  synchronized CatalogContents getSchema() {
    return snapshotOverlay.applyChanges(
        removeLateIndexes(context.getCommittedSchema()), schemaChanges);
  }

  void retainSchemaChanges(int count) {
    schemaChanges.subList(count, schemaChanges.size()).clear();
    smallChangeBytes =
        schemaChanges.stream().mapToLong(CatalogLimit::estimateSmallChangeBytes).sum();
    snapshotOverlay.discardChanges();
    latestOverlay.discardChanges();
    requiredKeys.clear();
    incrementedKeys.clear();
  }

  /**
   * Throws 40001 if {@code committedSchema} contradicts what the schema changes have read, or if a
   * READ COMMITTED statement would read it without the earlier writes, because their table is gone.
   */
  private void checkPreconditions(CatalogContents committedSchema) {
    if (!committedSchema.equals(checkedSchema)) {
      var _ = removeLateIndexes(committedSchema).applyChanges(schemaChanges);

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

  /** {@code precondition} holds in the statement's snapshot, which may not be the newest state. */
  private void checkAndAddPrecondition(SchemaChange precondition) {
    if (context.isRepeatableRead()) {
      var _ = readLatestSchema().applyChanges(List.of(precondition));
    }
    appendChange(precondition);
  }

  private void appendChange(SchemaChange change) {
    context.getParticipants().checkFailure();
    long byteCount = smallChangeBytes + CatalogLimit.estimateSmallChangeBytes(change);
    CatalogLimit.checkSmallChangeBytes(byteCount);
    smallChangeBytes = byteCount;
    schemaChanges.add(change);
  }

  /**
   * Returns {@code committed} without the indexes that the commit will move; see {@link
   * Truncations}.
   */
  private CatalogContents removeLateIndexes(CatalogContents committed) {
    return committed.applyChanges(truncations.listLateIndexDrops(committed, schemaChanges));
  }
}
