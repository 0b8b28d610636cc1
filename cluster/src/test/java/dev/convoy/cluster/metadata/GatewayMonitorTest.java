package dev.convoy.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.NodeBuild;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.placement.InitialPlacement;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.shard.DiskUsage;
import dev.convoy.cluster.shard.RetentionLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class GatewayMonitorTest {
  @ParameterizedTest
  @CsvSource({
    "UP, false, 60000, false",
    "UP, true, 60000, true",
    "UP, true, 2000, false",
    "STOPPING, false, 0, true"
  })
  void divertsQueriesFromAStoppingNodeAndFromAColdOneWithWarmPeers(
      NodeState nodeState, boolean declinesQueries, long peerUptimeMillis, boolean isSuspect) {
    List<NodeDescriptor> nodes =
        Stream.of(1, 2, 3)
            .map(id -> new NodeDescriptor(id, "host", id, List.of(NodeRole.values())))
            .toList();
    MetadataState state = new MetadataState();
    var _ =
        state.apply(
            new MetadataCommand.Initialize(
                InitialPlacement.createTopology(nodes, ShardMap.createInitial(1), 3)),
            new LogPosition(1, 1));
    GatewayMonitor monitor = new GatewayMonitor(state, () -> 0, _ -> true);
    List<Heartbeat> heartbeats = new ArrayList<>();
    for (NodeDescriptor node : nodes) {
      long epoch =
          ((MetadataReply.Registered)
                  state.apply(
                      new MetadataCommand.RegisterGateway(node, 1),
                      new LogPosition(1, 1 + node.nodeId())))
              .epoch();
      NodeHealth health =
          node.nodeId() == 1
              ? describeHealth(nodeState, 0, declinesQueries)
              : describeHealth(NodeState.UP, peerUptimeMillis, false);
      heartbeats.add(
          new Heartbeat(epoch, health, Heartbeat.OldestSnapshot.ofVersion(0), 0, Set.of(), 0));
    }
    heartbeats.forEach(monitor::recordHeartbeat);
    monitor.updateNodeLists();

    assertThat(monitor.recordHeartbeat(heartbeats.getLast()).suspectNodeIds())
        .isEqualTo(isSuspect ? List.of(1) : List.of());
  }

  private static NodeHealth describeHealth(
      NodeState state, long uptimeMillis, boolean declinesQueries) {
    return new NodeHealth(
        state,
        List.of(),
        DiskUsage.UNKNOWN,
        0,
        Map.of(),
        List.of(),
        0,
        Map.of(),
        NodeBuild.LOCAL,
        uptimeMillis,
        declinesQueries,
        RetentionLimit.NO_VERSION);
  }
}
