package dev.convoy.server.statement;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaCatalog;
import dev.convoy.cluster.schema.TableDamage;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.ReadListener;
import dev.convoy.optimizer.binder.StatementEffects;
import dev.convoy.plan.catalog.ViewDescriptor;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a statement that uses the rows of a damaged table. It runs before any plan, index or
 * cached result is chosen, and sees the tables behind views.
 */
record DamageChecker(CatalogContents contents, boolean isRestoring) implements ReadListener {
  DamageChecker(StatementContext context) {
    this(context.snapshot().getContents(), context.isRestoring());
  }

  @Override
  public void handleRead(String schema, String name, @Nullable ViewDescriptor enclosingView) {
    TableDamage.requireIntactRelation(
        contents, new CatalogContents.Name(schema, name), isRestoring);
  }

  /** DROP and TRUNCATE pass, because they end the damage. */
  void checkChanges(BoundStatement bound) {
    StatementEffects.of(new SchemaCatalog(contents, Map.of()), bound)
        .scannedTables()
        .forEach(table -> handleRead(table.schema(), table.name(), null));
  }
}
