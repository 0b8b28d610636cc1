package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.ClusterConfig;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.shard.GroupReadToken;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.cluster.shard.RowLockProtocol;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.vector.Batch;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Row locks in a leader's memory, while leaders and gateways fail. Node 1 has no shard. */
@Timeout(120)
final class RowLockFailoverTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration LOCK_TIMEOUT = Duration.ofMillis(600);

  @TempDir Path directory;
  private TestCluster cluster;
  private Accounts accounts;

  @BeforeEach
  void startCluster() {
    cluster =
        new TestCluster(
            directory,
            5,
            1,
            3,
            ClusterConfig.DEFAULT_REPLACEMENT_DELAY,
            TestCluster::listSeparateRoles);
    accounts = Accounts.create(cluster, "accounts");
    accounts.commitInsert(1, 0, 2);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private List<Integer> listMemberIds() {
    try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
      return snapshot.getReplicaNodeIds(0);
    }
  }

  /** Waits for the preferred leader, so that no other transfer follows. */
  private int findLeaderId() {
    int leaderId = listMemberIds().getFirst();
    TestCluster.waitUntil(
        "the preferred node leads", () -> cluster.getReplica(leaderId, 0).isLeader());
    return leaderId;
  }

  private int findNodeWithoutReplica() {
    return IntStream.rangeClosed(2, 5)
        .filter(id -> !listMemberIds().contains(id))
        .findFirst()
        .orElseThrow();
  }

  private CompletableFuture<Map<Long, Long>> startLock(Transaction transaction, long id) {
    CompletableFuture<Map<Long, Long>> rows =
        CompletableFuture.supplyAsync(
            () -> accounts.lock(transaction, id), Thread::startVirtualThread);
    TestCluster.waitUntil(
        "the request waits",
        () ->
            rows.isDone()
                || transaction
                    .getLocks()
                    .getStatus()
                    .filter(status -> !status.waits().isEmpty())
                    .isPresent());
    return rows;
  }

  private void assertIsLocked(long id) {
    try (Transaction other = accounts.begin(1)) {
      other.setLockTimeout(LOCK_TIMEOUT);
      assertFailsWith(SqlState.LOCK_NOT_AVAILABLE, () -> accounts.lock(other, id));
    }
  }

  private CompletableFuture<?> callLeader(RowLockProtocol.Request request) {
    return cluster
        .getTransport(1)
        .call(
            findLeaderId(),
            RowLockProtocol.CALL,
            new RowLockProtocol.Part(0, RecordCodec.encode(request)),
            TIMEOUT);
  }

  /** A deposed leader lacks the position of a later commit in the same way. */
  @Test
  void grantsNothingBehindThePositionOfTheSnapshot() {
    ReadToken token;
    try (Snapshot snapshot = cluster.getNode(1).acquireSnapshot()) {
      token = RecordCodec.decode(snapshot.getReadToken(0), GroupReadToken.class).token();
    }
    LogPosition later =
        new LogPosition(token.position().term() + 1, token.position().index() + 1000);
    RowLockProtocol.Request request =
        new RowLockProtocol.Acquire(
            new TransactionId(1, 1),
            1,
            1,
            1,
            0,
            new long[] {1},
            null,
            new ReadToken(later, token.resolution(), null, 0, 0),
            List.of(),
            0);
    assertFailsWith(SqlState.CANNOT_CONNECT_NOW, () -> Futures.await(callLeader(request)));
  }

  /** The holder's commit may be under way when its lock expires, or is lost with its leader. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void grantsNoKeyThatAPendingPrepareHolds(boolean losesLeader) {
    int leaderId = findLeaderId();
    try (Transaction holder = accounts.begin(1);
        Transaction waiter = accounts.begin(1)) {
      accounts.lock(holder, 0, 1, 2);
      accounts.addToBalance(holder, 0, 5);
      accounts.delete(holder, 1);
      accounts.insert(holder, 2, 3, _ -> 7);
      holder.flush();
      if (losesLeader) {
        cluster.stop(leaderId);
      } else {
        TransactionId id = holder.getLocks().getStatus().orElseThrow().transaction();
        callLeader(new RowLockProtocol.End(id, 0, LogPosition.START)).join();
      }
      assertIsLocked(1);
      assertIsLocked(2);
      CompletableFuture<Map<Long, Long>> rows = startLock(waiter, 0);
      assertThat(rows).isNotDone();
      holder.commit();
      assertThat(rows).succeedsWithin(TIMEOUT).isEqualTo(Map.of(0L, 5L));
      assertThat(accounts.lock(waiter, 1, 2)).isEqualTo(Map.of(2L, 7L));
    }
  }

  @Test
  void failsTheHolderOfALostLockIfItsRowChanges() {
    int leaderId = findLeaderId();
    try (Transaction holder = accounts.begin(1)) {
      Batch address = accounts.lockAddress(holder, 0);
      cluster.stop(leaderId);
      try (Transaction other = accounts.begin(1)) {
        accounts.addToBalance(other, 0, 5);
        other.commit();
      }
      assertFailsWith(
          SqlState.SERIALIZATION_FAILURE,
          () -> {
            holder.deleteRows(accounts.table(), address);
            holder.commit();
          });
    }
    assertThat(accounts.read(1)).containsEntry(0L, 5L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsHoldersAndWaitersThroughAPlannedChangeOfTheLeader(boolean movesReplica) {
    int leaderId = findLeaderId();
    try (Transaction holder = accounts.begin(1);
        Transaction waiter = accounts.begin(1)) {
      accounts.lock(holder, 0);
      CompletableFuture<Map<Long, Long>> rows = startLock(waiter, 0);
      if (movesReplica) {
        int spareId = findNodeWithoutReplica();
        cluster.moveGroup(
            0, listMemberIds().stream().map(id -> id == leaderId ? spareId : id).toList());
      } else {
        cluster.stopCleanly(leaderId);
      }
      assertIsLocked(0);
      assertThat(rows).isNotDone();
      accounts.addToBalance(holder, 0, 5);
      holder.commit();
      assertThat(rows).succeedsWithin(TIMEOUT).isEqualTo(Map.of(0L, 5L));
    }
  }

  @Test
  void releasesTheLocksOfAStoppedGateway() {
    int gatewayId = findNodeWithoutReplica();
    accounts.lock(accounts.begin(gatewayId), 0, 1);
    try (Transaction waiter = accounts.begin(1)) {
      CompletableFuture<Map<Long, Long>> rows = startLock(waiter, 0);
      cluster.stop(gatewayId);
      assertThat(rows).succeedsWithin(TIMEOUT).isEqualTo(Map.of(0L, 0L));
    }
    TestCluster.waitUntil("no lock is left", () -> cluster.sumMetric("convoy_row_lock_bytes") == 0);
  }

  @Test
  void refusesLocksBeyondTheMemoryLimit() {
    try (Transaction transaction = accounts.begin(1)) {
      assertFailsWith(
          SqlState.OUT_OF_MEMORY,
          () -> accounts.lock(transaction, LongStream.range(0, 400_000).toArray()));
      assertThat(cluster.sumMetric("convoy_row_lock_bytes")).isZero();
    }
  }

  @Test
  void sendsNoMessageToReleaseAnUncontendedLock() {
    CallInterceptor interceptor = new CallInterceptor(cluster, 1, 2, 3, 4, 5);
    int leaderId = findLeaderId();
    AtomicInteger replyCount = new AtomicInteger();
    interceptor.setHandler(
        call ->
            call.endpointName().equals(RowLockProtocol.CALL.name())
                ? call.send()
                    .whenComplete((reply, _) -> replyCount.addAndGet(reply == null ? 0 : 1))
                : call.send());
    for (int round = 0; round < 5; round++) {
      try (Transaction transaction = accounts.begin(leaderId)) {
        transaction.deleteRows(accounts.table(), accounts.lockAddress(transaction, 0));
        accounts.insert(transaction, 0, 1, _ -> 1);
        transaction.commit();
      }
    }
    assertThat(replyCount).hasValue(5);
  }
}
