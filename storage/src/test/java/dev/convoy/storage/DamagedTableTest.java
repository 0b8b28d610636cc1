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
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.segment.Segment;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A corrupt block without another replica, or a missing write, affects only its table. */
final class DamagedTableTest {
  private static final TableDescriptor TABLE =
      createTable(List.of(0), List.of(), SqlType.BIGINT, SqlType.BIGINT);
  private static final TableDescriptor OTHER = TABLE.withTableId(2);
  private static final ScanRequest SECOND_COLUMN = ScanRequest.createUnfiltered(TABLE, List.of(1));
  private static final List<List<Object>> NEW_ROW = List.of(createRow(5L, 0L));
  private static final int ROW_COUNT = 600;

  @TempDir Path directory;
  private TestShard shard;
  private Path lastCheckpoint;

  @BeforeEach
  void createShard() throws IOException {
    shard = new TestShard(directory.resolve("work"));
    shard.hasPeers = false;
    // The last row id leaves a gap, because consecutive ones are found without reading the file.
    Batch rows =
        TestShard.createBatch(
            StoredTable.getTypesWithRowId(TABLE),
            createRows(
                0, ROW_COUNT, i -> createRow(2L * i, 0L, i + (i == ROW_COUNT - 1 ? 2L : 1L))));
    shard.nextRowId = ROW_COUNT + 2;
    TransactionId transaction = shard.begin();
    shard.apply(
        new ShardCommand.Prepare(
            transaction,
            0,
            0,
            TABLE,
            new long[0],
            0,
            PayloadEncoder.encodeIndexRows(TABLE, rows, false)));
    shard.commit(transaction);
    saveCheckpoint();
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  private static List<List<Object>> createEvenKeys(int start, int end) {
    return createRows(start, end, i -> createRow(2L * i, 0L));
  }

  /** Flips a bit in the first block of a column of the only segment. */
  private void corruptColumn(int storedOrdinal) throws IOException {
    Path path;
    try (Stream<Path> files = Files.list(directory.resolve("work"))) {
      path = files.findFirst().orElseThrow();
    }
    Files.copy(path, Segment.getPath(directory, 0));
    try (Segment copy = new Segment(directory, 0, _ -> {});
        RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      int offset = copy.getColumn(storedOrdinal).offset();
      file.seek(offset);
      int changed = file.read() ^ 1;
      file.seek(offset);
      file.write(changed);
    }
  }

  /** Writes {@code lastCheckpoint} and truncates the log. */
  private void saveCheckpoint() throws IOException {
    Path checkpoint = Files.createTempDirectory(directory, "checkpoint");
    shard.writeCheckpoint(checkpoint);
    lastCheckpoint = checkpoint;
    shard.log.clear();
  }

  private void replayLog() throws IOException {
    shard.store.restoreCheckpoint(lastCheckpoint);
    shard.log.forEach(shard.store::apply);
  }

  private void reloadState() throws IOException {
    saveCheckpoint();
    replayLog();
  }

  private void assertRefusesCheckpoint() {
    assertThatThrownBy(this::saveCheckpoint).hasMessageContaining("only the log holds");
  }

  private static void assertCorrupt(CommandResult result) {
    assertThat(result)
        .isInstanceOfSatisfying(
            CommandResult.Failed.class,
            failed -> assertThat(failed.state()).isEqualTo(SqlState.DATA_CORRUPTED));
  }

  private static void assertRaisesCorruption(ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.getState()).isEqualTo(SqlState.DATA_CORRUPTED));
  }

  @Test
  void failsOnlyTheInsertWhoseKeyCheckReadsCorruptBlock() throws IOException {
    reloadState();
    corruptColumn(0);
    TransactionId transaction = shard.begin();
    ShardCommand insert = shard.createPrepare(transaction, 0, TABLE, NEW_ROW);
    assertCorrupt(shard.apply(insert));
    reloadState();
    assertCorrupt(shard.apply(insert));
    shard.abort(transaction);
    shard.write(OTHER, NEW_ROW);
    assertThat(shard.scan(SECOND_COLUMN)).hasSize(ROW_COUNT);
  }

  @Test
  void leavesCorruptionToTheRestartIfThereIsPeer() throws IOException {
    shard.hasPeers = true;
    corruptColumn(0);
    assertRaisesCorruption(() -> shard.prepare(shard.begin(), TABLE, NEW_ROW));
  }

  @Test
  void keepsReplayedInsertThatCommittedBeforeTheCorruption() throws IOException {
    corruptColumn(0);
    TransactionId transaction = shard.begin();
    shard.prepare(transaction, TABLE, NEW_ROW);
    shard.commit(transaction);
    assertThat(shard.scan(SECOND_COLUMN)).hasSize(ROW_COUNT + 1);
  }

  /** Before the corruption, the first insert failed with a duplicate key, and locked nothing. */
  @Test
  void keepsCommittedInsertBesideReplayedDuplicateKey() throws IOException {
    corruptColumn(0);
    List<Object> newRow = createRow(5000L, 0L);
    TransactionId rejected = shard.begin();
    assertCorrupt(shard.prepare(rejected, TABLE, List.of(createRow(0L, 0L), newRow)));
    TransactionId committed = shard.begin();
    shard.prepare(committed, TABLE, List.of(newRow));
    shard.abort(rejected);
    shard.commit(committed);

    assertThat(shard.scan(SECOND_COLUMN)).hasSize(ROW_COUNT + 1);
  }

  @Test
  void keepsReplayedInsertWhoseCheckedRowsCannotBeFound() throws IOException {
    corruptColumn(Segment.ROW_ID_ORDINAL);
    TransactionId transaction = shard.begin();
    byte[] payload = shard.encode(TABLE, NEW_ROW);
    assertCorrupt(
        shard.apply(
            new ShardCommand.Prepare(
                transaction, 0, 0, TABLE, new long[0], 0, payload, new long[] {1}, false)));
    shard.commit(transaction);
    assertThat(shard.scan(SECOND_COLUMN)).hasSize(ROW_COUNT + 1);
  }

  @Test
  void failsTableWhoseReplayedDeleteCannotFindItsRow() throws IOException {
    reloadState();
    corruptColumn(Segment.ROW_ID_ORDINAL);
    TransactionId transaction = shard.begin();
    assertCorrupt(shard.prepare(transaction, TABLE, List.of(), 1));
    assertRefusesCheckpoint();
    assertThat(shard.scan(SECOND_COLUMN)).hasSize(ROW_COUNT);
    shard.commit(transaction);
    assertRefusesCheckpoint();
    replayLog();
    assertRaisesCorruption(() -> shard.scan(SECOND_COLUMN));
    assertCorrupt(shard.prepare(shard.begin(), TABLE, NEW_ROW));
    shard.write(OTHER, NEW_ROW);
    assertSameRows(shard.scan(requestAll(OTHER)), NEW_ROW);

    // The second bit flip repairs the block.
    Files.delete(Segment.getPath(directory, 0));
    corruptColumn(Segment.ROW_ID_ORDINAL);
    replayLog();
    reloadState();
    assertSameRows(shard.scan(requestAll(TABLE)), createEvenKeys(1, ROW_COUNT));
    assertSameRows(shard.scan(requestAll(OTHER)), NEW_ROW);
  }

  @Test
  void runsLaterJobsAfterMergeOfCorruptSegment() throws IOException {
    corruptColumn(0);
    for (int segment = 1; segment < 5; segment++) {
      shard.write(TABLE, createEvenKeys(segment * ROW_COUNT, (segment + 1) * ROW_COUNT));
    }
    assertThat(shard.logCompaction()).isTrue();
    shard.runBackgroundTasks();
    assertThat(shard.corruptions).isNotEmpty();
    assertThat(shard.logCompaction()).isTrue();
    shard.runBackgroundTasks();
    try (Stream<Path> files = Files.list(directory.resolve("work"))) {
      assertThat(files).hasSize(2);
    }
    assertThat(shard.scan(SECOND_COLUMN)).hasSize(5 * ROW_COUNT);
  }

  /** The header ends 16 bytes before the end of the file. */
  private static void flipHeaderBit(Path checkpoint) throws IOException {
    Path segment = checkpoint.resolve("0.segment");
    byte[] bytes = Files.readAllBytes(segment);
    bytes[bytes.length - 20] ^= 1;
    Files.write(segment, bytes);
  }

  /** Flips a bit in the header of the first segment, which a second call repairs. */
  private void reloadWithFlippedHeaderBit() throws IOException {
    saveCheckpoint();
    flipHeaderBit(lastCheckpoint);
    replayLog();
  }

  @Test
  void failsOnlyTheTableOfCorruptHeaderAndKeepsItsFile() throws IOException {
    shard.write(TABLE, List.of(), 1);
    reloadWithFlippedHeaderBit();

    assertThatThrownBy(() -> shard.scan(SECOND_COLUMN))
        .hasMessageContaining("its header has a wrong checksum");
    TransactionId refused = shard.begin();
    assertCorrupt(shard.prepare(refused, TABLE, createEvenKeys(5, 6)));
    shard.abort(refused);
    assertThat(shard.store.planTableRemovals()).isEmpty();
    shard.write(OTHER, NEW_ROW);
    reloadState();
    assertSameRows(shard.scan(requestAll(OTHER)), NEW_ROW);

    reloadWithFlippedHeaderBit();
    assertSameRows(shard.scan(requestAll(TABLE)), createEvenKeys(1, ROW_COUNT));
  }

  @Test
  void recoversUpdateThatWasReplayedWhileHeaderWasCorrupt() throws IOException {
    reloadWithFlippedHeaderBit();
    TransactionId replayed = shard.begin();
    assertCorrupt(shard.prepare(replayed, TABLE, createEvenKeys(ROW_COUNT, ROW_COUNT + 1), 1));
    assertRefusesCheckpoint();
    shard.commit(replayed);
    shard.write(OTHER, NEW_ROW);
    assertRefusesCheckpoint();
    assertRaisesCorruption(() -> shard.scan(SECOND_COLUMN));

    flipHeaderBit(lastCheckpoint);
    replayLog();
    reloadState();
    assertSameRows(shard.scan(requestAll(TABLE)), createEvenKeys(1, ROW_COUNT + 1));
    assertSameRows(shard.scan(requestAll(OTHER)), NEW_ROW);
  }

  /** Neither kind of delete fails if it finds no row. The range has the first key, 0. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recoversRangeOrOptionalDeleteThatWasReplayedWhileHeaderWasCorrupt(boolean isRange)
      throws IOException {
    reloadWithFlippedHeaderBit();
    TransactionId replayed = shard.begin();
    assertCorrupt(
        shard.apply(
            new ShardCommand.Prepare(
                replayed,
                0,
                0,
                TABLE,
                isRange ? new long[0] : new long[] {1},
                0,
                new byte[0],
                new long[0],
                !isRange,
                isRange ? new DeletedRange(0, 0, 1, shard.version) : null)));
    shard.commit(replayed);
    assertRefusesCheckpoint();

    flipHeaderBit(lastCheckpoint);
    replayLog();
    assertSameRows(shard.scan(requestAll(TABLE)), createEvenKeys(1, ROW_COUNT));
  }

  @Test
  void resumesCheckpointsAfterAbortOrDropOfTable() throws IOException {
    reloadWithFlippedHeaderBit();
    TransactionId aborted = shard.begin();
    assertCorrupt(shard.prepare(aborted, TABLE, List.of(), 1));
    shard.abort(aborted);
    reloadState();

    TransactionId committed = shard.begin();
    assertCorrupt(shard.prepare(committed, TABLE, List.of(), 1));
    shard.commit(committed);
    assertRefusesCheckpoint();
    shard.apply(new ShardCommand.DropTable(TABLE.tableId(), shard.version));
    shard.setHorizon(shard.version);
    reloadState();
    assertThat(shard.store.getTableIds()).isEmpty();
  }

  @Test
  void storesDamageInCheckpointIfThereIsPeer() throws IOException {
    shard.hasPeers = true;
    TransactionId transaction = shard.begin();
    shard.prepare(transaction, TABLE, createEvenKeys(0, 1));
    shard.prepare(transaction, OTHER, NEW_ROW);
    reloadState();
    shard.commit(transaction);
    reloadState();
    assertRaisesCorruption(() -> shard.scan(SECOND_COLUMN));
  }

  @Test
  void deletesSegmentWithCorruptHeaderWithItsTable() throws IOException {
    reloadWithFlippedHeaderBit();
    shard.apply(new ShardCommand.DropTable(TABLE.tableId(), shard.version));
    shard.setHorizon(shard.version);

    assertThat(directory.resolve("work")).isEmptyDirectory();
  }

  @Test
  void loadsNoCorruptHeaderIfThereIsPeer() {
    shard.hasPeers = true;

    assertRaisesCorruption(this::reloadWithFlippedHeaderBit);
  }

  /** Another replica has accepted the prepare that this one rejected. */
  @Test
  void servesNoTableInWhichItHasRejectedCommittedWrite() {
    TransactionId transaction = shard.begin();
    assertThat(shard.prepare(transaction, TABLE, createEvenKeys(0, 1)))
        .isInstanceOf(CommandResult.Failed.class);
    shard.prepare(transaction, OTHER, NEW_ROW);
    long version = shard.version + 1;
    ReadSnapshot unresolved = new ReadSnapshot(version, List.of(new Outcome(transaction, version)));
    assertRaisesCorruption(
        () -> readRows(shard.store.createReader(unresolved).scan(SECOND_COLUMN)));
    shard.commit(transaction);
    assertRaisesCorruption(() -> shard.scan(SECOND_COLUMN));
    assertSameRows(shard.scan(requestAll(OTHER)), NEW_ROW);
  }

  @Test
  void servesTableAfterRejectedWriteIsRolledBackOrAccepted() {
    TransactionId holder = shard.begin();
    shard.prepare(holder, TABLE, NEW_ROW);
    TransactionId transaction = shard.begin();
    shard.apply(shard.createPrepare(transaction, 1, TABLE, createEvenKeys(0, 1)));
    shard.apply(new ShardCommand.Rollback(transaction, 1, 1));
    ShardCommand retried = shard.createPrepare(transaction, 2, TABLE, NEW_ROW);
    assertThat(shard.apply(retried)).isEqualTo(new CommandResult.Blocked(holder, 0));
    shard.abort(holder);
    shard.apply(retried);
    shard.commit(transaction);
    assertThat(shard.scan(SECOND_COLUMN)).hasSize(ROW_COUNT + 1);
  }
}
