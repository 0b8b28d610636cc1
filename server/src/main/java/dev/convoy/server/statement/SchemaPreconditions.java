package dev.convoy.server.statement;

import com.google.common.graph.Traverser;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.security.AccessStore;
import dev.convoy.server.security.Securable;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Makes a schema change fail with 40001, at the latest when it commits, if another transaction has
 * changed what it was bound and checked against. Call it before making the change.
 */
final class SchemaPreconditions {
  private final StatementContext context;
  private final Catalog catalog;
  private final AccessStore store;

  SchemaPreconditions(StatementContext context) {
    this.context = context;
    catalog = context.snapshot().getCatalog();
    store = new AccessStore(context.transaction());
  }

  /** For a change of tables or views that may affect the views that read them. */
  void prepareChange(Collection<String> relationNames) {
    if (relationNames.isEmpty()) {
      return;
    }
    // The change must not commit after its author has lost the right to make it.
    store.requireUnchangedMemberships(context.authorizer().getRoleName());
    if (!context.authorizer().isSuperuser()) {
      relationNames.stream().map(Securable::ofRelation).forEach(store::requireUnchangedList);
    }
    Set<String> affectedNames = new HashSet<>();
    Traverser.forGraph(this::listDependentNames)
        .breadthFirst(relationNames)
        .forEach(affectedNames::add);
    affectedNames.forEach(context.transaction()::requireUnchangedDependents);
    prepareRead(affectedNames);
  }

  /** For a definition that names tables or views, and so relies on all that those views read. */
  void prepareRead(Collection<String> relationNames) {
    // A view of an earlier release may list relations that no longer exist.
    Set<Securable> existingRelations = Set.copyOf(Securable.listRelations(catalog));
    for (String name : Traverser.forGraph(this::listDependencies).breadthFirst(relationNames)) {
      Securable relation = Securable.ofRelation(name);
      if (existingRelations.contains(relation)) {
        store.requireSameRelation(relation, context.snapshot());
        context.transaction().requireUnchangedDefinition(relation.getRelationName());
      }
    }
  }

  /** For a statement that would have had another effect if {@code name} had been in use. */
  void prepareCreation(String name) {
    store.requireUnusedName(Securable.ofRelation(name));
  }

  static Set<String> getPermanentNames(List<TableDescriptor> tables) {
    return tables.stream()
        .filter(OwnershipWriter::isPermanent)
        .map(TableDescriptor::name)
        .collect(Collectors.toSet());
  }

  private List<String> listDependentNames(String relationName) {
    return catalog.getViews().stream()
        .filter(view -> view.dependencies().contains(relationName))
        .map(ViewDescriptor::name)
        .toList();
  }

  private List<String> listDependencies(String relationName) {
    return catalog
        .findView(Securable.SCHEMA.name(), relationName)
        .map(ViewDescriptor::dependencies)
        .orElse(List.of());
  }
}
