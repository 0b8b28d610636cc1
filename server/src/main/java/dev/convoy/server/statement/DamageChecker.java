package dev.convoy.server.statement;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.TableDamage;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.ReadListener;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a statement that uses the rows of a damaged table. It runs before any plan, index or
 * cached result is chosen, and sees the tables behind views.
 */
record DamageChecker(CatalogContents contents) implements ReadListener {
  @Override
  public void handleRead(String schema, String name, @Nullable ViewDescriptor enclosingView) {
    TableDamage.requireIntactRelation(contents, new CatalogContents.Name(schema, name));
  }

  /** DROP and TRUNCATE pass, because they end the damage. */
  void checkChanges(BoundStatement bound) {
    TableDescriptor table =
        switch (bound) {
          case BoundStatement.Write write -> write.table();
          case BoundStatement.CopyFrom copy -> copy.table();
          case BoundStatement.AlterTable alter -> alter.oldTable();
          case BoundStatement.CreateIndex create -> create.table();
          default -> null;
        };
    if (table != null) {
      handleRead(table.schema(), table.name(), null);
    }
  }
}
