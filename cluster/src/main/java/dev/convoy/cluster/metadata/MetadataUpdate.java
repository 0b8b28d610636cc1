package dev.convoy.cluster.metadata;

import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.lock.LockUpdate;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.schema.CatalogEntry;
import dev.convoy.storage.Outcome;
import dev.convoy.types.Tag;
import dev.convoy.types.io.ClusterVersion;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What has changed in the metadata since a gateway's {@link MetadataSnapshot}. Parts without a
 * change are null or left out, so the size follows the commit rate, not the cluster size.
 *
 * @param index the last metadata entry applied
 */
@Tag("MetadataUpdate")
public record MetadataUpdate(
    long index,
    long version,
    ClusterVersion clusterVersion,
    ShardMap shardMap,
    @Nullable Topology topology,
    CatalogUpdate catalog,
    PackedShardUpdates shards,
    LockUpdate locks) {
  /** What the gateway already has. */
  @Tag("Request")
  public record Request(long knownIndex, long knownVersion, long knownTopologyVersion) {}

  /**
   * The maps are by table id.
   *
   * @param isComplete whether this replaces the gateway's catalog, which is too old for a delta
   */
  @Tag("CatalogUpdate")
  public record CatalogUpdate(
      long catalogVersion,
      boolean isComplete,
      List<CatalogEntry> entries,
      Map<Long, Long> tableVersions,
      Map<Long, EncodedStatistics> statistics,
      List<Long> droppedTableIds) {}

  public record ShardUpdate(
      int shardId, LogPosition position, long resolvedVersion, List<Outcome> newOutcomes) {}
}
