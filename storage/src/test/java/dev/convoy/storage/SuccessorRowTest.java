package dev.convoy.storage;

import static dev.convoy.storage.TestShard.assertSameRows;
import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.createTable;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Updates that give their rows the successors of the replaced ids. */
final class SuccessorRowTest {
  private static final TableDescriptor TABLE =
      createTable(List.of(0), List.of(), SqlType.BIGINT, SqlType.BIGINT);
  private static final TableDescriptor INDEX = TestShard.createIndexStorage(2, 0, SqlType.BIGINT);

  @TempDir Path directory;

  private static Batch createBatch(List<List<Object>> rows) {
    return TestShard.createBatch(Collections.nCopies(rows.getFirst().size(), SqlType.BIGINT), rows);
  }

  private static CommandResult commitWrite(
      TestShard shard, TableDescriptor table, byte[] payload, long... deletedIds) {
    TransactionId transaction = shard.begin();
    CommandResult result =
        shard.apply(new ShardCommand.Prepare(transaction, 0, 0, table, deletedIds, 0, payload));
    if (result.equals(CommandResult.ACCEPTED)) {
      shard.commit(transaction);
    }
    return result;
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 400, 3000})
  void replacesRowsThroughAllGenerationsAndChecksOnlyNewKeys(int rowCount) {
    try (TestShard shard = new TestShard(directory)) {
      shard.store.raiseClusterVersion(ClusterVersion.LATEST);
      shard.write(TABLE, createRows(-1, rowCount, key -> createRow((long) key, 0L)));
      for (long revision : LongStream.rangeClosed(1, 18).toArray()) {
        Map<Object, Long> oldIds = shard.readRowIds(TABLE);
        List<List<Object>> rows =
            new ArrayList<>(
                createRows(
                    0, rowCount, key -> createRow((long) key, revision, oldIds.get((long) key))));
        long[] deletedIds = rows.stream().mapToLong(row -> (Long) row.getLast()).toArray();
        // The key -1 exists.
        for (long newKey : new long[] {-1, -1 - revision}) {
          rows.add(createRow(newKey, revision, null));
          byte[] payload =
              PayloadEncoder.encodeRows(
                  TABLE, createBatch(rows), revision << 40, new LongVector(SqlType.BIGINT), false);
          assertThat(commitWrite(shard, TABLE, payload, deletedIds).toString())
              .contains(newKey == -1 ? "(-1) already exists" : "Accepted");
          rows.removeLast();
        }
        shard.setHorizon(shard.version - 2);
        shard.compactFully();
        long newId = shard.readRowIds(TABLE).get(1L);
        assertThat(RowIds.getOriginal(newId) == RowIds.getOriginal(oldIds.get(1L)))
            .isEqualTo(revision != 16);
        assertThat(
                shard.scan(
                    ScanRequest.createKeyLookup(
                        TABLE, List.of(1), createBatch(rows).selectColumns(new int[] {0}))))
            .hasSize(rowCount)
            .containsOnly(createRow(revision));
      }
    }
  }

  @Test
  void checksTheKeyOfASuccessorWhoseDeleteCameEarlier() {
    try (TestShard shard = new TestShard(directory)) {
      List<List<Object>> rows = List.of(createRow(5L, 0L));
      shard.write(TABLE, rows);
      long oldId = shard.readRowIds(TABLE).get(5L);
      TransactionId transaction = shard.begin();
      assertThat(shard.prepare(transaction, TABLE, rows, oldId)).isEqualTo(CommandResult.ACCEPTED);
      byte[] payload =
          PayloadEncoder.encodeRows(
              TABLE,
              createBatch(List.of(createRow(5L, 1L, oldId))),
              100,
              new LongVector(SqlType.BIGINT),
              false);
      assertThat(
              shard
                  .apply(
                      new ShardCommand.Prepare(transaction, 0, 99, TABLE, new long[0], 0, payload))
                  .toString())
          .contains("(5) already exists");
    }
  }

  @ParameterizedTest
  @CsvSource({"10, false", "3000, false", "3000, true"})
  void deletesIndexRowsByTheLaterIdsOfTheirTableRows(int rowCount, boolean isCompacted) {
    try (TestShard shard = new TestShard(directory)) {
      shard.store.raiseClusterVersion(ClusterVersion.LATEST);
      byte[] noRows = new byte[0];
      commitWrite(
          shard,
          INDEX,
          encodeIndexRows(createRows(0, rowCount, id -> createRow((long) -id, (long) id))));
      long secondId = RowIds.getSuccessor(RowIds.getSuccessor(1));
      assertThat(
              commitWrite(
                  shard,
                  INDEX,
                  encodeIndexRows(List.of(createRow(77L, secondId))),
                  RowIds.getSuccessor(1),
                  2,
                  RowIds.getSuccessor(RowIds.getSuccessor(0))))
          .isEqualTo(CommandResult.ACCEPTED);
      if (isCompacted) {
        shard.setHorizon(shard.version);
        shard.apply(
            new ShardCommand.Compact(0, INDEX.tableId(), new long[] {0}, shard.version, -1));
        shard.runBackgroundTasks();
      }
      assertThat(shard.readRowIds(INDEX)).hasSize(rowCount - 2).containsEntry(77L, secondId);
      assertThat(commitWrite(shard, INDEX, noRows, RowIds.getSuccessor(1)))
          .isEqualTo(new CommandResult.Conflict());
      assertThat(commitWrite(shard, INDEX, noRows, 5, RowIds.getSuccessor(5)))
          .isEqualTo(new CommandResult.Conflict());
      assertThat(commitWrite(shard, INDEX, noRows, RowIds.getSuccessor(secondId)))
          .isEqualTo(CommandResult.ACCEPTED);
      assertSameRows(
          shard.scan(TestShard.requestAll(INDEX)),
          createRows(3, rowCount, id -> createRow((long) -id)));
    }
  }

  private static byte[] encodeIndexRows(List<List<Object>> rows) {
    return PayloadEncoder.encodeIndexRows(INDEX, createBatch(rows), false);
  }
}
