package dev.convoy.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.placement.InitialPlacement;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.schema.CatalogEntry;
import dev.convoy.cluster.schema.PendingLoss;
import dev.convoy.types.io.ClusterVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The upgrade to cluster version 4 continues a loss that an earlier log has accepted. */
final class ResumedLossTest {
  private final MetadataState state = new MetadataState();
  private long index;

  @Test
  void schedulesTheRecoveryOfEachShardWithALoss() {
    NodeDescriptor node = new NodeDescriptor(1, "host", 1, List.of(NodeRole.values()));
    applyCommand(
        new MetadataCommand.Initialize(
            InitialPlacement.createTopology(List.of(node), ShardMap.createInitial(3), 1)));
    applyCommand(new MetadataCommand.AcceptShardLoss(List.of(0, 1)));
    applyCommand(
        new MetadataCommand.RecordProgress(
            0,
            List.of(
                new MetadataCommand.ShardProgress(
                    0, new LogPosition(1, 1), state.getVersion(), 0))));
    applyCommand(new MetadataCommand.BeginTerm(1, 1, 0, 0L, ClusterVersion.V4, null));

    long lossVersion = state.findDueEntry(1, 0, false).orElseThrow().loss().version();
    PendingLoss expected = new PendingLoss(lossVersion, 0, false, false);
    assertThat(state.createUpdate(new MetadataUpdate.Request(0, 0, 0)).catalog().entries())
        .containsExactly(
            new CatalogEntry.ShardLoss(0, expected), new CatalogEntry.ShardLoss(1, expected));
  }

  private void applyCommand(MetadataCommand command) {
    var _ = state.apply(command, new LogPosition(1, ++index));
  }
}
