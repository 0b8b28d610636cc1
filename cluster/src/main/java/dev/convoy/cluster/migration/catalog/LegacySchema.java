package dev.convoy.cluster.migration.catalog;

import com.google.common.hash.Hashing;
import dev.convoy.cluster.schema.IndexBuild;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.Tag;
import dev.convoy.types.io.RecordCodec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The catalog below cluster version 4. Immutable; the maps keep the order of creation. {@code
 * indexes} is keyed by index id.
 */
@Tag("Schema")
record LegacySchema(
    Map<Name, TableDescriptor> tables,
    Map<Name, LegacyView> views,
    Map<String, String> properties,
    Map<Long, IndexState> indexes) {
  static final LegacySchema EMPTY = new LegacySchema(Map.of(), Map.of(), Map.of(), Map.of());

  /** Tables, views and indexes share one name space. */
  @Tag("Name")
  record Name(String schema, String name) {
    static Name of(TableDescriptor table) {
      return new Name(table.schema(), table.name());
    }

    static Name of(LegacyView view) {
      return new Name(view.schema(), view.name());
    }
  }

  private record TableSignature(
      List<String> columnNames, List<SqlType> columnTypes, List<Integer> primaryKey) {
    static TableSignature of(TableDescriptor table) {
      return new TableSignature(
          table.columns().stream().map(ColumnDescriptor::name).toList(),
          table.getColumnTypes(),
          table.primaryKey());
    }
  }

  /** Returns the table, or the storage of an index, that has the id. */
  Optional<TableDescriptor> findTable(long tableId) {
    return findIndex(tableId)
        .map(index -> index.descriptor().storage())
        .or(() -> tables.values().stream().filter(table -> table.tableId() == tableId).findFirst());
  }

  Optional<IndexState> findIndex(long indexId) {
    return Optional.ofNullable(indexes.get(indexId));
  }

  Optional<IndexDescriptor> findIndex(String name) {
    return indexes.values().stream()
        .map(IndexState::descriptor)
        .filter(index -> index.storage().name().equals(name))
        .findFirst();
  }

  List<IndexState> listIndexes(long tableId) {
    return indexes.values().stream()
        .filter(index -> index.descriptor().tableId() == tableId)
        .toList();
  }

  boolean containsRelation(Name name) {
    return tables.containsKey(name) || views.containsKey(name);
  }

  /** Returns the sorted names of the views whose dependencies include {@code relationName}. */
  List<String> listDependentNames(String relationName) {
    return views.values().stream()
        .filter(view -> view.dependencies().contains(relationName))
        .map(LegacyView::name)
        .sorted()
        .toList();
  }

  /**
   * Returns a digest of the parts of a table or view on which the meaning of a query depends. The
   * commit log replays the comparison, so the computation must never change.
   */
  Optional<String> findDefinitionDigest(Name name) {
    return Optional.ofNullable(tables.get(name))
        .<Record>map(TableSignature::of)
        .or(() -> Optional.ofNullable(views.get(name)))
        .map(definition -> Hashing.sha256().hashBytes(RecordCodec.encode(definition)).toString());
  }

  LegacySchema withProperties(Map<String, String> newProperties) {
    return new LegacySchema(tables, views, newProperties, indexes);
  }

  /**
   * Throws 42P07 for a name in use, and 40001 for an object that another transaction has changed.
   */
  LegacySchema applyChanges(List<LegacyChange> changes, long commitVersion) {
    if (changes.isEmpty()) {
      return this;
    }
    LegacySchema copy =
        new LegacySchema(
            new LinkedHashMap<>(tables),
            new LinkedHashMap<>(views),
            new LinkedHashMap<>(properties),
            new LinkedHashMap<>(indexes));
    changes.forEach(change -> copy.applyInPlace(change, commitVersion, this));
    return copy;
  }

  private void applyInPlace(LegacyChange change, long commitVersion, LegacySchema original) {
    switch (change) {
      case LegacyChange.RequireDefinitionSize(long maxBytes) ->
          LegacyCatalogLimit.requireSize(
              LegacyRetainedSnapshot.removeSnapshots(original),
              LegacyRetainedSnapshot.removeSnapshots(this),
              maxBytes);
      case LegacyChange.RequireSize(long maxBytes) ->
          LegacyCatalogLimit.requireSize(original, this, maxBytes);
      case LegacyChange.CreateTable(TableDescriptor table) -> addTable(table);
      case LegacyChange.DropTable(TableDescriptor table, _, _) -> {
        requireUnchanged(listIndexes(table.tableId()).isEmpty(), table.name());
        removeTable(table);
      }
      case LegacyChange.AlterTable(TableDescriptor previous, TableDescriptor table) -> {
        removeTable(previous);
        addTable(table);
        listIndexes(table.tableId()).forEach(index -> alterIndex(index, previous, table));
      }
      case LegacyChange.CreateView(LegacyView view, boolean isReplaceAllowed) -> {
        if (!isReplaceAllowed || !views.containsKey(Name.of(view))) {
          requireUnused(Name.of(view));
        }
        views.put(Name.of(view), view);
      }
      case LegacyChange.DropView(LegacyView view) -> {
        if (views.remove(Name.of(view)) == null) {
          throw createConcurrentChangeFailure(view.name());
        }
      }
      case LegacyChange.SetProperty(String key, String value) ->
          properties.compute(key, (_, _) -> value);
      case LegacyChange.RequireProperty(String key, String value) -> {
        if (!Objects.equals(properties.get(key), value)) {
          throw new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "could not serialize access due to a concurrent change of \"" + key + "\"");
        }
      }
      case LegacyChange.IncrementProperty(String key) ->
          properties.merge(key, "1", (count, _) -> Long.toString(Long.parseLong(count) + 1));
      case LegacyChange.RequireRelation(Name name, String digest) ->
          requireUnchanged(
              digest == null
                  ? containsRelation(name)
                  : findDefinitionDigest(name).equals(Optional.of(digest)),
              name.name());
      case LegacyChange.RequireDependents(String name, List<String> viewNames) ->
          requireUnchanged(listDependentNames(name).equals(viewNames), name);
      case LegacyChange.CreateIndex(TableDescriptor table, IndexDescriptor index) -> {
        requireUnchanged(table.equals(tables.get(Name.of(table))), table.name());
        requireUnused(new Name(table.schema(), index.storage().name()));
        putIndex(
            new IndexState(
                index, index.isReady() ? null : new IndexBuild(commitVersion, null, new long[0])));
      }
      case LegacyChange.DropIndex(long indexId) ->
          indexes.remove(getIndex(indexId).descriptor().getIndexId());
      case LegacyChange.SpreadKeys spread ->
          findIndex(spread.indexId()).ifPresent(index -> spreadKeys(index, spread));
      case LegacyChange.PlanIndexBuild(long indexId, IndexBuild.Units units) ->
          updateBuild(
              indexId,
              build -> build.units() == null,
              build -> new IndexBuild(build.startVersion(), units, new long[0]));
      case LegacyChange.FinishBuildUnit(long indexId, int unit) ->
          updateBuild(
              indexId, build -> !build.isUnitCopied(unit), build -> build.withCopiedUnit(unit));
      case LegacyChange.FinishIndexBuild(long indexId) ->
          putIndex(new IndexState(getIndex(indexId).descriptor().withReadiness(true), null));
      case LegacyChange.RequireCopying(long indexId) ->
          updateBuild(indexId, build -> !build.isCopied(), build -> build);
    }
  }

  private IndexState getIndex(long indexId) {
    return findIndex(indexId)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access due to a concurrent DROP INDEX"));
  }

  private void putIndex(IndexState index) {
    indexes.put(index.descriptor().getIndexId(), index);
  }

  private void spreadKeys(IndexState index, LegacyChange.SpreadKeys spread) {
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
      throw createConcurrentChangeFailure(index.descriptor().storage().name());
    }
    putIndex(new IndexState(index.descriptor(), update.apply(build)));
  }

  /**
   * Gives the storage the new ordinals, names and nullability. A predicate is text, so its names
   * must stay.
   */
  private void alterIndex(IndexState state, TableDescriptor previous, TableDescriptor table) {
    IndexDescriptor index = state.descriptor();
    rejectRenaming(index, previous.name(), table.name());
    for (int ordinal = 0; ordinal < previous.columns().size(); ordinal++) {
      int newOrdinal = table.findOrdinal(previous, ordinal);
      rejectRenaming(
          index,
          previous.columns().get(ordinal).name(),
          newOrdinal < 0 ? "" : table.columns().get(newOrdinal).name());
    }
    List<Integer> ordinals =
        index.tableOrdinals().stream()
            .map(ordinal -> table.findOrdinal(previous, ordinal))
            .toList();
    // The statement has dropped the indexes on its dropped columns, unless they are newer.
    requireUnchanged(!ordinals.contains(-1), table.name());
    TableDescriptor storage = index.storage();
    putIndex(
        moveBuildUnits(state, previous, table)
            .withDescriptor(
                index
                    .withTableOrdinals(ordinals)
                    .withStorage(
                        table.tableId(),
                        new TableDescriptor(
                            storage.tableId(),
                            storage.schema(),
                            storage.name(),
                            ordinals.stream().map(table.columns()::get).toList(),
                            storage.distribution(),
                            storage.shardKey(),
                            storage.primaryKey(),
                            storage.sortKey()))));
  }

  /** Keeps the units of a running build on their column, whose ordinal DROP COLUMN may change. */
  private static IndexState moveBuildUnits(
      IndexState state, TableDescriptor previous, TableDescriptor table) {
    IndexBuild build = state.build();
    if (build == null
        || !state.isCopying()
        || !(build.units() instanceof IndexBuild.RangeUnits(int ordinal, long[] bounds))
        || bounds.length == 0) {
      return state;
    }
    int newOrdinal = table.findOrdinal(previous, ordinal);
    if (newOrdinal < 0) {
      throw SqlException.createUnsupported(
          "dropping column \"%s\" during the build of index \"%s\""
              .formatted(
                  previous.columns().get(ordinal).name(), state.descriptor().storage().name()));
    }
    return new IndexState(
        state.descriptor(),
        new IndexBuild(
            build.startVersion(),
            new IndexBuild.RangeUnits(newOrdinal, bounds),
            build.copiedUnitWords()));
  }

  private static void rejectRenaming(IndexDescriptor index, String oldName, String newName) {
    String predicateSql = index.predicateSql();
    if (predicateSql != null
        && !oldName.equals(newName)
        && Pattern.compile(
                "(?i)(?<!\\w)" + Pattern.quote(oldName.replace("\"", "\"\"")) + "(?!\\w)")
            .matcher(predicateSql)
            .find()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "renaming or dropping \"%s\" is not supported while the predicate of index \"%s\" names it; drop the index and create it again"
              .formatted(oldName, index.storage().name()));
    }
  }

  private static void requireUnchanged(boolean isUnchanged, String name) {
    if (!isUnchanged) {
      throw createConcurrentChangeFailure(name);
    }
  }

  private void addTable(TableDescriptor table) {
    requireUnused(Name.of(table));
    tables.put(Name.of(table), table);
  }

  private void removeTable(TableDescriptor table) {
    requireUnchanged(tables.remove(Name.of(table), table), table.name());
  }

  private void requireUnused(Name name) {
    if (containsRelation(name) || findIndex(name.name()).isPresent()) {
      throw new SqlException(
          SqlState.DUPLICATE_TABLE, "relation \"" + name.name() + "\" already exists");
    }
  }

  /** Returns the 40001 for the relation {@code name}. */
  static SqlException createConcurrentChangeFailure(String name) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access due to a concurrent change of relation \"" + name + "\"");
  }

  static SqlException createConcurrentWriteFailure(String tableName) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access due to a concurrent write to \"" + tableName + "\"");
  }
}
