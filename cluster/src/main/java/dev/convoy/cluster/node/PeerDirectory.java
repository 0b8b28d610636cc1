package dev.convoy.cluster.node;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.gateway.TopologyCache;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The requests between nodes that must work without a metadata leader. */
final class PeerDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(PeerDirectory.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Endpoint<TopologyRequest, Topology> GET_TOPOLOGY =
      new Endpoint<>(
          "node.getTopology", TrafficClass.CONTROL, TopologyRequest.class, Topology.class);
  private static final Endpoint<Abandon, Abandon> ABANDON =
      new Endpoint<>("node.abandon", TrafficClass.CONTROL, Abandon.class, Abandon.class);

  private final Transport transport;
  private final TopologyCache topology;

  private record TopologyRequest() {}

  private record Abandon(int nodeId) {}

  PeerDirectory(Transport transport, TopologyCache topology) {
    this.transport = transport;
    this.topology = topology;
    transport.registerHandler(
        GET_TOPOLOGY, (_, _) -> CompletableFuture.completedFuture(topology.getTopology()));
    transport.registerHandler(
        ABANDON,
        (senderId, request) -> {
          LOG.warn(
              "An operator on node {} has declared node {} lost for good",
              senderId,
              request.nodeId());
          topology.markAbandoned(request.nodeId());
          return CompletableFuture.completedFuture(request);
        });
  }

  /** Asks a random node for its topology, in case the metadata group has moved. */
  void refreshTopology() {
    List<NodeDescriptor> nodes = topology.getTopology().nodes();
    int nodeId = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())).nodeId();
    var _ =
        transport
            .call(nodeId, GET_TOPOLOGY, new TopologyRequest(), TIMEOUT)
            .thenAccept(topology::offer);
  }

  /** Tells every reachable node to stop waiting for {@code lostNodeId}, which must not answer. */
  void announceAbandonment(int lostNodeId) {
    topology.getTopology().requireNode(lostNodeId);
    if (transport
        .call(lostNodeId, GET_TOPOLOGY, new TopologyRequest(), TIMEOUT)
        .handle((_, failure) -> failure == null)
        .join()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "node " + lostNodeId + " is running; remove it instead of abandoning it");
    }
    List<CompletableFuture<Boolean>> replies =
        topology.getTopology().nodes().stream()
            .filter(node -> node.nodeId() != lostNodeId)
            .map(
                node ->
                    transport
                        .call(node.nodeId(), ABANDON, new Abandon(lostNodeId), TIMEOUT)
                        .handle((_, failure) -> failure == null))
            .toList();
    Futures.await(Futures.collectAll(replies));
  }
}
