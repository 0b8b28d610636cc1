package dev.convoy.server.http;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.ClusterStatus;
import dev.convoy.cluster.NodeState;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.NodeCalls;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.Tag;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Asks each node for the state that its {@code /health} reports. Needs no metadata group. */
public final class NodeStates {
  @Tag("Request")
  record Request() {}

  @Tag("Reply")
  record Reply(NodeState state) {}

  private static final Endpoint<Request, Reply> STATE =
      new Endpoint<>("node.state", TrafficClass.INTERACTIVE, Request.class, Reply.class);

  private final Transport transport;

  public NodeStates(Transport transport, Cluster cluster) {
    this.transport = transport;
    transport.registerHandler(
        STATE,
        (_, _) ->
            CompletableFuture.supplyAsync(
                () -> new Reply(cluster.getState()), Thread::startVirtualThread));
  }

  /** Returns {@code members} with the states that they report. It has no leaders. */
  ClusterStatus observeStatus(ClusterStatus members) {
    Map<Integer, Reply> replies =
        NodeCalls.callNodes(transport, members.listNodeIds(), STATE, _ -> new Request());
    return new ClusterStatus(
        members.nodes().stream()
            .map(
                member ->
                    new ClusterStatus.NodeStatus(
                        member.node(),
                        replies
                            .getOrDefault(member.node().nodeId(), new Reply(NodeState.DOWN))
                            .state(),
                        member.isLeaving(),
                        member.build()))
            .toList(),
        members.metadataNodeIds(),
        0,
        members.shards(),
        members.inactiveShards());
  }
}
