package dev.convoy.cluster.gateway;

import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.SchemaCatalog;
import dev.convoy.cluster.shard.GroupReadToken;
import dev.convoy.cluster.shard.KeyLookupService;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.transport.WriteBatch;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Pinned metadata, plus what the reader's own transaction has done. */
final class GatewaySnapshot implements Snapshot {
  private final Gateway gateway;
  private final MetadataReader.PinnedMetadata pinned;
  private volatile MetadataSnapshot metadata;
  private volatile long privateVersion;
  private volatile boolean isOpen = true;
  private volatile boolean isTentative;
  private volatile boolean hasBeenRead;
  private final SchemaCatalog catalog;
  private final long catalogVersion;
  private final @Nullable OwnWrites ownWrites;

  /**
   * The writes of the earlier statements.
   *
   * @param privateVersion negative and unique, so that no cache confuses this state with another
   * @param statementNumber that of the reader
   */
  record OwnWrites(
      long privateVersion,
      Participants participants,
      TransactionWrites writes,
      int statementNumber,
      Set<Long> tableIds,
      CatalogContents contents,
      Set<Long> unusableIndexIds,
      Set<Long> repeatedKeyTableIds) {}

  /** Takes ownership of the pin. */
  GatewaySnapshot(
      Gateway gateway, MetadataReader.PinnedMetadata pinned, @Nullable OwnWrites ownWrites) {
    this.gateway = gateway;
    this.pinned = pinned;
    this.metadata = pinned.metadata();
    this.ownWrites = ownWrites;
    privateVersion = ownWrites == null ? 0 : ownWrites.privateVersion();
    if (ownWrites == null
        || (ownWrites.contents().equals(metadata.catalog().schema())
            && ownWrites.unusableIndexIds().isEmpty()
            && ownWrites.repeatedKeyTableIds().isEmpty())) {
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

  /** See {@link dev.convoy.cluster.Transaction#advanceSnapshot}. */
  void advanceTo(MetadataSnapshot latest) {
    if (!latest.catalog().schema().equals(metadata.catalog().schema())
        || !latest.shardMap().equals(metadata.shardMap())) {
      throw SqlException.createConcurrentUpdate(null);
    }
    metadata = latest;
    if (ownWrites != null) {
      privateVersion = -gateway.allocateIds(1);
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
  public Set<Long> getRepeatedKeyTableIds() {
    return ownWrites == null ? Set.of() : ownWrites.repeatedKeyTableIds();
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
  public byte[] getReadToken(int shardIndex) {
    int groupId = getShardMap().getGroupId(shardIndex);
    if (ownWrites != null && !ownWrites.writes().isFlushedBefore(ownWrites.statementNumber())) {
      throw new SqlException(
          SqlState.INTERNAL_ERROR,
          "statement "
              + ownWrites.statementNumber()
              + " reads shard "
              + groupId
              + " before the write buffer is flushed");
    }
    return RecordCodec.encode(createReadToken(groupId));
  }

  @Override
  public Map<Integer, CompletableFuture<Supplier<BatchSource>>> startLookups(
      TableDescriptor table, List<Integer> ordinals, Map<Integer, Batch> keysByShard) {
    if (ownWrites != null) {
      ownWrites.writes().prepareLookup(table, keysByShard.values());
    }
    Map<Integer, KeyLookupService.Lookup> lookups = new HashMap<>();
    keysByShard.forEach(
        (shardIndex, keys) -> {
          int groupId = getShardMap().getGroupId(shardIndex);
          lookups.put(
              shardIndex,
              new KeyLookupService.Lookup(createReadToken(groupId), table, ordinals, keys));
        });
    Map<Integer, CompletableFuture<Supplier<BatchSource>>> results = new TreeMap<>();
    new WriteBatch()
        .flushWith(
            () ->
                lookups.forEach(
                    (shardIndex, lookup) ->
                        results.put(shardIndex, gateway.getKeyLookups().startLookup(lookup))));
    return results;
  }

  private GroupReadToken createReadToken(int groupId) {
    if (isTentative) {
      throw new SqlException(
          SqlState.INTERNAL_ERROR, "shard " + groupId + " is read in a tentative snapshot");
    }
    recordRead();
    return new GroupReadToken(
        groupId,
        ownWrites == null
            ? metadata.createReadToken(groupId)
            : ownWrites
                .participants()
                .createReadToken(metadata, groupId, ownWrites.statementNumber()));
  }

  @Override
  public boolean hasOwnWrites() {
    return ownWrites != null && !ownWrites.tableIds().isEmpty();
  }

  @Override
  public void awaitOwnWrites() {
    if (ownWrites != null) {
      ownWrites.writes().prepareScan();
    }
  }

  @Override
  public long getTableVersion(long tableId) {
    return ownWrites != null && ownWrites.tableIds().contains(tableId)
        ? privateVersion
        : metadata.tableVersions().getOrDefault(tableId, 0L);
  }

  @Override
  public CatalogContents getContents() {
    return catalog.schema();
  }

  void markTentative() {
    isTentative = true;
  }

  /** As {@link #advanceTo}, for a tentative snapshot. */
  void confirmAt(MetadataSnapshot latest) {
    advanceTo(latest);
    isTentative = false;
  }

  void recordRead() {
    hasBeenRead = true;
  }

  boolean hasBeenRead() {
    return hasBeenRead;
  }

  boolean isOpen() {
    return isOpen;
  }

  @Override
  public void addEndListener(Consumer<SqlException> listener) {
    pinned.pin().addEndListener(listener);
  }

  @Override
  public void close() {
    isOpen = false;
    pinned.pin().close();
  }
}
