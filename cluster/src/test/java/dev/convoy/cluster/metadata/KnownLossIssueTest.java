package dev.convoy.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.placement.InitialPlacement;
import dev.convoy.cluster.placement.ReplicaSet;
import dev.convoy.cluster.placement.ShardLayout;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.testsupport.KnownIssues;
import dev.convoy.types.io.ClusterVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The rules of an accepted loss that apply until an upgrade to cluster version 5 is finalized. */
final class KnownLossIssueTest {
  private static final ShardMap TARGET = new ShardMap(1, 1, 1);

  /** Every node deletes a released map, although it may have the last copy of the lost rows. */
  @Test
  void releasesTheTargetMapAfterLossOfSourceShard() throws Exception {
    assertThat(acceptLossWhileResharding(ClusterVersion.V5).released()).doesNotContain(TARGET);
    List<ShardMap> released = acceptLossWhileResharding(ClusterVersion.V4).released();

    KnownIssues.expectFailure("cluster-1", () -> assertThat(released).doesNotContain(TARGET));
  }

  private static ShardLayout acceptLossWhileResharding(ClusterVersion version) {
    NodeDescriptor node = new NodeDescriptor(1, "host", 1, List.of(NodeRole.values()));
    List<MetadataCommand> commands =
        List.of(
            new MetadataCommand.Initialize(
                InitialPlacement.createTopology(List.of(node), ShardMap.createInitial(1), 1)),
            new MetadataCommand.BeginTerm(1, 1, 0, 0L, version, null),
            new MetadataCommand.Reshard(
                TARGET, new ReshardCommand.Start(List.of(new ReplicaSet(List.of(1), List.of(1))))));
    MetadataState state = new MetadataState();
    long index = 0;
    for (MetadataCommand command : commands) {
      var _ = state.apply(command, new LogPosition(1, ++index));
    }
    assertThat(state.getTopology().getLayout().target()).isEqualTo(TARGET);
    var _ =
        state.apply(new MetadataCommand.AcceptShardLoss(List.of(0)), new LogPosition(1, index + 1));
    return state.getTopology().getLayout();
  }
}
