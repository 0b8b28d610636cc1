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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rollback or an abort releases what its writes held. */
final class RollbackCleanupTest {
  private static final TableDescriptor TABLE = createTable(List.of(0), List.of(), SqlType.BIGINT);
  private static final int CHUNK_BYTES = 100_000;

  @TempDir Path directory;
  private TestShard shard;

  @BeforeEach
  void createShard() {
    shard = new TestShard(directory.resolve("work"));
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  private static List<List<Object>> createIds(int count) {
    return createRows(0, count, id -> createRow((long) id));
  }

  /** Restores a checkpoint, and returns its size. */
  private long reloadState() throws IOException {
    Path checkpoint = Files.createTempDirectory(directory, "checkpoint");
    List<Path> files =
        shard.writeCheckpoint(checkpoint).stream()
            .map(file -> checkpoint.resolve(file.name()))
            .toList();
    shard.store.restoreCheckpoint(checkpoint);
    return files.stream().mapToLong(file -> file.toFile().length()).sum();
  }

  @Test
  void dropsChunksOfRolledBackStatementOnly() throws IOException {
    TransactionId transaction = shard.begin();
    ShardCommand chunk = new ShardCommand.PayloadChunk(transaction, 1, 0, new byte[CHUNK_BYTES], 1);
    shard.apply(chunk);
    shard.apply(new ShardCommand.PayloadChunk(transaction, 2, 0, new byte[CHUNK_BYTES], 2));
    assertThat(reloadState() / CHUNK_BYTES).isEqualTo(2);
    shard.apply(new ShardCommand.Rollback(transaction, 1, 1));
    assertThat(reloadState() / CHUNK_BYTES).isEqualTo(1);
    shard.apply(chunk);
    assertThat(reloadState() / CHUNK_BYTES).isEqualTo(1);
  }

  /** The limit is 64 MB, at two bytes for each byte of a small write. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsRolledBackRowsOnlyInLogsOfEarlierReleases(boolean isEarlierRelease)
      throws IOException {
    TableDescriptor notes = createTable(List.of(), List.of(), SqlType.TEXT);
    List<List<Object>> rows = List.of(createRow("x".repeat(200_000)));
    shard.isEarlierRelease = isEarlierRelease;
    TransactionId transaction = shard.begin();
    CommandResult result = CommandResult.ACCEPTED;
    for (int statement = 0; statement < 200; statement++) {
      result = shard.apply(shard.createPrepare(transaction, statement, notes, rows));
      if (statement % 4 == 0) {
        var _ = reloadState();
      }
      shard.apply(new ShardCommand.Rollback(transaction, statement, statement));
    }
    assertThat(result instanceof CommandResult.Failed).isEqualTo(isEarlierRelease);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 600})
  void removesTableOfRolledBackStatement(int rowCount) {
    TransactionId transaction = shard.begin();
    shard.prepare(transaction, TABLE, createIds(rowCount));
    assertThat(shard.store.planTableRemovals()).isEmpty();
    shard.apply(new ShardCommand.Rollback(transaction, 0, 0));
    assertThat(shard.store.estimateWriteHeapBytes()).isZero();
    shard.store.planTableRemovals().forEach(shard::apply);
    assertThat(shard.store.getTableIds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 600})
  void ignoresRemovalAfterLaterWrite(int rowCount) throws IOException {
    TransactionId aborted = shard.begin();
    shard.prepare(aborted, TABLE, createIds(1));
    shard.abort(aborted);
    ShardCommand removal = shard.store.planTableRemovals().getFirst();
    TransactionId transaction = shard.begin();
    shard.prepare(transaction, TABLE, createIds(rowCount));
    shard.apply(removal);
    shard.commit(transaction);
    var _ = reloadState();
    shard.apply(removal);
    assertSameRows(shard.scan(requestAll(TABLE)), createIds(rowCount));
  }
}
