package dev.convoy.cluster.metadata;

import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.storage.Outcome;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What has changed in the metadata since a gateway's {@link MetadataSnapshot}. Parts without a
 * change are null or left out, so the size follows the commit rate, not the cluster size.
 *
 * @param index the last metadata entry applied
 */
public record MetadataUpdate(
    long index,
    long version,
    @Nullable Topology topology,
    CatalogUpdate catalog,
    List<ShardUpdate> shards) {
  /** What the gateway already has. */
  public record Request(long knownIndex, long knownVersion, long knownTopologyVersion) {}

  /** The maps are by table id. */
  public record CatalogUpdate(
      long catalogVersion,
      @Nullable CatalogContents schema,
      Map<Long, Long> tableVersions,
      Map<Long, EncodedStatistics> statistics) {}

  public record ShardUpdate(
      int shardId, LogPosition position, long resolvedVersion, List<Outcome> newOutcomes) {}
}
