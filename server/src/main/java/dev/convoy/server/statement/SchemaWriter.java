package dev.convoy.server.statement;

import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.IndexBinder;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.activity.TemporarySchema;
import dev.convoy.server.security.AccessStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
    if (!TemporarySchema.isTemporary(table.schema())) {
      assignOwner(created.tableId());
    }
    BoundQuery rows = create.rows();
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
      preconditions.prepareChange(List.of(CatalogContents.Name.of(view)));
    } else if (create.orReplace() && !isNameInUse(view.schema(), view.name())) {
      preconditions.prepareCreation(CatalogContents.Name.of(view));
    }
    preconditions.prepareRead(create.dependencies());
    if (isReplacement) {
      long relationId =
          context.getCatalog().findRelation(view.schema(), view.name()).orElseThrow().relationId();
      context
          .transaction()
          .changeSchema(
              new SchemaChange.ReplaceView(
                  new RelationDescriptor.View(relationId, view, create.dependencies())));
    } else {
      assignOwner(context.transaction().createView(view, create.dependencies()));
    }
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
    new SchemaPreconditions(context)
        .prepareChange(
            Stream.concat(
                    drop.tables().stream().map(CatalogContents.Name::of),
                    drop.views().stream().map(CatalogContents.Name::of))
                .toList());
    drop.tables().forEach(this::recordRemoval);
    drop.views().forEach(context.transaction()::dropView);
    drop.tables().forEach(context.transaction()::dropTable);
    return new StatementResult.Command(drop.commandTag());
  }

  public StatementResult truncateTables(BoundStatement.Truncate truncate) {
    truncate.tables().forEach(this::recordRemoval);
    truncate.tables().forEach(context.transaction()::truncateTable);
    return new StatementResult.Command("TRUNCATE TABLE");
  }

  public StatementResult alterTable(BoundStatement.AlterTable alter) {
    Transaction transaction = context.transaction();
    new SchemaPreconditions(context)
        .prepareChange(List.of(CatalogContents.Name.of(alter.oldTable())));
    if (dropsOrRenames(alter)) {
      recordRemoval(alter.oldTable());
    }
    BoundQuery rows = alter.rows();
    // Binding the predicates fails if a stored one is invalid.
    List<IndexDescriptor> remainingIndexes =
        rows == null && alter.droppedOrdinals().isEmpty()
            ? List.of()
            : dropIndexesOfDroppedColumns(alter);
    if (rows == null) {
      transaction.alterTable(alter.newTable());
    } else {
      // The snapshot still holds the old table.
      TableDescriptor table =
          transaction.rewriteTable(
              alter.oldTable(), alter.newTable(), List.copyOf(alter.droppedOrdinals()));
      for (IndexDescriptor index : remainingIndexes) {
        var _ = transaction.createIndex(table, IndexBinder.rebindIndex(index, table));
      }
      var _ = new RowWriter(context).insertQuery(table, rows);
    }
    return new StatementResult.Command("ALTER TABLE");
  }

  private static boolean dropsOrRenames(BoundStatement.AlterTable alter) {
    List<ColumnDescriptor> oldColumns = alter.oldTable().columns();
    List<ColumnDescriptor> newColumns = alter.newTable().columns();
    return !alter.droppedOrdinals().isEmpty()
        || !alter.oldTable().name().equals(alter.newTable().name())
        || IntStream.range(0, oldColumns.size())
            .anyMatch(
                ordinal -> !oldColumns.get(ordinal).name().equals(newColumns.get(ordinal).name()));
  }

  private void recordRemoval(TableDescriptor table) {
    context
        .findRelationId(CatalogContents.Name.of(table))
        .ifPresent(context.transaction()::recordRemoval);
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

  private void assignOwner(long relationId) {
    new AccessStore(context.transaction())
        .addRelation(relationId, context.authorizer().getRoleName());
  }

  private boolean isNameInUse(String schema, String name) {
    Catalog catalog = context.getCatalog();
    return catalog.findTable(schema, name).isPresent()
        || catalog.findView(schema, name).isPresent();
  }
}
