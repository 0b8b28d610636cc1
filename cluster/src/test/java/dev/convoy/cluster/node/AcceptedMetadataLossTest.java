package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.Sequences;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.SequencePosition;
import dev.convoy.cluster.shard.ShardEntry;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SequenceOptions;
import dev.convoy.types.IdentityKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.io.ClusterVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Node 1 is the metadata group, and returns to a backup. Node 2 has the shard, and keeps running.
 */
final class AcceptedMetadataLossTest {
  private TestCluster cluster;
  private Accounts accounts;

  @BeforeEach
  void backUpMetadata(@TempDir Path directory) throws IOException {
    cluster =
        new TestCluster(directory, 2, 1, 1, Duration.ofHours(1), TestCluster::listSeparateRoles);
    accounts = Accounts.create(cluster, "accounts");
    accounts.commitInsert(2, 0, 10);
    cluster.stop(1);
    cluster.backUpDisk(1);
    cluster.start(1);
    cluster.waitUntilUp();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** An enum label that was added before the loss could otherwise take the key of a lost one. */
  @Test
  void commitsNoSchemaChangeAcrossTheLoss() throws IOException {
    try (Transaction transaction = accounts.begin(2)) {
      transaction.putEntry(CatalogMap.ROLES, "ann", Role.create("ann", 1));
      loseMetadata();

      assertFailsWith(SqlState.SERIALIZATION_FAILURE, transaction::commit);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheClusterVersionAfterLossOfTheWholeLog(boolean isSurvivorRestarted)
      throws IOException {
    Path identityFile = cluster.getDirectory(2).resolve("identity");
    waitUntil(
        "node 2 has saved the version",
        () -> TestCluster.readFormatVersion(identityFile) == ClusterVersion.LATEST.number());
    cluster.stop(1);
    cluster.eraseDisk(1);
    if (isSurvivorRestarted) {
      cluster.stop(2);
      cluster.start(2);
    }
    cluster.start(1);
    cluster.acceptDataLoss(1);

    assertThat(readClusterVersion()).isEqualTo(ClusterVersion.LATEST);
  }

  private ClusterVersion readClusterVersion() {
    try (Snapshot snapshot = cluster.getNode(2).acquireSnapshot()) {
      return snapshot.getClusterVersion();
    }
  }

  private RelationDescriptor.Sequence createSequence() {
    SequenceOptions options = new SequenceOptions(SqlType.BIGINT, 1, 1, 1000, 1, 1, false, 0, 1);
    LongFunction<RelationDescriptor.Sequence> describeSequence =
        id ->
            new RelationDescriptor.Sequence(id, "public", "ids", options, null, IdentityKind.NONE);
    try (Transaction transaction = accounts.begin(2)) {
      long relationId = transaction.createObject(describeSequence::apply);
      transaction.commit();
      return describeSequence.apply(relationId);
    }
  }

  @Test
  void readsNoUncertainPositionOfSequence() throws IOException {
    RelationDescriptor.Sequence sequence = createSequence();
    Sequences sequences = cluster.getNode(2).getSequences();
    assertThat(sequences.readCertainPosition(sequence, () -> {}).lastValue()).isEqualTo(1);
    cluster.stop(1);
    cluster.backUpDisk(1);
    cluster.start(1);
    cluster.waitUntilUp();
    var _ = sequences.allocateValue(sequence, 0, () -> {}, () -> {});
    loseMetadata();

    assertThatThrownBy(() -> sequences.readCertainPosition(sequence, () -> {}))
        .hasMessageContaining("is unknown after a loss of data");
    sequences.setPosition(sequence, new SequencePosition(7, true), () -> {});
    assertThat(sequences.readCertainPosition(sequence, () -> {}).lastValue()).isEqualTo(7);
  }

  @Test
  void keepsTheRowsOfTablesWhoseDropOrCreationWasLost() throws IOException {
    // This snapshot holds the horizon below the drop.
    try (Snapshot earlier = cluster.getNode(2).acquireSnapshot()) {
      try (Transaction transaction = accounts.begin(2)) {
        transaction.dropTable(accounts.table());
        transaction.commit();
      }
      // The entry that resolves this commit follows or carries the drop.
      Accounts.create(cluster, "others").commitInsert(2, 0, 1);
      waitUntil(
          "the commit is resolved", () -> cluster.sumMetric("convoy_unresolved_outcomes") == 0);
      loseMetadata();
      var _ = LossResult.awaitRecovery(cluster);
      assertFailsWith(SqlState.SNAPSHOT_TOO_OLD, () -> accounts.read(earlier));
    }
    Snapshot released = cluster.getNode(2).acquireSnapshot();
    released.close();
    Accounts.create(cluster, "later").commitInsert(2, 0, 1);
    waitUntil(
        "the horizon has passed the loss",
        () ->
            catchThrowable(() -> accounts.read(released)) instanceof SqlException e
                && e.getState() == SqlState.SNAPSHOT_TOO_OLD);
    assertThat(accounts.read(2)).hasSize(10);
    LossResult result = LossResult.awaitRecovery(cluster);
    assertThat(result.damagedNames()).containsOnly("accounts");
    assertThat(result.keysBySourceName())
        .isEqualTo(
            Map.of("accounts", LongStream.range(0, 10).boxed().toList(), "others", List.of(0L)));
  }

  @Test
  void refusesTheCommitOfAPrepareFromBeforeTheLoss() throws IOException {
    try (Transaction transaction = accounts.begin(2)) {
      accounts.insert(transaction, 10, 20, _ -> 1);
      transaction.flush();
      loseMetadata();

      assertFailsWith(SqlState.SERIALIZATION_FAILURE, transaction::commit);
    }
    assertThat(accounts.read(2)).hasSize(10);
  }

  @Test
  void finishesATransactionWhoseCommitWasSentBeforeTheLoss() throws IOException {
    try (Transaction transaction = accounts.begin(2)) {
      accounts.insert(transaction, 10, 20, _ -> 1);
      transaction.flush();
      cluster.stop(1);
      CompletableFuture<Throwable> failure = new CompletableFuture<>();
      Thread committer =
          Thread.ofPlatform().start(() -> failure.complete(catchThrowable(transaction::commit)));
      waitUntil("the commit is sent", () -> committer.getState() == Thread.State.TIMED_WAITING);
      restoreMetadata();

      assertThat(SqlException.from(failure.join()).getState())
          .isEqualTo(SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
    }
    waitUntil(
        "no transaction is open", () -> cluster.sumMetric("convoy_open_write_transactions") == 0);
  }

  @Test
  void refusesTheCommitOfALaterWriteOnALostSnapshot() throws IOException {
    try (Transaction transaction =
        cluster.getNode(2).beginTransaction(IsolationLevel.REPEATABLE_READ)) {
      transaction.acquireSnapshot().close();
      loseMetadata();
      accounts.commitInsert(2, 10, 11);
      accounts.insert(transaction, 20, 30, _ -> 1);

      assertFailsWith(SqlState.SERIALIZATION_FAILURE, transaction::commit);
    }
    assertThat(accounts.read(2)).hasSize(11);
  }

  /** Before the loss entry, a replica may lack commits that the commit log no longer names. */
  @Test
  void readsOnlyFromAReplicaThatHasTheLossEntry() throws IOException {
    AppendFilter appends = new AppendFilter();
    appends.blockEntries(ShardEntry::isLossAccepted);
    cluster.decorateTransports(appends::decorateTransport);
    loseMetadata();
    try (Snapshot snapshot = cluster.getNode(2).acquireSnapshot()) {
      assertFailsWith(
          SqlState.CANNOT_CONNECT_NOW,
          () -> Futures.await(cluster.getNode(2).openShard(snapshot.getReadToken(0))));
      appends.blockEntries(_ -> false);

      waitUntil("the shard is readable", () -> catchThrowable(() -> accounts.read(2)) == null);
      assertThat(accounts.read(snapshot)).hasSize(10);
    }
  }

  /** The catalog version is the key of cached plans. */
  @Test
  void reusesNoCatalogVersion() throws IOException {
    for (int index = 0; index < 50; index++) {
      var _ = Accounts.create(cluster, "lost" + index);
    }
    long lostVersion = readCatalogVersion();
    loseMetadata();

    assertThat(readCatalogVersion()).isGreaterThan(lostVersion);
  }

  private long readCatalogVersion() {
    try (Snapshot snapshot = cluster.getNode(2).acquireSnapshot()) {
      return snapshot.getCatalogVersion();
    }
  }

  private void loseMetadata() throws IOException {
    // Node 2 thereby has evidence of an entry that the backup lacks.
    var _ = readCatalogVersion();
    cluster.stop(1);
    restoreMetadata();
  }

  private void restoreMetadata() throws IOException {
    cluster.restoreDisk(1);
    cluster.start(1);
    cluster.acceptDataLoss(2);
    waitUntil("the metadata is readable", () -> catchThrowable(this::readCatalogVersion) == null);
  }
}
