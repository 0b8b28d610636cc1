package dev.convoy.server.statement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.schema.RestoreState;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.IndexBinder;
import dev.convoy.parser.SqlParser;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.CommentKeys;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RowPolicy;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableConstraint.RowSecurity;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.activity.TemporarySchema;
import dev.convoy.server.security.AccessStore;
import dev.convoy.server.security.Securable;
import dev.convoy.server.settings.Setting;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs the statements that change tables and views. */
public record SchemaWriter(StatementContext context) {
  public StatementResult createTable(BoundStatement.CreateTable create) {
    TableDescriptor table = create.table();
    RelationDescriptor.Materialization materialization = create.materialization();
    String commandTag = materialization == null ? "CREATE TABLE" : "CREATE MATERIALIZED VIEW";
    if (create.ifNotExists() && isNameInUse(table.schema(), table.name())) {
      return skipStatement(
          new BoundStatement.Skipped(
              commandTag, "relation \"" + table.name() + "\" already exists, skipping"));
    }
    SchemaPreconditions preconditions = new SchemaPreconditions(context);
    preconditions.requireSchema(table.schema());
    preconditions.requireDomains(table);
    preconditions.requireLabels(
        new RelationDescriptor.Table(0, table, List.of()).withConstraints(create.constraints()));
    TableDescriptor created = context.transaction().createTable(table);
    if (materialization != null) {
      preconditions.prepareRead(materialization.dependencies());
      context.transaction().changeSchema(new SchemaChange.Materialize(created, materialization));
    }
    if (TemporarySchema.isTemporary(table.schema())) {
      new AccessStore(context.transaction())
          .addTemporaryRelation(created.tableId(), context.authorizer().getRoleName());
    } else {
      assignOwner(created.tableId(), table.schema());
    }
    setConstraints(created, List.of(), create.constraints());
    new SequenceWriter(context).applyChanges(created, create.sequences());
    copyComments(created.tableId(), create.comments());
    createIndexes(created, create.uniqueIndexes());
    makeResidentIfTemporary(created, create.uniqueIndexes());
    BoundQuery rows = create.rows();
    return new StatementResult.Command(
        rows == null
            ? commandTag
            : "SELECT " + new RowWriter(context).insertQuery(created, rows, List.of(), _ -> true));
  }

  private void copyComments(long relationId, List<BoundStatement.CopiedComment> copies) {
    Map<String, String> comments = new TreeMap<>();
    for (BoundStatement.CopiedComment copy : copies) {
      comments.compute(
          CommentKeys.getColumnKey(copy.columnId()),
          (_, _) ->
              context
                  .getSystemContext()
                  .getComments(copy.source())
                  .get(CommentKeys.getColumnKey(copy.sourceColumnId())));
    }
    if (!comments.isEmpty()) {
      context.transaction().putEntry(CatalogMap.COMMENTS, relationId, comments);
    }
  }

  public StatementResult createView(BoundStatement.CreateView create) {
    ViewDescriptor view = create.view();
    SchemaPreconditions preconditions = new SchemaPreconditions(context);
    LongFunction<RelationDescriptor> factory =
        relationId -> new RelationDescriptor.View(relationId, view, create.dependencies());
    preconditions.prepareRead(create.dependencies());
    preconditions.requireLabels(factory.apply(0));
    RelationDescriptor replaced =
        context.getCatalog().findRelation(view.schema(), view.name()).orElse(null);
    if (create.orReplace() && replaced != null) {
      preconditions.prepareRedefinition(replaced);
      return new ObjectWriter(context)
          .changeObject(
              new BoundStatement.Replace(factory.apply(replaced.relationId()), "CREATE VIEW"));
    }
    if (create.orReplace()) {
      preconditions.prepareCreation(CatalogContents.Name.of(view));
    }
    preconditions.requireSchema(view.schema());
    assignOwner(context.transaction().createObject(factory), view.schema());
    return new StatementResult.Command("CREATE VIEW");
  }

  /** Returns the index, which is built after the transaction has committed. */
  public IndexDescriptor createIndex(BoundStatement.CreateIndex create) {
    return context.transaction().createIndex(create.table(), create.index());
  }

  public StatementResult dropIndexes(BoundStatement.DropIndex drop) {
    drop.notices().forEach(context::sendNotice);
    drop.indexes().forEach(context.transaction()::dropIndex);
    return new StatementResult.Command("DROP INDEX");
  }

  /** Fills new storage, so that readers see the old rows until the commit. */
  void refreshView(BoundStatement.Refresh refresh) {
    RelationDescriptor.Table view = refresh.object();
    BoundQuery rows = refresh.rows();
    TableDescriptor table = context.transaction().truncateTable(view.descriptor());
    setPopulated(view, table, rows != null);
    if (rows != null) {
      StatementContext ownerContext = context.forOwner(view);
      ownerContext.activate();
      try {
        var _ = new RowWriter(ownerContext).insertQuery(table, rows, List.of(), _ -> true);
      } finally {
        context.activate();
      }
    }
  }

  /**
   * If {@code target} is a materialized view, raises 42809 unless its owner restores it, and marks
   * it as populated. A restore also marks its tables as incomplete here.
   */
  void prepareCopy(TableDescriptor target) {
    String mode = context.settings().getValue(Setting.RESTORE_MODE);
    if (context.settings().isEnabled(Setting.RESTORE_MARKS_TABLES)) {
      context.authorizer().checkSuperuser("mark a table as incomplete");
      context
          .transaction()
          .putEntry(CatalogMap.RESTORED_TABLES, target.tableId(), RestoreState.UNPREPARED_ID);
    } else if (mode.equals("mark") || mode.equals("unmark")) {
      context.authorizer().checkOwner(Securable.of(target));
      Long restoreId =
          context.authorizer().isSuperuser()
              ? RestoreState.LOGICAL_ID
              : RestoreState.UNPRIVILEGED_ID;
      context
          .transaction()
          .putEntry(
              CatalogMap.RESTORED_TABLES, target.tableId(), mode.equals("mark") ? restoreId : null);
    }
    if (!(context.getCatalog().findRelation(target.schema(), target.name()).orElse(null)
            instanceof RelationDescriptor.Table view)
        || view.materialization() == null) {
      return;
    }
    if (!context.settings().isEnabled(Setting.RESTORE_MATERIALIZED_VIEWS)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "cannot copy to materialized view \"" + view.name() + "\"");
    }
    context.authorizer().checkOwner(Securable.of(view));
    if (!view.isPopulated()) {
      setPopulated(view, target, true);
    }
  }

  private void setPopulated(
      RelationDescriptor.Table view, TableDescriptor storage, boolean isPopulated) {
    context
        .transaction()
        .changeSchema(
            new SchemaChange.Materialize(
                storage,
                new RelationDescriptor.Materialization(
                    view.findQuery().orElseThrow(), view.dependencies(), isPopulated)));
  }

  public StatementResult truncateTables(BoundStatement.Truncate truncate) {
    truncate.tables().forEach(this::recordRemoval);
    for (TableDescriptor table : truncate.tables()) {
      boolean isResident = context.residentTables().getResidentRows().hasKnownRows(table.tableId());
      context.residentTables().removeTable(table);
      makeResidentIfTemporary(
          isResident ? table : context.transaction().truncateTable(table),
          context.getCatalog().getIndexes(table.tableId()));
    }
    truncate.restartedSequences().forEach(new SequenceWriter(context)::replaceSequence);
    return new StatementResult.Command("TRUNCATE TABLE");
  }

  public StatementResult alterTable(BoundStatement.AlterTable alter, String commandTag) {
    prepareAlteration(alter);
    var _ = new ObjectWriter(context).dropObjects(alter.dependents());
    applyAlteration(alter);
    return new StatementResult.Command(commandTag);
  }

  private RelationDescriptor.Table getRelation(TableDescriptor table) {
    return (RelationDescriptor.Table)
        context.getCatalog().findRelation(table.schema(), table.name()).orElseThrow();
  }

  /** Adds the preconditions of {@code alter}. */
  void prepareAlteration(BoundStatement.AlterTable alter) {
    RelationDescriptor.Table relation = getRelation(alter.oldTable());
    SchemaPreconditions preconditions = new SchemaPreconditions(context);
    preconditions.prepareChange(List.of(relation));
    preconditions.requireDomains(alter.newTable());
    preconditions.requireLabels(
        new RelationDescriptor.Table(0, alter.newTable(), List.of())
            .withConstraints(alter.constraints()));
    if (changesColumn(alter, ColumnDescriptor::type)
        || !alter.newTable().primaryKey().equals(alter.oldTable().primaryKey())) {
      preconditions.prepareRedefinition(relation);
    }
  }

  /** Call it once the dependents of {@code alter} are dropped. */
  void applyAlteration(BoundStatement.AlterTable alter) {
    Transaction transaction = context.transaction();
    // Those drops may have removed defaults and policies of the table.
    RelationDescriptor.Table relation =
        transaction
            .readLatestSchema()
            .findRelationOfTable(alter.oldTable().tableId())
            .orElseThrow(
                () -> CatalogContents.createConcurrentChangeFailure(alter.oldTable().name()));
    List<TableConstraint> constraints = mergePolicies(alter, relation);
    if (changesColumn(alter, ColumnDescriptor::name)) {
      recordRemoval(alter.oldTable());
    }
    BoundQuery rows = alter.rows();
    BoundStatement.UniqueChanges unique = alter.uniqueIndexes();
    unique.dropped().forEach(transaction::dropIndex);
    replacePredicates(unique.predicatesByIndexId());
    // Binding the predicates fails if a stored one is invalid.
    List<IndexDescriptor> remainingIndexes =
        rows == null && !changesColumn(alter, ColumnDescriptor::type)
            ? List.of()
            : dropIndexesOfDroppedColumns(alter);
    if (rows == null) {
      validateChecks(alter);
      ResidentTarget.storeTable(context, alter.oldTable());
      List<IndexDescriptor> rebuiltIndexes =
          remainingIndexes.stream().filter(index -> readsWidenedColumn(alter, index)).toList();
      rebuiltIndexes.forEach(transaction::dropIndex);
      alterInPlace(alter);
      createIndexes(alter.newTable(), rebuiltIndexes);
      new SequenceWriter(context).applyChanges(alter.newTable(), alter.sequences());
      setConstraints(alter.newTable(), relation.constraints(), constraints);
    } else {
      // The snapshot still holds the old table.
      TableDescriptor table =
          transaction.rewriteTable(
              relation.descriptor(), alter.newTable(), List.copyOf(alter.droppedOrdinals()));
      createIndexes(
          table,
          Stream.concat(
                  remainingIndexes.stream().map(unique::replacePredicate),
                  unique.created().stream())
              .toList());
      new SequenceWriter(context).applyChanges(table, alter.sequences());
      setConstraints(table, relation.constraints(), constraints);
      var _ =
          new RowWriter(context)
              .insertQuery(
                  table,
                  rows,
                  relation
                      .withConstraints(alter.constraints())
                      .listConstraints(TableConstraint.Check.class)
                      .stream()
                      .filter(TableConstraint.Check::isValidated)
                      .toList(),
                  alter.computedOrdinals()::contains);
      context.residentTables().removeTable(alter.oldTable());
    }
  }

  /**
   * Returns the constraints of {@code alter}, with the policies that it leaves unchanged as in
   * {@code latest}.
   */
  private List<TableConstraint> mergePolicies(
      BoundStatement.AlterTable alter, RelationDescriptor.Table latest) {
    List<RowPolicy> boundPolicies = RowSecurity.of(getRelation(alter.oldTable())).policies();
    List<RowPolicy> latestPolicies = RowSecurity.of(latest).policies();
    if (boundPolicies.equals(latestPolicies)) {
      return alter.constraints();
    }
    RowSecurity altered = RowSecurity.of(latest.withConstraints(alter.constraints()));
    return altered
        .withPolicies(
            altered.policies().stream()
                .flatMap(
                    policy ->
                        boundPolicies.contains(policy)
                            ? latestPolicies.stream()
                                .filter(other -> other.name().equals(policy.name()))
                            : Stream.of(policy)))
        .replaceIn(alter.constraints());
  }

  private void replacePredicates(Map<Long, String> predicatesByIndexId) {
    predicatesByIndexId.forEach(
        (indexId, sql) ->
            context.transaction().changeSchema(new SchemaChange.ReplacePredicate(indexId, sql)));
  }

  /**
   * The catalog refuses to rename a column while the text of a predicate has its name, even as a
   * type or in a literal. So the rewritten predicates are empty during that step.
   */
  private void alterInPlace(BoundStatement.AlterTable alter) {
    Map<Long, String> renamedPredicates =
        alter.droppedOrdinals().isEmpty() && changesColumn(alter, ColumnDescriptor::name)
            ? alter.uniqueIndexes().predicatesByIndexId()
            : Map.of();
    for (IndexDescriptor index : context.getCatalog().getIndexes(alter.oldTable().tableId())) {
      if (renamedPredicates.containsKey(index.getIndexId())) {
        // Raises 42P17 if the old name remains as a field of the whole row, which is not rewritten.
        var _ =
            IndexBinder.listUsedOrdinals(
                alter.newTable(), alter.uniqueIndexes().replacePredicate(index));
      }
    }
    runWithoutPredicates(
        renamedPredicates, () -> context.transaction().alterTable(alter.newTable()));
  }

  /** Runs {@code rename}, and removes the table's name from the columns in index predicates. */
  void renameTable(TableDescriptor table, String newName, Runnable rename) {
    CatalogContents latest = context.transaction().readLatestSchema();
    Map<Long, String> predicatesByIndexId = new TreeMap<>();
    for (IndexState state : latest.listIndexes(table.tableId())) {
      if (state.preventsRenameOf(table.name())) {
        IndexDescriptor index = state.descriptor();
        String sql =
            SqlParser.renameColumns(requireNonNull(index.predicateSql()), UnaryOperator.identity());
        // Raises 42P17 if the old name remains as a reference to the whole row.
        var _ =
            IndexBinder.listUsedOrdinals(
                table.withName(table.schema(), newName), index.withPredicate(sql));
        predicatesByIndexId.put(index.getIndexId(), sql);
      }
    }
    runWithoutPredicates(predicatesByIndexId, rename);
  }

  private void runWithoutPredicates(Map<Long, String> newPredicatesByIndexId, Runnable rename) {
    replacePredicates(Maps.transformValues(newPredicatesByIndexId, _ -> ""));
    rename.run();
    replacePredicates(newPredicatesByIndexId);
  }

  private void createIndexes(TableDescriptor table, List<IndexDescriptor> indexes) {
    for (IndexDescriptor index : indexes) {
      var _ = context.transaction().createIndex(table, IndexBinder.rebindIndex(index, table));
    }
  }

  private static boolean readsWidenedColumn(
      BoundStatement.AlterTable alter, IndexDescriptor index) {
    TableDescriptor oldTable = alter.oldTable();
    return IndexBinder.listUsedOrdinals(oldTable, index).stream()
        .anyMatch(
            ordinal ->
                IndexBinder.isOutdatedByType(
                    oldTable,
                    index,
                    ordinal,
                    alter.newTable().getStoredType(oldTable.getStoredOrdinal(ordinal))));
  }

  private void setConstraints(
      TableDescriptor table, List<TableConstraint> previous, List<TableConstraint> constraints) {
    if (!constraints.equals(previous)) {
      context
          .transaction()
          .changeSchema(
              new SchemaChange.SetConstraints(
                  table,
                  previous,
                  new PolicyRoles(context, new AccessStore(context.transaction()))
                      .resolveRoles(previous, constraints)));
    }
  }

  private void validateChecks(BoundStatement.AlterTable alter) {
    BoundQuery query = alter.violatedCheck();
    if (query == null) {
      return;
    }
    context.transaction().getLocks().requireLatestRows(alter.oldTable());
    try (BatchSource source = new QueryRunner(context).openQuery(query)) {
      for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
        if (batch.getRowCount() > 0) {
          throw CheckEnforcer.createValidationFailure(
              alter.newTable(), String.valueOf(batch.getVector(0).getValue(0)));
        }
      }
    }
  }

  /** Returns whether a column is dropped, or gets another {@code property}. */
  private static boolean changesColumn(
      BoundStatement.AlterTable alter, Function<ColumnDescriptor, Object> property) {
    List<ColumnDescriptor> oldColumns = alter.oldTable().columns();
    List<ColumnDescriptor> newColumns = alter.newTable().columns();
    return !alter.droppedOrdinals().isEmpty()
        || IntStream.range(0, oldColumns.size())
            .anyMatch(
                ordinal ->
                    !property
                        .apply(oldColumns.get(ordinal))
                        .equals(property.apply(newColumns.get(ordinal))));
  }

  void recordRemoval(TableDescriptor table) {
    context
        .findRelationId(CatalogContents.Name.of(table))
        .ifPresent(context.transaction()::recordRemoval);
  }

  /** Returns the other indexes of the table. */
  private List<IndexDescriptor> dropIndexesOfDroppedColumns(BoundStatement.AlterTable alter) {
    List<IndexDescriptor> remainingIndexes = new ArrayList<>();
    for (IndexDescriptor index : context.getCatalog().getIndexes(alter.oldTable().tableId())) {
      if (alter.uniqueIndexes().dropped().contains(index)) {
        continue;
      }
      if (Collections.disjoint(
          IndexBinder.listUsedOrdinals(alter.oldTable(), index), alter.droppedOrdinals())) {
        remainingIndexes.add(index);
      } else {
        context.transaction().dropIndex(index);
        context.sendNotice("drop cascades to index " + index.storage().name());
      }
    }
    return remainingIndexes;
  }

  public StatementResult skipStatement(BoundStatement.Skipped skipped) {
    context.sendNotice(skipped.notice());
    return new StatementResult.Command(skipped.commandTag());
  }

  private void assignOwner(long relationId, String schema) {
    new AccessStore(context.transaction())
        .addRelation(relationId, schema, context.authorizer().getRoleName());
  }

  private boolean isNameInUse(String schema, String name) {
    Catalog catalog = context.getCatalog();
    return catalog.findTable(schema, name).isPresent()
        || catalog.findView(schema, name).isPresent();
  }

  private void makeResidentIfTemporary(TableDescriptor emptyTable, List<IndexDescriptor> indexes) {
    if (indexes.isEmpty() && TemporarySchema.isTemporary(emptyTable.schema())) {
      context.residentTables().clearTable(emptyTable);
    }
  }
}
