package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.storage.checkpoint.Checkpoint;
import dev.convoy.storage.migration.LegacyCommand;
import dev.convoy.storage.replica.ReplicaStore;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.table.DiskSpace;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A store with a log: it numbers transactions and versions, and runs compactions when asked. */
final class TestShard implements AutoCloseable {
  private static final long LEGACY_EPOCH = 2;
  private static final long DISK_BYTES = 1L << 40;

  final ReplicaStore store;
  final Queue<Runnable> backgroundTasks = new ConcurrentLinkedQueue<>();
  final List<SqlException> corruptions = new ArrayList<>();
  final List<ShardCommand> log = new ArrayList<>();
  long version;
  boolean hasPeers = true;

  /** Whether the commands of the transactions that begin from now on are replayed as format 2. */
  boolean isEarlierRelease;

  long usableDiskBytes = DISK_BYTES;
  long nextRowId = 1;
  private int nextNumber;

  TestShard(Path directory) {
    store =
        new ReplicaStore(
            directory,
            backgroundTasks::add,
            corruptions::add,
            () -> hasPeers,
            new DiskSpace(() -> usableDiskBytes, () -> DISK_BYTES));
  }

  static TableDescriptor createTable(
      List<Integer> primaryKey, List<Integer> sortKey, SqlType... types) {
    List<ColumnDescriptor> columns =
        IntStream.range(0, types.length)
            .mapToObj(i -> new ColumnDescriptor("c" + i, types[i], true, null))
            .toList();
    return new TableDescriptor(
        1, "public", "t", columns, TableDistribution.SHARDED, 0, primaryKey, sortKey);
  }

  static TableDescriptor createIndexStorage(long indexId, int timeOrdinal, SqlType... types) {
    return new TableDescriptor(
        indexId,
        IndexDescriptor.STORAGE_SCHEMA,
        "i",
        createTable(List.of(), List.of(), types).columns(),
        TableDistribution.SHARDED,
        0,
        List.of(),
        List.of(timeOrdinal));
  }

  static TableDescriptor addColumn(TableDescriptor table, SqlType type, Object initialValue) {
    List<ColumnDescriptor> columns = new ArrayList<>(table.columns());
    columns.add(new ColumnDescriptor("c" + columns.size(), type, true, null));
    return new TableDescriptor(
        table.tableId(),
        table.schema(),
        table.name(),
        columns,
        table.distribution(),
        table.shardKey(),
        table.primaryKey(),
        table.sortKey(),
        table.getHistory().addColumn(type, initialValue));
  }

  static List<Object> createRow(Object... values) {
    return Arrays.asList(values);
  }

  static Batch createBatch(List<SqlType> types, List<List<Object>> rows) {
    BatchBuilder builder = new BatchBuilder(types);
    rows.forEach(builder::appendValues);
    return builder.toBatch();
  }

  static List<List<Object>> createRows(int start, int end, IntFunction<List<Object>> factory) {
    return IntStream.range(start, end).mapToObj(factory).toList();
  }

  static ScanRequest requestAll(TableDescriptor table) {
    return ScanRequest.createUnfiltered(
        table, IntStream.range(0, table.columns().size()).boxed().toList());
  }

  static ScanRequest requestMatches(
      TableDescriptor table, Function<List<Column>, Expression> filter) {
    ScanRequest all = requestAll(table);
    return new ScanRequest(
        table,
        all.columns(),
        all.ordinals(),
        all.outputCount(),
        filter.apply(all.columns()),
        List.of(),
        all.context());
  }

  static List<List<Object>> readRows(BatchSource source) {
    List<List<Object>> rows = new ArrayList<>();
    try (source) {
      for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
        assertThat(batch.getRowCount()).isBetween(1, Batch.MAX_ROW_COUNT);
        for (int row = 0; row < batch.getRowCount(); row++) {
          rows.add(batch.getRow(row));
        }
      }
    }
    return rows;
  }

  static void assertSameRows(Collection<List<Object>> actual, Collection<List<Object>> expected) {
    assertThat(actual.stream().map(Object::toString).sorted().toList())
        .isEqualTo(expected.stream().map(Object::toString).sorted().toList());
  }

  CommandResult apply(ShardCommand command) {
    log.add(command);
    LegacyCommand legacy = convertToLegacy(command);
    return legacy != null
        ? store.replayLegacyEntry(replay -> replay.applyCommand(legacy))
        : store.apply(RecordCodec.decode(RecordCodec.encode(command), ShardCommand.class));
  }

  private static LegacyCommand convertToLegacy(ShardCommand command) {
    return switch (command) {
      case ShardCommand.Prepare prepare when prepare.transaction().epoch() == LEGACY_EPOCH ->
          new LegacyCommand.Prepare(
              prepare.transaction(),
              prepare.statementNumber(),
              prepare.writeNumber(),
              prepare.table(),
              prepare.deletedRowIds(),
              prepare.chunkCount(),
              prepare.payload(),
              null);
      case ShardCommand.PayloadChunk chunk when chunk.transaction().epoch() == LEGACY_EPOCH ->
          new LegacyCommand.PayloadChunk(
              chunk.transaction(), chunk.writeNumber(), chunk.chunkIndex(), chunk.bytes(), null);
      case ShardCommand.Rollback(var transaction, int first, int last)
          when transaction.epoch() == LEGACY_EPOCH ->
          new LegacyCommand.Rollback(transaction, first, last, null);
      default -> null;
    };
  }

  TransactionId begin() {
    return new TransactionId(isEarlierRelease ? LEGACY_EPOCH : 1, nextNumber++);
  }

  byte[] encode(TableDescriptor table, List<List<Object>> rows) {

    nextRowId += rows.size();
    return PayloadEncoder.encodeRows(
        table, createBatch(table.getColumnTypes(), rows), nextRowId - rows.size());
  }

  ShardCommand.Prepare createPrepare(
      TransactionId transaction,
      int statementNumber,
      TableDescriptor table,
      List<List<Object>> rows,
      long... deletedRowIds) {
    return new ShardCommand.Prepare(
        transaction, statementNumber, nextNumber++, table, deletedRowIds, 0, encode(table, rows));
  }

  CommandResult prepare(
      TransactionId transaction,
      TableDescriptor table,
      List<List<Object>> rows,
      long... deletedRowIds) {
    return apply(createPrepare(transaction, 0, table, rows, deletedRowIds));
  }

  void commit(TransactionId transaction) {
    apply(new ShardCommand.Resolve(List.of(new Outcome(transaction, ++version)), version, 0));
  }

  void abort(TransactionId transaction) {
    apply(new ShardCommand.Resolve(List.of(new Outcome(transaction, Outcome.ABORTED)), 0, 0));
  }

  void write(TableDescriptor table, List<List<Object>> rows, long... deletedRowIds) {
    TransactionId transaction = begin();
    assertThat(prepare(transaction, table, rows, deletedRowIds)).isEqualTo(CommandResult.ACCEPTED);
    commit(transaction);
  }

  void setHorizon(long horizon) {
    apply(new ShardCommand.Resolve(List.of(), version, horizon));
  }

  void runBackgroundTasks() {
    while (!backgroundTasks.isEmpty()) {
      backgroundTasks.remove().run();
    }
  }

  /** Logs the next compaction without running it. */
  boolean logCompaction() {
    List<ShardCommand.Compact> compactions = store.planCompactions(Duration.ZERO, Duration.ZERO);
    compactions.forEach(this::apply);
    return !compactions.isEmpty();
  }

  void compactFully() {
    do {
      runBackgroundTasks();
    } while (logCompaction());
  }

  BatchSource startScan(ScanRequest request, long snapshotVersion) {
    return store.createReader(new ReadSnapshot(snapshotVersion, List.of())).scan(request);
  }

  List<List<Object>> scan(ScanRequest request) {
    return readRows(startScan(request, version));
  }

  /** Returns the row ids by the value of the first column. */
  Map<Object, Long> readRowIds(TableDescriptor table) {
    return scan(ScanRequest.createUnfiltered(table, List.of(0, TableDescriptor.ROW_ID_ORDINAL)))
        .stream()
        .collect(Collectors.toMap(List::getFirst, row -> (Long) row.get(1)));
  }

  List<Checkpoint.File> writeCheckpoint(Path directory) throws IOException {
    try (Checkpoint checkpoint = store.createCheckpoint()) {
      return checkpoint.writeTo(Files.createDirectories(directory));
    }
  }

  @Override
  public void close() {
    store.close();
  }
}
