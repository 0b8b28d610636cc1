package dev.convoy.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.storage.AcceptedLoss;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.table.DiskSpace;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReconcileTablesTest {
  private static final TransactionId CREATOR = new TransactionId(1, 1);
  private static final TableDescriptor TABLE =
      new TableDescriptor(
          1,
          "public",
          "orders",
          List.of(new ColumnDescriptor("id", SqlType.BIGINT, true, null)),
          TableDistribution.SHARDED,
          0,
          List.of(),
          List.of());

  @Test
  void keepsATableWhoseCreationCommitsAfterTheLoss(@TempDir Path directory) {
    ShardCommand rollback = new ShardCommand.Rollback(CREATOR, 1, 1);
    AcceptedLoss loss = new AcceptedLoss(1, Set.of());
    Resolution commit = new Resolution(1, 2, List.of(new Outcome(CREATOR, 2)));
    List<ShardEntry> entries =
        List.of(
            new ShardEntry(Resolution.NONE, List.of(), List.of(createInsert(1), rollback)),
            new ShardEntry(
                new Resolution(0, 1, List.of()), loss, 0, List.of(), List.of(), ClusterVersion.V4),
            new ShardEntry(Resolution.NONE, List.of(), List.of(createInsert(2))),
            new ShardEntry(commit, null, 2, List.of(), List.of(), ClusterVersion.V4));
    try (ShardState state =
        ShardState.createFactory(0, Runnable::run, () -> true, new DiskSpace(directory))
            .createState(directory, () -> {})) {
      entries.forEach(entry -> state.apply(RecordCodec.encode(entry), LogPosition.START));

      try (BatchSource source =
          state
              .createReader(new ReadToken(LogPosition.START, commit, null, 0, 0))
              .scan(ScanRequest.createUnfiltered(TABLE, List.of(0)))) {
        assertThat(source.readBatch()).isNotNull().extracting(Batch::getRowCount).isEqualTo(1);
      }
    }
  }

  private static ShardCommand createInsert(int writeNumber) {
    byte[] payload =
        PayloadEncoder.encodeRows(
            TABLE, new Batch(1, FlatVector.of(SqlType.BIGINT, List.of(7L))), writeNumber);
    return new ShardCommand.Prepare(
        CREATOR, writeNumber, writeNumber, TABLE, new long[0], 0, payload);
  }
}
