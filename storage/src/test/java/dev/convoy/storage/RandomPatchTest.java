package dev.convoy.storage;

import static dev.convoy.storage.TestShard.createRow;
import static dev.convoy.storage.TestShard.createRows;
import static dev.convoy.storage.TestShard.createTable;
import static dev.convoy.storage.TestShard.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.primitives.Longs;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.storage.checkpoint.Checkpoint;
import dev.convoy.storage.replica.ReplicaStore;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.table.StoredTable;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ClusterVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Gives the same random writes to a replica that deletes and inserts, and to two that patch, of
 * which one compacts late. All must accept the same prepares, and return the same rows to every
 * scan.
 */
final class RandomPatchTest {
  private static final SqlType[] TYPES = {
    SqlType.BIGINT,
    SqlType.DATE,
    SqlType.INTEGER,
    SqlType.TIMESTAMP,
    SqlType.TIMESTAMP,
    SqlType.TEXT,
    SqlType.TEXT
  };
  private static final List<Integer> ALL_ORDINALS =
      List.of(0, 1, 2, 3, 4, 5, 6, TableDescriptor.ROW_ID_ORDINAL);

  @TempDir Path directory;
  private final List<OpenTransaction> openTransactions = new ArrayList<>();
  private final List<List<ShardCommand.Prepare>> sentPrepares = new ArrayList<>();
  private TestShard reference;
  private TestShard eager;
  private TestShard lazy;
  private TableDescriptor table;
  private Random random;
  private long unpatchedMask;
  private long version;
  private long nextKey;
  private long nextRowId = 1;

  private record OpenTransaction(TransactionId id, List<Integer> writeNumbers) {}

  @AfterEach
  void closeReplicas() {
    List.of(reference, eager, lazy).forEach(TestShard::close);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void agreesWithDeletesAndInserts(long seed) throws IOException {
    random = new Random(seed + Long.getLong("seedOffset", 0));
    table =
        seed % 2 == 0
            ? TestShard.createIndexStorage(1, 1, TYPES)
            : createTable(List.of(0), List.of(1), TYPES);
    unpatchedMask = seed > 2 ? 0b1_0100 : 0;
    reference = createReplica("reference");
    eager = createReplica("eager");
    lazy = createReplica("lazy");
    for (int step = 0; step < 900; step++) {
      OpenTransaction transaction = chooseTransaction();
      switch (random.nextInt(20)) {
        case 0 -> insertRows(transaction, List.of(20, 400, 400, 2500).get(random.nextInt(4)));
        case 1, 2, 3, 4, 5, 6, 7 -> changeRows(transaction);
        case 8, 9, 10, 11, 12 -> finishTransaction(transaction);
        case 13 -> rollBackOrRepeat(transaction);
        case 14 -> compactRandomly();
        case 15 -> reloadState(random.nextBoolean() ? eager : lazy);
        default -> compareScans(transaction);
      }
    }
    assertThat(eager.store.getDeletedBytes()).as("bytes of merged segments").isPositive();
    lazy.runBackgroundTasks();
    assertThat(reloadState(lazy)).isEqualTo(reloadState(eager));
  }

  private TestShard createReplica(String name) {
    TestShard replica = new TestShard(directory.resolve(name));
    replica.store.raiseClusterVersion(ClusterVersion.LATEST);
    return replica;
  }

  private void applyOnAll(ShardCommand command) {
    List.of(reference, eager, lazy).forEach(replica -> replica.apply(command));
  }

  private OpenTransaction chooseTransaction() {
    if (openTransactions.size() < 2) {
      openTransactions.add(new OpenTransaction(reference.begin(), new ArrayList<>()));
    }
    return openTransactions.get(random.nextInt(openTransactions.size()));
  }

  private Object drawValue(int ordinal, boolean isUpdate) {
    int number = random.nextInt(isUpdate ? 9 : 5);
    return isUpdate && random.nextInt(6) == 0
        ? null
        : switch (ordinal) {
          case 3 -> number == 0 ? null : (Object) (long) number;
          case 4 -> number + 4L;
          case 5 -> "state " + number;
          case 6 ->
              (table.isIndexStorage() ? "n" : random.nextInt(99) + "x")
                  + (100_000 + random.nextInt(5000));
          default -> (long) number;
        };
  }

  private void insertRows(OpenTransaction transaction, int count) {
    List<List<Object>> rows =
        createRows(
            0,
            count,
            _ ->
                createRow(
                    nextKey++,
                    nextKey / 3000,
                    drawValue(2, false),
                    drawValue(3, false),
                    drawValue(4, false),
                    drawValue(5, false),
                    drawValue(6, false),
                    nextRowId++));
    sendPrepare(transaction, rows, new long[0], new long[0], null);
  }

  /** Reads rows at a snapshot that may be outdated, and updates or deletes some. */
  private void changeRows(OpenTransaction transaction) {
    ReadSnapshot snapshot =
        createSnapshot(transaction, random.nextInt(5) == 0 ? drawVersion() : version, null);
    if (transaction.writeNumbers().isEmpty() && random.nextInt(15) == 0) {
      sendPrepare(
          transaction,
          List.of(),
          new long[0],
          new long[0],
          new DeletedRange(3, 7, 7, snapshot.version()));
      return;
    }
    int period = List.of(20, 300, 3000).get(random.nextInt(3));
    List<List<Object>> rows = new ArrayList<>();
    List<Long> masks = new ArrayList<>();
    List<Long> deletedIds = new ArrayList<>();
    Set<Object> changedKeys = new HashSet<>();
    for (List<Object> oldRow :
        readRows(
            reference
                .store
                .createReader(snapshot)
                .scan(ScanRequest.createUnfiltered(table, ALL_ORDINALS)))) {
      // The first keys reach the last generation.
      if (random.nextInt((Long) oldRow.getFirst() < 2 ? 4 : period) > 0
          || !changedKeys.add(oldRow.getFirst())) {
        continue;
      }
      long rowId = (Long) oldRow.getLast();
      if (table.isIndexStorage()
          && snapshot.version() == version
          && RowIds.hasSuccessor(rowId)
          && random.nextInt(3) == 0) {
        rowId = RowIds.getSuccessor(rowId);
      }
      deletedIds.add(rowId);
      if (random.nextInt(10) > 0) {
        long mask = (long) (random.nextInt(32) & random.nextInt(32)) << 2;
        List<Object> row = new ArrayList<>(oldRow);
        IntStream.range(2, TYPES.length)
            .filter(ordinal -> (mask & (1L << ordinal)) != 0)
            .forEach(ordinal -> row.set(ordinal, drawValue(ordinal, true)));
        row.set(
            TYPES.length, RowIds.hasSuccessor(rowId) ? RowIds.getSuccessor(rowId) : nextRowId++);
        rows.add(row);
        masks.add(random.nextInt(10) == 0 || (mask & unpatchedMask) != 0 ? -1 : mask);
      }
    }
    sendPrepare(transaction, rows, Longs.toArray(masks), Longs.toArray(deletedIds), null);
  }

  private void sendPrepare(
      OpenTransaction transaction,
      List<List<Object>> rows,
      long[] masks,
      long[] deletedIds,
      DeletedRange range) {
    byte[] payload =
        PayloadEncoder.encodeIndexRows(
            table, TestShard.createBatch(StoredTable.getTypesWithRowId(table), rows), false);
    int number = sentPrepares.size() + 1;
    sentPrepares.add(
        Stream.of(
                payload,
                rows.isEmpty() ? payload : PayloadEncoder.addColumnMasks(payload, () -> masks))
            .map(
                bytes ->
                    new ShardCommand.Prepare(
                        transaction.id(),
                        number,
                        number,
                        table,
                        deletedIds,
                        0,
                        bytes,
                        new long[0],
                        false,
                        range))
            .toList());
    if (applyPrepares(sentPrepares.getLast())) {
      transaction.writeNumbers().add(number);
    } else {
      applyOnAll(new ShardCommand.Rollback(transaction.id(), number, number));
    }
  }

  private boolean applyPrepares(List<ShardCommand.Prepare> prepares) {
    boolean isAccepted = reference.apply(prepares.getFirst()).equals(CommandResult.ACCEPTED);
    for (TestShard replica : List.of(eager, lazy)) {
      assertThat(replica.apply(prepares.getLast()).equals(CommandResult.ACCEPTED))
          .isEqualTo(isAccepted);
    }
    return isAccepted;
  }

  private void rollBackOrRepeat(OpenTransaction transaction) {
    if (!transaction.writeNumbers().isEmpty() && random.nextBoolean()) {
      int number = transaction.writeNumbers().removeLast();
      applyOnAll(new ShardCommand.Rollback(transaction.id(), number, number));
    } else {
      sentPrepares.stream()
          .skip(Math.max(0, sentPrepares.size() - random.nextInt(12)))
          .limit(4)
          .forEach(this::applyPrepares);
    }
  }

  /** May also abort the late duplicates. */
  private void finishTransaction(OpenTransaction transaction) {
    openTransactions.remove(transaction);
    boolean isCommit = !transaction.writeNumbers().isEmpty() && random.nextInt(6) > 0;
    List<Outcome> outcomes =
        new ArrayList<>(
            List.of(new Outcome(transaction.id(), isCommit ? ++version : Outcome.ABORTED)));
    reference.store.getPendingTransactions().stream()
        .filter(
            id ->
                random.nextBoolean()
                    && openTransactions.stream().noneMatch(open -> open.id().equals(id)))
        .forEach(id -> outcomes.add(new Outcome(id, Outcome.ABORTED)));
    applyOnAll(new ShardCommand.Resolve(outcomes, version, version - 8));
  }

  private void compactRandomly() {
    eager.store.setRecentByteLimit(random.nextBoolean() ? 0 : ReplicaStore.MAX_RECENT_BYTES);
    for (ShardCommand job : eager.store.planCompactions(Duration.ZERO, Duration.ZERO)) {
      eager.apply(job);
      lazy.apply(job);
    }
    eager.runBackgroundTasks();
    if (random.nextInt(6) == 0) {
      lazy.runBackgroundTasks();
    }
  }

  private List<Checkpoint.File> reloadState(TestShard replica) throws IOException {
    Path checkpoint = Files.createTempDirectory(directory, "checkpoint");
    List<Checkpoint.File> files = replica.writeCheckpoint(checkpoint);
    replica.store.restoreCheckpoint(checkpoint);
    return files.stream().filter(file -> file.name().endsWith(".segment")).toList();
  }

  private long drawVersion() {
    return random.nextLong(reference.store.getHorizon(), version + 1);
  }

  private ReadSnapshot createSnapshot(
      OpenTransaction transaction, long snapshotVersion, RowChanges changes) {
    return new ReadSnapshot(
        snapshotVersion,
        List.of(),
        transaction.writeNumbers().isEmpty() ? null : transaction.id(),
        Integer.MAX_VALUE,
        transaction.writeNumbers().stream().mapToLong(ReadSnapshot::hashWriteNumber).sum(),
        changes);
  }

  private void compareScans(OpenTransaction transaction) {
    RowChanges changes =
        switch (random.nextInt(5)) {
          case 0 -> new RowChanges.OwnInserts();
          case 1 -> new RowChanges.DeletesAfter(drawVersion());
          default -> null;
        };
    ReadSnapshot snapshot =
        changes != null || random.nextBoolean()
            ? createSnapshot(transaction, version, changes)
            : new ReadSnapshot(drawVersion(), List.of());
    ScanRequest all = ScanRequest.createUnfiltered(table, ALL_ORDINALS);
    ScanRequest request =
        new ScanRequest(
            table,
            all.columns(),
            all.ordinals(),
            all.outputCount(),
            Expressions.createConjunction(
                List.of(drawCondition(all.columns()), drawCondition(all.columns()))),
            List.of(),
            all.context());
    if (random.nextInt(4) == 0) {
      // The copies of the inversions answer this.
      request =
          new ScanRequest(
              table,
              all.columns().subList(2, 5),
              List.of(2, 3, 4),
              1,
              new Comparison(
                  List.of(
                          ComparisonOperator.GREATER,
                          ComparisonOperator.EQUAL,
                          ComparisonOperator.GREATER_OR_EQUAL)
                      .get(random.nextInt(3)),
                  all.columns().get(3),
                  all.columns().get(4)),
              List.of(),
              all.context());
    }
    Multiset<List<Object>> expected =
        HashMultiset.create(readRows(reference.store.createReader(snapshot).scan(request)));
    for (TestShard replica : List.of(eager, lazy)) {
      Multiset<List<Object>> actual =
          HashMultiset.create(readRows(replica.store.createReader(snapshot).scan(request)));
      assertThat(Multisets.difference(actual, expected))
          .as("%s at %s", request.filter(), snapshot)
          .isEqualTo(Multisets.difference(expected, actual));
    }
  }

  private Expression drawCondition(List<Column> columns) {
    int ordinal = random.nextInt(2, TYPES.length);
    Column column = columns.get(ordinal);
    return switch (random.nextInt(8)) {
      case 0 -> new IsNull(column);
      case 1 -> new Not(new IsNull(column));
      case 2 -> new Comparison(ComparisonOperator.GREATER, columns.get(3), columns.get(4));
      case 3 ->
          new InList(
              columns.getFirst(),
              random
                  .longs(40, 0, nextKey + 1)
                  .mapToObj(key -> new Constant(SqlType.BIGINT, key))
                  .toList());
      case 4 -> Constant.TRUE;
      default ->
          new Comparison(
              random.nextBoolean() ? ComparisonOperator.EQUAL : ComparisonOperator.GREATER,
              column,
              new Constant(column.type(), drawValue(ordinal, true)));
    };
  }
}
