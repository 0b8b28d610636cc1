package dev.convoy.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.placement.InitialPlacement;
import dev.convoy.cluster.placement.ReplicaSet;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.schema.IndexBuild;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.storage.TransactionId;
import dev.convoy.testsupport.KnownIssues;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ClusterVersion;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a resharding costs the clients of its cluster. */
@Tag("latency")
final class KnownReshardingIssueTest {
  private static final ShardMap TARGET = new ShardMap(1, 1, 1);

  private static final TableDescriptor TABLE =
      new TableDescriptor(
          1,
          "public",
          "t",
          List.of(new ColumnDescriptor("v", SqlType.BIGINT, true, null)),
          TableDistribution.SHARDED,
          0,
          List.of(),
          List.of());

  private final MetadataState state = new MetadataState();
  private long index;

  /** The gate alone takes all 1.5 s, and the commit is logged afterwards. */
  @Test
  void delaysCommitsBeyondTheDocumentedLimit() throws Exception {
    CommitGate gate = new CommitGate();
    gate.closeFor(Duration.ofMinutes(1));
    Stopwatch stopwatch = Stopwatch.createStarted();
    gate.awaitPassage().join();
    Duration delay = stopwatch.elapsed();

    KnownIssues.expectFailure(
        "N35", () -> assertThat(delay).isLessThanOrEqualTo(Duration.ofMillis(1500)));
  }

  /** The shards drop delete marks only below the horizon. */
  @Test
  void holdsTheHorizonUntilAPassEnds() throws Exception {
    NodeDescriptor node = new NodeDescriptor(1, "host", 1, List.of(NodeRole.values()));
    applyCommand(
        new MetadataCommand.Initialize(
            InitialPlacement.createTopology(List.of(node), ShardMap.createInitial(1), 1)));
    applyCommand(new MetadataCommand.BeginTerm(1, 1, 0, 0L, ClusterVersion.LATEST, null));
    createTable(node);
    applyCommand(
        new MetadataCommand.Reshard(
            TARGET, new ReshardCommand.Start(List.of(new ReplicaSet(List.of(1), List.of(1))))));
    CopyPass pass =
        new CopyPass(
            1,
            state.getVersion(),
            List.of(new CopyPass.Item(TABLE, null, 0)),
            new IndexBuild.ShardUnits(1));
    applyCommand(new MetadataCommand.Reshard(TARGET, new ReshardCommand.BeginPass(pass)));
    applyCommand(new MetadataCommand.SkipNumbers(1000, 0, false));
    applyCommand(new MetadataCommand.RecordProgress(1000, List.of()));
    assertThat(state.getHorizon()).isGreaterThanOrEqualTo(pass.version());

    KnownIssues.expectFailure("N43", () -> assertThat(state.getHorizon()).isEqualTo(1000));
  }

  private void createTable(NodeDescriptor node) {
    MetadataReply reply =
        state.apply(new MetadataCommand.RegisterGateway(node, 1), new LogPosition(1, ++index));
    long epoch = ((MetadataReply.Registered) reply).epoch();
    CommitRequest request =
        new CommitRequest(
            new TransactionId(epoch, 1),
            List.of(),
            List.of(),
            List.of(new SchemaChange.CreateTable(TABLE)));
    applyCommand(new MetadataCommand.CommitBatch(epoch, 1, List.of(request)));
  }

  private void applyCommand(MetadataCommand command) {
    var _ = state.apply(command, new LogPosition(1, ++index));
  }
}
