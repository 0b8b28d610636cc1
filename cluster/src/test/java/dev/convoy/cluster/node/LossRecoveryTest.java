package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.AcceptedShardLossTest.abandonMajority;
import static dev.convoy.cluster.node.AcceptedShardLossTest.stopCurrentSurvivor;
import static dev.convoy.cluster.node.AcceptedShardLossTest.waitUntilResolved;
import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Maps;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.SqlState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 1 is the metadata group and the gateway. Of both shards, only node 4 survives. */
final class LossRecoveryTest {
  private static final int ROW_COUNT = 40;
  private static final List<Long> ALL_KEYS = LongStream.range(0, ROW_COUNT).boxed().toList();

  private TestCluster cluster;
  private Accounts lostRows;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        new TestCluster(directory, 4, 2, 3, Duration.ofHours(1), TestCluster::listSeparateRoles);
    lostRows = createTable("lost", TableDistribution.SHARDED);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void marksTheTablesWhoseReplacementsTheSurvivorMissed() {
    Accounts twice = createTable("twice", TableDistribution.SHARDED);
    Accounts replicated = createTable("replicated", TableDistribution.REPLICATED);
    Accounts truncated = createTable("truncated", TableDistribution.SHARDED);
    Accounts renamed = rewriteTable(createTable("old", TableDistribution.SHARDED), "old");
    Accounts intact = rewriteTable(createTable("intact", TableDistribution.SHARDED), "intact");
    waitUntilResolved(cluster);
    stopCurrentSurvivor(cluster);
    Accounts damaged = rewriteTable(rewriteTable(twice, "twice"), "twice");
    var _ = rewriteTable(replicated, "replicated");
    var _ = rewriteTable(renamed, "new");
    var _ = truncateTable(truncated);

    LossResult result = acceptLoss();
    assertThat(result.damagedNames()).containsOnly("twice", "replicated", "truncated", "new");
    assertThat(result.keysBySourceName())
        .isEqualTo(Maps.toMap(List.of("twice", "replicated", "truncated", "old"), _ -> ALL_KEYS));
    assertThat(intact.read(1)).hasSize(ROW_COUNT);
    assertFailsWith(SqlState.DATA_CORRUPTED, () -> damaged.commitInsert(1, 0, 1));
    assertFailsWith(
        SqlState.DATA_CORRUPTED, () -> cluster.getNode(1).getRetainedSnapshots().retainSnapshot(1));

    truncateTable(damaged).commitInsert(1, 0, 1);
    assertThat(LossResult.awaitRecovery(cluster).damagedNames()).doesNotContain("twice");
  }

  @Test
  void marksThePossibleCopiesOfADroppedTable() {
    Accounts olderCopy = Accounts.create(cluster, "older");
    var _ = Accounts.create(cluster, "untouched");
    Accounts source = createTable("staging", TableDistribution.SHARDED);
    stopCurrentSurvivor(cluster);
    olderCopy.commitInsert(1, 0, ROW_COUNT);
    var _ = createTable("newer", TableDistribution.SHARDED);
    try (Transaction transaction = source.begin(1)) {
      transaction.dropTable(source.table());
      transaction.commit();
    }
    var _ = Accounts.create(cluster, "staging");

    assertThat(acceptLoss().damagedNames()).containsOnly("older", "newer", "staging");
  }

  @Test
  void keepsBothHalvesOfARewriteThatOneShardHas() {
    Accounts source = createTable("accounts", TableDistribution.SHARDED);
    try (Transaction transaction = source.begin(1)) {
      Accounts target =
          new Accounts(
              cluster, transaction.rewriteTable(source.table(), source.table(), List.of()));
      target.insert(transaction, ROW_COUNT, ROW_COUNT + 1, _ -> 0);
      transaction.flush();
      stopCurrentSurvivor(cluster);
      transaction.commit();
    }

    LossResult result = acceptLoss();
    assertThat(result.damagedNames()).containsOnly("accounts");
    assertThat(result.keysBySourceName().get("accounts"))
        .isEqualTo(LongStream.rangeClosed(0, ROW_COUNT).boxed().toList());
  }

  /** All balances are 0, so the old rows violate the new key, and the predicate fails on them. */
  @Test
  void recoversRowsThatANewShardKeyAndIndexRefuse() {
    Accounts source = createTable("accounts", TableDistribution.SHARDED);
    stopCurrentSurvivor(cluster);
    List<ColumnDescriptor> columns = source.table().columns();
    try (Transaction transaction = source.begin(1)) {
      TableDescriptor table =
          transaction.rewriteTable(
              source.table(),
              new TableDescriptor(
                  0,
                  "public",
                  "accounts",
                  columns,
                  TableDistribution.SHARDED,
                  1,
                  List.of(1),
                  List.of()),
              List.of());
      TableDescriptor storage =
          new TableDescriptor(
              0,
              IndexDescriptor.STORAGE_SCHEMA,
              "by_balance",
              columns.reversed(),
              TableDistribution.SHARDED,
              0,
              List.of(),
              List.of(0));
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

    LossResult result = acceptLoss();
    assertThat(result.damagedNames()).containsOnly("accounts");
    assertThat(result.keysBySourceName()).isEqualTo(Map.of("accounts", ALL_KEYS));
  }

  @Test
  void recoversNoRowsThatWereDeletedAfterASurvivingRewrite() {
    Accounts source = createTable("accounts", TableDistribution.SHARDED);
    // This snapshot holds the horizon below the drop of the source.
    try (Snapshot _ = cluster.getNode(1).acquireSnapshot()) {
      Accounts rewritten = rewriteTable(source, "accounts");
      try (Transaction transaction = rewritten.begin(1)) {
        ALL_KEYS.forEach(key -> rewritten.delete(transaction, key));
        transaction.commit();
      }
      waitUntilResolved(cluster);
      stopCurrentSurvivor(cluster);

      assertThat(acceptLoss()).isEqualTo(new LossResult(List.of(), List.of(), Map.of(), List.of()));
      assertThat(rewritten.read(1)).isEmpty();
    }
  }

  private Accounts createTable(String name, TableDistribution distribution) {
    Accounts accounts = Accounts.create(cluster, name, distribution);
    accounts.commitInsert(1, 0, ROW_COUNT);
    return accounts;
  }

  private Accounts rewriteTable(Accounts source, String newName) {
    try (Transaction transaction = source.begin(1)) {
      TableDescriptor draft = Accounts.describeTable(newName, source.table().distribution());
      Accounts target =
          new Accounts(cluster, transaction.rewriteTable(source.table(), draft, List.of()));
      target.insert(transaction, 0, ROW_COUNT, _ -> 0);
      transaction.commit();
      return target;
    }
  }

  private Accounts truncateTable(Accounts accounts) {
    try (Transaction transaction = accounts.begin(1)) {
      Accounts truncated = new Accounts(cluster, transaction.truncateTable(accounts.table()));
      transaction.commit();
      return truncated;
    }
  }

  private LossResult acceptLoss() {
    // Both shards lose this commit.
    lostRows.commitInsert(1, ROW_COUNT, 2 * ROW_COUNT);
    abandonMajority(cluster);
    Set<String> groupNames = new HashSet<>();
    // Each call accepts only the losses that have been reported so far.
    waitUntil(
        "both losses are accepted",
        () -> {
          var _ = catchThrowable(() -> groupNames.addAll(cluster.getNode(1).acceptDataLoss()));
          return groupNames.size() == 2;
        });
    return LossResult.awaitRecovery(cluster);
  }
}
