package dev.convoy.cluster.metadata;

import com.google.common.base.Suppliers;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Maps;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaCatalog;
import dev.convoy.cluster.shard.Resolution;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.table.StoredColumns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A gateway's immutable copy of the metadata at one version. */
public record MetadataSnapshot(
    long index,
    long version,
    long catalogVersion,
    SchemaCatalog catalog,
    Map<Long, Long> tableVersions,
    Map<Integer, ShardCommits> shards) {
  public static final MetadataSnapshot EMPTY =
      new MetadataSnapshot(
          0, 0, 0, new SchemaCatalog(CatalogContents.EMPTY, Map.of()), Map.of(), Map.of());

  private static final Interner<Object> CATALOG_OBJECTS = Interners.newWeakInterner();

  /** {@code outcomes} are the shard's commits above {@code resolvedVersion}, ascending. */
  public record ShardCommits(LogPosition position, long resolvedVersion, List<Outcome> outcomes) {
    static final ShardCommits EMPTY = new ShardCommits(LogPosition.START, 0, List.of());
  }

  /** Returns the position that a replica must have applied to read this version. */
  public LogPosition getPosition(int shardId) {
    return shards.getOrDefault(shardId, ShardCommits.EMPTY).position();
  }

  /** Returns whether the table has no rows. Its estimated row count is 0 only then. */
  public boolean isTableEmpty(long tableId) {
    Supplier<TableStatistics> statistics = catalog.statistics().get(tableId);
    return statistics == null || statistics.get().rowCount() == 0;
  }

  public Resolution getResolution(int shardId) {
    ShardCommits shard = shards.getOrDefault(shardId, ShardCommits.EMPTY);
    return new Resolution(shard.resolvedVersion(), version, shard.outcomes());
  }

  /** Applies the reply to a request for this view's index and version. */
  public MetadataSnapshot applyUpdate(MetadataUpdate update) {
    if (update.index() == index) {
      return this;
    }
    Map<Integer, ShardCommits> newShards = new HashMap<>(shards);
    for (MetadataUpdate.ShardUpdate shard : update.shards()) {
      List<Outcome> outcomes =
          new ArrayList<>(
              getResolution(shard.shardId()).removeThrough(shard.resolvedVersion()).outcomes());
      outcomes.addAll(shard.newOutcomes());
      newShards.put(
          shard.shardId(), new ShardCommits(shard.position(), shard.resolvedVersion(), outcomes));
    }
    MetadataUpdate.CatalogUpdate changes = update.catalog();
    CatalogContents schema = changes.schema();
    // Decoded on first use, and not on the event loop that runs this.
    Map<Long, Supplier<TableStatistics>> statistics =
        Maps.transformValues(changes.statistics(), encoded -> Suppliers.memoize(encoded::decode));
    SchemaCatalog newCatalog =
        new SchemaCatalog(
            schema == null ? catalog.schema() : shareObjects(catalog.schema(), schema),
            merge(catalog.statistics(), statistics, schema));
    return new MetadataSnapshot(
        update.index(),
        update.version(),
        changes.catalogVersion(),
        newCatalog,
        merge(tableVersions, changes.tableVersions(), schema),
        newShards);
  }

  /** Every open transaction keeps a view, and each schema change sends the whole schema. */
  private static CatalogContents shareObjects(CatalogContents previous, CatalogContents decoded) {
    return new CatalogContents(
        shareEntries(previous.tables(), decoded.tables(), StoredColumns::intern),
        shareEntries(previous.views(), decoded.views(), MetadataSnapshot::intern),
        shareEntries(previous.properties(), decoded.properties(), MetadataSnapshot::intern),
        shareEntries(previous.indexes(), decoded.indexes(), MetadataSnapshot::intern));
  }

  private static <K, V> Map<K, V> shareEntries(
      Map<K, V> previous, Map<K, V> map, UnaryOperator<V> valueInterner) {
    Map<K, V> shared = LinkedHashMap.newLinkedHashMap(map.size());
    map.forEach((key, value) -> shared.put(intern(key), valueInterner.apply(value)));
    return DeltaMap.shareBase(previous, shared);
  }

  @SuppressWarnings("unchecked") // Records, strings and numbers equal only those of their class.
  private static <T> T intern(T object) {
    return (T) CATALOG_OBJECTS.intern(object);
  }

  private static <V> Map<Long, V> merge(
      Map<Long, V> byTableId, Map<Long, V> changes, @Nullable CatalogContents newSchema) {
    if (changes.isEmpty() && newSchema == null) {
      return byTableId;
    }
    Map<Long, V> merged = new LinkedHashMap<>(byTableId);
    merged.putAll(changes);
    if (newSchema != null) {
      merged.keySet().retainAll(newSchema.listTableIds());
    }
    return DeltaMap.shareBase(byTableId, merged);
  }
}
