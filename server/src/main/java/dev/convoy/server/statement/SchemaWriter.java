package dev.convoy.server.statement;

import dev.convoy.cluster.Transaction;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.IndexBinder;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Runs the statements that change tables and views. */
public record SchemaWriter(StatementContext context) {
  public StatementResult createTable(BoundStatement.CreateTable create) {
    TableDescriptor table = create.table();
    if (create.ifNotExists() && isNameInUse(table.schema(), table.name())) {
      return skipStatement(
          new BoundStatement.Skipped(
              "CREATE TABLE", "relation \"" + table.name() + "\" already exists, skipping"));
    }
    TableDescriptor created = context.transaction().createTable(table);
    BoundQuery rows = create.rows();
    if (rows != null) {
      context.transaction().recordInsert(created.tableId());
    }
    return new StatementResult.Command(
        rows == null
            ? "CREATE TABLE"
            : "SELECT " + new RowWriter(context).insertQuery(created, rows));
  }

  public StatementResult createView(BoundStatement.CreateView create) {
    ViewDescriptor view = create.view();
    SchemaPreconditions preconditions = new SchemaPreconditions(context);
    boolean isReplacement =
        create.orReplace() && context.getCatalog().findView(view.schema(), view.name()).isPresent();
    if (isReplacement) {
      preconditions.prepareChange(Set.of(view.name()));
    } else if (create.orReplace() && !isNameInUse(view.schema(), view.name())) {
      preconditions.prepareCreation(view.name());
    }
    preconditions.prepareRead(view.dependencies());
    context.transaction().createView(view, isReplacement);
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

  public StatementResult dropRelations(BoundStatement.Drop drop) {
    drop.notices().forEach(context::sendNotice);
    Set<String> names = new HashSet<>(SchemaPreconditions.getPermanentNames(drop.tables()));
    drop.views().forEach(view -> names.add(view.name()));
    new SchemaPreconditions(context).prepareChange(names);
    drop.views().forEach(context.transaction()::dropView);
    drop.tables().forEach(context.transaction()::dropTable);
    return new StatementResult.Command(drop.commandTag());
  }

  public StatementResult truncateTables(BoundStatement.Truncate truncate) {
    truncate.tables().forEach(context.transaction()::truncateTable);
    return new StatementResult.Command("TRUNCATE TABLE");
  }

  public StatementResult alterTable(BoundStatement.AlterTable alter) {
    Transaction transaction = context.transaction();
    new SchemaPreconditions(context)
        .prepareChange(SchemaPreconditions.getPermanentNames(List.of(alter.oldTable())));
    if (!alter.droppedOrdinals().isEmpty()) {
      transaction.recordColumnDrop(alter.oldTable().tableId());
    }
    BoundQuery rows = alter.rows();
    // Binding the predicates fails if an earlier release has stored an invalid one.
    List<IndexDescriptor> remainingIndexes =
        rows == null && alter.droppedOrdinals().isEmpty()
            ? List.of()
            : dropIndexesOfDroppedColumns(alter);
    if (rows == null) {
      transaction.alterTable(alter.newTable());
    } else {
      // The snapshot still holds the old table. A concurrent write to it fails one of the two
      // transactions.
      transaction.dropUnchangedTable(alter.oldTable(), List.copyOf(alter.droppedOrdinals()));
      TableDescriptor table = transaction.createTable(alter.newTable());
      transaction.recordRewrite(alter.oldTable().tableId(), table.tableId());
      for (IndexDescriptor index : remainingIndexes) {
        var _ = transaction.createIndex(table, IndexBinder.rebindIndex(index, table));
      }
      var _ = new RowWriter(context).insertQuery(table, rows);
    }
    return new StatementResult.Command("ALTER TABLE");
  }

  /** Returns the other indexes of the table. */
  private List<IndexDescriptor> dropIndexesOfDroppedColumns(BoundStatement.AlterTable alter) {
    List<IndexDescriptor> remainingIndexes = new ArrayList<>();
    for (IndexDescriptor index : context.getCatalog().getIndexes(alter.oldTable().tableId())) {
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

  private boolean isNameInUse(String schema, String name) {
    Catalog catalog = context.getCatalog();
    return catalog.findTable(schema, name).isPresent()
        || catalog.findView(schema, name).isPresent();
  }
}
