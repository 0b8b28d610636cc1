package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RowPolicy;
import dev.convoy.plan.catalog.SequenceReferences;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePSet;

/**
 * Finds the entries of a map by keys that are derived from their values. Each node maintains these
 * itself.
 */
final class SecondaryIndex<K, V> {
  private static final List<SecondaryIndex<?, ?>> ALL = new ArrayList<>();

  static final SecondaryIndex<CatalogContents.Name, RelationDescriptor> RELATIONS_BY_NAME =
      new SecondaryIndex<>(
          CatalogMap.RELATIONS, relation -> List.of(CatalogContents.Name.of(relation)));
  static final SecondaryIndex<Long, RelationDescriptor> TABLES_BY_TABLE_ID =
      indexTables(table -> List.of(table.tableId()));
  static final SecondaryIndex<String, RelationDescriptor> RELATIONS_BY_SCHEMA =
      new SecondaryIndex<>(CatalogMap.RELATIONS, relation -> List.of(relation.schema()));
  static final SecondaryIndex<CatalogContents.Name, RelationDescriptor> TABLES_BY_PRIMARY_KEY_NAME =
      indexTables(
          table ->
              table.primaryKey().isEmpty()
                  ? List.of()
                  : List.of(new CatalogContents.Name(table.schema(), table.getPrimaryKeyName())));
  static final SecondaryIndex<Long, RelationDescriptor> VIEWS_BY_DEPENDENCY =
      new SecondaryIndex<>(CatalogMap.RELATIONS, RelationDescriptor::listDependencyIds);
  static final SecondaryIndex<Long, RelationDescriptor> SEQUENCES_BY_OWNER =
      new SecondaryIndex<>(
          CatalogMap.RELATIONS,
          relation ->
              relation instanceof RelationDescriptor.Sequence sequence
                      && sequence.ownerColumn() != null
                  ? List.of(sequence.ownerColumn().relationId())
                  : List.of());

  static final SecondaryIndex<String, RelationDescriptor> TABLES_BY_SEQUENCE_CALL =
      indexTables(SequenceReferences::listCalls);

  static final SecondaryIndex<String, RelationDescriptor> FUNCTIONS_BY_NAME =
      new SecondaryIndex<>(
          CatalogMap.RELATIONS,
          relation ->
              relation instanceof FunctionDescriptor function
                  ? List.of(function.functionName())
                  : List.of());
  static final SecondaryIndex<Long, RelationDescriptor> TABLES_BY_REFERENCED_ID =
      new SecondaryIndex<>(
          CatalogMap.RELATIONS,
          relation ->
              relation instanceof RelationDescriptor.Table table
                  ? table.listConstraints(TableConstraint.ForeignKey.class).stream()
                      .flatMap(key -> Stream.ofNullable(key.referencedId()))
                      .toList()
                  : List.of());
  static final SecondaryIndex<Long, RelationDescriptor> TABLES_BY_POLICY_DEPENDENCY =
      new SecondaryIndex<>(CatalogMap.RELATIONS, SecondaryIndex::listPolicyDependencyIds);

  /** Its only key is TRUE. */
  static final SecondaryIndex<Boolean, RelationDescriptor> TABLES_WITH_POLICY_DEPENDENCY =
      new SecondaryIndex<>(
          CatalogMap.RELATIONS,
          relation -> listPolicyDependencyIds(relation).isEmpty() ? List.of() : List.of(true));

  static final SecondaryIndex<String, IndexState> INDEXES_BY_NAME =
      new SecondaryIndex<>(
          CatalogMap.INDEXES, index -> List.of(index.descriptor().storage().name()));
  static final SecondaryIndex<Long, IndexState> INDEXES_BY_TABLE_ID =
      new SecondaryIndex<>(CatalogMap.INDEXES, index -> List.of(index.descriptor().tableId()));

  private final CatalogMap<Long, V> map;
  private final Function<V, List<K>> keyFunction;

  private record IndexKey(SecondaryIndex<?, ?> index, Object key) {}

  /** The entries of all secondary indexes in one version of the catalog. */
  record Entries(PMap<IndexKey, PSortedSet<Long>> idsByKey) {
    static final Entries EMPTY = new Entries(HashTreePMap.empty());

    <K> PSortedSet<Long> getIds(SecondaryIndex<K, ?> index, K key) {
      return idsByKey.getOrDefault(new IndexKey(index, key), TreePSet.empty());
    }

    /**
     * Both entries have the same key. The order of the changes to different keys does not matter.
     */
    Entries replaceEntry(CatalogEntry previous, CatalogEntry entry) {
      Entries result = this;
      for (SecondaryIndex<?, ?> index : ALL) {
        if (index.map.equals(CatalogMap.of(entry))) {
          result =
              result
                  .changeIds(index, previous, PSortedSet::minus)
                  .changeIds(index, entry, PSortedSet::plus);
        }
      }
      return result;
    }

    private <K, V> Entries changeIds(
        SecondaryIndex<K, V> index,
        CatalogEntry entry,
        BiFunction<PSortedSet<Long>, Long, PSortedSet<Long>> change) {
      V value = index.map.getValue(entry);
      if (value == null) {
        return this;
      }
      PMap<IndexKey, PSortedSet<Long>> changed = idsByKey;
      for (K key : index.keyFunction.apply(value)) {
        PSortedSet<Long> ids = change.apply(getIds(index, key), index.map.getKey(entry));
        changed =
            ids.isEmpty()
                ? changed.minus(new IndexKey(index, key))
                : changed.plus(new IndexKey(index, key), ids);
      }
      return new Entries(changed);
    }
  }

  private SecondaryIndex(CatalogMap<Long, V> map, Function<V, List<K>> keyFunction) {
    this.map = map;
    this.keyFunction = keyFunction;
    ALL.add(this);
  }

  CatalogMap<Long, V> getMap() {
    return map;
  }

  private static List<Long> listPolicyDependencyIds(RelationDescriptor relation) {
    return TableConstraint.RowSecurity.of(relation).policies().stream()
        .flatMap(policy -> policy.dependencies().stream())
        .map(RowPolicy.Dependency::relationId)
        .toList();
  }

  private static <K> SecondaryIndex<K, RelationDescriptor> indexTables(
      Function<TableDescriptor, List<K>> keyFunction) {
    return new SecondaryIndex<>(
        CatalogMap.RELATIONS,
        relation ->
            relation instanceof RelationDescriptor.Table table
                ? keyFunction.apply(table.descriptor())
                : List.of());
  }
}
