package dev.convoy.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.migration.shard.LegacyShardLog;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.raft.ReplicatedState;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.migration.LegacyCommand;
import dev.convoy.storage.table.DiskSpace;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An earlier release blocked a delete of row 1. One replica replays and accepts it, and the other's
 * checkpoint is past it. Either may lead, so every later entry must have one result on both.
 */
final class UpgradedShardTest {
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
  private static final TransactionId LOAD = new TransactionId(1, 1);
  private static final TransactionId ORPHAN = new TransactionId(1, 2);
  private static final TransactionId EARLIER = new TransactionId(1, 3);
  private static final TransactionId FIRST = new TransactionId(2, 1);
  private static final TransactionId SECOND = new TransactionId(2, 2);
  private static final Resolution LOADED = new Resolution(0, 1, List.of(new Outcome(LOAD, 1)));

  @TempDir Path directory;
  private ShardState restored;
  private ShardState replayed;

  @BeforeEach
  void replayBlockedDelete() {
    restored = createState("restored");
    replayed = createState("replayed");
    byte[] payload =
        PayloadEncoder.encodeRows(
            TABLE, new Batch(2, FlatVector.of(SqlType.BIGINT, List.of(7L, 8L))), 1);
    applyToBoth(
        Resolution.NONE,
        new LegacyCommand.Prepare(LOAD, 1, 1, TABLE, new long[0], 0, payload, null));
    applyEntry(replayed, LOADED, createDelete(ORPHAN, 1));
  }

  @AfterEach
  void closeStates() {
    restored.close();
    replayed.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void locksTheRowForTheSameTransactionOnBothReplicas(boolean reloadsState) throws IOException {
    if (reloadsState) {
      reloadState(replayed);
    }
    assertThat(applyToBoth(LOADED, createDelete(FIRST, 1))).isEqualTo(CommandResult.ACCEPTED);
    if (reloadsState) {
      reloadState(replayed);
    }

    assertThat(applyToBoth(LOADED, createDelete(SECOND, 1)))
        .hasFieldOrPropertyWithValue("holder", FIRST);
    assertThat(applyToBoth(createCommit(FIRST), createDelete(SECOND, 1)))
        .isEqualTo(new CommandResult.Conflict());
  }

  @Test
  void keepsAnUnresolvedCommitOfTheEarlierRelease() {
    applyToBoth(LOADED, createDelete(EARLIER, 2));
    applyToBoth(LOADED, new LegacyCommand.PayloadChunk(SECOND, 1, 0, new byte[1], 1));

    assertThat(applyToBoth(createCommit(EARLIER), createDelete(FIRST, 2)))
        .isEqualTo(new CommandResult.Conflict());
    assertThat(replayed.getStore().getPendingTransactions()).containsExactly(SECOND);
  }

  @Test
  void abortsTheOrphanAtAPrepareOfFormat3() {
    var prepare =
        new LegacyCommand.Prepare(FIRST, 1, 1, TABLE, new long[] {1}, 0, new byte[0], new long[0]);
    assertThat(applyToBoth(LOADED, prepare)).isEqualTo(CommandResult.ACCEPTED);
  }

  @Test
  void keepsTheHighestClusterVersionInCheckpoints() throws IOException {
    assertThat(replayed.getStore().getClusterVersion()).isEqualTo(ClusterVersion.UNVERSIONED);
    applyEntry(replayed, LOADED, createDelete(FIRST, 1));
    reloadState(replayed);
    applyEntry(replayed, Resolution.NONE, createDelete(SECOND, 2));
    assertThat(replayed.getStore().getClusterVersion()).isEqualTo(ClusterVersion.MIN_SUPPORTED);
  }

  @Test
  void abortsNothingWithoutACompleteResolution() {
    applyEntry(replayed, Resolution.NONE, createDelete(FIRST, 2));
    applyEntry(replayed, new Resolution(5, 6, List.of()), createDelete(FIRST, 2));

    assertThat(replayed.getStore().getPendingTransactions()).contains(ORPHAN);
  }

  private ShardState createState(String name) {
    return ShardState.createFactory(0, Runnable::run, () -> true, new DiskSpace(directory))
        .createState(directory.resolve(name), () -> {});
  }

  private void reloadState(ShardState state) throws IOException {
    Path checkpoint = Files.createTempDirectory(directory, "checkpoint");
    try (ReplicatedState.Capture capture = state.capture()) {
      var _ = capture.writeTo(checkpoint);
    }
    state.restore(checkpoint);
  }

  private static Resolution createCommit(TransactionId transaction) {
    return new Resolution(1, 2, List.of(new Outcome(transaction, 2)));
  }

  /** Epoch 1 belongs to a gateway of the earlier release. */
  private static Record createDelete(TransactionId transaction, long rowId) {
    long[] rowIds = {rowId};
    return transaction.epoch() == 1
        ? new LegacyCommand.Prepare(transaction, 1, 1, TABLE, rowIds, 0, new byte[0], null)
        : new ShardCommand.Prepare(transaction, 1, 1, TABLE, rowIds, 0, new byte[0]);
  }

  private CommandResult applyToBoth(Resolution resolution, Record command) {
    ShardReply reply = applyEntry(restored, resolution, command);
    assertThat(applyEntry(replayed, resolution, command)).isEqualTo(reply);
    return ((ShardReply.Applied) reply).results().getFirst();
  }

  private static ShardReply applyEntry(ShardState state, Resolution resolution, Record command) {
    Record entry =
        command instanceof LegacyCommand legacy
            ? createLegacyEntry(resolution, false, List.of(), legacy)
            : new ShardEntry(resolution, List.of(), List.of((ShardCommand) command));
    return state.applyEntry(RecordCodec.encode(entry), LogPosition.START);
  }

  static Record createLegacyEntry(
      Resolution resolution,
      boolean isLossAccepted,
      List<TransactionId> finished,
      LegacyCommand... commands) {
    return new LegacyShardLog.ShardEntry(
        new LegacyShardLog.Resolution(
            resolution.baseVersion(), resolution.version(), resolution.outcomes()),
        isLossAccepted,
        0,
        finished,
        List.of(commands));
  }
}
