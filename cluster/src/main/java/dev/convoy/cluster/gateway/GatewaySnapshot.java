package dev.convoy.cluster.gateway;

import java.util.function.Supplier;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaCatalog;
import dev.convoy.cluster.shard.GroupReadToken;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Pinned metadata, plus what the reader's own transaction has done. */
final class GatewaySnapshot implements Snapshot {
  private final Gateway gateway;
  private final MetadataReader.PinnedMetadata pinned;
  private final MetadataSnapshot metadata;
  private final SchemaCatalog catalog;
  private final long catalogVersion;
  private final @Nullable OwnWrites ownWrites;
  private volatile Map<Integer, ReadToken> ownTokens;
  private @Nullable Supplier<Map<Integer, ReadToken>> indexWriteSender;

  /**
   * The writes of the earlier statements.
   *
   * @param privateVersion negative and unique, so that no cache confuses this state with another
   * @param readTokens by group id, for the shards that hold writes
   * @param indexWriteSender prepares the deferred index writes, and returns the new tokens; null if there are none
   */
  record OwnWrites(
      long privateVersion,
      Map<Integer, ReadToken> readTokens, @Nullable Supplier<Map<Integer, ReadToken>> indexWriteSender,
      Set<Long> tableIds,
      CatalogContents contents,
      Set<Long> unusableIndexIds) {}

  /** Takes ownership of the pin. */
  GatewaySnapshot(
      Gateway gateway, MetadataReader.PinnedMetadata pinned, @Nullable OwnWrites ownWrites) {
    this.gateway = gateway;
    this.pinned = pinned;
    this.metadata = pinned.metadata();
    this.ownWrites = ownWrites;
    ownTokens = ownWrites == null ? Map.of() : ownWrites.readTokens();
 indexWriteSender = ownWrites == null ? null : ownWrites.indexWriteSender();
    if (ownWrites == null
        || (ownWrites.contents().equals(metadata.catalog().schema())
            && ownWrites.unusableIndexIds().isEmpty())) {
      catalog = metadata.catalog();
      catalogVersion = metadata.catalogVersion();
    } else {
      catalog =
          new SchemaCatalog(
              ownWrites.contents().withUnreadyIndexes(ownWrites.unusableIndexIds()),
              metadata.catalog().statistics());
      catalogVersion = ownWrites.privateVersion();
    }
  }

  @Override
  public long getVersion() {
    return metadata.version();
  }

  @Override
  public Catalog getCatalog() {
    return catalog;
  }

  @Override
  public long getCatalogVersion() {
    return catalogVersion;
  }

  @Override
  public ClusterVersion getClusterVersion() {
    return metadata.clusterVersion();
  }

  @Override
  public long getClusterId() {
    return gateway.getClusterId();
  }

  @Override
  public ShardMap getShardMap() {
    return metadata.shardMap();
  }

  /** Uses the newest topology, because replicas may have moved since the snapshot was taken. */
  @Override
  public List<Integer> getReplicaNodeIds(int shardIndex) {
    return gateway.getTopology().getGroup(getShardMap().getGroupId(shardIndex)).nodeIds();
  }

  @Override
  public boolean lacksIndexWrites() {
    return indexWriteSender != null;
  }

  @Override
  public void includeIndexWrites() {
    if (indexWriteSender != null) {
      ownTokens = indexWriteSender.get();
      indexWriteSender = null;
    }
  }

  @Override
  public byte[] getReadToken(int shardIndex) {
    int groupId = getShardMap().getGroupId(shardIndex);
    ReadToken token = ownTokens.get(groupId);
    return RecordCodec.encode(
        new GroupReadToken(groupId, token != null ? token : metadata.createReadToken(groupId)));
  }

  @Override
  public long getTableVersion(long tableId) {
    return ownWrites != null && ownWrites.tableIds().contains(tableId)
        ? ownWrites.privateVersion()
        : metadata.tableVersions().getOrDefault(tableId, 0L);
  }

  @Override
  public CatalogContents getContents() {
    return catalog.schema();
  }

  @Override
  public void close() {
    pinned.pin().close();
  }
}
