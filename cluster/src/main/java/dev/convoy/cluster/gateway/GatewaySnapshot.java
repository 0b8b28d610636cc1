package dev.convoy.cluster.gateway;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.schema.SchemaCatalog;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.types.io.RecordCodec;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A pinned view, plus what the reader's own transaction has done. */
final class GatewaySnapshot implements Snapshot {
  private final Gateway gateway;
  private final MetadataReader.PinnedMetadata pinned;
  private final MetadataSnapshot view;
  private final SchemaCatalog catalog;
  private final long catalogVersion;
  private final @Nullable OwnWrites ownWrites;

  /**
   * The writes of the earlier statements.
   *
   * @param privateVersion negative and unique, so that no cache confuses this state with another
   * @param readTokens by id, for the shards that hold writes
   */
  record OwnWrites(
      long privateVersion,
      Map<Integer, ReadToken> readTokens,
      Set<Long> tableIds,
      List<SchemaChange> schemaChanges,
      Set<Long> unusableIndexIds) {}

  /** Takes ownership of the pin, unless it throws because the schema changes no longer apply. */
  GatewaySnapshot(
      Gateway gateway, MetadataReader.PinnedMetadata pinned, @Nullable OwnWrites ownWrites) {
    this.gateway = gateway;
    this.pinned = pinned;
    this.view = pinned.view();
    this.ownWrites = ownWrites;
    if (ownWrites == null
        || (ownWrites.schemaChanges().isEmpty() && ownWrites.unusableIndexIds().isEmpty())) {
      catalog = view.catalog();
      catalogVersion = view.catalogVersion();
    } else {
      catalog =
          new SchemaCatalog(
              view.catalog()
                  .schema()
                  .applyChanges(ownWrites.schemaChanges())
                  .withUnreadyIndexes(ownWrites.unusableIndexIds()),
              view.catalog().statistics());
      catalogVersion = ownWrites.privateVersion();
    }
  }

  @Override
  public long getVersion() {
    return view.version();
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
  public int getShardCount() {
    return gateway.getTopology().getShardCount();
  }

  /** Uses the newest topology, because replicas may have moved since the snapshot was taken. */
  @Override
  public List<Integer> getReplicaNodeIds(int shardId) {
    return gateway.getTopology().getGroup(shardId).nodeIds();
  }

  @Override
  public byte[] getReadToken(int shardId) {
    ReadToken token = ownWrites == null ? null : ownWrites.readTokens().get(shardId);
    return RecordCodec.encode(
        token != null
            ? token
            : new ReadToken(view.getPosition(shardId), view.getResolution(shardId), null, 0, 0));
  }

  @Override
  public long getTableVersion(long tableId) {
    return ownWrites != null && ownWrites.tableIds().contains(tableId)
        ? ownWrites.privateVersion()
        : view.tableVersions().getOrDefault(tableId, 0L);
  }

  @Override
  public Optional<String> findProperty(String key) {
    return Optional.ofNullable(catalog.schema().properties().get(key));
  }

  @Override
  public Map<String, String> getProperties(String prefix) {
    Map<String, String> properties = new TreeMap<>(catalog.schema().properties());
    properties.keySet().removeIf(key -> !key.startsWith(prefix));
    return properties;
  }

  @Override
  public void close() {
    pinned.pin().close();
  }
}
