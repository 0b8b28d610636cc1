package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.DefinitionRewriter;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RowPolicy;
import dev.convoy.plan.catalog.SequenceReferences;
import dev.convoy.plan.catalog.TableConstraint.RowSecurity;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the {@link SchemaChange}s of one transaction, and records what they affect. */
public final class CatalogEditor {
  private final CatalogContents original;
  private final long commitVersion;
  private final Set<CatalogKey<?, ?>> changedKeys = new LinkedHashSet<>();
  private final List<Long> createdTableIds = new ArrayList<>();
  private final List<Long> droppedTableIds = new ArrayList<>();
  private final List<Long> droppedRelationIds = new ArrayList<>();
  private CatalogContents contents;

  /** The relations that have changed since {@link #checkPolicies}; null before its first call. */
  private @Nullable Set<Long> uncheckedRelationIds;

  /** {@code commitVersion} is 0 for changes that are not committed. */
  public CatalogEditor(CatalogContents original, long commitVersion) {
    this.original = original;
    this.commitVersion = commitVersion;
    contents = original;
  }

  /**
   * Throws 42P07 for a name in use, 54000 above the size limit, and 40001 for an object that
   * another transaction has changed.
   */
  public CatalogContents applyChanges(List<SchemaChange> changes) {
    changes.forEach(this::applyChange);
    return contents;
  }

  public Set<CatalogKey<?, ?>> getChangedKeys() {
    return changedKeys;
  }

  /** Includes the ids of indexes. */
  public List<Long> getCreatedTableIds() {
    return createdTableIds;
  }

  /** Includes the ids of indexes, and those that the changes have created before. */
  public List<Long> getDroppedTableIds() {
    return droppedTableIds;
  }

  public List<Long> getDroppedRelationIds() {
    return droppedRelationIds;
  }

  private void applyChange(SchemaChange change) {
    switch (change) {
      case SchemaChange.Precondition precondition -> precondition.checkContents(contents);
      case SchemaChange.RequireDefinitionSize(long maxBytes) ->
          CatalogLimit.requireSize(original, contents, maxBytes);
      case SchemaChange.Put(CatalogEntry entry) -> putEntry(CatalogMap.of(entry), entry);
      case SchemaChange.CountRoleReference(String roleName) ->
          putValue(
              CatalogMap.ROLE_REFERENCES,
              roleName,
              contents.find(CatalogMap.ROLE_REFERENCES, roleName).orElse(0L) + 1);
      case SchemaChange.CreateTable(TableDescriptor table) -> {
        putRelation(new RelationDescriptor.Table(table.tableId(), table, List.of()));
        createdTableIds.add(table.tableId());
      }
      case SchemaChange.DropTable(TableDescriptor table) ->
          removeRelation(dropStorage(table).relationId());
      case SchemaChange.ReplaceStorage(var previous, var table, _, var droppedOrdinals) -> {
        putRelation(
            dropStorage(previous)
                .withDescriptor(table, Objects.requireNonNullElse(droppedOrdinals, List.of())));
        createdTableIds.add(table.tableId());
      }
      case SchemaChange.AlterTable(var previous, var table) -> alterTable(previous, table);
      case SchemaChange.SetConstraints(var table, var previous, var constraints) -> {
        RelationDescriptor.Table stored = getUnchangedTable(table);
        requireUnchanged(stored.constraints().equals(previous), table.name());
        putRelation(stored.withConstraints(constraints));
      }
      case SchemaChange.CreateObject(RelationDescriptor object) -> putRelation(object);
      case SchemaChange.ReplaceObject(RelationDescriptor object) -> {
        SchemaChange.RequireName.of(object).checkContents(contents);
        putRelation(object);
      }
      case SchemaChange.DropObject(long relationId, String name) -> dropObject(relationId, name);
      case SchemaChange.RenameObject rename -> renameObject(rename);
      case SchemaChange.RenameIndex(long indexId, String newName) ->
          renameIndex(getIndex(indexId), newName);
      case SchemaChange.ReplacePredicate(long indexId, String sql) ->
          putIndex(
              getIndex(indexId).withDescriptor(getIndex(indexId).descriptor().withPredicate(sql)));
      case SchemaChange.Materialize(var table, var materialization) -> {
        RelationDescriptor.Table stored = getUnchangedTable(table);
        putRelation(
            new RelationDescriptor.Table(
                stored.relationId(),
                table,
                stored.droppedColumnIds(),
                materialization,
                stored.constraints()));
      }
      case SchemaChange.CreateIndex(TableDescriptor table, IndexDescriptor index) -> {
        requireUnused(
            new CatalogContents.Name(getUnchangedTable(table).schema(), index.storage().name()),
            index.getIndexId());
        putIndex(
            new IndexState(
                index, index.isReady() ? null : new IndexBuild(commitVersion, null, new long[0])));
        createdTableIds.add(index.getIndexId());
      }
      case SchemaChange.DropIndex(long indexId) -> {
        putValue(CatalogMap.INDEXES, getIndex(indexId).descriptor().getIndexId(), null);
        droppedTableIds.add(indexId);
      }
      case SchemaChange.SpreadKeys spread ->
          contents.findIndex(spread.indexId()).ifPresent(index -> spreadKeys(index, spread));
      case SchemaChange.PlanIndexBuild(long indexId, IndexBuild.Units units) ->
          updateBuild(
              indexId,
              build -> build.units() == null,
              build -> new IndexBuild(build.startVersion(), units, new long[0]));
      case SchemaChange.FinishBuildUnit(long indexId, int unit) ->
          updateBuild(
              indexId, build -> !build.isUnitCopied(unit), build -> build.withCopiedUnit(unit));
      case SchemaChange.FinishIndexBuild(long indexId) ->
          putIndex(new IndexState(getIndex(indexId).descriptor().withReadiness(true), null));
      case SchemaChange.RequireCopying(long indexId) ->
          requireUnchanged(
              getIndex(indexId).isCopying(), getIndex(indexId).descriptor().storage().name());
    }
  }

  private void dropObject(long relationId, String name) {
    RelationDescriptor object =
        contents
            .findRelation(relationId)
            .orElseThrow(() -> CatalogContents.createConcurrentChangeFailure(name));
    if (object instanceof RelationDescriptor.Schema) {
      requireUnchanged(contents.listMembers(object.name()).isEmpty(), name);
      contents.getMap(CatalogMap.DEFAULT_PRIVILEGES).keySet().stream()
          .filter(scope -> scope.schemaId() == relationId)
          .forEach(scope -> putValue(CatalogMap.DEFAULT_PRIVILEGES, scope, null));
    }
    removeRelation(relationId);
  }

  private void renameObject(SchemaChange.RenameObject rename) {
    new SchemaChange.RequireName(rename.name(), rename.relationId()).checkContents(contents);
    RelationDescriptor object = contents.findRelation(rename.relationId()).orElseThrow();
    CatalogContents.Name newName = rename.newName();
    moveRelation(object, newName.schema(), newName.name());
    if (object instanceof RelationDescriptor.Schema) {
      contents
          .listMembers(object.name())
          .forEach(
              member ->
                  moveRelation(
                      contents.findRelation(member.relationId()).orElseThrow(),
                      newName.name(),
                      member.name()));
    }
  }

  private void moveRelation(RelationDescriptor relation, String schema, String name) {
    if (!(relation instanceof RelationDescriptor.Table table)) {
      putRelation(relation.withName(schema, name));
      replaceSequenceCalls(relation, relation.withName(schema, name));
      return;
    }
    if (!schema.equals(table.schema())) {
      for (IndexState index : contents.listIndexes(table.descriptor().tableId())) {
        requireUnused(
            new CatalogContents.Name(schema, index.descriptor().storage().name()),
            index.descriptor().getIndexId());
      }
    }
    alterTable(table.descriptor(), table.descriptor().withName(schema, name));
    if (!schema.equals(table.schema())) {
      contents
          .listOwnedSequences(table.relationId())
          .forEach(sequence -> moveRelation(sequence, schema, sequence.name()));
    }
  }

  private void renameIndex(IndexState state, String newName) {
    IndexDescriptor index = state.descriptor();
    requireUnused(
        new CatalogContents.Name(
            contents.findTable(index.tableId()).orElseThrow().schema(), newName),
        index.getIndexId());
    putIndex(state.withDescriptor(index.withName(newName)));
  }

  private IndexState getIndex(long indexId) {
    return contents
        .findIndex(indexId)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access due to a concurrent DROP INDEX"));
  }

  private void putIndex(IndexState index) {
    putValue(CatalogMap.INDEXES, index.descriptor().getIndexId(), index);
  }

  private void spreadKeys(IndexState index, SchemaChange.SpreadKeys spread) {
    List<@Nullable Object> keys = new ArrayList<>(index.descriptor().spreadKeys());
    if (keys.size() == spread.expectedCount()) {
      keys.addAll(spread.keys());
      putIndex(index.withDescriptor(index.descriptor().withSpreadKeys(keys)));
    }
  }

  private void updateBuild(
      long indexId, Predicate<IndexBuild> precondition, UnaryOperator<IndexBuild> update) {
    IndexState index = getIndex(indexId);
    IndexBuild build = index.build();
    if (build == null || !precondition.test(build)) {
      throw CatalogContents.createConcurrentChangeFailure(index.descriptor().storage().name());
    }
    putIndex(new IndexState(index.descriptor(), update.apply(build)));
  }

  private void alterTable(TableDescriptor previous, TableDescriptor table) {
    List<Integer> droppedOrdinals =
        IntStream.range(0, previous.columns().size())
            .filter(ordinal -> table.findOrdinal(previous, ordinal) < 0)
            .boxed()
            .toList();
    putRelation(getUnchangedTable(previous).withDescriptor(table, droppedOrdinals));
    contents
        .listIndexes(table.tableId())
        .forEach(index -> putIndex(index.withAlteredTable(previous, table)));
  }

  /** The statement has dropped the indexes that it knows. */
  private RelationDescriptor.Table dropStorage(TableDescriptor table) {
    requireUnchanged(contents.listIndexes(table.tableId()).isEmpty(), table.name());
    droppedTableIds.add(table.tableId());
    return getUnchangedTable(table);
  }

  private RelationDescriptor.Table getUnchangedTable(TableDescriptor expected) {
    return contents
        .findRelationOfTable(expected.tableId())
        .filter(table -> table.descriptor().equals(expected))
        .orElseThrow(() -> CatalogContents.createConcurrentChangeFailure(expected.name()));
  }

  private void putRelation(RelationDescriptor relation) {
    requireUnused(CatalogContents.Name.of(relation), relation.relationId());
    RelationDescriptor previous = contents.findRelation(relation.relationId()).orElse(null);
    ObjectReferences references = ObjectReferences.of(relation);
    requireUnchanged(
        (previous == null
                ? references
                : references.subtractReferences(ObjectReferences.of(previous)))
            .areValid(new SchemaCatalog(contents, Map.of())),
        relation.name());
    putValue(CatalogMap.RELATIONS, relation.relationId(), relation);
    if (previous instanceof RelationDescriptor.TypeOrFunction) {
      rewriteDefinitions(ObjectReferences.createRewriter(previous, relation));
    }
    contents.listOwnedSequences(relation.relationId()).stream()
        .filter(sequence -> !relation.columnIds().contains(sequence.getOwnerColumnId()))
        .forEach(sequence -> removeRelation(sequence.relationId()));
    if (previous != null) {
      checkPolicies();
      contents
          .find(CatalogMap.RELATION_PRIVILEGES, relation.relationId())
          .ifPresent(
              list -> {
                var remaining =
                    list.withoutColumnGrants(
                        grant -> !relation.columnIds().contains(grant.columnId()));
                if (!remaining.equals(list)) {
                  putValue(CatalogMap.RELATION_PRIVILEGES, relation.relationId(), remaining);
                }
              });
    }
  }

  private void rewriteDefinitions(DefinitionRewriter rewriter) {
    for (RelationDescriptor object : contents.getMap(CatalogMap.RELATIONS).values()) {
      RelationDescriptor rewritten = rewriter.rewriteObject(object);
      if (!rewritten.equals(object)) {
        putValue(CatalogMap.RELATIONS, object.relationId(), rewritten);
      }
    }
    for (IndexState index : contents.getMap(CatalogMap.INDEXES).values()) {
      IndexDescriptor rewritten = rewriter.rewriteIndex(index.descriptor());
      if (!rewritten.equals(index.descriptor())) {
        putIndex(index.withDescriptor(rewritten));
      }
    }
  }

  /** A null {@code renamed} drops the defaults that use {@code relation}. */
  private void replaceSequenceCalls(
      RelationDescriptor relation, @Nullable RelationDescriptor renamed) {
    for (RelationDescriptor.Table table : contents.listTablesWithDefault(relation)) {
      alterTable(
          table.descriptor(),
          SequenceReferences.replaceCalls(table.descriptor(), relation, renamed));
    }
  }

  /** Raises 0A000 if the subquery of a policy has lost its meaning. */
  private void checkPolicies() {
    for (RelationDescriptor relation : takeUncheckedPolicyTables()) {
      for (RowPolicy policy : RowSecurity.of(relation).policies()) {
        for (RowPolicy.Dependency dependency : policy.dependencies()) {
          if (contents
              .findRelation(dependency.relationId())
              .filter(dependency::isSatisfiedBy)
              .isEmpty()) {
            throw new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "cannot change the names or types in relation \"%s\" that policy \"%s\" of table \"%s\" uses with a subquery; drop the policy and create it again"
                    .formatted(dependency.name(), policy.name(), relation.name()));
          }
        }
      }
    }
  }

  /** Returns, by id, the relations whose policies a change since the last call can have broken. */
  private List<RelationDescriptor> takeUncheckedPolicyTables() {
    Set<Long> changedIds = uncheckedRelationIds;
    uncheckedRelationIds = new HashSet<>();
    if (changedIds == null) {
      return contents.searchIndex(SecondaryIndex.TABLES_WITH_POLICY_DEPENDENCY, true).toList();
    }
    return changedIds.stream()
        .flatMap(
            id ->
                Stream.concat(
                    contents.findRelation(id).stream(),
                    contents.searchIndex(SecondaryIndex.TABLES_BY_POLICY_DEPENDENCY, id)))
        .sorted(Comparator.comparingLong(RelationDescriptor::relationId))
        .toList();
  }

  private void removeRelation(long relationId) {
    RelationDescriptor relation = contents.findRelation(relationId).orElseThrow();
    putValue(
        CatalogMap.RELATIONS,
        relationId,
        relationId == RelationDescriptor.Schema.INITIAL.relationId()
            ? CatalogContents.INITIAL_SCHEMA_TOMBSTONE
            : null);
    CatalogMap.RELATION_ATTRIBUTES.forEach(map -> putValue(map, relationId, null));
    contents
        .listOwnedSequences(relationId)
        .forEach(sequence -> removeRelation(sequence.relationId()));
    replaceSequenceCalls(relation, null);
    droppedRelationIds.add(relationId);
    checkPolicies();
  }

  private <K extends Comparable<K>, V> void putEntry(CatalogMap<K, V> map, CatalogEntry entry) {
    contents = contents.withEntry(entry);
    if (uncheckedRelationIds != null && entry instanceof CatalogEntry.Relation relation) {
      uncheckedRelationIds.add(relation.key());
    }
    changedKeys.add(new CatalogKey<>(map, map.getKey(entry)));
  }

  private <K extends Comparable<K>, V> void putValue(
      CatalogMap<K, V> map, K key, @Nullable V value) {
    putEntry(map, map.createEntry(key, value));
  }

  /** Only the relation {@code ownId} may have {@code name}. */
  private void requireUnused(CatalogContents.Name name, long ownId) {
    if (contents.findRelation(name).filter(other -> other.relationId() != ownId).isPresent()
        || contents.findIndex(name).isPresent()) {
      throw new SqlException(
          SqlState.DUPLICATE_TABLE, "relation \"" + name.name() + "\" already exists");
    }
  }

  static void requireUnchanged(boolean isUnchanged, String relationName) {
    if (!isUnchanged) {
      throw CatalogContents.createConcurrentChangeFailure(relationName);
    }
  }
}
