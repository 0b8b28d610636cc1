package dev.convoy.cluster.node;

import dev.convoy.cluster.gateway.TopologyCache;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.RaftHost;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.Tag;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks the nodes for a shard map whose switch the metadata group has lost. The topology of a new
 * era has a higher version, so the nodes no longer pass that map on by themselves.
 */
final class LostSwitchSearch {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Endpoint<Request, Reply> FIND_TOPOLOGY =
      new Endpoint<>("node.findLostSwitch", TrafficClass.CONTROL, Request.class, Reply.class);

  private final Transport transport;
  private final TopologyCache topology;

  @Tag("LostSwitchRequest")
  record Request() {}

  /** {@code topology} is null unless the node has files of its current shards. */
  @Tag("LostSwitchReply")
  record Reply(@Nullable Topology topology) {}

  LostSwitchSearch(Transport transport, TopologyCache topology, RaftHost host) {
    this.transport = transport;
    this.topology = topology;
    transport.registerHandler(
        FIND_TOPOLOGY,
        (_, _) ->
            CompletableFuture.supplyAsync(
                () ->
                    new Reply(
                        topology
                            .findDisplacedTopology()
                            .filter(
                                lost ->
                                    lost.listCurrentGroupIds().stream().anyMatch(host::hasFiles))
                            .orElse(null)),
                Thread::startVirtualThread));
  }

  /**
   * Adds the newest such map to this node's topology, from which the next metadata leader takes it.
   * Call just before a loss of metadata is accepted. Blocks.
   */
  void adoptNewestMap(Collection<Integer> nodeIds) {
    for (Reply reply :
        Futures.await(
                Futures.collectSuccesses(
                    nodeIds, id -> transport.call(id, FIND_TOPOLOGY, new Request(), TIMEOUT)))
            .values()) {
      Topology lost = reply.topology();
      Topology current = topology.getTopology();
      if (lost != null && lost.hasNewerShardMapThan(current)) {
        topology.offer(current.withShardsOf(lost));
      }
    }
  }
}
