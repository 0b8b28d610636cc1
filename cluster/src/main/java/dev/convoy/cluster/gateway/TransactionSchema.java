package dev.convoy.cluster.gateway;

import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogKey;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The schema changes of one transaction, and their preconditions. */
final class TransactionSchema {
  private final Gateway gateway;
  private final TransactionContext context;
  private final LongPredicate isTableWritten;
  private final PendingSchemaChanges schemaChanges;

  /** The newest committed schema, once the current statement has read it. */
  private @Nullable CatalogContents latestSchema;

  /** The last committed schema that passed {@link #checkPreconditions}. */
  private @Nullable CatalogContents checkedSchema;

  TransactionSchema(
      Gateway gateway,
      TransactionContext context,
      LongPredicate isTableWritten,
      WriteMemory.Account memory) {
    schemaChanges = new PendingSchemaChanges(memory);
    this.gateway = gateway;
    this.context = context;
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
    return schemaChanges.getChanges().size();
  }

  /** Returns the steps that the commit log checks and applies. */
  List<SchemaChange> listCommitChanges() {
    return dropsOnlyOwnEmptyTables() ? List.of() : schemaChanges.listCommitSteps();
  }

  /**
   * Such changes, as those of ON COMMIT DROP, would only invalidate the cached plans of all nodes.
   */
  private boolean dropsOnlyOwnEmptyTables() {
    Set<Long> createdIds = new HashSet<>();
    return schemaChanges.getChanges().stream()
            .allMatch(
                change ->
                    switch (change) {
                      case SchemaChange.CreateTable(TableDescriptor table) ->
                          createdIds.add(table.tableId()) && !isTableWritten.test(table.tableId());
                      case SchemaChange.DropTable(TableDescriptor table) ->
                          createdIds.remove(table.tableId());
                      default -> false;
                    })
        && createdIds.isEmpty();
  }

  /** Returns {@code committedSchema} with the changes. Throws 40001 if a precondition fails. */
  CatalogContents applyChanges(CatalogContents committedSchema) {
    return committedSchema.applyChanges(schemaChanges.getChanges());
  }

  TableDescriptor createTable(TableDescriptor table) {
    TableDescriptor created = table.withTableId(gateway.allocateTableId());
    changeSchema(new SchemaChange.CreateTable(created));
    return created;
  }

  void dropTable(TableDescriptor table) {
    dropIndexes(table);
    changeSchema(new SchemaChange.DropTable(table));
  }

  TableDescriptor rewriteTable(
      TableDescriptor previous, TableDescriptor table, List<Integer> droppedOrdinals) {
    TableDescriptor created = table.withTableId(gateway.allocateTableId());
    dropIndexes(previous);
    changeSchema(
        new SchemaChange.ReplaceStorage(
            previous, created, context.getMetadata().version(), droppedOrdinals));
    return created;
  }

  private void dropIndexes(TableDescriptor table) {
    getSchema().listIndexes(table.tableId()).forEach(index -> dropIndex(index.descriptor()));
  }

  /**
   * Returns the indexes that the commit must drop with the rows of {@code table}: the latest ones,
   * which may have changed since a REPEATABLE READ snapshot. After a change of a unique index, it
   * returns those of the snapshot, so that the transaction fails.
   */
  private List<IndexState> listRemovedIndexes(TableDescriptor table) {
    List<IndexState> indexes = getSchema().listIndexes(table.tableId());
    if (!context.isRepeatableRead()
        || context.getCommittedSchema().findTable(table.tableId()).isEmpty()) {
      return indexes;
    }
    List<IndexState> latest = readLatestSchema().listIndexes(table.tableId());
    return listUniqueIds(latest).equals(listUniqueIds(indexes)) ? latest : indexes;
  }

  private static List<Long> listUniqueIds(List<IndexState> indexes) {
    return indexes.stream()
        .map(IndexState::descriptor)
        .filter(IndexDescriptor::isUnique)
        .map(IndexDescriptor::getIndexId)
        .toList();
  }

  TableDescriptor truncateTable(TableDescriptor table) {
    List<IndexState> indexes = listRemovedIndexes(table);
    TableDescriptor created = table.withTableId(gateway.allocateTableId());
    indexes.forEach(index -> dropIndex(index.descriptor()));
    changeSchema(new SchemaChange.ReplaceStorage(table, created, Long.MAX_VALUE, null));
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

  long createObject(LongFunction<RelationDescriptor> factory) {
    long relationId = gateway.allocateTableId();
    changeSchema(new SchemaChange.CreateObject(factory.apply(relationId)));
    return relationId;
  }

  void requireUnchangedEntry(CatalogKey<?, ?> key) {
    context.getParticipants().checkFailure();
    schemaChanges.requireUnchangedEntry(key, readLatestSchema());
  }

  void addPrecondition(SchemaChange.Precondition precondition) {
    context.getParticipants().checkFailure();
    schemaChanges.addPrecondition(precondition, readLatestSchema());
  }

  CatalogContents readLatestSchema() {
    if (latestSchema == null) {
      latestSchema =
          !context.isRepeatableRead() ? context.getCommittedSchema() : context.readLatestSchema();
    }
    checkPreconditions(latestSchema);
    return !context.isRepeatableRead() ? getSchema() : schemaChanges.applyToLatest(latestSchema);
  }

  synchronized void raiseCatalogLimit() {
    schemaChanges.raiseCatalogLimit();
  }

  synchronized void changeSchema(SchemaChange change) {
    context.getParticipants().checkFailure();
    schemaChanges.addChange(change, context.getCommittedSchema());
  }

  synchronized CatalogContents getSchema() {
    return schemaChanges.applyToSnapshot(context.getCommittedSchema());
  }

  void retainSchemaChanges(int count) {
    schemaChanges.retainChanges(count);
  }

  /** Throws 40001 if {@code committedSchema} contradicts what the schema changes have read. */
  private void checkPreconditions(CatalogContents committedSchema) {
    if (!committedSchema.equals(checkedSchema)) {
      var _ = applyChanges(committedSchema);

      checkedSchema = committedSchema;
    }
  }

  /** Throws 40001 if a rewrite lacks a commit that {@code metadata} shows in other tables. */
  private void checkRewrittenTables(MetadataSnapshot metadata) {
    for (SchemaChange.ReplaceStorage rewrite : schemaChanges.getRewrites()) {
      if (metadata.tableVersions().getOrDefault(rewrite.previous().tableId(), 0L)
          > rewrite.maxVersion()) {
        throw CatalogContents.createConcurrentWriteFailure(rewrite.previous().name());
      }
    }
  }
}
