package dev.convoy.cluster.metadata;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.placement.RemovalCheck;
import dev.convoy.cluster.placement.ReplicaSet;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of {@link MetadataState} that holds the nodes and the members of each group. */
final class TopologyState {
  private final EpochTable epochs;
  private @Nullable Topology topology;

  TopologyState(EpochTable epochs) {
    this.epochs = epochs;
  }

  @Nullable Topology findTopology() {
    return topology;
  }

  Topology getTopology() {
    return requireNonNull(topology, "the first entry initializes the topology");
  }

  void setTopology(@Nullable Topology replacement) {
    topology = replacement;
  }

  MetadataReply registerNode(NodeDescriptor node, long nonce) {
    if (isRetired(node.nodeId())) {
      throw new SqlException(
          SqlState.ADMIN_SHUTDOWN,
          "node "
              + node.nodeId()
              + " was removed from the cluster; to rejoin it needs a new id and an empty data directory");
    }
    topology = getTopology().withNode(node);
    long epoch = epochs.register(node.nodeId(), nonce);
    return new MetadataReply.Registered(epoch, topology, epochs.hasRegisteredOnce(node.nodeId()));
  }

  void replaceTopology(long expectedVersion, Topology replacement) {
    if (getTopology().version() == expectedVersion) {
      publishTopology(replacement);
    }
  }

  void completeMove(int groupId, List<Integer> targetNodeIds) {
    if (getTopology().hasGroup(groupId)
        && getTopology().getGroup(groupId).targetNodeIds().equals(targetNodeIds)) {
      publishTopology(getTopology().withGroup(groupId, ReplicaSet.createStable(targetNodeIds)));
    }
  }

  boolean isRetired(int nodeId) {
    return getTopology().retiredNodeIds().contains(nodeId);
  }

  void removeNode(int nodeId) {
    if (!isRetired(nodeId)) {
      getTopology().requireNode(nodeId);
      RemovalCheck.requireReplacements(getTopology(), nodeId);
      publishTopology(getTopology().withLeavingNode(nodeId, false));
    }
  }

  void abandonNode(int nodeId) {
    if (!isRetired(nodeId)) {
      publishTopology(getTopology().withLeavingNode(nodeId, true));
    }
  }

  void skipVersions(long count) {
    topology = getTopology().withVersion(getTopology().version() + count);
  }

  private void publishTopology(Topology replacement) {
    topology = replacement;
    replacement.retiredNodeIds().forEach(epochs::expireNode);
  }
}
