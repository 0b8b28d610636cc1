package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SequenceReferences;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * One immutable version of all {@link CatalogMap}s. It shares its unchanged parts with the version
 * that it was derived from, so a change takes logarithmic time and memory.
 */
public final class CatalogContents {
  public static final CatalogContents EMPTY =
      new CatalogContents(HashTreePMap.empty(), SecondaryIndex.Entries.EMPTY, 0);

  /** The entry of the initial schema once it is dropped. Without an entry, that schema exists. */
  static final RelationDescriptor INITIAL_SCHEMA_TOMBSTONE =
      RelationDescriptor.Schema.INITIAL.withName(ObjectKind.NO_SCHEMA, "");

  private final PMap<CatalogMap<?, ?>, PSortedMap<?, ?>> maps;
  private final SecondaryIndex.Entries indexEntries;
  private final long byteCount;

  /** Tables, views and indexes share one name space. */
  @Tag("Name")
  public record Name(String schema, String name) {
    public static Name of(TableDescriptor table) {
      return new Name(table.schema(), table.name());
    }

    public static Name of(ViewDescriptor view) {
      return new Name(view.schema(), view.name());
    }

    public static Name of(RelationDescriptor relation) {
      return new Name(relation.schema(), relation.name());
    }
  }

  private CatalogContents(
      PMap<CatalogMap<?, ?>, PSortedMap<?, ?>> maps,
      SecondaryIndex.Entries indexEntries,
      long byteCount) {
    this.maps = maps;
    this.indexEntries = indexEntries;
    this.byteCount = byteCount;
  }

  /** Returns the entries of {@code map}, ordered by key. */
  @SuppressWarnings("unchecked") // withEntry keeps the types of each map.
  public <K extends Comparable<K>, V> PSortedMap<K, V> getMap(CatalogMap<K, V> map) {
    return (PSortedMap<K, V>) maps.getOrDefault(map, TreePMap.<K, V>empty());
  }

  public <K extends Comparable<K>, V> Optional<V> find(CatalogMap<K, V> map, K key) {
    return Optional.ofNullable(getMap(map).get(key));
  }

  /** Returns the entries of all maps, in an order that is the same on every node. */
  public List<CatalogEntry> listEntries() {
    return CatalogMap.listAll().stream().flatMap(map -> streamEntries(map)).toList();
  }

  /** Puts or removes {@code entry}, without any check. */
  public CatalogContents withEntry(CatalogEntry entry) {
    return withEntry(CatalogMap.of(entry), entry);
  }

  private <K extends Comparable<K>, V> CatalogContents withEntry(
      CatalogMap<K, V> map, CatalogEntry entry) {
    K key = map.getKey(entry);
    V value = map.getValue(entry);
    PSortedMap<K, V> entries = getMap(map);
    CatalogEntry previous = map.createEntry(key, entries.get(key));
    return new CatalogContents(
        maps.plus(map, value == null ? entries.minus(key) : entries.plus(key, value)),
        indexEntries.replaceEntry(previous, entry),
        byteCount + CatalogLimit.measureEntry(entry) - CatalogLimit.measureEntry(previous));
  }

  public CatalogContents withEntries(List<CatalogEntry> entries) {
    CatalogContents result = this;
    for (CatalogEntry entry : entries) {
      result = result.withEntry(entry);
    }
    return result;
  }

  public Optional<RelationDescriptor> findRelation(long relationId) {
    Optional<RelationDescriptor> stored = find(CatalogMap.RELATIONS, relationId);
    return relationId != RelationDescriptor.Schema.INITIAL.relationId()
        ? stored
        : Optional.of(stored.orElse(RelationDescriptor.Schema.INITIAL))
            .filter(schema -> !schema.equals(INITIAL_SCHEMA_TOMBSTONE));
  }

  public Optional<RelationDescriptor> findRelation(Name name) {
    return searchIndex(SecondaryIndex.RELATIONS_BY_NAME, name)
        .findFirst()
        .filter(relation -> !relation.equals(INITIAL_SCHEMA_TOMBSTONE))
        .or(() -> findInitialSchema().filter(schema -> Name.of(schema).equals(name)));
  }

  /** See {@link dev.convoy.plan.catalog.Catalog#listMembers}. */
  public List<RelationDescriptor> listMembers(String schema) {
    return Stream.concat(
            findInitialSchema().filter(initial -> initial.schema().equals(schema)).stream(),
            searchIndex(SecondaryIndex.RELATIONS_BY_SCHEMA, schema)
                .filter(
                    member ->
                        member.relationId() != RelationDescriptor.Schema.INITIAL.relationId()))
        .toList();
  }

  private Optional<RelationDescriptor> findInitialSchema() {
    return findRelation(RelationDescriptor.Schema.INITIAL.relationId());
  }

  /** Returns the relation whose rows are stored under {@code tableId}. */
  public Optional<RelationDescriptor.Table> findRelationOfTable(long tableId) {
    return searchIndex(SecondaryIndex.TABLES_BY_TABLE_ID, tableId)
        .findFirst()
        .map(RelationDescriptor.Table.class::cast);
  }

  public boolean containsRelation(Name name) {
    return findRelation(name).isPresent();
  }

  /** Returns the table, or the storage of an index, that has the id. */
  public Optional<TableDescriptor> findTable(long tableId) {
    return findIndex(tableId)
        .map(index -> index.descriptor().storage())
        .or(() -> findRelationOfTable(tableId).map(RelationDescriptor.Table::descriptor));
  }

  public Optional<TableDescriptor> findTable(Name name) {
    return findRelation(name).flatMap(CatalogContents::selectTable);
  }

  public Optional<ViewDescriptor> findView(Name name) {
    return findRelation(name).flatMap(CatalogContents::selectView);
  }

  /** Returns the tables in the order of their creation. */
  public List<TableDescriptor> listTables() {
    return getMap(CatalogMap.RELATIONS).values().stream()
        .flatMap(relation -> selectTable(relation).stream())
        .toList();
  }

  /** Returns the views in the order of their creation. */
  public List<ViewDescriptor> listViews() {
    return getMap(CatalogMap.RELATIONS).values().stream()
        .flatMap(relation -> selectView(relation).stream())
        .toList();
  }

  /**
   * Returns the ascending ids of the views that have an edge to {@code relationId}, and of all
   * other users of a type, function or schema.
   */
  public List<Long> listDependentIds(long relationId) {
    Set<Long> ids =
        new TreeSet<>(indexEntries.getIds(SecondaryIndex.VIEWS_BY_DEPENDENCY, relationId));
    RelationDescriptor object = findRelation(relationId).orElse(null);
    if (object instanceof RelationDescriptor.TypeOrFunction
        || object instanceof RelationDescriptor.Schema) {
      getMap(CatalogMap.RELATIONS).values().stream()
          .filter(user -> usesObject(user, object))
          .forEach(user -> ids.add(user.relationId()));
    }
    return List.copyOf(ids);
  }

  private static boolean usesObject(RelationDescriptor user, RelationDescriptor object) {
    // Unlike a name without an id, the edges of a view or body tell overloads apart.
    if (object instanceof FunctionDescriptor && user instanceof FunctionDescriptor caller) {
      return ObjectReferences.of(user).containsIdOf(object)
          || ObjectReferences.of(caller.withBody("", null)).containsObject(object);
    }
    boolean needsId =
        object instanceof RelationDescriptor.Schema
            || (object instanceof FunctionDescriptor && user.findQuery().isPresent());
    return needsId
        ? ObjectReferences.of(user).containsIdOf(object)
        : ObjectReferences.of(user).containsObject(object);
  }

  public List<FunctionDescriptor> listFunctions(String name) {
    return searchIndex(SecondaryIndex.FUNCTIONS_BY_NAME, name)
        .map(FunctionDescriptor.class::cast)
        .toList();
  }

  public List<RelationDescriptor.Sequence> listOwnedSequences(long relationId) {
    return searchIndex(SecondaryIndex.SEQUENCES_BY_OWNER, relationId)
        .map(RelationDescriptor.Sequence.class::cast)
        .toList();
  }

  public List<RelationDescriptor.Table> listTablesWithDefault(RelationDescriptor sequence) {
    return searchIndex(
            SecondaryIndex.TABLES_BY_SEQUENCE_CALL, SequenceReferences.formatCall(sequence))
        .map(RelationDescriptor.Table.class::cast)
        .toList();
  }

  public Optional<IndexState> findIndex(long indexId) {
    return find(CatalogMap.INDEXES, indexId);
  }

  Optional<IndexDescriptor> findIndex(Name name) {
    return searchIndex(SecondaryIndex.INDEXES_BY_NAME, name.name())
        .map(IndexState::descriptor)
        .filter(
            index ->
                findRelationOfTable(index.tableId())
                    .filter(table -> table.schema().equals(name.schema()))
                    .isPresent())
        .findFirst();
  }

  /** {@code name} is SCHEMA.INDEX, or only INDEX for the oldest index of that name. */
  Optional<IndexDescriptor> findIndexByStorageName(String name) {
    int periodIndex = name.indexOf('.');
    return searchIndex(SecondaryIndex.INDEXES_BY_NAME, name)
        .findFirst()
        .map(IndexState::descriptor)
        .or(
            () ->
                periodIndex < 0
                    ? Optional.empty()
                    : findIndex(
                        new Name(name.substring(0, periodIndex), name.substring(periodIndex + 1))));
  }

  /** Returns the indexes of a table, ordered by id. */
  public List<IndexState> listIndexes(long tableId) {
    return searchIndex(SecondaryIndex.INDEXES_BY_TABLE_ID, tableId).toList();
  }

  /** Returns this catalog for a reader that must not use the indexes with the ids. */
  public CatalogContents withUnreadyIndexes(Set<Long> indexIds) {
    return withEntries(
        streamValues(CatalogMap.INDEXES, indexIds)
            .map(
                index ->
                    CatalogMap.INDEXES.createEntry(
                        index.descriptor().getIndexId(),
                        index.withDescriptor(index.descriptor().withReadiness(false))))
            .toList());
  }

  /** Applies changes that are not committed. See {@link CatalogEditor#applyChanges}. */
  public CatalogContents applyChanges(List<SchemaChange> changes) {
    return changes.isEmpty() ? this : new CatalogEditor(this, 0).applyChanges(changes);
  }

  /** Returns the 40001 for the relation {@code name}. */
  public static SqlException createConcurrentChangeFailure(String name) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access due to a concurrent change of relation \"" + name + "\"");
  }

  public static SqlException createConcurrentWriteFailure(String tableName) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access due to a concurrent write to \"" + tableName + "\"");
  }

  /** Returns the sum of {@link CatalogEntry#measureBytes}. */
  long getByteCount() {
    return byteCount;
  }

  private static Optional<TableDescriptor> selectTable(RelationDescriptor relation) {
    return relation instanceof RelationDescriptor.Table table
        ? Optional.of(table.descriptor())
        : Optional.empty();
  }

  private static Optional<ViewDescriptor> selectView(RelationDescriptor relation) {
    return relation instanceof RelationDescriptor.View view
        ? Optional.of(view.descriptor())
        : Optional.empty();
  }

  <K> List<TableDescriptor> listTables(SecondaryIndex<K, RelationDescriptor> index, K key) {
    return searchIndex(index, key).flatMap(relation -> selectTable(relation).stream()).toList();
  }

  <K, V> Stream<V> searchIndex(SecondaryIndex<K, V> index, K key) {
    return streamValues(index.getMap(), indexEntries.getIds(index, key));
  }

  private <V> Stream<V> streamValues(CatalogMap<Long, V> map, Set<Long> ids) {
    return ids.stream().map(getMap(map)::get).filter(Objects::nonNull);
  }

  private <K extends Comparable<K>, V> Stream<CatalogEntry> streamEntries(CatalogMap<K, V> map) {
    return getMap(map).entrySet().stream()
        .map(entry -> map.createEntry(entry.getKey(), entry.getValue()));
  }

  List<Long> listReferencingIds(long relationId) {
    return List.copyOf(indexEntries.getIds(SecondaryIndex.TABLES_BY_REFERENCED_ID, relationId));
  }
}
