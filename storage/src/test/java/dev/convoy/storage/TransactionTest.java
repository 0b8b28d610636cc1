package dev.convoy.storage;

import static dev.convoy.storage.TestShard.assertSameRows;
import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.createTable;
import static dev.convoy.storage.TestShard.readRows;
import static dev.convoy.storage.TestShard.requestAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.checkpoint.Checkpoint;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.VectorHasher;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionTest {
  private static final TableDescriptor TABLE = createTable(List.of(0), List.of(), SqlType.BIGINT);
  @TempDir Path directory;
  private TestShard shard;

  @BeforeEach
  void createShard() {
    shard = new TestShard(directory.resolve("live"));
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  private static List<List<Object>> createKeys(int start, int end) {
    return createRows(start, end, i -> createRow((long) i));
  }

  private List<List<Object>> read(ReadSnapshot snapshot) {
    return readRows(shard.store.createReader(snapshot).scan(requestAll(TABLE)));
  }

  private static void assertFails(SqlState expected, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            SqlException.class, failure -> assertThat(failure.getState()).isEqualTo(expected));
  }

  @ParameterizedTest
  @CsvSource({"1,1", "1,3000", "3000,1", "3000,3000"})
  void blocksOnAPendingKeyAndRejectsACommittedOne(int storedCount, int insertedCount) {
    TransactionId first = shard.begin();
    shard.prepare(first, TABLE, createKeys(0, storedCount));
    ShardCommand.Prepare second =
        shard.createPrepare(
            shard.begin(), 0, TABLE, createKeys(storedCount - 1, storedCount - 1 + insertedCount));
    assertThat(shard.apply(second)).hasFieldOrPropertyWithValue("holder", first);
    shard.commit(first);
    assertThat(shard.apply(second))
        .isEqualTo(
            new CommandResult.Failed(
                SqlState.UNIQUE_VIOLATION,
                "duplicate key value violates unique constraint \"t_pkey\": key (c0)=("
                    + (storedCount - 1)
                    + ") already exists",
                new ErrorDetail.ViolatedConstraint(
                    "public",
                    "t",
                    "t_pkey",
                    "Key (c0)=(" + (storedCount - 1) + ") already exists.")));
    assertThat(shard.store.getPendingTransactions()).isEmpty();
  }

  @Test
  void tellsUuidKeysWithEqualHalvesApart() {
    TableDescriptor table = createTable(List.of(0), List.of(), SqlType.UUID);
    shard.write(table, createRows(0, 3000, i -> createRow(new UUID(VectorHasher.hashLong(i), 1))));
    shard.write(table, createRows(0, 3000, i -> createRow(new UUID(VectorHasher.hashLong(i), 2))));
    assertThat(
            shard.prepare(
                shard.begin(),
                table,
                createRows(2999, 5000, i -> createRow(new UUID(VectorHasher.hashLong(i), 2)))))
        .isInstanceOf(CommandResult.Failed.class);
    assertThat(
            shard.prepare(
                shard.begin(),
                table,
                createRows(5, 6, i -> createRow(new UUID(VectorHasher.hashLong(i), 1)))))
        .isInstanceOf(CommandResult.Failed.class);
  }

  @Test
  void checksCompositeAndTextKeys() {
    TableDescriptor table = createTable(List.of(0, 1), List.of(), SqlType.TEXT, SqlType.NUMERIC);
    shard.write(table, createRows(0, 3000, i -> createRow("key" + i, BigDecimal.ONE)));
    shard.write(table, createRows(0, 3000, i -> createRow("key" + i, BigDecimal.TWO)));
    assertThat(
            shard.prepare(
                shard.begin(), table, List.of(createRow("key77", new BigDecimal("1.00")))))
        .isInstanceOf(CommandResult.Failed.class);
    assertThat(
            shard.prepare(
                shard.begin(),
                table,
                createRows(2999, 5000, i -> createRow("key" + i, BigDecimal.TWO))))
        .isInstanceOf(CommandResult.Failed.class);
    assertFails(
        SqlState.UNIQUE_VIOLATION,
        () ->
            shard.encode(
                table, createRows(0, 3000, i -> createRow("key" + i % 2999, BigDecimal.TEN))));
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 3000})
  void ordersConflictingDeletes(int rowCount) {
    shard.write(TABLE, createKeys(0, rowCount));
    long rowId = shard.readRowIds(TABLE).get(5L);
    TransactionId first = shard.begin();
    assertThat(shard.prepare(first, TABLE, List.of(), rowId)).isEqualTo(CommandResult.ACCEPTED);
    assertThat(shard.prepare(first, TABLE, List.of(), rowId))
        .isInstanceOf(CommandResult.Failed.class);
    assertThat(shard.prepare(shard.begin(), TABLE, createKeys(5, 6)))
        .hasFieldOrPropertyWithValue("holder", first);
    ShardCommand.Prepare update =
        shard.createPrepare(shard.begin(), 0, TABLE, createKeys(5, 6), rowId);
    assertThat(shard.apply(update)).hasFieldOrPropertyWithValue("holder", first);
    shard.abort(first);
    assertThat(shard.apply(update)).isEqualTo(CommandResult.ACCEPTED);
    shard.commit(update.transaction());
    assertThat(shard.prepare(shard.begin(), TABLE, List.of(), rowId))
        .isEqualTo(new CommandResult.Conflict());
    assertThat(shard.prepare(shard.begin(), TABLE, List.of(), 999_999))
        .isEqualTo(new CommandResult.Conflict());
    assertSameRows(shard.scan(requestAll(TABLE)), createKeys(0, rowCount));
  }

  @Test
  void showsOwnEarlierStatementsUntilTheyAreRolledBack() {
    TransactionId own = shard.begin();
    long first = applyPrepare(shard.createPrepare(own, 1, TABLE, createKeys(0, 2)));
    long second = applyPrepare(shard.createPrepare(own, 2, TABLE, createKeys(2, 1000), 1));
    assertThat(read(new ReadSnapshot(0, List.of()))).isEmpty();
    assertSameRows(read(new ReadSnapshot(0, List.of(), own, 2, first)), createKeys(0, 2));
    assertSameRows(
        read(new ReadSnapshot(0, List.of(), own, 3, first + second)), createKeys(1, 1000));
    shard.apply(new ShardCommand.Rollback(own, 2, 3));
    assertThat(shard.apply(shard.createPrepare(own, 3, TABLE, createKeys(7, 8))))
        .isInstanceOf(CommandResult.Failed.class);
    shard.commit(own);
    assertSameRows(shard.scan(requestAll(TABLE)), createKeys(0, 2));
    assertThat(shard.store.getStoredBytes()).isZero();
    assertFails(
        SqlState.SERIALIZATION_FAILURE, () -> read(new ReadSnapshot(1, List.of(), own, 4, first)));
  }

  @Test
  void refusesToShowPartOfAnAbortedTransaction() {
    TransactionId own = shard.begin();
    long first = applyPrepare(shard.createPrepare(own, 1, TABLE, createKeys(0, 2)));
    try (BatchSource running =
        shard
            .store
            .createReader(new ReadSnapshot(0, List.of(), own, 2, first))
            .scan(requestAll(TABLE))) {
      shard.abort(own);
      assertFails(SqlState.SERIALIZATION_FAILURE, running::readBatch);
    }
    long second = applyPrepare(shard.createPrepare(own, 2, TABLE, createKeys(2, 4)));
    assertFails(
        SqlState.SERIALIZATION_FAILURE,
        () -> read(new ReadSnapshot(0, List.of(), own, 3, first + second)));
  }

  /** Returns the prepare's part of the write fingerprint. */
  private long applyPrepare(ShardCommand.Prepare prepare) {
    shard.apply(prepare);
    return ReadSnapshot.hashWriteNumber(prepare.writeNumber());
  }

  @Test
  void readsCarriedOutcomesAndIgnoresALateDuplicate() {
    TableDescriptor table = createTable(List.of(), List.of(), SqlType.BIGINT);
    ShardCommand.Prepare prepare = shard.createPrepare(shard.begin(), 0, table, createKeys(0, 3));
    ReadSnapshot snapshot = new ReadSnapshot(1, List.of(new Outcome(prepare.transaction(), 1)));
    assertFails(SqlState.DATA_CORRUPTED, () -> read(snapshot));
    shard.apply(prepare);
    shard.apply(prepare);
    assertThat(read(snapshot)).hasSize(3);
    shard.commit(prepare.transaction());
    shard.apply(prepare);
    assertThat(read(snapshot)).hasSize(3);
    shard.apply(new ShardCommand.Resolve(snapshot.outcomes(), 1, 0));
    assertThat(read(snapshot)).hasSize(3);
    assertThat(shard.store.getPendingTransactions()).isEmpty();
    assertFails(SqlState.DATA_CORRUPTED, () -> shard.commit(shard.begin()));
  }

  @Test
  void assemblesChunksInAnyOrderAcrossACheckpoint() throws IOException {
    TransactionId transaction = shard.begin();
    byte[] payload = shard.encode(TABLE, createKeys(0, 5000));
    shard.apply(
        new ShardCommand.PayloadChunk(transaction, 9, 1, Arrays.copyOfRange(payload, 100, 200), 0));
    ShardCommand.Prepare prepare =
        new ShardCommand.Prepare(
            transaction,
            0,
            9,
            TABLE,
            new long[0],
            2,
            Arrays.copyOfRange(payload, 200, payload.length));
    assertThat(shard.apply(prepare)).isInstanceOf(CommandResult.Failed.class);
    shard.writeCheckpoint(directory.resolve("checkpoint"));
    shard.store.restoreCheckpoint(directory.resolve("checkpoint"));
    shard.apply(new ShardCommand.PayloadChunk(transaction, 9, 0, Arrays.copyOf(payload, 100), 0));
    assertThat(shard.apply(prepare)).isEqualTo(CommandResult.ACCEPTED);
    shard.commit(transaction);
    assertSameRows(shard.scan(requestAll(TABLE)), createKeys(0, 5000));
  }

  @Test
  void limitsTheHeapOfOneTransaction() {
    TableDescriptor table = createTable(List.of(), List.of(), SqlType.TEXT);
    List<List<Object>> rows = List.of(createRow("x".repeat(200_000)));
    TransactionId transaction = shard.begin();
    List<CommandResult> results =
        Stream.generate(() -> shard.prepare(transaction, table, rows)).limit(200).toList();
    assertThat(results.subList(0, 160)).containsOnly(CommandResult.ACCEPTED);
    assertThat(results.getLast())
        .isInstanceOfSatisfying(
            CommandResult.Failed.class,
            failure -> assertThat(failure.state()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
  }

  @Test
  void failsAScanOfAClosedStoreWithARetryableState() {
    shard.write(TABLE, createKeys(0, 10));
    shard.close();
    assertFails(SqlState.CANNOT_CONNECT_NOW, () -> shard.startScan(requestAll(TABLE), 1));
  }

  @Test
  void deletesADroppedTableAfterTheHorizonAndTheLastScan() {
    shard.write(TABLE, createKeys(0, 5000));
    shard.apply(new ShardCommand.DropTable(TABLE.tableId(), ++shard.version));
    BatchSource running = shard.startScan(requestAll(TABLE), 1);
    shard.setHorizon(2);
    assertFails(SqlState.SNAPSHOT_TOO_OLD, () -> shard.startScan(requestAll(TABLE), 1));
    assertThat(shard.store.getTableIds()).isEmpty();
    assertThat(readRows(running)).hasSize(5000);
    assertThat(directory.resolve("live")).isEmptyDirectory();
  }

  @Test
  void neverReturnsACorruptBlock() throws IOException {
    TableDescriptor table = createTable(List.of(), List.of(), SqlType.BIGINT, SqlType.TEXT);
    List<List<Object>> rows =
        createRows(0, 600, i -> createRow((long) i * i % 101, "value " + i % 3));
    shard.write(table, rows);
    Path checkpoint = directory.resolve("checkpoint");
    Checkpoint.File file = shard.writeCheckpoint(checkpoint).getFirst();
    byte[] original = Files.readAllBytes(checkpoint.resolve(file.name()));
    int detectedCount = 0;
    try (FileChannel channel =
        FileChannel.open(checkpoint.resolve(file.name()), StandardOpenOption.WRITE)) {
      for (int offset = 0; offset < original.length; offset++) {
        channel.write(ByteBuffer.wrap(new byte[] {(byte) (original[offset] ^ 4)}), offset);
        assertThat(Checkpoint.isIntact(checkpoint, file)).isFalse();
        try {
          shard.store.restoreCheckpoint(checkpoint);
          assertThat(shard.scan(requestAll(table))).isEqualTo(rows);
        } catch (SqlException e) {
          assertThat(e.getState()).isEqualTo(SqlState.DATA_CORRUPTED);
          assertThat(shard.corruptions).hasSize(++detectedCount);
        }
        channel.write(ByteBuffer.wrap(original, offset, 1), offset);
      }
    }
    assertThat(detectedCount).isGreaterThan(original.length / 2);
    assertThat(Checkpoint.isIntact(checkpoint, file)).isTrue();
  }

  @Test
  void dropsDeletedSegmentsInOneJob() {
    TableDescriptor table = createTable(List.of(0), List.of(), SqlType.BIGINT);
    for (int start = 0; start < 280_000; start += 70_000) {
      shard.write(table, createKeys(start, start + 70_000));
    }
    long segmentBytes = shard.store.getStoredBytes() / 4;
    Map<Object, Long> rowIds = shard.readRowIds(table);
    shard.write(table, List.of(), LongStream.range(1, 280_000).map(rowIds::get).toArray());
    assertThat(shard.logCompaction()).as("a job while a snapshot may see the rows").isFalse();
    shard.setHorizon(shard.version);
    assertThat(shard.logCompaction()).isTrue();
    shard.runBackgroundTasks();
    assertThat(shard.store.getStoredBytes()).isLessThan(2 * segmentBytes);
    assertThat(shard.readRowIds(table)).containsOnlyKeys(0L);
  }

  @Test
  void keepsDiskUseBoundedUnderSteadyUpdates() {
    TableDescriptor table = createTable(List.of(0), List.of(), SqlType.BIGINT, SqlType.BIGINT);
    Random random = new Random(1);
    shard.write(table, createRows(0, 10_000, i -> createRow((long) i, random.nextLong())));
    long initialBytes = shard.store.getStoredBytes();
    for (int round = 0; round < 200; round++) {
      Map<Object, Long> rowIds = shard.readRowIds(table);
      int start = random.nextInt(9600);
      shard.write(
          table,
          createRows(start, start + 400, i -> createRow((long) i, random.nextLong())),
          LongStream.range(start, start + 400).map(rowIds::get).toArray());
      shard.setHorizon(shard.version);
      shard.compactFully();
      assertThat(shard.store.getStoredBytes()).isLessThan(2 * initialBytes);
    }
    assertThat(shard.store.estimateRowCount(table.tableId())).isEqualTo(10_000);
  }
}
