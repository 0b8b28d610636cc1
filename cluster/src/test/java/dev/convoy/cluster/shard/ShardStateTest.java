package dev.convoy.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.runtime.MemoryPool;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.migration.LegacyCommand;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.table.DiskSpace;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.testsupport.KnownIssues;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ShardStateTest {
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
  private static final TransactionId TRANSACTION = new TransactionId(1, 1);
  private static final Resolution COMMITTED =
      new Resolution(0, 1, List.of(new Outcome(TRANSACTION, 1)));

  private ShardState state;

  @BeforeEach
  void createState(@TempDir Path directory) {
    state =
        ShardState.createFactory(0, Runnable::run, () -> true, new DiskSpace(directory))
            .createState(directory, () -> {});
  }

  @AfterEach
  void closeState() {
    state.close();
  }

  private ShardReply apply(
      Resolution resolution, List<TransactionId> finished, ShardCommand... commands) {
    return state.applyEntry(
        RecordCodec.encode(new ShardEntry(resolution, finished, List.of(commands))),
        LogPosition.START);
  }

  private void prepare() {
    byte[] payload =
        PayloadEncoder.encodeRows(
            TABLE, new Batch(1, FlatVector.of(SqlType.BIGINT, List.of(7L))), 1);
    apply(
        Resolution.NONE,
        List.of(),
        new ShardCommand.Prepare(TRANSACTION, 1, 1, TABLE, new long[0], 0, payload));
  }

  private int countRows(Resolution resolution) {
    int rowCount = 0;
    try (BatchSource source =
        state
            .createReader(new ReadToken(LogPosition.START, resolution, null, 0, 0))
            .scan(ScanRequest.createUnfiltered(TABLE, List.of(0)))) {
      for (Batch batch; (batch = source.readBatch()) != null; ) {
        rowCount += batch.getRowCount();
      }
    }
    return rowCount;
  }

  @Test
  void neverCommitsDelayedDuplicateOfResolvedPrepare() {
    prepare();
    prepare();
    assertThat(countRows(COMMITTED)).isOne();
    apply(COMMITTED, List.of());
    prepare();
    assertThat(countRows(COMMITTED)).isOne();
    apply(COMMITTED, List.of(TRANSACTION));
    assertThat(countRows(COMMITTED)).isOne();
    assertThat(state.getStore().getPendingTransactions()).isEmpty();
  }

  @Test
  void commitsFinishedTransactionThatTheResolutionNames() {
    prepare();
    apply(COMMITTED, List.of(TRANSACTION));
    assertThat(countRows(new Resolution(1, 1, List.of()))).isOne();
  }

  @Test
  void keepsTheLogOfASingleReplicaThatHasSkippedACommit(@TempDir Path directory) {
    assertThat(apply(COMMITTED, List.of())).isInstanceOf(ShardReply.Incomplete.class);
    assertThat(state.needsLogReplay()).isFalse();

    state.close();
    state =
        ShardState.createFactory(0, Runnable::run, () -> false, new DiskSpace(directory))
            .createState(directory, () -> {});
    assertThat(apply(COMMITTED, List.of())).isInstanceOf(ShardReply.Incomplete.class);
    assertThat(state.needsLogReplay()).isTrue();
    prepare();
    apply(COMMITTED, List.of());
    assertThat(state.needsLogReplay()).isFalse();
  }

  /** The leader of release 0.3.0 accepted the second insert, because its cache hid the first. */
  @Test
  void skipsTheCommitOfADuplicateKeyThatTheLeaderAccepted() throws Exception {
    TableDescriptor keyed =
        new TableDescriptor(
            1, "public", "t", TABLE.columns(), TableDistribution.SHARDED, 0, List.of(0), List.of());
    Batch row = new Batch(1, FlatVector.of(SqlType.BIGINT, List.of(7L)));
    List<ShardReply> commitReplies = new ArrayList<>();
    for (int version = 1; version <= 2; version++) {
      TransactionId writer = new TransactionId(1, version);
      byte[] payload = PayloadEncoder.encodeRows(keyed, row, version);
      apply(
          Resolution.NONE,
          List.of(),
          new ShardCommand.Prepare(writer, 1, 1, keyed, new long[0], 0, payload));
      Resolution commit =
          new Resolution(version - 1, version, List.of(new Outcome(writer, version)));
      commitReplies.add(apply(commit, List.of()));
    }
    assertThat(commitReplies.getFirst()).isInstanceOf(ShardReply.Applied.class);

    KnownIssues.expectFailure(
        "ledger-5",
        () -> assertThat(commitReplies.getLast()).isInstanceOf(ShardReply.Applied.class));
  }

  /** A released build blocked both deletes, and accepted the retry of the second. */
  @Test
  void commitsDeleteThatOnlyTheReplayBlocks() {
    Batch rows = new Batch(600, FlatVector.of(SqlType.BIGINT, Collections.nCopies(600, 7L)));
    LegacyCommand insert =
        new LegacyCommand.Prepare(
            TRANSACTION,
            1,
            1,
            TABLE,
            new long[0],
            0,
            PayloadEncoder.encodeRows(TABLE, rows, 1),
            null);
    TransactionId winner = new TransactionId(1, 3);
    replayLegacyEntry(Resolution.NONE, List.of(), insert);
    replayLegacyEntry(
        COMMITTED, List.of(), insert, createDelete(new TransactionId(1, 2)), createDelete(winner));
    replayLegacyEntry(COMMITTED, List.of(TRANSACTION), createDelete(winner));

    assertThat(apply(new Resolution(1, 2, List.of(new Outcome(winner, 2))), List.of()))
        .isInstanceOf(ShardReply.Applied.class);
    assertThat(countRows(new Resolution(2, 2, List.of()))).isEqualTo(599);
  }

  private void replayLegacyEntry(
      Resolution resolution, List<TransactionId> finished, LegacyCommand... commands) {
    state.apply(
        RecordCodec.encode(
            UpgradedShardTest.createLegacyEntry(resolution, false, finished, commands)),
        LogPosition.START);
  }

  private static LegacyCommand createDelete(TransactionId transaction) {
    return new LegacyCommand.Prepare(
        transaction, 1, 1, TABLE, new long[] {1}, 0, new byte[0], null);
  }

  @Test
  void refusesCommitWithoutPrepareAndGapInOutcomes() {
    Resolution afterGap = new Resolution(5, 6, List.of());
    assertThat(apply(COMMITTED, List.of())).isInstanceOf(ShardReply.Incomplete.class);
    assertThat(apply(afterGap, List.of())).isInstanceOf(ShardReply.Incomplete.class);
    assertThatThrownBy(() -> countRows(afterGap))
        .hasMessageContaining("shard 0 lacks committed writes");
    assertThatThrownBy(() -> countRows(COMMITTED)).isInstanceOf(SqlException.class);
  }

  @Test
  void refusesOnlyLargeTransactionsBeyondWriteMemoryLimit() {
    ReplicaWriteMemory memory = new ReplicaWriteMemory(new MemoryPool(16));
    byte[] largeDelete = encodeDelete(10_000);
    memory.checkEntry(state.getStore(), largeDelete);
    prepare();
    memory.updateUsage(List.of(state.getStore()));
    memory.checkEntry(state.getStore(), encodeDelete(10));
    assertThatThrownBy(() -> memory.checkEntry(state.getStore(), largeDelete))
        .hasMessageContaining("uncommitted rows and delete marks");
  }

  private static byte[] encodeDelete(int rowCount) {
    return RecordCodec.encode(
        new ShardEntry(
            Resolution.NONE,
            List.of(),
            List.of(
                new ShardCommand.Prepare(
                    TRANSACTION, 2, 2, TABLE, new long[rowCount], 0, new byte[0]))));
  }
}
