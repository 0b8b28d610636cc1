package dev.convoy.storage;

import static dev.convoy.storage.TestShard.assertSameRows;
import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.createTable;
import static dev.convoy.storage.TestShard.requestAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.checkpoint.Checkpoint;
import dev.convoy.types.SqlType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BoundedMemoryTest {
  private static final TableDescriptor NOTES =
      createTable(List.of(), List.of(), SqlType.BIGINT, SqlType.TEXT);
  private static final TableDescriptor NUMBERS = createTable(List.of(), List.of(), SqlType.BIGINT);
  private static final int NUMBER_COUNT = 100_000;

  @TempDir Path directory;

  private static List<List<Object>> createNotes(int tableId) {
    return createRows(0, 400, i -> createRow((long) i, tableId + "x".repeat(250)));
  }

  @Test
  void flushesSmallTablesBeyondLimitOfReplica() throws IOException {
    try (TestShard shard = new TestShard(directory.resolve("live"))) {
      IntStream.range(0, 60).forEach(id -> shard.write(NOTES.withTableId(id), createNotes(id)));
      assertThat(shard.writeCheckpoint(directory.resolve("checkpoint")))
          .extracting(Checkpoint.File::name)
          .startsWith("manifest", "manifest.1", "manifest.2");
      shard.store.restoreCheckpoint(directory.resolve("checkpoint"));
      shard.store.setRecentByteLimit(1 << 20);
      assertThat(shard.store.estimateWriteHeapBytes()).isGreaterThan(6 << 20);

      // Commands run the flushes themselves while compaction is far behind.
      assertThat(shard.logCompaction()).isTrue();
      assertThat(shard.store.estimateWriteHeapBytes()).isBetween(3L << 20, 4L << 20);
      shard.compactFully();
      assertThat(shard.store.estimateWriteHeapBytes()).isBetween(1L, 1L << 20);
      IntStream.range(0, 60)
          .forEach(
              id -> assertSameRows(shard.scan(requestAll(NOTES.withTableId(id))), createNotes(id)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 1000, NUMBER_COUNT})
  void compressesMarksOfLargeDeleteAndFreesThemAtAbort(int rowsPerPrepare) throws IOException {
    try (TestShard shard = new TestShard(directory.resolve("live"))) {
      shard.write(NUMBERS, createRows(0, NUMBER_COUNT, i -> createRow((long) i)));
      shard.abort(deleteOddNumbers(shard, rowsPerPrepare));
      assertThat(shard.store.estimateWriteHeapBytes()).isZero();

      TransactionId transaction = deleteOddNumbers(shard, rowsPerPrepare);
      assertThat(shard.store.estimateWriteHeapBytes()).isLessThan(NUMBER_COUNT / 4);
      Path checkpointDirectory = Files.createDirectory(directory.resolve("checkpoint"));
      try (Checkpoint checkpoint = shard.store.createCheckpoint()) {
        // The checkpoint does not show what follows its capture.
        shard.abort(transaction);
        checkpoint.writeTo(checkpointDirectory);
      }
      shard.store.restoreCheckpoint(checkpointDirectory);
      assertThat(shard.scan(requestAll(NUMBERS))).hasSize(NUMBER_COUNT);
      shard.commit(transaction);
      assertSameRows(
          shard.scan(requestAll(NUMBERS)), createRows(0, NUMBER_COUNT / 2, i -> createRow(2L * i)));
    }
  }

  private static TransactionId deleteOddNumbers(TestShard shard, int rowsPerPrepare) {
    Map<Object, Long> rowIds = shard.readRowIds(NUMBERS);
    List<Long> deletedIds =
        new ArrayList<>(
            LongStream.range(0, NUMBER_COUNT / 2).mapToObj(i -> rowIds.get(2 * i + 1)).toList());
    Collections.shuffle(deletedIds, new Random(1));
    TransactionId transaction = shard.begin();
    deletedIds.stream()
        .gather(Gatherers.windowFixed(rowsPerPrepare))
        .forEach(
            ids ->
                assertThat(
                        shard.prepare(
                            transaction,
                            NUMBERS,
                            List.of(),
                            ids.stream().mapToLong(Long::longValue).toArray()))
                    .isEqualTo(CommandResult.ACCEPTED));
    return transaction;
  }
}
