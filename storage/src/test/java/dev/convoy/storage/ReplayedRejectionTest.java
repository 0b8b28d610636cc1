package dev.convoy.storage;

import static dev.convoy.storage.TestShard.assertSameRows;
import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.createTable;
import static dev.convoy.storage.TestShard.requestAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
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
 * Replays logs in which a released build blocked every delete of a row while a late duplicate had a
 * pending segment with a copy of it. This build accepts the first of those deletes.
 */
final class ReplayedRejectionTest {
  private static final TableDescriptor TABLE = createTable(List.of(), List.of(), SqlType.BIGINT);

  @TempDir Path directory;
  private TestShard shard;
  private TransactionId duplicate;

  /** The row with the value {@code n} has the id {@code n + 1}. */
  @BeforeEach
  void repeatInsert() {
    shard = new TestShard(directory.resolve("work"));
    shard.isEarlierRelease = true;
    shard.write(TABLE, createValues(0, 600));
    ShardCommand.Prepare insert = (ShardCommand.Prepare) shard.log.getFirst();
    shard.apply(insert);
    duplicate = insert.transaction();
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  private static List<List<Object>> createValues(int start, int end) {
    return createRows(start, end, value -> createRow((long) value));
  }

  /** The released build blocked both writes, and then accepted the retry of {@code winner}. */
  private void replayRace(ShardCommand loser, ShardCommand winner) {
    shard.apply(loser);
    shard.apply(winner);
    shard.abort(duplicate);
    shard.apply(winner);
    shard.apply(loser);
  }

  @Test
  void keepsTheUpdateThatCommitted() throws IOException {
    var winner = shard.createPrepare(shard.begin(), 0, TABLE, createValues(600, 601), 1);
    var loser = shard.createPrepare(shard.begin(), 0, TABLE, createValues(1000, 1600), 1, 2);
    replayRace(loser, winner);
    shard.commit(winner.transaction());

    shard.writeCheckpoint(directory.resolve("checkpoint"));
    shard.store.restoreCheckpoint(directory.resolve("checkpoint"));
    assertThat(shard.apply(loser)).isEqualTo(new CommandResult.Conflict());
    shard.apply(new ShardCommand.Rollback(loser.transaction(), 0, 0));
    shard.apply(shard.createPrepare(loser.transaction(), 1, TABLE, List.of(), 2));
    shard.commit(loser.transaction());

    assertSameRows(shard.scan(requestAll(TABLE)), createValues(2, 601));
    assertThat(shard.store.getPendingTransactions()).isEmpty();
  }

  @Test
  void keepsLaterWritesThatDependOnTheBlockedOne() {
    var winner = shard.createPrepare(shard.begin(), 0, TABLE, createValues(-1, 0), 1);
    replayRace(shard.createPrepare(shard.begin(), 0, TABLE, List.of(), 1), winner);
    shard.apply(shard.createPrepare(winner.transaction(), 1, TABLE, createValues(600, 601), 601));
    shard.apply(shard.createPrepare(winner.transaction(), 2, TABLE, List.of(), 1, 2));
    shard.apply(new ShardCommand.Rollback(winner.transaction(), 2, 2));
    shard.commit(winner.transaction());

    assertSameRows(shard.scan(requestAll(TABLE)), createValues(1, 601));
  }

  @Test
  void revokesTheWritesThatTheWinnerHadBlocked() {
    var winner = shard.createPrepare(shard.begin(), 0, TABLE, List.of(), 1, 2);
    replayRace(shard.createPrepare(shard.begin(), 0, TABLE, List.of(), 1), winner);
    TransactionId third = shard.begin();
    shard.apply(shard.createPrepare(third, 0, TABLE, List.of(), 3));
    shard.apply(shard.createPrepare(third, 1, TABLE, List.of(), 2, 4));
    shard.commit(winner.transaction());
    shard.apply(new ShardCommand.Rollback(third, 1, 1));
    shard.commit(third);

    assertSameRows(shard.scan(requestAll(TABLE)), createValues(3, 600));
  }

  private void reloadState() throws IOException {
    Path checkpoint = Files.createTempDirectory(directory, "checkpoint");
    shard.writeCheckpoint(checkpoint);
    shard.store.restoreCheckpoint(checkpoint);
  }

  private void applyWithReloads(ShardCommand... commands) throws IOException {
    for (ShardCommand command : commands) {
      shard.apply(command);
      reloadState();
    }
  }

  private ShardCommand.Prepare createDelete(long... rowIds) {
    return shard.createPrepare(shard.begin(), 0, TABLE, List.of(), rowIds);
  }

  /** The leader's checkpoint lacks the loser, so the winner may come after the upgrade. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheBlockedPrepareInCheckpoints(boolean isEarlierRelease) throws IOException {
    var loser = createDelete(1, 2);
    shard.isEarlierRelease = isEarlierRelease;
    var winner = createDelete(1);
    applyWithReloads(loser, winner);
    shard.commit(winner.transaction());

    assertSameRows(shard.scan(requestAll(TABLE)), createValues(1, 600));
  }

  /** The second delete had blocked the third, and aborted before the fourth. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheWriteThatAWronglyAcceptedThirdBlocks(boolean isEarlierRelease) {
    shard.apply(createDelete(1));
    shard.abort(duplicate);
    shard.isEarlierRelease = isEarlierRelease;
    var second = createDelete(1, 600);
    shard.apply(second);
    shard.apply(createDelete(599, 600));
    shard.abort(second.transaction());
    var fourth = createDelete(600);
    shard.apply(fourth);
    shard.commit(fourth.transaction());

    assertSameRows(shard.scan(requestAll(TABLE)), createValues(0, 599));
  }

  @Test
  void keepsTheBlockedPrepareAmongManyOthers() {
    var winner = createDelete(1);
    replayRace(createDelete(1), winner);
    for (int index = 0; index < 300; index++) {
      shard.apply(createDelete(1));
    }
    shard.commit(winner.transaction());

    assertSameRows(shard.scan(requestAll(TABLE)), createValues(1, 600));
  }

  @Test
  void refusesScanAsUnavailableUntilTheBlockedCommitIsResolved() {
    var winner = createDelete(1);
    replayRace(createDelete(1), winner);
    ReadSnapshot snapshot = new ReadSnapshot(2, List.of(new Outcome(winner.transaction(), 2)));

    assertThatThrownBy(() -> shard.store.createReader(snapshot).scan(requestAll(TABLE)))
        .isInstanceOfSatisfying(
            SqlException.class,
            e -> assertThat(e.getState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW));
  }

  /** The winner inserts and deletes the keys 1 and 2, and inserts 2 again. The loser inserts 1. */
  @Test
  void appliesBlockedInsertAfterALaterOneAndRetriesTheRevokedChunks() throws IOException {
    TableDescriptor keyed = createTable(List.of(0), List.of(), SqlType.BIGINT).withTableId(2);
    shard.write(keyed, createValues(0, 1));
    TransactionId loser = shard.begin();
    var chunk =
        new ShardCommand.PayloadChunk(loser, 0, 0, shard.encode(keyed, createValues(1, 2)), 0);
    var update = new ShardCommand.Prepare(loser, 0, 0, keyed, new long[] {601}, 1, new byte[0]);
    TransactionId winner = shard.begin();
    applyWithReloads(
        chunk,
        update,
        shard.createPrepare(winner, 0, keyed, createValues(1, 3)),
        shard.createPrepare(winner, 1, keyed, List.of(), 603, 604),
        shard.createPrepare(winner, 2, keyed, createValues(2, 3)));
    shard.commit(winner);
    assertThat(shard.apply(update)).isEqualTo(CommandResult.ACCEPTED);
    shard.commit(loser);

    assertSameRows(shard.scan(requestAll(keyed)), createValues(1, 3));
    assertThat(shard.store.getChunkBytes()).isZero();
  }

  /** A released leader that had merged the committed copy accepted the first delete. */
  @Test
  void keepsTheFirstDeleteIfThatCommitted() {
    var first = shard.createPrepare(shard.begin(), 0, TABLE, List.of(), 1);
    var second = shard.createPrepare(shard.begin(), 0, TABLE, List.of(), 1, 2);
    replayRace(first, second);
    shard.commit(first.transaction());
    shard.abort(second.transaction());

    assertSameRows(shard.scan(requestAll(TABLE)), createValues(1, 600));
    assertThat(shard.store.getPendingTransactions()).isEmpty();
  }

  @Test
  void reportsDamageIfBothCommit() {
    var winner = shard.createPrepare(shard.begin(), 0, TABLE, List.of(), 1);
    var loser = shard.createPrepare(shard.begin(), 0, TABLE, List.of(), 1);
    replayRace(loser, winner);
    shard.commit(winner.transaction());
    shard.commit(loser.transaction());

    assertThatThrownBy(() -> shard.scan(requestAll(TABLE)))
        .hasMessageContaining("lacks a committed write");
  }

  /** A write that only a replay accepts takes a segment id, so later jobs name other segments. */
  @Test
  void keepsAllValuesIfAMergeNamesOtherSegments() {
    shard.abort(duplicate);
    TableDescriptor wider = TestShard.addColumn(TABLE, SqlType.BIGINT, 0L);
    TransactionId transaction = shard.begin();
    shard.prepare(transaction, wider, createRows(600, 1200, value -> createRow((long) value, 1L)));
    shard.apply(new ShardCommand.Compact(0, TABLE.tableId(), new long[] {0, 1, 2}, 0, -1));
    shard.commit(transaction);
    shard.runBackgroundTasks();

    assertSameRows(
        shard.scan(requestAll(wider)),
        createRows(0, 1200, value -> createRow((long) value, value / 600L)));
  }
}
