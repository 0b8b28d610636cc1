package dev.convoy.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.placement.InitialPlacement;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.LostRewrites;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RewriteArchiveTest {
  private static final TableDescriptor SOURCE = describeTable(1, "t");
  private static final ColumnDescriptor LARGE_COLUMN =
      new ColumnDescriptor("c".repeat(3 << 20), SqlType.BIGINT, true, null);
  private static final long TARGET_ID = 2;

  private static final MetadataCommand LOSS = new MetadataCommand.AcceptShardLoss(List.of(0));

  private MetadataState state = new MetadataState();

  private long index;
  private long epoch;

  @Test
  void rejectsWritesBetweenTheLossAndTheRepair(@TempDir Path directory) throws IOException {
    commitRewrite();
    assertThat(readLostRewrites()).isEmpty();
    assertThat(commitWrite()).isEqualTo(new MetadataReply.Committed(2));
    var _ = state.capture().writeTo(directory);
    state = new MetadataState();
    state.restore(directory);
    applyCommand(LOSS);

    assertThat(commitWrite()).isInstanceOf(MetadataReply.Rejected.class);
    assertThat(
            commitWrite(
                new SchemaChange.Put(CatalogMap.LOST_REWRITES.createEntry(TARGET_ID, null))))
        .isInstanceOf(MetadataReply.Committed.class);
    assertThat(commitWrite()).isInstanceOf(MetadataReply.Committed.class);
  }

  @Test
  void keepsAResolvedRewriteForRestoredDisks() {
    commitRewrite();
    applyCommand(new MetadataCommand.ReleaseOutcomes(Map.of(0, 1L)));
    applyCommand(LOSS);

    assertThat(readLostRewrites()).containsOnlyKeys(TARGET_ID);
  }

  @Test
  void boundsTheSizeOfTheArchivedDefinitions() {
    commitRewrite();
    ColumnDescriptor column =
        new ColumnDescriptor("c".repeat(200_000), SqlType.BIGINT, true, "1".repeat(3 << 20));
    TableDescriptor source = SOURCE.withTableId(TARGET_ID);
    for (int count = 0; count < 20; count++) {
      source = commitRewriteToColumn(source, column);
    }
    applyCommand(LOSS);

    assertThat(
            readLostRewrites().values().stream()
                .mapToInt(lost -> RecordCodec.encode(lost).length)
                .sum())
        .isBetween(1, 4 << 20);
  }

  @Test
  void evictsOnlyAtTheEndOfACommit() {
    commitRewrite();
    applyCommand(new MetadataCommand.ReleaseOutcomes(Map.of(0, 1L)));
    TableDescriptor staged = describeTable(3, "staged", LARGE_COLUMN);
    assertThat(
            commitWrite(
                new SchemaChange.CreateTable(staged),
                new SchemaChange.ReplaceStorage(staged, staged.withTableId(4), index, List.of()),
                new SchemaChange.DropTable(staged.withTableId(4))))
        .isInstanceOf(MetadataReply.Committed.class);
    applyCommand(LOSS);

    assertThat(readLostRewrites()).containsOnlyKeys(TARGET_ID);
  }

  /** The known issue rebuild-2. */
  @Test
  void plansNoRepairForATableWhoseRewritesExceedTheLimit() {
    commitRewrite();
    TableDescriptor large = commitRewriteToColumn(SOURCE.withTableId(TARGET_ID), LARGE_COLUMN);
    var _ = commitRewriteToColumn(large, LARGE_COLUMN);
    applyCommand(LOSS);

    assertThat(readLostRewrites()).isEmpty();
  }

  private Map<Long, LostRewrites> readLostRewrites() {
    return MetadataSnapshot.EMPTY
        .applyUpdate(state.createUpdate(new MetadataUpdate.Request(0, 0, 0)))
        .catalog()
        .schema()
        .getMap(CatalogMap.LOST_REWRITES);
  }

  private TableDescriptor commitRewriteToColumn(TableDescriptor source, ColumnDescriptor column) {
    TableDescriptor target = describeTable(source.tableId() + 1, "t", column);
    commitWrite(
        target.tableId(), new SchemaChange.ReplaceStorage(source, target, index, List.of()));
    return target;
  }

  private static TableDescriptor describeTable(
      long tableId, String name, ColumnDescriptor... columns) {
    return new TableDescriptor(
        tableId,
        "public",
        name,
        List.of(columns),
        TableDistribution.SHARDED,
        0,
        List.of(),
        List.of());
  }

  private void commitRewrite() {
    NodeDescriptor node = new NodeDescriptor(1, "host", 1, List.of(NodeRole.values()));
    applyCommand(
        new MetadataCommand.Initialize(InitialPlacement.createTopology(List.of(node), 2, 1)));
    applyCommand(new MetadataCommand.BeginTerm(1, 1, 0, 0L, ClusterVersion.V4));
    epoch =
        ((MetadataReply.Registered) applyCommand(new MetadataCommand.RegisterGateway(node, 1)))
            .epoch();
    commitWrite(
        new SchemaChange.CreateTable(SOURCE),
        new SchemaChange.ReplaceStorage(SOURCE, SOURCE.withTableId(TARGET_ID), 0, List.of()));
  }

  private MetadataReply commitWrite(SchemaChange... changes) {
    return commitWrite(TARGET_ID, changes);
  }

  private MetadataReply commitWrite(long tableId, SchemaChange... changes) {
    CommitRequest request =
        new CommitRequest(
            new TransactionId(epoch, index),
            List.of(new CommitRequest.Participant(0, new LogPosition(1, index), 0)),
            List.of(new CommitRequest.TableChange(tableId, 1, 0)),
            List.of(changes));
    MetadataReply reply =
        applyCommand(new MetadataCommand.CommitBatch(epoch, index, List.of(request)));
    return ((MetadataReply.BatchResults) reply).results().getFirst();
  }

  private MetadataReply applyCommand(MetadataCommand command) {
    return state.apply(command, new LogPosition(1, ++index));
  }
}
