package dev.convoy.server.statement;

import com.google.common.collect.Maps;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaVersions;
import dev.convoy.optimizer.binder.Binder;
import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ForwardingCatalog;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableConstraint.RowSecurity;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.system.SystemCatalog;
import dev.convoy.types.ObjectKind;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Records what binding looks up in the catalog of a REPEATABLE READ snapshot, including the names
 * that it does not find. If the latest catalog answers alike, binding would have the same result
 * there.
 */
final class CatalogLookups implements ForwardingCatalog {
  private final StatementContext context;
  private final Catalog catalog;
  private final Set<CatalogContents.Name> names = new LinkedHashSet<>();
  private final Set<CatalogContents.Name> functionNames = new LinkedHashSet<>();
  private final Map<Long, String> namesByRelationId = new LinkedHashMap<>();

  CatalogLookups(StatementContext context) {
    this.context = context;
    catalog = context.snapshot().getCatalog();
  }

  /** Returns the catalog of the statement, whose lookups this one records. */
  Catalog createCatalog() {
    return new SystemCatalog(
        this, context.session().getTemporarySchema(), context.residentTables().getResidentRows());
  }

  Binder createBinder() {
    return new Binder(
        createCatalog(),
        context.getSearchPath(),
        context.evaluation(),
        context.getSystemFunctions());
  }

  /** Raises 40001 if a recorded lookup has another result in the latest catalog. */
  void requireUnchanged(SchemaVersions versions) {
    recordMissingSchemas();
    Stream.of(
            names.stream()
                .filter(name -> !versions.isNameUnchanged(name))
                .map(CatalogContents.Name::name),
            functionNames.stream()
                .filter(name -> !versions.areFunctionsUnchanged(name))
                .map(CatalogContents.Name::name),
            Maps.filterKeys(namesByRelationId, id -> !versions.isUnchanged(id)).values().stream())
        .flatMap(Function.identity())
        .findFirst()
        .ifPresent(
            name -> {
              throw SchemaVersions.createConflict(name);
            });
  }

  /**
   * Raises 40001 if a recorded table has other policies, and one has other columns, in the latest
   * catalog. The quoted body of a function that such a policy calls would resolve its column names
   * in the snapshot.
   */
  void requireSameColumnsForNewPolicies(SchemaVersions versions) {
    if (functionNames.stream()
            .allMatch(name -> catalog.listFunctions(name.schema(), name.name()).isEmpty())
        || findChangedName(versions, RowSecurity::of).isEmpty()) {
      return;
    }
    findChangedName(versions, table -> List.of(table.columnNames(), table.columnIds()))
        .ifPresent(
            name -> {
              throw SchemaVersions.createConflict(name.name());
            });
  }

  private Optional<CatalogContents.Name> findChangedName(
      SchemaVersions versions, Function<RelationDescriptor, Object> property) {
    return names.stream()
        .filter(
            name ->
                !versions
                    .snapshot()
                    .findRelation(name)
                    .map(property)
                    .equals(versions.latest().findRelation(name).map(property)))
        .findFirst();
  }

  /**
   * Binding skips a schema of the search path that the snapshot lacks, but the latest catalog may
   * have it.
   */
  private void recordMissingSchemas() {
    SearchPath path = context.getSearchPath();
    List<String> missingSchemas =
        SearchPath.parse(
                context.settings().getValue(Setting.SEARCH_PATH),
                context.authorizer().getRoleName(),
                schema -> catalog.findRelation(ObjectKind.NO_SCHEMA, schema).isEmpty())
            .schemas();
    for (Set<CatalogContents.Name> recorded : List.of(names, functionNames)) {
      for (CatalogContents.Name name : List.copyOf(recorded)) {
        if (path.schemas().contains(name.schema())) {
          missingSchemas.forEach(
              schema -> recorded.add(new CatalogContents.Name(schema, name.name())));
        }
      }
    }
  }

  @Override
  public Catalog catalog() {
    return catalog;
  }

  @Override
  public Optional<TableDescriptor> findTable(String schema, String name) {
    names.add(new CatalogContents.Name(schema, name));
    return catalog.findTable(schema, name);
  }

  @Override
  public Optional<ViewDescriptor> findView(String schema, String name) {
    names.add(new CatalogContents.Name(schema, name));
    return catalog.findView(schema, name);
  }

  @Override
  public Optional<RelationDescriptor> findRelation(String schema, String name) {
    names.add(new CatalogContents.Name(schema, name));
    return catalog.findRelation(schema, name);
  }

  @Override
  public Optional<RelationDescriptor> findRelation(long relationId) {
    Optional<RelationDescriptor> found = catalog.findRelation(relationId);
    namesByRelationId.put(relationId, found.map(RelationDescriptor::name).orElse("#" + relationId));
    return found;
  }

  @Override
  public List<FunctionDescriptor> listFunctions(String schema, String name) {
    functionNames.add(new CatalogContents.Name(schema, name));
    return catalog.listFunctions(schema, name);
  }

  @Override
  public Optional<IndexDescriptor> findIndex(String schema, String name) {
    return catalog.findIndex(schema, name);
  }
}
