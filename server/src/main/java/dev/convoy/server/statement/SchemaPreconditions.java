package dev.convoy.server.statement;

import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.DefaultCollations;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.DependencyGraph;
import dev.convoy.plan.catalog.DomainDescriptor;
import dev.convoy.plan.catalog.EnumDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.server.activity.TemporarySchema;
import dev.convoy.server.security.AccessStore;
import dev.convoy.types.ObjectKind;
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

  /** For a change that must not commit after its author has lost the right to make it. */
  void prepareChange(List<RelationDescriptor> objects) {
    List<RelationDescriptor> permanent =
        objects.stream().filter(object -> !TemporarySchema.isTemporary(object.schema())).toList();
    if (permanent.isEmpty()) {
      return;
    }
    new AccessStore(context.transaction())
        .requireUnchangedMemberships(context.authorizer().getRoleName());
    if (!context.authorizer().isSuperuser()) {
      permanent.forEach(
          object ->
              context
                  .transaction()
                  .requireUnchangedEntry(CatalogMap.RELATION_PRIVILEGES, object.relationId()));
    }
  }

  /** For a change that was checked against the objects that depend on {@code objects}. */
  void requireDependents(List<RelationDescriptor> objects) {
    for (RelationDescriptor object : objects) {
      if (SchemaNames.isUserSchema(object.schema())) {
        context
            .transaction()
            .addPrecondition(
                new SchemaChange.RequireDependents(
                    object.relationId(),
                    object.name(),
                    catalog.listDependentIds(object.relationId())));
      }
    }
  }

  /** For a change after which the views that read {@code relation} must still be valid. */
  void prepareRedefinition(RelationDescriptor relation) {
    if (SchemaNames.isUserSchema(relation.schema())) {
      List<RelationDescriptor> affected = graph.addDependents(List.of(relation));
      requireDependents(affected);
      requireDefinitions(affected);
    }
  }

  /** For putting an object into {@code schema}. */
  void requireSchema(String schema) {
    CatalogContents contents = context.snapshot().getContents();
    // The default collation can change only while nothing depends on it.
    if (DefaultCollations.findDependent(contents).isEmpty()) {
      context.transaction().addPrecondition(DefaultCollations.createPrecondition(contents));
    }
    catalog
        .findRelation(ObjectKind.NO_SCHEMA, schema)
        .map(SchemaChange.RequireName::of)
        .ifPresent(context.transaction()::addPrecondition);
  }

  /** For a definition that names tables or views, and so relies on all that those views read. */
  void prepareRead(List<RelationDescriptor.Dependency> dependencies) {
    requireDefinitions(
        graph.findRelations(
            dependencies.stream().map(RelationDescriptor.Dependency::relationId).toList()));
  }

  /** For a table whose rows are checked against the current constraints of its domains. */
  void requireDomains(TableDescriptor table) {
    table.columns().forEach(this::requireDomain);
  }

  /** For a new definition whose texts may name labels, which a concurrent rename would not find. */
  void requireLabels(RelationDescriptor definition) {
    requireDefinitions(
        ObjectReferences.of(definition).names().stream()
            .<RelationDescriptor>flatMap(name -> name.listObjects(catalog).stream())
            .filter(EnumDescriptor.class::isInstance)
            .toList());
  }

  private void requireDomain(ColumnDescriptor column) {
    DomainDescriptor.findDomain(catalog, column)
        .ifPresent(
            domain -> {
              requireDefinitions(List.of(domain));
              requireDomain(domain.value());
            });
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
