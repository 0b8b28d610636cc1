package dev.convoy.cluster.gateway;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.Membership;
import dev.convoy.transport.Transport;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The newest topology that this node has seen. It keeps the transport's addresses in step. */
public final class TopologyCache implements Membership {
  private final Transport transport;
  private final Set<Integer> abandonedNodeIds = ConcurrentHashMap.newKeySet();
  private volatile Topology topology;

  /** The addresses in {@code configuredNodes} override those in {@code topology}. */
  public TopologyCache(
      Transport transport, Topology topology, List<NodeDescriptor> configuredNodes) {
    this.transport = transport;
    this.topology = topology;
    topology.nodes().forEach(this::setAddress);
    configuredNodes.forEach(this::setAddress);
  }

  public Topology getTopology() {
    return topology;
  }

  /** Ignores null, and a topology that is not newer. */
  public synchronized void offer(@Nullable Topology candidate) {
    if (candidate != null && candidate.version() > topology.version()) {
      Set<NodeDescriptor> knownNodes = Set.copyOf(topology.nodes());
      candidate.nodes().stream()
          .filter(node -> !knownNodes.contains(node))
          .forEach(this::setAddress);
      candidate.retiredNodeIds().stream()
          .filter(nodeId -> candidate.findNode(nodeId).isEmpty())
          .forEach(transport::removePeer);
      topology = candidate;
    }
  }

  /**
   * Treats {@code nodeId} as retired before the metadata group, which may be waiting for it, does.
   */
  public void markAbandoned(int nodeId) {
    abandonedNodeIds.add(nodeId);
  }

  @Override
  public List<Integer> listMemberIds(int groupId) {
    Topology current = topology;
    return groupId < current.getShardCount() ? current.getGroup(groupId).nodeIds() : List.of();
  }

  @Override
  public boolean isRetired(int nodeId) {
    return abandonedNodeIds.contains(nodeId) || topology.retiredNodeIds().contains(nodeId);
  }

  private void setAddress(NodeDescriptor node) {
    transport.setPeer(node.nodeId(), InetSocketAddress.createUnresolved(node.host(), node.port()));
  }
}
