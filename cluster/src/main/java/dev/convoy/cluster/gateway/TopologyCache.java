package dev.convoy.cluster.gateway;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.membership.TopologyHolder;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.transport.Transport;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The newest topology that this node has seen. It keeps the transport's addresses in step. */
public final class TopologyCache implements TopologyHolder {
  private final Transport transport;

  private volatile Topology topology;
  private volatile @Nullable Topology displacedTopology;

  /** The nodes that are known to have an address which {@link #topology} lacks, by id. */
  private final Map<Integer, NodeDescriptor> movedNodes = new HashMap<>();

  /** The addresses in {@code configuredNodes} override those in {@code topology}. */
  public TopologyCache(
      Transport transport, Topology topology, List<NodeDescriptor> configuredNodes) {
    this.transport = transport;
    this.topology = topology;
    topology.nodes().forEach(this::setAddress);
    configuredNodes.forEach(this::setAddress);
  }

  @Override
  public Topology getTopology() {
    return topology;
  }

  @Override
  public synchronized void offer(@Nullable Topology candidate) {
    if (candidate != null && candidate.version() > topology.version()) {
      Set<NodeDescriptor> knownNodes = Set.copyOf(topology.nodes());
      for (NodeDescriptor node : candidate.nodes()) {
        if (!knownNodes.contains(node)) {
          // If this registration is the older one, the node's next greeting corrects it.
          movedNodes.remove(node.nodeId());
          setAddress(node);
        }
      }
      candidate.retiredNodeIds().stream()
          .filter(nodeId -> candidate.findNode(nodeId).isEmpty())
          .forEach(transport::removePeer);
      if (topology.hasNewerShardMapThan(candidate)) {
        displacedTopology = topology;
      }
      topology = candidate;
    }
  }

  /**
   * Returns the last topology that one with an older shard map has replaced. That happens if the
   * metadata group begins a new era without the entry of a switch.
   */
  public Optional<Topology> findDisplacedTopology() {
    return Optional.ofNullable(displacedTopology);
  }

  /** Takes the address that the current process of {@code node} advertises, if it is a new one. */
  public synchronized void observeAddress(NodeDescriptor node) {
    NodeDescriptor registered = topology.findNode(node.nodeId()).orElse(node);
    // The addresses of version 0 are configured ones, which may differ from the advertised.
    if (topology.version() > 0
        && !node.equals(movedNodes.getOrDefault(node.nodeId(), registered))) {
      movedNodes.compute(node.nodeId(), (_, _) -> node.equals(registered) ? null : node);
      setAddress(node);
    }
  }

  /** Returns the nodes that this one reaches at an address which the topology lacks. */
  public synchronized List<NodeDescriptor> listMovedNodes() {
    return movedNodes.values().stream()
        .filter(node -> transport.isReachable(node.nodeId()))
        .toList();
  }

  /**
   * Takes from a peer's {@link #listMovedNodes} the addresses of the nodes that are unreachable.
   */
  public void offerAddresses(List<NodeDescriptor> nodes) {
    nodes.stream()
        .filter(node -> !transport.isReachable(node.nodeId()))
        .forEach(this::observeAddress);
  }

  private void setAddress(NodeDescriptor node) {
    transport.setPeer(node.nodeId(), InetSocketAddress.createUnresolved(node.host(), node.port()));
  }
}
