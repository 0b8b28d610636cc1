package dev.convoy.cluster.metadata;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaCatalog;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.cluster.shard.Resolution;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.storage.Outcome;
import dev.convoy.types.io.ClusterVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/**
 * A gateway's immutable copy of the metadata at one version. {@code shards} is keyed by group id.
 */
public record MetadataSnapshot(
    long index,
    long version,
    long catalogVersion,
    SchemaCatalog catalog,
    Map<Long, Long> tableVersions,
    ClusterVersion clusterVersion,
    ShardMap shardMap,
    Map<Integer, ShardCommits> shards) {
  public static final MetadataSnapshot EMPTY =
      new MetadataSnapshot(
          0,
          0,
          0,
          new SchemaCatalog(CatalogContents.EMPTY, Map.of()),
          Map.of(),
          ClusterVersion.UNVERSIONED,
          ShardMap.createInitial(0),
          Map.of());

  /** {@code outcomes} are the shard's commits above {@code resolvedVersion}, ascending. */
  public record ShardCommits(LogPosition position, long resolvedVersion, List<Outcome> outcomes) {
    static final ShardCommits EMPTY = new ShardCommits(LogPosition.START, 0, List.of());
  }

  /** Returns the position that a replica must have applied to read this version. */
  public LogPosition getPosition(int groupId) {
    return shards.getOrDefault(groupId, ShardCommits.EMPTY).position();
  }

  /** Returns whether the table has no rows. Its estimated row count is 0 only then. */
  public boolean isTableEmpty(long tableId) {
    Supplier<TableStatistics> statistics = catalog.statistics().get(tableId);
    return statistics == null || statistics.get().rowCount() == 0;
  }

  /** Returns this state for the readers or writers of another existing map. */
  public MetadataSnapshot withShardMap(ShardMap map) {
    return new MetadataSnapshot(
        index, version, catalogVersion, catalog, tableVersions, clusterVersion, map, shards);
  }

  public Resolution getResolution(int groupId) {
    ShardCommits shard = shards.getOrDefault(groupId, ShardCommits.EMPTY);
    return new Resolution(shard.resolvedVersion(), version, shard.outcomes());
  }

  /** Returns the token that reads the committed rows of {@code groupId}. */
  public ReadToken createReadToken(int groupId) {
    return new ReadToken(getPosition(groupId), getResolution(groupId), null, 0, 0);
  }

  /** Applies the reply to a request for this snapshot's index and version. */
  public MetadataSnapshot applyUpdate(MetadataUpdate update) {
    if (update.index() == index) {
      return this;
    }
    Map<Integer, ShardCommits> newShards = new HashMap<>(shards);
    for (MetadataUpdate.ShardUpdate shard : update.shards().unpackUpdates()) {
      List<Outcome> outcomes =
          new ArrayList<>(
              getResolution(shard.shardId()).removeThrough(shard.resolvedVersion()).outcomes());
      outcomes.addAll(shard.newOutcomes());
      newShards.put(
          shard.shardId(), new ShardCommits(shard.position(), shard.resolvedVersion(), outcomes));
    }
    MetadataUpdate.CatalogUpdate changes = update.catalog();
    MetadataSnapshot base = changes.isComplete() ? EMPTY : this;
    // Decoded on first use, and not on the event loop that runs this.
    Map<Long, Supplier<TableStatistics>> statistics =
        Maps.transformValues(changes.statistics(), encoded -> Suppliers.memoize(encoded::decode));
    SchemaCatalog newCatalog =
        new SchemaCatalog(
            base.catalog.schema().withEntries(changes.entries()),
            mergeChanges(base.catalog.statistics(), statistics, changes.droppedTableIds()));
    return new MetadataSnapshot(
        update.index(),
        update.version(),
        changes.catalogVersion(),
        newCatalog,
        mergeChanges(base.tableVersions, changes.tableVersions(), changes.droppedTableIds()),
        update.clusterVersion().requireKnown(),
        update.shardMap(),
        newShards);
  }

  /** The result shares its structure with {@code byTableId}, which open transactions may retain. */
  private static <V> Map<Long, V> mergeChanges(
      Map<Long, V> byTableId, Map<Long, V> changes, List<Long> droppedTableIds) {
    PMap<Long, V> persistent =
        byTableId instanceof PMap<Long, V> shared ? shared : HashTreePMap.from(byTableId);
    return persistent.plusAll(changes).minusAll(droppedTableIds);
  }
}
