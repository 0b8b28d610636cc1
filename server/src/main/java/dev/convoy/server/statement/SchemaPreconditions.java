package dev.convoy.server.statement;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.DependencyGraph;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.server.activity.TemporarySchema;
import dev.convoy.server.security.AccessStore;
import java.util.List;

/**
 * Makes a schema change fail with 40001, at the latest when it commits, if another transaction has
 * changed what it was bound and checked against. Call it before making the change.
 */
final class SchemaPreconditions {
  private final StatementContext context;
  private final Catalog catalog;
  private final DependencyGraph graph;

  SchemaPreconditions(StatementContext context) {
    this.context = context;
    catalog = context.snapshot().getCatalog();
    graph = new DependencyGraph(catalog);
  }

  /** For a change of tables or views that may affect the views that read them. */
  void prepareChange(List<CatalogContents.Name> names) {
    List<RelationDescriptor> relations =
        names.stream()
            .filter(name -> !TemporarySchema.isTemporary(name.schema()))
            .flatMap(name -> catalog.findRelation(name.schema(), name.name()).stream())
            .toList();
    if (relations.isEmpty()) {
      return;
    }
    // The change must not commit after its author has lost the right to make it.
    new AccessStore(context.transaction())
        .requireUnchangedMemberships(context.authorizer().getRoleName());
    if (!context.authorizer().isSuperuser()) {
      relations.forEach(
          relation ->
              context
                  .transaction()
                  .requireUnchangedEntry(CatalogMap.RELATION_PRIVILEGES, relation.relationId()));
    }
    List<RelationDescriptor> affected = graph.addDependents(relations);
    for (RelationDescriptor relation : affected) {
      long relationId = relation.relationId();
      context
          .transaction()
          .addPrecondition(
              new SchemaChange.RequireDependents(
                  relationId, relation.name(), catalog.listDependentIds(relationId)));
    }
    requireDefinitions(affected);
  }

  /** For a definition that names tables or views, and so relies on all that those views read. */
  void prepareRead(List<RelationDescriptor.Dependency> dependencies) {
    requireDefinitions(
        graph.findRelations(
            dependencies.stream().map(RelationDescriptor.Dependency::relationId).toList()));
  }

  /** For a statement that would have had another effect if {@code name} had been in use. */
  void prepareCreation(CatalogContents.Name name) {
    context.transaction().addPrecondition(new SchemaChange.RequireName(name, null));
  }

  private void requireDefinitions(List<RelationDescriptor> relations) {
    graph.addDependencies(relations).stream()
        .map(SchemaChange.RequireDefinition::of)
        .forEach(context.transaction()::addPrecondition);
  }
}
