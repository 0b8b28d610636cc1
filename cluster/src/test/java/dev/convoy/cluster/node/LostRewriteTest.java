package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.AcceptedShardLossTest.abandonMajority;
import static dev.convoy.cluster.node.AcceptedShardLossTest.stopCurrentSurvivor;
import static dev.convoy.cluster.node.AcceptedShardLossTest.waitUntilResolved;
import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.schema.LostRewrites;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.cluster.schema.TableRewrite;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.ShardFunction;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 1 is the metadata group and the gateway. Of both shards, only node 4 survives. */
final class LostRewriteTest {
  private static final int ROW_COUNT = 40;

  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        new TestCluster(directory, 4, 2, 3, Duration.ofHours(1), TestCluster::listSeparateRoles);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void repeatsTheRewritesThatTheSurvivorMissed() {
    Accounts once = createTable("once", TableDistribution.SHARDED);
    Accounts twice = createTable("twice", TableDistribution.SHARDED);
    Accounts replicated = createTable("replicated", TableDistribution.REPLICATED);
    Accounts truncated = createTable("truncated", TableDistribution.SHARDED);
    Map<Long, Long> expected = once.read(1);
    stopCurrentSurvivor(cluster);
    var _ = rewriteTable(once);
    var _ = rewriteTable(rewriteTable(twice));
    var _ = rewriteTable(replicated);
    TableDescriptor replacement = rewriteTable(truncated).table();
    try (Transaction transaction = truncated.begin(1)) {
      var _ = transaction.truncateTable(replacement);
      transaction.commit();
    }
    waitUntilResolved(cluster);
    acceptLoss();

    assertThat(readTable("once")).hasSize(ROW_COUNT).isEqualTo(expected);
    assertThat(readTable("twice")).isEqualTo(expected);
    assertThat(readTable("truncated")).isEmpty();
    TableDescriptor repaired = awaitTable("replicated");
    try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
      assertThat(cluster.scanTable(snapshot, repaired, List.of(0))).hasSize(2 * ROW_COUNT);
    }
    waitUntil("the source is deleted", () -> once.read(1).isEmpty());
  }

  @Test
  void restoresNoRowsThatWereDeletedAfterASurvivingRewrite() throws IOException {
    Accounts original = createTable("accounts", TableDistribution.SHARDED);
    // This snapshot holds the horizon below the drop of the source.
    try (Snapshot _ = cluster.getNode(3).acquireSnapshot()) {
      // The rewrite stays in the archive while one replica lacks it.
      cluster.stop(2);
      Accounts rewritten = rewriteTable(original);
      try (Transaction transaction = rewritten.begin(1)) {
        LongStream.range(0, ROW_COUNT).forEach(id -> rewritten.delete(transaction, id));
        transaction.commit();
      }
      waitUntilResolved(cluster);
      // Only a loss of metadata includes shards that keep their majority.
      cluster.stop(1);
      cluster.backUpDisk(1);
      cluster.start(1);
      var _ = awaitTable("accounts");
      var _ = createTable("others", TableDistribution.SHARDED).read(3);
      cluster.stop(1);
      cluster.restoreDisk(1);
      cluster.start(1);
      waitUntil(
          "the loss is accepted",
          () ->
              catchThrowable(() -> assertThat(cluster.getNode(3).acceptDataLoss()).isNotEmpty())
                  == null);

      assertThat(readTable("accounts")).isEmpty();
    }
  }

  @Test
  void restoresOnlyTheRowsOfTheShardThatLacksARewriteOfTheShardKey() {
    Accounts original = createTable("accounts", TableDistribution.SHARDED);
    TableDescriptor source = original.table();
    try (Transaction transaction = original.begin(1)) {

      Accounts target =
          new Accounts(
              cluster,
              transaction.rewriteTable(
                  source,
                  new TableDescriptor(
                      0,
                      source.schema(),
                      source.name(),
                      source.columns(),
                      source.distribution(),
                      1,
                      List.of(),
                      List.of()),
                  List.of()));
      for (int shardId = 0; shardId < 2; shardId++) {
        for (long id = 0; id < ROW_COUNT; id++) {
          if (computeShardId(computeBalance(id)) == shardId) {
            target.insert(transaction, id, id + 1, LostRewriteTest::computeBalance);
          }
        }
        transaction.flush();
        if (shardId == 0) {
          stopCurrentSurvivor(cluster);
        }
      }
      transaction.commit();
    }
    acceptLoss();

    // The rows that moved from shard 0 to shard 1 are lost.
    assertThat(readTable("accounts").keySet())
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, ROW_COUNT)
                .filter(id -> computeShardId(id) == 1 || computeShardId(computeBalance(id)) == 0)
                .boxed()
                .toList());
  }

  @Test
  void restoresEachRowOnceIfARewriteSkippedAShard() {
    Accounts missed = Accounts.create(cluster, "missed");
    Accounts partial = Accounts.create(cluster, "partial");
    Accounts other = Accounts.create(cluster, "other");
    missed.commitInsert(1, 0, ROW_COUNT);
    partial.commitInsert(1, 0, ROW_COUNT);
    // This snapshot holds the horizon below the drops of the sources.
    try (Snapshot _ = cluster.getNode(1).acquireSnapshot()) {
      try (Transaction transaction = partial.begin(1)) {
        partial = changeShardKey(transaction, partial, 1);
        other.insert(transaction, 0, ROW_COUNT, _ -> 0);
        transaction.commit();
      }
      waitUntilResolved(cluster);
      stopCurrentSurvivor(cluster);
      try (Transaction transaction = missed.begin(1)) {
        missed = changeShardKey(transaction, missed, 1);
        transaction.commit();
      }
      try (Transaction transaction = missed.begin(1)) {
        var _ = changeShardKey(transaction, missed, 0);
        var _ = changeShardKey(transaction, partial, 0);
        transaction.commit();
      }
      acceptLoss();
    }

    List<TableDescriptor> tables = List.of(awaitTable("missed"), awaitTable("partial"));
    try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
      assertThat(tables)
          .map(table -> cluster.scanTable(snapshot, table, List.of(0)).size())
          .containsExactly(ROW_COUNT, ROW_COUNT);
    }
  }

  /** All balances are 0, so a {@code shardKey} of 1 puts all rows on one shard. */
  private Accounts changeShardKey(Transaction transaction, Accounts accounts, int shardKey) {
    TableDescriptor source = accounts.table();

    TableDescriptor draft =
        new TableDescriptor(
            0,
            source.schema(),
            source.name(),
            source.columns(),
            source.distribution(),
            shardKey,
            List.of(),
            List.of());
    Accounts target = new Accounts(cluster, transaction.rewriteTable(source, draft, List.of()));
    target.insert(transaction, 0, ROW_COUNT, _ -> 0);
    return target;
  }

  @Test
  void copiesRowsThatFailAnIndexPredicateToASeparateTable() {
    Accounts original = Accounts.create(cluster, "accounts");
    var _ = createTable("replicated", TableDistribution.REPLICATED);
    original.commitInsert(1, 0, ROW_COUNT);
    stopCurrentSurvivor(cluster);
    TableDescriptor table = rewriteTable(original).table();
    TableDescriptor storage =
        new TableDescriptor(
            0,
            IndexDescriptor.STORAGE_SCHEMA,
            "by_balance",
            table.columns().reversed(),
            TableDistribution.SHARDED,
            0,
            List.of(),
            List.of(0));
    try (Transaction transaction = original.begin(1)) {
      var _ =
          transaction.createIndex(
              table,
              new IndexDescriptor(
                  table.tableId(),
                  storage,
                  List.of(1, 0),
                  1,
                  "id / balance > 5",
                  List.of(),
                  false));
      transaction.commit();
    }
    acceptLoss();

    var _ = awaitTable("replicated");
    assertThat(readTable("accounts")).isEmpty();
    try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
      assertThat(snapshot.getCatalog().getTables())
          .filteredOn(found -> found.name().startsWith("recovered_rows_"))
          .map(found -> cluster.scanTable(snapshot, found, List.of(0)).size())
          .containsExactly(ROW_COUNT);
    }
  }

  @Test
  void retainsNoSnapshotOfATableUnderRepair() {
    Accounts accounts = createTable("accounts", TableDistribution.SHARDED);
    TableDescriptor table = accounts.table();
    TableRewrite rewrite = new TableRewrite(1, table, table, List.of(0), List.of());
    SchemaChange mark = new LostRewrites(List.of(rewrite), List.of()).planAddition(List.of(0));
    // Without a shard leader, the repair cannot finish.
    cluster.stop(2);
    cluster.stop(3);
    cluster.stop(4);
    try (Transaction transaction = accounts.begin(1)) {
      transaction.changeSchema(mark);
      transaction.commit();
    }

    assertThatThrownBy(() -> cluster.getNode(1).getRetainedSnapshots().retainSnapshot(1))
        .hasMessageContaining("are being restored");
  }

  /** The known issue survivors-5 of the README. The last assertion is expected to fail. */
  @Test
  void copiesRowsThatViolateTheNewPrimaryKeyToASeparateTable() {
    Accounts original = Accounts.create(cluster, "accounts");
    TableDescriptor source = original.table();
    original.commitInsert(1, 0, 2);
    stopCurrentSurvivor(cluster);
    try (Transaction transaction = original.begin(1)) {
      original.delete(transaction, 1);

      new Accounts(
              cluster,
              transaction.rewriteTable(
                  source,
                  new TableDescriptor(
                      0,
                      source.schema(),
                      source.name(),
                      source.columns(),
                      source.distribution(),
                      1,
                      List.of(1),
                      List.of()),
                  List.of()))
          .insert(transaction, 0, 1, _ -> 0);
      transaction.commit();
    }
    acceptLoss();

    Map<Long, Long> rows = readTable("accounts");
    try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
      TableDescriptor recovered = snapshot.getCatalog().getTables().getLast();
      assertThat(recovered.name()).startsWith("recovered_rows_");
      assertThat(new Accounts(cluster, recovered).read(snapshot)).containsOnlyKeys(0L, 1L);
    }
    assertThatThrownBy(
            () -> assertThat(rows).hasSize(1), "it passes: remove its known issue from README.md")
        .isInstanceOf(AssertionError.class);
  }

  private static long computeBalance(long id) {
    return id + 1000;
  }

  private static int computeShardId(long key) {
    BatchBuilder keys = new BatchBuilder(List.of(SqlType.BIGINT));
    keys.appendValues(List.of(key));
    return ShardFunction.getShards(keys.toBatch().getVector(0), 2)[0];
  }

  private Accounts createTable(String name, TableDistribution distribution) {
    Accounts accounts = Accounts.create(cluster, name, distribution);
    try (Transaction transaction = accounts.begin(1)) {
      accounts.insert(transaction, 0, ROW_COUNT, LostRewriteTest::computeBalance);
      transaction.commit();
    }
    return accounts;
  }

  private Accounts rewriteTable(Accounts source) {
    try (Transaction transaction = source.begin(1)) {

      Accounts target =
          new Accounts(
              cluster, transaction.rewriteTable(source.table(), source.table(), List.of()));
      target.insert(transaction, 0, ROW_COUNT, LostRewriteTest::computeBalance);
      transaction.commit();
      return target;
    }
  }

  private void acceptLoss() {
    abandonMajority(cluster);
    // Each call accepts only the losses that have been reported so far.
    waitUntil(
        "both shards are readable",
        () -> {
          var _ = catchThrowable(cluster.getNode(1)::acceptDataLoss);
          try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
            TableDescriptor table = snapshot.getCatalog().getTables().getFirst();
            return catchThrowable(() -> cluster.scanTable(snapshot, table, List.of(0))) == null;
          }
        });
  }

  private TableDescriptor findTable(String name) {
    try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
      return snapshot.getCatalog().findTable("public", name).orElseThrow();
    }
  }

  private TableDescriptor awaitTable(String name) {
    waitUntil("the table is repaired", () -> catchThrowable(() -> findTable(name)) == null);
    return findTable(name);
  }

  private Map<Long, Long> readTable(String name) {
    return new Accounts(cluster, awaitTable(name)).read(1);
  }
}
