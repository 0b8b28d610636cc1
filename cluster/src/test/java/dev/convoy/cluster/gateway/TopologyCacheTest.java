package dev.convoy.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.placement.InitialPlacement;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.transport.Transport;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TopologyCacheTest {
  @Test
  void usesTheLastAddressThatWasObservedOrRegistered() {
    List<Integer> ports = new ArrayList<>();
    Transport transport =
        Reflection.newProxy(
            Transport.class,
            (_, _, arguments) -> ports.add(((InetSocketAddress) arguments[1]).getPort()));
    Topology topology =
        InitialPlacement.createTopology(List.of(describeNode(1)), ShardMap.createInitial(1), 1);
    TopologyCache cache = new TopologyCache(transport, topology, List.of());

    cache.observeAddress(describeNode(1));
    cache.observeAddress(describeNode(2));
    cache.observeAddress(describeNode(1));
    cache.observeAddress(describeNode(3));
    cache.offer(topology.withNode(describeNode(4)));
    assertThat(ports).containsExactly(1, 2, 1, 3, 4);
  }

  private static NodeDescriptor describeNode(int port) {
    return new NodeDescriptor(1, "host", port, List.of(NodeRole.values()));
  }
}
