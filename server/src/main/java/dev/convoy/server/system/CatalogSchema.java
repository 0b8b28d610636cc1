package dev.convoy.server.system;

import com.google.common.collect.Maps;
import dev.convoy.cluster.Snapshot;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.server.security.Securable;
import dev.convoy.types.ObjectKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A row of {@code pg_namespace}. The fixed OIDs also appear in the SQL scripts. */
record CatalogSchema(long oid, String name) {
  static final CatalogSchema PG_CATALOG = new CatalogSchema(11, SchemaNames.PG_CATALOG);

  /** The temporary schema of the session that reads the catalog. */
  static final CatalogSchema PG_TEMP = new CatalogSchema(13_002, QualifiedName.TEMPORARY_SCHEMA);

  private static final long INITIAL_SCHEMA_OID = 2200;

  /** Returns all schemas by name. */
  static Map<String, CatalogSchema> mapAll(Snapshot snapshot) {
    List<CatalogSchema> schemas = new ArrayList<>(List.of(PG_CATALOG));
    OidAllocator oids = new OidAllocator();
    for (RelationDescriptor schema : snapshot.getContents().listMembers(ObjectKind.NO_SCHEMA)) {
      schemas.add(
          new CatalogSchema(
              schema.relationId() == RelationDescriptor.Schema.INITIAL.relationId()
                  ? INITIAL_SCHEMA_OID
                  : oids.allocateBlock(snapshot.getClusterId(), schema.relationId()),
              schema.name()));
    }
    Collections.addAll(
        schemas,
        new CatalogSchema(13_000, "information_schema"),
        new CatalogSchema(13_001, "convoy"),
        PG_TEMP);
    return Maps.uniqueIndex(schemas, CatalogSchema::name);
  }

  Optional<Securable> findSecurable() {
    return Optional.of(name).filter(SchemaNames::isUserSchema).map(Securable::ofSchema);
  }
}
