package dev.convoy.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.raft.ReplicatedState;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.table.DiskSpace;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The README's known issue of replayed rejections. The last read is expected to fail. */
final class KnownReplayIssueTest {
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
  private static final TransactionId INSERTER = new TransactionId(1, 1);
  private static final TransactionId LOSER = new TransactionId(1, 2);
  private static final TransactionId WINNER = new TransactionId(1, 3);

  @TempDir Path directory;

  @Test
  void losesABlockedPrepareInACheckpointBeforeItsCommit() throws IOException {
    Path checkpoint = Files.createDirectory(directory.resolve("checkpoint"));
    try (ShardState original = createState("original");
        ShardState restored = createState("restored")) {
      replayDeletes(original);
      try (ReplicatedState.Capture capture = original.capture()) {
        capture.writeTo(checkpoint);
      }
      restored.restore(checkpoint);

      Resolution commit = new Resolution(1, 2, List.of(new Outcome(WINNER, 2)));
      applyEntry(original, commit, List.of(LOSER));
      applyEntry(restored, commit, List.of(LOSER));

      assertThat(countRows(original)).isEqualTo(599);
      assertThatThrownBy(
              () -> assertThat(countRows(restored)).isEqualTo(599),
              "it passes: remove its known issue from README.md")
          .hasMessageContaining("shard 0 lacks committed writes")
          .isInstanceOfSatisfying(
              SqlException.class, e -> assertThat(e.getState()).isEqualTo(SqlState.DATA_CORRUPTED));
    }
  }

  private ShardState createState(String name) {
    return ShardState.createFactory(0, Runnable::run, () -> true, new DiskSpace(directory))
        .createState(directory.resolve(name), () -> {});
  }

  /**
   * A released build blocked both deletes during a late duplicate of the insert, and accepted the
   * retry of {@link #WINNER}. This build accepts the delete of {@link #LOSER} instead.
   */
  private static void replayDeletes(ShardState state) {
    Batch rows = new Batch(600, FlatVector.of(SqlType.BIGINT, Collections.nCopies(600, 7L)));
    ShardCommand insert =
        new ShardCommand.Prepare(
            INSERTER, 1, 1, TABLE, new long[0], 0, PayloadEncoder.encodeRows(TABLE, rows, 1));
    Resolution inserted = new Resolution(0, 1, List.of(new Outcome(INSERTER, 1)));
    applyEntry(state, Resolution.NONE, List.of(), insert);
    applyEntry(state, inserted, List.of(), insert, createDelete(LOSER), createDelete(WINNER));
    applyEntry(state, inserted, List.of(INSERTER), createDelete(WINNER));
  }

  private static ShardCommand createDelete(TransactionId transaction) {
    return new ShardCommand.Prepare(transaction, 1, 1, TABLE, new long[] {1}, 0, new byte[0]);
  }

  private static void applyEntry(
      ShardState state,
      Resolution resolution,
      List<TransactionId> finished,
      ShardCommand... commands) {
    state.apply(
        RecordCodec.encode(new ShardEntry(resolution, finished, List.of(commands))),
        LogPosition.START);
  }

  private static int countRows(ShardState state) {
    int rowCount = 0;
    ReadToken token = new ReadToken(LogPosition.START, new Resolution(2, 2, List.of()), null, 0, 0);
    try (BatchSource source =
        state.createReader(token).scan(ScanRequest.createUnfiltered(TABLE, List.of(0)))) {
      for (Batch batch; (batch = source.readBatch()) != null; ) {
        rowCount += batch.getRowCount();
      }
    }
    return rowCount;
  }
}
