package dev.convoy.server.statement;

import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.security.AccessStore;
import dev.convoy.server.security.Securable;
import java.util.stream.Stream;

/**
 * Keeps the access control lists in step with the relations that a statement has created, renamed
 * or dropped.
 */
public record OwnershipWriter(StatementContext context) {
  public void recordChange(BoundStatement statement) {
    switch (statement) {
      case BoundStatement.CreateTable create when isPermanent(create.table()) ->
          recordCreation(create.table().name());
      case BoundStatement.CreateView create -> recordCreation(create.view().name());
      case BoundStatement.Drop drop ->
          Stream.concat(
                  drop.tables().stream()
                      .filter(OwnershipWriter::isPermanent)
                      .map(TableDescriptor::name),
                  drop.views().stream().map(ViewDescriptor::name))
              .map(Securable::ofRelation)
              .forEach(getStore()::removeRelation);
      case BoundStatement.AlterTable alter when isPermanent(alter.oldTable()) ->
          recordName(alter.oldTable().name(), alter.newTable().name());
      default -> {}
    }
  }

  static boolean isPermanent(TableDescriptor table) {
    return table.schema().equals(Securable.SCHEMA.name());
  }

  private void recordCreation(String name) {
    Catalog previous = context.snapshot().getCatalog();
    String schema = Securable.SCHEMA.name();
    if (previous.findView(schema, name).isEmpty() && previous.findTable(schema, name).isEmpty()) {
      getStore()
          .addRelation(
              Securable.ofRelation(name),
              context.node().cluster().allocateUniqueId(),
              context.authorizer().getRoleName());
    }
  }

  private void recordName(String oldName, String newName) {
    if (!oldName.equals(newName)) {
      getStore().renameRelation(Securable.ofRelation(oldName), newName);
    }
  }

  private AccessStore getStore() {
    return new AccessStore(context.transaction());
  }
}
