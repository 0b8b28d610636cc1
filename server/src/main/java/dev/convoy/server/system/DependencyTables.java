package dev.convoy.server.system;

import static dev.convoy.types.SqlType.CATALOG_OID;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.TEXT;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.convoy.plan.catalog.ViewDescriptor;
import java.util.ArrayList;
import java.util.List;

/** The rule of each view, which has the view's OID, and the relations on which it depends. */
final class DependencyTables {
  private static final String SCHEMA = "pg_catalog";

  private record Dependency(
      long ruleCatalogOid, long ruleOid, long relationCatalogOid, long relationOid) {}

  private DependencyTables() {}

  static List<VirtualTable<?>> createTables() {
    return List.of(
        new VirtualTable<>(SCHEMA, "pg_rewrite", DependencyTables::listViews)
            .addColumn("oid", CATALOG_OID, CatalogRelation::oid)
            .addConstants("rulename", TEXT, "_RETURN")
            .addColumn("ev_class", CATALOG_OID, CatalogRelation::oid)
            .addConstants("ev_type", TEXT, "1")
            .addConstants("ev_enabled", TEXT, "O"),
        new VirtualTable<>(SCHEMA, "pg_depend", DependencyTables::listDependencies)
            .addColumn("classid", CATALOG_OID, Dependency::ruleCatalogOid)
            .addColumn("objid", CATALOG_OID, Dependency::ruleOid)
            .addConstants("objsubid", INTEGER, 0)
            .addColumn("refclassid", CATALOG_OID, Dependency::relationCatalogOid)
            .addColumn("refobjid", CATALOG_OID, Dependency::relationOid)
            .addConstants("refobjsubid", INTEGER, 0)
            .addConstants("deptype", TEXT, "n"));
  }

  private static List<CatalogRelation> listViews(SystemContext context) {
    return CatalogRelation.listAll(context).stream()
        .filter(relation -> relation.kind().equals("v"))
        .toList();
  }

  private static List<Dependency> listDependencies(SystemContext context) {
    Table<String, String, Long> oids = HashBasedTable.create();
    for (CatalogRelation relation : CatalogRelation.listAll(context)) {
      oids.put(relation.schema(), relation.name(), relation.oid());
    }
    List<Dependency> dependencies = new ArrayList<>();
    for (ViewDescriptor view : context.getCatalog().getViews()) {
      for (String name : view.dependencies()) {
        Long relationOid = oids.get(view.schema(), name);
        if (relationOid != null) {
          dependencies.add(
              new Dependency(
                  requireNonNull(oids.get(SCHEMA, "pg_rewrite")),
                  requireNonNull(oids.get(view.schema(), view.name())),
                  requireNonNull(oids.get(SCHEMA, "pg_class")),
                  relationOid));
        }
      }
    }
    return dependencies;
  }
}
