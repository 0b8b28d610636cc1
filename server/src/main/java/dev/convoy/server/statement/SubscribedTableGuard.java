package dev.convoy.server.statement;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.SubscribedTable;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.plan.catalog.TableDescriptor;
import java.util.List;

/** Refuses a client's change of the rows or columns of a subscribed table. */
record SubscribedTableGuard(StatementContext context) {
  void checkChanges(BoundStatement bound) {
    CatalogContents contents = context.snapshot().getContents();
    if (contents.getMap(CatalogMap.SUBSCRIBED_TABLES).isEmpty()
        || context.client().isSubscriber()) {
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
      drop.objects().forEach(relation -> SubscribedTable.requireWritable(contents, relation));
    }
  }
}
