package dev.convoy.cluster.loss;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.membership.TopologyHolder;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.RaftHost;
import dev.convoy.cluster.raft.ReplicatedState;
import dev.convoy.cluster.schema.PendingLoss;
import dev.convoy.cluster.shard.ShardState;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.Tag;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies this node's shards that no map names to recovered tables. An accepted loss leaves such
 * shards: those of a retired or target map, of lost metadata entries, and of an earlier map on a
 * node that had missed the resharding.
 */
public final class ReplacedShardRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(ReplacedShardRecovery.class);
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(3);
  private static final Endpoint<Request, Reply> LIST_SHARDS =
      new Endpoint<>("loss.listReplacedShards", TrafficClass.CONTROL, Request.class, Reply.class);

  private final Transport transport;
  private final Gateway gateway;
  private final MetadataClient metadata;
  private final TopologyHolder topology;
  private final RaftHost host;
  private final IntFunction<ReplicatedState.Factory<ShardState>> stateFactories;

  @Tag("ReplacedShardsRequest")
  record Request() {}

  @Tag("ReplacedShardsReply")
  record Reply(List<Integer> groupIds) {}

  public ReplacedShardRecovery(
      Transport transport,
      Gateway gateway,
      MetadataClient metadata,
      TopologyHolder topology,
      RaftHost host,
      IntFunction<ReplicatedState.Factory<ShardState>> stateFactories) {
    this.transport = transport;
    this.gateway = gateway;
    this.metadata = metadata;
    this.topology = topology;
    this.host = host;
    this.stateFactories = stateFactories;
    // The read brings the topology of the accepted loss.
    transport.registerHandler(
        LIST_SHARDS,
        (_, _) ->
            gateway
                .readMetadata()
                .thenApplyAsync(_ -> new Reply(listGroupIds()), Thread::startVirtualThread));
  }

  /**
   * Takes the released maps out of the topology, so that the nodes copy their shards instead of
   * deleting them. Call after a read that has found an uninspected loss. Blocks.
   */
  void preserveReleasedMaps() {
    for (Topology current = topology.getTopology();
        current.getLayout().hasReleasedGroup();
        current = topology.getTopology()) {
      Topology replacement = current.withLayout(current.getLayout().forgetReleasedMaps());
      Futures.await(
          metadata.execute(new MetadataCommand.ReplaceTopology(current.version(), replacement)));
      Futures.await(gateway.readMetadata());
    }
  }

  /** Returns whether a node that answers has yet to copy its shards. Blocks. */
  boolean isPendingOnAnyNode() {
    Topology current = topology.getTopology();
    List<Integer> nodeIds =
        current.nodes().stream()
            .filter(node -> node.hasRole(NodeRole.DATA))
            .map(NodeDescriptor::nodeId)
            .filter(id -> !current.retiredNodeIds().contains(id))
            .toList();
    return Futures.await(
            Futures.collectSuccesses(
                nodeIds, id -> transport.call(id, LIST_SHARDS, new Request(), REPLY_TIMEOUT)))
        .values()
        .stream()
        .anyMatch(reply -> !reply.groupIds().isEmpty());
  }

  /** Blocks. Call periodically from one thread; after a failure, the next call starts again. */
  public void recoverRows() {
    if (listGroupIds().isEmpty()
        || !gateway.hasRegistered()
        || PendingLoss.isInspectionPending(gateway.readSchema())) {
      return;
    }
    // The read may have brought a topology that names some of the groups.
    List<Integer> groupIds = listGroupIds();
    if (groupIds.isEmpty()) {
      return;
    }
    try {
      copyRows(groupIds);
      for (int groupId : groupIds) {
        Path archive = host.archiveReplica(groupId);
        LOG.warn(
            "Copied the replaced shard {} to recovered tables. Delete {} once you have checked them",
            groupId,
            archive);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void copyRows(List<Integer> groupIds) throws IOException {
    try (Transaction transaction = gateway.beginTransaction(IsolationLevel.READ_COMMITTED);
        Snapshot snapshot = transaction.acquireSnapshot();
        ReplacedShards shards = new ReplacedShards(snapshot.getVersion())) {
      for (int groupId : groupIds) {
        try {
          var replay = host.replayReplica(groupId, stateFactories.apply(groupId));
          shards.addShard(groupId, replay.state().getStore(), replay.isComplete());
        } catch (SqlException failure) {
          shards.addUnreadableShard(groupId, failure);
        }
      }
      transaction.raiseCatalogLimit();
      shards.copyRows(gateway, transaction, snapshot);
      var _ = transaction.commit();
    }
  }

  private List<Integer> listGroupIds() {
    // In this order: a node creates the files of a group after its topology names the group.
    List<Integer> storedIds = host.listStoredShardIds();
    Topology current = topology.getTopology();
    return storedIds.stream()
        .filter(id -> !current.hasGroup(id) && !current.getLayout().isReleased(id))
        .toList();
  }
}
