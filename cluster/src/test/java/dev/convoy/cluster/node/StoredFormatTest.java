package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RelationReference;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.BatchBuilder;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the data directories that released builds wrote, one for each format version. If this test
 * fails, a change has broken stored data; do not replace a fixture. {@link #main} writes the
 * fixture of a new format version.
 */
final class StoredFormatTest {
  private static final long ROW_COUNT = 3000;
  // The shipments in segments of a snapshot, and those including the rows in the log.
  private static final long SEGMENT_SHIPMENT_COUNT = 20_000;
  private static final long SHIPMENT_COUNT = SEGMENT_SHIPMENT_COUNT + 10;
  private static final List<Integer> INDEXED_ORDINALS = List.of(1, 2, 0, 3, 4);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void readsAndExtendsDataDirectory(int formatVersion, @TempDir Path directory) throws IOException {
    extractFixture("data-directory-" + formatVersion, directory);
    try (TestCluster cluster = new TestCluster(directory, 1, 2, 1);
        Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
      Accounts accounts =
          new Accounts(
              cluster, snapshot.getCatalog().findTable("public", "accounts").orElseThrow());
      assertThat(snapshot.getCatalog().findView("public", "balances")).isPresent();
      assertThat(snapshot.getCatalog().findView("public", "balances").orElseThrow().references())
          .containsExactly(
              RelationReference.of(
                  snapshot.getCatalog().findRelation("public", "accounts").orElseThrow()));
      assertThat(
              snapshot
                  .getCatalog()
                  .findRelation("public", "balances")
                  .orElseThrow()
                  .listDependencyIds())
          .containsExactly(accounts.table().tableId());
      assertThat(accounts.read(snapshot))
          .hasSize((int) ROW_COUNT)
          .containsEntry(0L, 5L)
          .containsEntry(1L, 7L);
      accounts.commitInsert(1, ROW_COUNT, ROW_COUNT + 10);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void readsAndMaintainsIndex(int formatVersion, @TempDir Path directory) throws IOException {
    extractFixture("data-directory-" + formatVersion, directory);
    try (TestCluster cluster = new TestCluster(directory, 1, 2, 1)) {
      TableDescriptor shipments = checkShipments(cluster, SHIPMENT_COUNT);
      insertShipments(cluster, shipments, SHIPMENT_COUNT, 2 * SHIPMENT_COUNT);
      cluster.stop(1);
      cluster.start(1);
      cluster.waitUntilUp();
      var _ = checkShipments(cluster, 2 * SHIPMENT_COUNT);
    }
  }

  static void extractFixture(String name, Path directory) throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(StoredFormatTest.class.getResourceAsStream(name + ".zip"))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(archive, file);
      }
    }
  }

  /** Checks that the table and its index have the ids below {@code endId}; returns the table. */
  private static TableDescriptor checkShipments(TestCluster cluster, long endId) {
    try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
      TableDescriptor table = snapshot.getCatalog().findTable("public", "shipments").orElseThrow();
      IndexDescriptor index = snapshot.getCatalog().findIndex("public", "by_lane").orElseThrow();
      assertThat(index.isReady()).isTrue();
      assertThat(index.spreadKeys()).containsExactly(0L);
      Multiset<List<Object>> expected = HashMultiset.create(createShipments(0, endId));
      for (List<List<Object>> rows :
          List.of(
              cluster.scanTable(snapshot, table, List.of(0, 1, 2, 3, 4)),
              cluster.scanTable(snapshot, index.storage(), List.of(2, 0, 1, 3, 4)))) {
        assertThat(rows.size()).isEqualTo(expected.size());
        assertThat(Multisets.difference(expected, HashMultiset.create(rows))).isEmpty();
      }
      return table;
    }
  }

  /** Returns the rows with the ids in {@code [firstId, endId)}. Half of them are in lane 0. */
  private static List<List<Object>> createShipments(long firstId, long endId) {
    return LongStream.range(firstId, endId)
        .mapToObj(
            id ->
                List.<Object>of(
                    id,
                    id % 2 == 0 ? 0 : id % 100,
                    id / 10_000,
                    BigDecimal.valueOf(id % 700, 2),
                    "status" + id % 3))
        .toList();
  }

  private static void insertShipments(
      TestCluster cluster, TableDescriptor table, long firstId, long endId) {
    BatchBuilder rows = new BatchBuilder(table.getColumnTypes());
    createShipments(firstId, endId).forEach(rows::appendValues);
    try (Transaction transaction =
        cluster.getNode(1).beginTransaction(IsolationLevel.READ_COMMITTED)) {
      transaction.acquireSnapshot().close();
      transaction.insertRows(table, rows.toBatch());
      transaction.commit();
    }
  }

  private static TableDescriptor createIndexedTable(TestCluster cluster) {
    List<ColumnDescriptor> columns =
        List.of(
            new ColumnDescriptor("id", SqlType.BIGINT, false, null),
            new ColumnDescriptor("lane", SqlType.BIGINT, false, null),
            new ColumnDescriptor("day", SqlType.DATE, false, null),
            new ColumnDescriptor("cost", SqlType.createNumeric(12, 2), false, null),
            new ColumnDescriptor("status", SqlType.TEXT, false, null));
    try (Transaction transaction =
        cluster.getNode(1).beginTransaction(IsolationLevel.READ_COMMITTED)) {
      TableDescriptor table =
          transaction.createTable(
              new TableDescriptor(
                  0,
                  "public",
                  "shipments",
                  columns,
                  TableDistribution.SHARDED,
                  0,
                  List.of(0),
                  List.of(2)));
      TableDescriptor storage =
          new TableDescriptor(
              0,
              IndexDescriptor.STORAGE_SCHEMA,
              "by_lane",
              INDEXED_ORDINALS.stream().map(columns::get).toList(),
              TableDistribution.SHARDED,
              0,
              List.of(),
              List.of(1));
      var _ =
          transaction.createIndex(
              table,
              new IndexDescriptor(
                  table.tableId(), storage, INDEXED_ORDINALS, 2, null, List.of(), false));
      transaction.commit();
      return table;
    }
  }

  /**
   * Writes an archive to the path {@code arguments[0]}: an index, snapshots, log entries and an
   * orphan.
   */
  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("fixture");
    TestCluster cluster = new TestCluster(directory, 1, 2, 1);
    TableDescriptor shipments = createIndexedTable(cluster);
    insertShipments(cluster, shipments, 0, SEGMENT_SHIPMENT_COUNT);
    Accounts accounts = Accounts.create(cluster, "accounts");
    LongStream.range(0, ROW_COUNT / 10).forEach(i -> accounts.commitInsert(1, 10 * i, 10 * i + 10));
    cluster.getNode(1).analyzeTables(List.of(accounts.table(), shipments));
    LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(3));
    insertShipments(cluster, shipments, SEGMENT_SHIPMENT_COUNT, SHIPMENT_COUNT);
    var _ = checkShipments(cluster, SHIPMENT_COUNT);
    try (Transaction transaction = accounts.begin(1)) {
      accounts.addToBalance(transaction, 0, 5);
      Transaction.Savepoint savepoint = transaction.createSavepoint();
      accounts.delete(transaction, 1);
      transaction.flush();
      transaction.rollbackToSavepoint(savepoint);
      accounts.addToBalance(transaction, 1, 7);
      transaction.createObject(
          id ->
              new RelationDescriptor.View(
                  id,
                  new ViewDescriptor(
                          "public", "balances", List.of("balance"), "SELECT balance FROM accounts")
                      .withReferences(
                          List.of(
                              RelationReference.of(
                                  transaction
                                      .readLatestSchema()
                                      .findRelation(accounts.table().tableId())
                                      .orElseThrow()))),
                  List.of(
                      new RelationDescriptor.Dependency(accounts.table().tableId(), List.of(2)))));
      transaction.putEntry(CatalogMap.ROLES, "ann", Role.create("ann", 1));
      transaction.dropTable(
          transaction.createTable(Accounts.describeTable("dropped", TableDistribution.REPLICATED)));
      transaction.commit();
    }
    Transaction orphan = accounts.begin(1);
    accounts.insert(orphan, ROW_COUNT, ROW_COUNT + 10, _ -> 1);
    orphan.flush();
    cluster.close();
    try (ZipOutputStream archive =
        new ZipOutputStream(Files.newOutputStream(Path.of(arguments[0])))) {
      for (Path file : cluster.listFiles(1, "(?!.*/work/).*")) {
        archive.putNextEntry(new ZipEntry(directory.relativize(file).toString()));
        Files.copy(file, archive);
      }
    }
  }
}
