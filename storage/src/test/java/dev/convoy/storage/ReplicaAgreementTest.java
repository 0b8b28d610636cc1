package dev.convoy.storage;

import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createTable;
import static dev.convoy.storage.TestShard.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.checkpoint.Checkpoint;
import dev.convoy.storage.checkpoint.ManifestFiles;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Logs random transactions, and repeats random earlier commands of every kind. One replica compacts
 * at once, one at random and one only at the end. All must accept the same prepares, and have the
 * rows of a model.
 */
final class ReplicaAgreementTest {
  private static final int STEP_COUNT = 700;
  private static final int MAX_OPEN_TRANSACTION_COUNT = 3;
  private static final long INITIAL_VALUE = 7;
  private static final List<TableDescriptor> TABLES =
      List.of(
          createTable(List.of(0), List.of(), SqlType.BIGINT, SqlType.DATE),
          createTable(List.of(), List.of(1), SqlType.BIGINT, SqlType.DATE).withTableId(2));

  @TempDir Path directory;
  private final List<TestShard> replicas = new ArrayList<>();
  private final List<ShardCommand> log = new ArrayList<>();
  // The committed rows of each table, with their added column, by row id.
  private final List<NavigableMap<Long, List<Object>>> model =
      List.of(new TreeMap<>(), new TreeMap<>());
  private final List<OpenTransaction> openTransactions = new ArrayList<>();
  private final Map<Integer, Write> acceptedWrites = new TreeMap<>();
  private final Set<Long> repeatedRowIds = new TreeSet<>();
  private Random random;
  private boolean usesSuccessors;
  private long version;
  private long nextRowId = 1;
  private int nextNumber = 1;

  private record Write(
      int statementNumber,
      int tableIndex,
      List<Long> deletedIds,
      Map<Long, List<Object>> insertedRows) {}

  private record OpenTransaction(TransactionId id, List<Write> writes) {}

  @AfterEach
  void closeReplicas() {
    replicas.forEach(TestShard::close);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14})
  void acceptsTheSamePreparesWhateverTheProgressOfCompaction(long seed) throws IOException {
    random = new Random(seed);
    usesSuccessors = seed > 8;
    Stream.of("eager", "random", "lazy")
        .forEach(name -> replicas.add(new TestShard(directory.resolve(name))));
    for (int step = 0; step < STEP_COUNT; step++) {
      switch (random.nextInt(20)) {
        case 0, 1, 2, 3, 4, 5 -> runStatement(chooseTransaction());
        case 6, 7, 8 -> finishTransaction(chooseTransaction());
        case 9 -> rollBackLastStatement(chooseTransaction());
        case 10, 11, 12, 13 -> repeatCommands();
        case 14 -> {
          if (random.nextInt(3) == 0) {
            abortOrphans();
          }
        }
        case 15 ->
            logCommand(new ShardCommand.Resolve(List.of(), version, version - random.nextInt(3)));
        case 16, 17 -> logPlannedCommands(replicas.get(random.nextInt(4) / 3));
        case 18 -> replicas.get(1).runBackgroundTasks();
        default -> {
          reloadState(replicas.get(1));
          checkRows(replicas.get(random.nextInt(replicas.size())));
        }
      }
    }
    assertThat(log).filteredOn(ShardCommand.Compact.class::isInstance).hasSizeGreaterThan(3);
    for (TestShard replica : replicas) {
      checkRows(replica);
      replica.runBackgroundTasks();
      checkRows(replica);
      assertThat(replica.corruptions).isEmpty();
      assertThat(replica.store.getTableIds()).isEqualTo(replicas.getFirst().store.getTableIds());
      assertThat(listSegments(replica)).isEqualTo(listSegments(replicas.getFirst()));
    }
  }

  /** Returns whether the replicas accept {@code command}. */
  private boolean logCommand(ShardCommand command) {
    log.add(command);
    List<Boolean> answers =
        replicas.stream()
            .map(replica -> replica.apply(command).equals(CommandResult.ACCEPTED))
            .toList();
    assertThat(answers).as("answers to command %d", log.size()).containsOnly(answers.getFirst());
    replicas.getFirst().runBackgroundTasks();
    return answers.getFirst();
  }

  private OpenTransaction chooseTransaction() {
    int index = random.nextInt(MAX_OPEN_TRANSACTION_COUNT);
    if (index >= openTransactions.size()) {
      openTransactions.add(
          new OpenTransaction(new TransactionId(1, nextNumber++), new ArrayList<>()));
      return openTransactions.getLast();
    }
    return openTransactions.get(index);
  }

  private static void applyWrite(Write write, Map<Long, List<Object>> rows) {
    write.deletedIds().forEach(rows::remove);
    rows.putAll(write.insertedRows());
  }

  /** Inserts, deletes or replaces rows. The transaction may change its own. */
  private void runStatement(OpenTransaction transaction) {
    int tableIndex = random.nextInt(TABLES.size());
    NavigableMap<Long, List<Object>> visible = new TreeMap<>(model.get(tableIndex));
    transaction.writes().stream()
        .filter(write -> write.tableIndex() == tableIndex)
        .forEach(write -> applyWrite(write, visible));
    int kind = random.nextInt(4);
    List<Long> deletedIds = kind < 2 ? List.of() : chooseRowIds(visible);
    List<Long> keys =
        switch (kind) {
          case 0, 1 -> {
            long firstKey = nextRowId - (random.nextInt(10) == 0 ? 1000 : 0);
            yield Stream.iterate(firstKey, key -> key + 1)
                .limit(random.nextInt(4) == 0 ? 300 : 600)
                .toList();
          }
          case 2 -> List.of();
          default -> deletedIds.stream().map(id -> (Long) visible.get(id).getFirst()).toList();
        };
    prepareWrite(transaction, tableIndex, deletedIds, keys, kind == 3);
  }

  /** Prefers the rows that have a pending copy, and else the newest. */
  private List<Long> chooseRowIds(NavigableMap<Long, List<Object>> visible) {
    List<Long> copiedIds = repeatedRowIds.stream().filter(visible::containsKey).toList();
    return (copiedIds.isEmpty() || random.nextInt(4) == 0
            ? visible.descendingKeySet().stream().skip(random.nextInt(2000))
            : copiedIds.stream().skip(random.nextInt(copiedIds.size())))
        .limit(List.of(1, 5, 600).get(random.nextInt(3)))
        .toList();
  }

  private static TableDescriptor widenTable(TableDescriptor table) {
    return TestShard.addColumn(table, SqlType.BIGINT, INITIAL_VALUE);
  }

  private void prepareWrite(
      OpenTransaction transaction,
      int tableIndex,
      List<Long> deletedIds,
      List<Long> keys,
      boolean isReinserted) {
    boolean isWide = random.nextInt(STEP_COUNT) < log.size() / 4;
    TableDescriptor table = isWide ? widenTable(TABLES.get(tableIndex)) : TABLES.get(tableIndex);
    List<List<Object>> rows =
        keys.stream().map(key -> createRow(key, 0L, isWide ? key % 9 : INITIAL_VALUE)).toList();
    BatchBuilder builder = new BatchBuilder(table.getColumnTypes());
    rows.forEach(builder::appendValues);
    LongVector rowIds = new LongVector(SqlType.BIGINT);
    Batch batch =
        isReinserted && usesSuccessors
            ? PayloadEncoder.appendColumns(
                builder.toBatch(), FlatVector.of(SqlType.BIGINT, deletedIds))
            : builder.toBatch();
    byte[] payload = PayloadEncoder.encodeRows(table, batch, nextRowId, rowIds, false);
    nextRowId += rows.size();
    if (isReinserted && !usesSuccessors && payload.length > 0) {
      PayloadEncoder.markReinserted(payload);
    }
    int number = nextNumber++;
    int chunkBytes = random.nextInt(4) == 0 ? payload.length / 2 : 0;
    if (chunkBytes > 0) {
      logCommand(
          new ShardCommand.PayloadChunk(
              transaction.id(), number, 0, Arrays.copyOf(payload, chunkBytes), number));
    }
    ShardCommand prepare =
        new ShardCommand.Prepare(
            transaction.id(),
            number,
            number,
            table,
            deletedIds.stream().mapToLong(Long::longValue).toArray(),
            chunkBytes > 0 ? 1 : 0,
            Arrays.copyOfRange(payload, chunkBytes, payload.length));
    if (logCommand(prepare)) {
      Map<Long, List<Object>> insertedRows =
          IntStream.range(0, rows.size())
              .boxed()
              .collect(Collectors.toMap(row -> rowIds.getValues()[row], rows::get));
      transaction.writes().add(new Write(number, tableIndex, deletedIds, insertedRows));
      acceptedWrites.put(number, transaction.writes().getLast());
    } else {
      logCommand(new ShardCommand.Rollback(transaction.id(), number, number));
    }
  }

  private void rollBackLastStatement(OpenTransaction transaction) {
    if (!transaction.writes().isEmpty()) {
      int number = transaction.writes().removeLast().statementNumber();
      logCommand(new ShardCommand.Rollback(transaction.id(), number, number));
    }
  }

  private void finishTransaction(OpenTransaction transaction) {
    openTransactions.remove(transaction);
    boolean isCommit = !transaction.writes().isEmpty() && random.nextInt(6) > 0;
    Outcome outcome = new Outcome(transaction.id(), isCommit ? ++version : Outcome.ABORTED);
    logCommand(new ShardCommand.Resolve(List.of(outcome), version, 0));
    if (isCommit) {
      transaction.writes().forEach(write -> applyWrite(write, model.get(write.tableIndex())));
    }
  }

  /** Repeats a few neighbouring commands, as a link does that returns after a failure. */
  private void repeatCommands() {
    int start = Math.max(0, log.size() - 1 - random.nextInt(100));
    int end = Math.min(log.size(), start + random.nextInt(1, 4));
    for (ShardCommand command : List.copyOf(log.subList(start, end))) {
      if (logCommand(command)
          && command instanceof ShardCommand.Prepare prepare
          && acceptedWrites.containsKey(prepare.writeNumber())) {
        repeatedRowIds.addAll(acceptedWrites.get(prepare.writeNumber()).insertedRows().keySet());
      }
    }
  }

  private void abortOrphans() {
    repeatedRowIds.clear();
    List<Outcome> aborts =
        replicas.getFirst().store.getPendingTransactions().stream()
            .filter(id -> openTransactions.stream().noneMatch(open -> open.id().equals(id)))
            .map(id -> new Outcome(id, Outcome.ABORTED))
            .toList();
    logCommand(new ShardCommand.Resolve(aborts, version, 0));
  }

  private void logPlannedCommands(TestShard leader) {
    leader.store.planCompactions(Duration.ZERO, Duration.ZERO).forEach(this::logCommand);
    leader.store.planTableRemovals().forEach(this::logCommand);
  }

  private void reloadState(TestShard replica) throws IOException {
    Path checkpoint = Files.createTempDirectory(directory, "checkpoint");
    replica.writeCheckpoint(checkpoint);
    replica.store.restoreCheckpoint(checkpoint);
  }

  private void checkRows(TestShard replica) {
    for (int tableIndex = 0; tableIndex < TABLES.size(); tableIndex++) {
      ScanRequest request =
          ScanRequest.createUnfiltered(
              widenTable(TABLES.get(tableIndex)), List.of(TableDescriptor.ROW_ID_ORDINAL, 0, 1, 2));
      Map<Object, List<Object>> rows =
          readRows(replica.startScan(request, version)).stream()
              .collect(Collectors.toMap(List::getFirst, row -> row.subList(1, row.size())));
      assertThat(rows.equals(model.get(tableIndex)))
          .as("table %d equals the model after command %d", tableIndex, log.size())
          .isTrue();
    }
  }

  private List<Checkpoint.File> listSegments(TestShard replica) throws IOException {
    return replica.writeCheckpoint(Files.createTempDirectory(directory, "checkpoint")).stream()
        .filter(file -> !file.name().startsWith(ManifestFiles.FIRST_PART_NAME))
        .toList();
  }
}
