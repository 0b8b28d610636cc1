package dev.convoy.server.statement;

import com.google.common.collect.Lists;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.SubscribedTable;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.EnumDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.EnumType;
import java.util.List;
import java.util.Objects;

/**
 * Refuses a client's change of the rows or columns of a subscribed table, also through their types.
 */
record SubscribedTableGuard(StatementContext context) {
  void checkChanges(BoundStatement bound) {
    // The commit checks written rows again, but not a definition.
    CatalogContents contents =
        bound instanceof BoundStatement.AlterTable
                || bound instanceof BoundStatement.Drop
                || bound instanceof BoundStatement.Replace
            ? context.transaction().readLatestSchema()
            : context.snapshot().getContents();
    if (contents.getMap(CatalogMap.SUBSCRIBED_TABLES).isEmpty()
        || context.client().isSubscriber()) {
      return;
    }
    if (bound instanceof BoundStatement.AlterTable alter && rewritesSameRows(alter)) {
      // This precondition lets the commit replace the storage of a subscribed table.
      contents
          .findRelationOfTable(alter.oldTable().tableId())
          .ifPresent(
              table ->
                  context
                      .transaction()
                      .requireUnchangedEntry(CatalogMap.SUBSCRIBED_TABLES, table.relationId()));
      return;
    }
    List<TableDescriptor> tables =
        switch (bound) {
          case BoundStatement.Write write -> List.of(write.table());
          case BoundStatement.CopyFrom copy -> List.of(copy.table());
          case BoundStatement.AlterTable alter
              when alter.rows() != null
                  || !alter.newTable().columns().equals(alter.oldTable().columns()) ->
              List.of(alter.oldTable());
          case BoundStatement.Truncate truncate -> truncate.tables();
          default -> List.of();
        };
    tables.forEach(
        table ->
            contents
                .findRelationOfTable(table.tableId())
                .ifPresent(relation -> SubscribedTable.requireWritable(contents, relation)));
    if (bound instanceof BoundStatement.Drop drop) {
      drop.objects().forEach(object -> checkObject(contents, object));
    } else if (bound instanceof BoundStatement.Replace(EnumDescriptor type, _)) {
      checkObject(contents, type);
    }
  }

  /** Holds for a new unique key, which is checked by writing the rows again. */
  private static boolean rewritesSameRows(BoundStatement.AlterTable alter) {
    return alter.rows() != null
        && alter.droppedOrdinals().isEmpty()
        && alter.newTable().columns().equals(alter.oldTable().columns())
        && alter.newTable().primaryKey().equals(alter.oldTable().primaryKey())
        && switch (alter.rows().plan()) {
          case Scan _ -> true;
          case Project(Scan scan, var assignments) ->
              Lists.transform(assignments, Assignment::expression).equals(scan.columns());
          default -> false;
        };
  }

  /** Raises 55000 if {@code object} is a subscribed table, or the type of one of its columns. */
  private static void checkObject(CatalogContents contents, RelationDescriptor object) {
    SubscribedTable.requireWritable(contents, object);
    if (object instanceof RelationDescriptor.TypeOrFunction) {
      for (long relationId : contents.getMap(CatalogMap.SUBSCRIBED_TABLES).keySet()) {
        if (contents.findRelation(relationId).orElse(null) instanceof RelationDescriptor.Table table
            && table.descriptor().columns().stream()
                .anyMatch(column -> hasType(column, object.relationId()))) {
          SubscribedTable.requireWritable(contents, table);
        }
      }
    }
  }

  private static boolean hasType(ColumnDescriptor column, long typeId) {
    EnumType enumType = column.type().getScalarType().enumType();
    return (enumType != null && enumType.typeId() == typeId)
        || Objects.equals(column.domainId(), typeId);
  }
}
