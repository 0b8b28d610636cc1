package dev.convoy.cluster.migration.catalog;

import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.access.DefaultPrivilegeScope;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.LostColumns;
import dev.convoy.cluster.schema.RetainedSnapshot;
import dev.convoy.plan.catalog.ColumnHistory;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RelationReference;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converts a {@link LegacySchema} to the catalog of cluster version 4. Every replica must get the
 * same result.
 */
final class CatalogConverter {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogConverter.class);
  private static final String USER_SCHEMA = "public";

  private final LegacySchema schema;
  private final LongSupplier idAllocator;
  private final Map<String, Long> relationIdsByIdentity = new HashMap<>();
  private CatalogContents contents = CatalogContents.EMPTY;

  CatalogConverter(LegacySchema schema, LongSupplier idAllocator) {
    this.schema = schema;
    this.idAllocator = idAllocator;
  }

  CatalogContents convertCatalog() {
    return convertCatalog(new HashMap<>());
  }

  /** A relation whose identity is in {@code assignedIds} takes its id from there. */
  private CatalogContents convertCatalog(Map<String, Long> assignedIds) {
    schema
        .tables()
        .forEach(
            (name, table) ->
                putRelation(
                    new RelationDescriptor.Table(
                        assignRelationId(name, assignedIds, table::tableId),
                        table,
                        listDroppedColumnIds(table.getHistory()))));
    schema
        .views()
        .forEach(
            (name, view) ->
                putRelation(
                    new RelationDescriptor.View(
                        assignRelationId(name, assignedIds, idAllocator),
                        view.toDescriptor(),
                        List.of())));
    // A view may name one that follows it.
    schema
        .views()
        .forEach(
            (name, view) ->
                putRelation(
                    new RelationDescriptor.View(
                        contents
                            .findRelation(new CatalogContents.Name(name.schema(), name.name()))
                            .orElseThrow()
                            .relationId(),
                        view.toDescriptor()
                            .withReferences(
                                view.dependencies().stream()
                                    .flatMap(source -> findRelation(source).stream())
                                    .map(RelationReference::of)
                                    .toList()),
                        listDependencies(view))));
    schema.indexes().forEach((indexId, index) -> putEntry(CatalogMap.INDEXES, indexId, index));
    schema
        .properties()
        .forEach(
            (key, value) -> {
              try {
                convertProperty(key, value);
              } catch (RuntimeException failure) {
                // No build could read this value, and an exception would stop every replica at this
                // entry.
                LOG.warn("Dropping the unreadable catalog property {}", key, failure);
              }
            });
    return LegacyOids.addFixedOids(contents);
  }

  private long assignRelationId(
      LegacySchema.Name name, Map<String, Long> assignedIds, LongSupplier newId) {
    String identity =
        name.schema().equals(USER_SCHEMA)
            ? schema.properties().getOrDefault("identity/" + name.name(), "name " + name.name())
            : name.toString();
    long relationId = Objects.requireNonNullElseGet(assignedIds.remove(identity), newId::getAsLong);
    relationIdsByIdentity.put(identity, relationId);
    return relationId;
  }

  private static List<Integer> listDroppedColumnIds(ColumnHistory history) {
    return IntStream.rangeClosed(1, history.types().size())
        .filter(columnId -> Collections.binarySearch(history.storedOrdinals(), columnId - 1) < 0)
        .boxed()
        .toList();
  }

  /** The used columns were not stored, so the view depends on all. */
  private List<RelationDescriptor.Dependency> listDependencies(LegacyView view) {
    return view.dependencies().stream()
        .flatMap(name -> findRelation(name).stream())
        .map(
            relation ->
                new RelationDescriptor.Dependency(relation.relationId(), relation.columnIds()))
        .toList();
  }

  private void convertProperty(String key, String value) {
    int prefixLength =
        key.indexOf('/', key.startsWith("privileges/") ? "privileges/".length() : 0) + 1;
    String name = key.substring(prefixLength);
    switch (prefixLength == 0 ? key : key.substring(0, prefixLength)) {
      case "role/" -> putEntry(CatalogMap.ROLES, name, LegacyProperties.decodeRole(value));
      case "settings" ->
          putEntry(
              CatalogMap.DATABASE_SETTINGS,
              "convoy",
              LegacyProperties.decodeRecord(value, LegacyProperties.DefaultSettings.class)
                  .values());
      case "privileges/relation/" ->
          findRelation(name)
              .ifPresent(
                  relation ->
                      putList(CatalogMap.RELATION_PRIVILEGES, relation.relationId(), value));
      case "privileges/future_relations/" -> {
        LegacyAccessList list = LegacyProperties.decodeRecord(value, LegacyAccessList.class);
        putEntry(
            CatalogMap.DEFAULT_PRIVILEGES,
            new DefaultPrivilegeScope(name, DefaultPrivilegeScope.ALL_SCHEMAS),
            list.selectDefaults(false));
        putEntry(
            CatalogMap.DEFAULT_PRIVILEGES,
            new DefaultPrivilegeScope(name, RelationDescriptor.Schema.INITIAL.relationId()),
            list.selectDefaults(true));
      }
      case "privileges/schema/" ->
          putList(
              CatalogMap.RELATION_PRIVILEGES,
              RelationDescriptor.Schema.INITIAL.relationId(),
              value);
      case "privileges/database/" -> putList(CatalogMap.DATABASE_PRIVILEGES, name, value);
      case "snapshot/" ->
          putEntry(
              CatalogMap.RETAINED_SNAPSHOTS,
              Integer.valueOf(name),
              convertSnapshot(LegacyProperties.decodeRecord(value, LegacyRetainedSnapshot.class)));
      case LegacyRepairs.DAMAGED_COPIES_PREFIX ->
          putEntry(
              CatalogMap.DAMAGED_COPIES, Long.valueOf(name), LegacyRepairs.parseShardIds(value));

      case LegacyRepairs.LOST_COLUMNS_KEY ->
          putEntry(CatalogMap.LOST_COLUMNS, LostColumns.Boundary.LOST_COLUMNS, Long.valueOf(value));
      // LegacyReplay.resumeLosses replaces the other unfinished repairs.
      // Identities have become ids. Reference counts and reservations concern only open
      // transactions.
      default -> {}
    }
  }

  /**
   * Its relations get the ids that they have now, since a reader also needs the current privileges.
   */
  private RetainedSnapshot convertSnapshot(LegacyRetainedSnapshot snapshot) {
    return RetainedSnapshot.create(
        snapshot.version(),
        snapshot.expiryMillis(),
        new CatalogConverter(snapshot.schema(), idAllocator)
            .convertCatalog(new HashMap<>(relationIdsByIdentity)),
        snapshot.tableVersions());
  }

  private Optional<RelationDescriptor> findRelation(String name) {
    return contents.findRelation(new CatalogContents.Name(USER_SCHEMA, name));
  }

  private void putRelation(RelationDescriptor relation) {
    putEntry(CatalogMap.RELATIONS, relation.relationId(), relation);
  }

  private <K extends Comparable<K>> void putList(
      CatalogMap<K, AccessControlList> map, K key, String value) {
    putEntry(map, key, LegacyProperties.decodeRecord(value, LegacyAccessList.class).toList());
  }

  private <K extends Comparable<K>, V> void putEntry(CatalogMap<K, V> map, K key, V value) {
    contents = contents.withEntry(map.createEntry(key, value));
  }
}
