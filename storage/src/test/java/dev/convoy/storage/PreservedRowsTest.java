package dev.convoy.storage;

import static dev.convoy.storage.TestShard.assertSameRows;
import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.createTable;
import static dev.convoy.storage.TestShard.requestAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PreservedRowsTest {
  private static final TableDescriptor TABLE = createTable(List.of(0), List.of(), SqlType.BIGINT);

  @TempDir Path directory;
  private TestShard shard;

  @BeforeEach
  void writeRows() {
    shard = new TestShard(directory.resolve("work"));
    shard.write(TABLE, createValues(0, 10));
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  @Test
  void keepsPendingRowsBeyondTheirAbort() throws IOException {
    TransactionId pending = shard.begin();
    shard.prepare(pending, TABLE, createValues(10, 700));
    shard.prepare(pending, TABLE, createValues(700, 710));
    // The row with the value n has the id n + 1.
    shard.apply(shard.createPrepare(pending, 1, TABLE, List.of(), 1, 11, 710));
    shard.apply(shard.createPrepare(pending, 2, TABLE, createValues(710, 720)));
    shard.apply(new ShardCommand.Rollback(pending, 2, 2));
    acceptLoss(TABLE.tableId());
    acceptLoss(TABLE.tableId());
    shard.abort(pending);
    shard.store.setRecentByteLimit(1);
    shard.compactFully();

    assertSameRows(readPreservedRows(LossFinding.UNKNOWN_OUTCOME), createValues(11, 709));
    assertSameRows(shard.scan(requestAll(TABLE)), createValues(0, 10));
  }

  @Test
  void keepsTheColumnsThatPendingTransactionsAdded() throws IOException {
    List<Object> text = createRow(10L, "a");
    List<Object> number = createRow(11L, 5L);
    shard.prepare(shard.begin(), TestShard.addColumn(TABLE, SqlType.TEXT, null), List.of(text));
    shard.prepare(shard.begin(), TestShard.addColumn(TABLE, SqlType.BIGINT, 0L), List.of(number));
    acceptLoss(TABLE.tableId());
    assertSameRows(readPreservedRows(LossFinding.UNKNOWN_OUTCOME), List.of(text, number));
  }

  @Test
  void keepsAPrepareThatOnlyTheReplayBlocked() throws IOException {
    shard.isEarlierRelease = true;
    shard.prepare(shard.begin(), TABLE, List.of(), 1);
    shard.prepare(shard.begin(), TABLE, createValues(10, 12), 1);
    acceptLoss(TABLE.tableId());
    assertSameRows(readPreservedRows(LossFinding.UNKNOWN_OUTCOME), createValues(10, 12));
  }

  @Test
  void keepsAnUnknownTableUntilItsLastLossIsReleased() throws IOException {
    acceptLoss();
    long firstVersion = shard.version;
    acceptLoss();
    shard.apply(new ShardCommand.DropTable(TABLE.tableId(), 1));
    shard.apply(new ShardCommand.ReleasePreservedRows(firstVersion));
    assertSameRows(readPreservedRows(LossFinding.UNKNOWN_TABLE), createValues(0, 10));

    shard.apply(new ShardCommand.ReleasePreservedRows(shard.version));
    assertThat(shard.store.getTableIds()).isEmpty();
  }

  @Test
  void cancelsADropThatTheCatalogLacks() throws IOException {
    shard.apply(new ShardCommand.DropTable(TABLE.tableId(), ++shard.version));
    acceptLoss(TABLE.tableId());
    assertSameRows(readPreservedRows(LossFinding.CANCELLED_DROP), createValues(0, 10));
  }

  private static List<List<Object>> createValues(int start, int end) {
    return createRows(start, end, value -> createRow((long) value));
  }

  /** Also raises the horizon, and reloads the state from a checkpoint. */
  private void acceptLoss(Long... tableIds) throws IOException {
    long version = ++shard.version;
    shard.store.acceptLoss(
        new AcceptedLoss(version, Set.of(tableIds)),
        new ShardCommand.Resolve(List.of(), version, version));
    Path checkpoint = directory.resolve("checkpoint" + version);
    shard.writeCheckpoint(checkpoint);
    shard.store.restoreCheckpoint(checkpoint);
  }

  private List<List<Object>> readPreservedRows(LossFinding finding) {
    return shard.store.listTablesAfterLoss(shard.version).orElseThrow().stream()
        .filter(table -> table.finding() == finding)
        .flatMap(table -> shard.scan(requestAll(table.descriptor())).stream())
        .toList();
  }
}
