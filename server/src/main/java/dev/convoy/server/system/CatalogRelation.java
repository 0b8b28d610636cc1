package dev.convoy.server.system;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.FixedOids;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.security.Securable;
import dev.convoy.types.ObjectKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A row of {@code pg_class}. */
sealed interface CatalogRelation {
  long oid();

  CatalogSchema schema();

  String name();

  /** Returns the value of {@code relkind}. */
  String kind();

  /** Returns the OID that is {@code offset} after the first of the relation's block. */
  default long getDependentOid(int offset) {
    return oid() + offset;
  }

  /** Returns the object whose owner and privileges apply; nothing for a system relation. */
  default Optional<Securable> findSecurable() {
    return Optional.empty();
  }

  /** A table, view or sequence of a user. */
  sealed interface UserRelation extends CatalogRelation {
    RelationDescriptor relation();

    @Override
    default String name() {
      return relation().name();
    }

    @Override
    default Optional<Securable> findSecurable() {
      return Optional.of(Securable.of(relation()));
    }
  }

  record Table(long oid, CatalogSchema schema, RelationDescriptor.Table relation, boolean hasIndex)
      implements UserRelation {
    @Override
    public String kind() {
      return relation.materialization() == null ? "r" : "m";
    }

    TableDescriptor getDescriptor() {
      return relation.descriptor();
    }

    /** Returns the {@code attnum} of the column at each of {@code ordinals}. */
    List<Integer> getColumnIds(List<Integer> ordinals) {
      return ordinals.stream().map(relation.columnIds()::get).toList();
    }
  }

  record View(long oid, CatalogSchema schema, RelationDescriptor.View relation)
      implements UserRelation {
    @Override
    public String kind() {
      return "v";
    }
  }

  record Sequence(long oid, CatalogSchema schema, RelationDescriptor.Sequence relation)
      implements UserRelation {
    @Override
    public String kind() {
      return "S";
    }
  }

  /** An index. {@code descriptor} is null for the one that stands for the primary key. */
  record Index(long oid, Table table, @Nullable IndexDescriptor descriptor)
      implements CatalogRelation {
    @Override
    public CatalogSchema schema() {
      return table.schema();
    }

    @Override
    public String name() {
      return descriptor == null
          ? table.getDescriptor().getPrimaryKeyName()
          : descriptor.storage().name();
    }

    @Override
    public String kind() {
      return "i";
    }

    @Override
    public Optional<Securable> findSecurable() {
      return table.findSecurable();
    }

    /** Returns the ordinals in the table of the key columns, and then of the included ones. */
    List<Integer> getOrdinals() {
      return descriptor == null ? table.getDescriptor().primaryKey() : descriptor.tableOrdinals();
    }

    int getKeyCount() {
      return descriptor == null ? getOrdinals().size() : descriptor.keyColumnCount();
    }
  }

  /** A built-in relation. {@code definition} is null unless a query defines it. */
  record SystemRelation(
      long blockOid, CatalogSchema schema, String name, @Nullable String definition)
      implements CatalogRelation {
    @Override
    public long oid() {
      return OidAllocator.getSystemOid(name, blockOid);
    }

    @Override
    public String kind() {
      return OidAllocator.isCatalogTable(name) ? "r" : "v";
    }

    @Override
    public long getDependentOid(int offset) {
      return blockOid + offset;
    }
  }

  static List<CatalogRelation> listAll(SystemContext context) {
    return listAll(context.getCatalog(), context.snapshot());
  }

  static <T extends CatalogRelation> List<T> listAll(SystemContext context, Class<T> type) {
    return listAll(context).stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns the system's relations, and then the user's in the order of their creation. */
  static List<CatalogRelation> listAll(Catalog catalog, Snapshot snapshot) {
    List<CatalogRelation> relations = new ArrayList<>();
    Map<String, CatalogSchema> schemas = CatalogSchema.mapAll(snapshot);
    Function<String, CatalogSchema> schemaFinder =
        name -> schemas.getOrDefault(name, CatalogSchema.PG_TEMP);
    for (TableDescriptor table : SystemCatalog.getSystemTables()) {
      addSystemRelation(schemaFinder.apply(table.schema()), table.name(), null, relations);
    }
    for (ViewDescriptor view : SystemCatalog.getSystemViews()) {
      addSystemRelation(schemaFinder.apply(view.schema()), view.name(), view.querySql(), relations);
    }
    OidAllocator oids = new OidAllocator();
    snapshot.getContents().getMap(CatalogMap.FIXED_OIDS).values().forEach(oids::reserveOids);
    Stream.concat(
            catalog.listMembers(ObjectKind.NO_SCHEMA).stream().map(RelationDescriptor::name),
            Stream.of(catalog.resolveSchema(QualifiedName.TEMPORARY_SCHEMA)))
        .flatMap(schema -> catalog.listMembers(schema).stream())
        .sorted(Comparator.comparingLong(RelationDescriptor::relationId))
        .map(BuiltInCalls.createQualifier(catalog)::rewriteObject)
        .forEachOrdered(
            relation ->
                addUserRelation(
                    catalog,
                    snapshot,
                    schemaFinder.apply(relation.schema()),
                    relation,
                    oids,
                    relations));
    return relations;
  }

  private static void addSystemRelation(
      CatalogSchema schema,
      String name,
      @Nullable String definition,
      List<CatalogRelation> relations) {
    relations.add(
        new SystemRelation(
            OidAllocator.getSystemBlock(relations.size()), schema, name, definition));
  }

  private static void addUserRelation(
      Catalog catalog,
      Snapshot snapshot,
      CatalogSchema schema,
      RelationDescriptor relation,
      OidAllocator oids,
      List<CatalogRelation> relations) {
    FixedOids fixed =
        snapshot.getContents().getMap(CatalogMap.FIXED_OIDS).get(relation.relationId());
    long oid =
        fixed == null
            ? oids.allocateBlock(snapshot.getClusterId(), relation.relationId())
            : fixed.relationOid();
    switch (relation) {
      case RelationDescriptor.Schema _, RelationDescriptor.TypeOrFunction _ -> {}
      case RelationDescriptor.Sequence sequence ->
          relations.add(new Sequence(oid, schema, sequence));
      case RelationDescriptor.View view -> relations.add(new View(oid, schema, view));
      case RelationDescriptor.Table stored -> {
        List<IndexDescriptor> indexes =
            catalog.getIndexes(stored.descriptor().tableId()).stream()
                .map(BuiltInCalls.createQualifier(catalog)::rewriteIndex)
                .toList();
        boolean hasKey = !stored.descriptor().primaryKey().isEmpty();
        Table table = new Table(oid, schema, stored, hasKey || !indexes.isEmpty());
        relations.add(table);
        if (hasKey) {
          // A key is dropped only with one of its columns, whose id is not reused.
          List<Integer> keyColumnIds = table.getColumnIds(stored.descriptor().primaryKey());
          relations.add(
              new Index(
                  fixed != null && fixed.keyColumnIds().equals(keyColumnIds)
                      ? fixed.primaryIndexOid()
                      : oids.allocateHashed(oid + "." + keyColumnIds),
                  table,
                  null));
        }
        for (IndexDescriptor index : indexes) {
          String name = index.storage().name();
          Long fixedOid =
              fixed == null || index.nonce() != null ? null : fixed.oidsByIndexName().get(name);
          relations.add(
              new Index(
                  fixedOid == null
                      ? oids.allocateHashed(oid + " " + name + " " + index.nonce())
                      : fixedOid,
                  table,
                  index));
        }
      }
    }
  }
}
