package dev.convoy.server.system;

import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.BYTE_CHAR;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.NAME;
import static dev.convoy.types.SqlType.OID;

import dev.convoy.optimizer.binder.IndexBinder;
import dev.convoy.optimizer.binder.StoredViews;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.system.CatalogRelation.Index;
import dev.convoy.server.system.CatalogRelation.Table;
import dev.convoy.server.system.CatalogRelation.UserRelation;
import dev.convoy.types.IdentityKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The rule of each view, and the dependencies among the user's objects. */
final class DependencyTables {
  private static final String SCHEMA = "pg_catalog";
  private static final String NORMAL = "n";
  private static final String AUTOMATIC = "a";
  private static final String INTERNAL = "i";

  /** An object by its catalog table and OID. {@code columnId} is 0 unless it is a column. */
  private record Address(String catalogName, long oid, int columnId) {
    static Address ofRelation(CatalogRelation relation) {
      return ofColumn(relation, 0);
    }

    static Address ofColumn(CatalogRelation relation, int columnId) {
      return new Address("pg_class", relation.oid(), columnId);
    }

    static Address ofDependent(String catalogName, CatalogRelation relation, int offset) {
      return new Address(catalogName, relation.getDependentOid(offset), 0);
    }

    long getCatalogOid() {
      return OidAllocator.getSystemOid(catalogName, 0);
    }
  }

  private record Dependency(Address dependent, Address referenced, String type) {}

  private final List<Dependency> dependencies = new ArrayList<>();
  private final Map<Long, UserRelation> relationsById = new LinkedHashMap<>();
  private final StoredViews storedViews;

  private DependencyTables(SystemContext context) {
    storedViews = context.getStoredViews();
    CatalogRelation.listAll(context, UserRelation.class)
        .forEach(relation -> relationsById.put(relation.relation().relationId(), relation));
    relationsById.values().forEach(this::addRelation);
    CatalogRelation.listAll(context, Index.class).forEach(this::addIndex);
    CatalogConstraint.listAll(context).forEach(this::addConstraint);
    for (AttributeTables.ColumnDefault row : AttributeTables.listDefaults(context)) {
      for (RelationDescriptor sequence : row.attribute().sequences()) {
        addColumns(
            new Address("pg_attrdef", row.oid(), 0),
            Objects.requireNonNull(relationsById.get(sequence.relationId())),
            List.of(0),
            NORMAL);
      }
      addColumns(
          new Address("pg_attrdef", row.oid(), 0),
          row.attribute().relation(),
          List.of(row.attribute().number()),
          AUTOMATIC);
    }
  }

  static List<VirtualTable<?>> createTables() {
    return List.of(
        new VirtualTable<>(SCHEMA, "pg_rewrite", DependencyTables::listViews)
            .addColumn("oid", OID, view -> view.getDependentOid(OidAllocator.CONSTRAINT_OFFSET))
            .addConstants("rulename", NAME, "_RETURN")
            .addColumn("ev_class", OID, CatalogRelation::oid)
            .addConstants("ev_type", BYTE_CHAR, "1")
            .addConstants("ev_enabled", BYTE_CHAR, "O")
            .addConstants("is_instead", BOOLEAN, true),
        new VirtualTable<>(
                SCHEMA, "pg_depend", context -> new DependencyTables(context).dependencies)
            .addColumn("classid", OID, row -> row.dependent().getCatalogOid())
            .addColumn("objid", OID, row -> row.dependent().oid())
            .addColumn("objsubid", INTEGER, row -> row.dependent().columnId())
            .addColumn("refclassid", OID, row -> row.referenced().getCatalogOid())
            .addColumn("refobjid", OID, row -> row.referenced().oid())
            .addColumn("refobjsubid", INTEGER, row -> row.referenced().columnId())
            .addColumn("deptype", BYTE_CHAR, Dependency::type));
  }

  private static List<CatalogRelation> listViews(SystemContext context) {
    return CatalogRelation.listAll(context).stream()
        .filter(relation -> relation.kind().matches("[vm]"))
        .toList();
  }

  private void addRelation(UserRelation relation) {
    Address address = Address.ofRelation(relation);
    Address rowType = Address.ofDependent("pg_type", relation, OidAllocator.ROW_TYPE_OFFSET);
    Address arrayType = Address.ofDependent("pg_type", relation, OidAllocator.ARRAY_TYPE_OFFSET);
    dependencies.add(
        new Dependency(address, new Address("pg_namespace", relation.schema().oid(), 0), NORMAL));
    if (relation.relation() instanceof RelationDescriptor.Sequence sequence) {
      RelationDescriptor.Dependency owner = sequence.ownerColumn();
      if (owner != null) {
        addColumns(
            address,
            Objects.requireNonNull(relationsById.get(owner.relationId())),
            owner.columnIds(),
            sequence.identity() == IdentityKind.NONE ? AUTOMATIC : INTERNAL);
      }
      return;
    }
    dependencies.add(new Dependency(rowType, address, INTERNAL));
    dependencies.add(new Dependency(arrayType, rowType, INTERNAL));
    ViewDescriptor query = relation.relation().findQuery().orElse(null);
    if (query != null) {
      Address rule = Address.ofDependent("pg_rewrite", relation, OidAllocator.CONSTRAINT_OFFSET);
      dependencies.add(new Dependency(rule, address, INTERNAL));
      dependencies.add(new Dependency(rule, address, NORMAL));
      for (RelationDescriptor.Dependency edge :
          storedViews.findDependencies(query).orElse(relation.relation().dependencies())) {
        UserRelation source = relationsById.get(edge.relationId());
        if (source != null) {
          addColumns(
              rule, source, edge.columnIds().isEmpty() ? List.of(0) : edge.columnIds(), NORMAL);
        }
      }
    }
  }

  private void addIndex(Index index) {
    Table table = index.table();
    IndexDescriptor descriptor = index.descriptor();
    if (descriptor != null) {
      List<Integer> ordinals =
          IndexBinder.listUsedOrdinals(table.getDescriptor(), descriptor).stream()
              .distinct()
              .toList();
      addColumns(Address.ofRelation(index), table, table.getColumnIds(ordinals), AUTOMATIC);
    }
  }

  private void addConstraint(CatalogConstraint constraint) {
    Address address = new Address("pg_constraint", constraint.oid(), 0);
    if (constraint.index() != null) {
      dependencies.add(new Dependency(Address.ofRelation(constraint.index()), address, INTERNAL));
    }
    addColumns(address, constraint.table(), constraint.getColumnIds(), AUTOMATIC);
  }

  private void addColumns(
      Address dependent, CatalogRelation relation, List<Integer> columnIds, String type) {
    columnIds.forEach(
        columnId ->
            dependencies.add(
                new Dependency(dependent, Address.ofColumn(relation, columnId), type)));
  }
}
