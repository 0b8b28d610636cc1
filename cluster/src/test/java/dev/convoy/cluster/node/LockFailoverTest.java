package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.Accounts.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.TableLocks;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.lock.LockMode;
import dev.convoy.cluster.lock.RelationLock;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.testsupport.KnownIssues;
import dev.convoy.types.SqlState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Table locks while nodes fail. */
@Timeout(120)
final class LockFailoverTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"ROW_EXCLUSIVE", "ACCESS_EXCLUSIVE"})
  void releasesTheLockOfAnIsolatedNodeAndRefusesItsCommit(LockMode mode) {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      try (Transaction isolated = accounts.begin(3);
          Transaction successor = accounts.begin(1)) {
        lockAccounts(isolated, mode, false);
        accounts.insert(isolated, 0, 1, _ -> 1);
        isolated.flush();
        cluster.isolate(3);
        lockAccounts(successor, LockMode.SHARE, false);
        cluster.reconnectAll();
        assertFailsWith(SqlState.SERIALIZATION_FAILURE, isolated::commit);
      }
      assertThat(accounts.read(1)).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"ROW_EXCLUSIVE, SHARE", "SHARE, ROW_EXCLUSIVE"})
  void keepsOnlyTheSurvivorsLockThroughARestartOfTheLeader(
      LockMode heldMode, LockMode requestedMode) {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      int leaderId = cluster.getNode(1).getStatus().metadataLeaderId();
      lockAccounts(accounts.begin(leaderId), heldMode, false);
      try (Transaction survivor = accounts.begin(leaderId % 3 + 1)) {
        lockAccounts(survivor, heldMode, false);
        cluster.stop(leaderId);
        cluster.start(leaderId);
        cluster.waitUntilUp();
        try (Transaction requester = accounts.begin(leaderId)) {
          assertFailsWith(
              SqlState.LOCK_NOT_AVAILABLE, () -> lockAccounts(requester, requestedMode, true));
          accounts.insert(survivor, 0, 1, _ -> 1);
          assertThat(survivor.commit()).isPresent();
          lockAccounts(requester, requestedMode, true);
          assertThat(accounts.read(requester)).hasSize(1);
        }
      }
    }
  }

  @Test
  void reportsTheLostLockAsTheCauseOfASchemaConflict() {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      try (Transaction isolated = accounts.begin(3);
          Transaction successor = accounts.begin(1)) {
        lockAccounts(isolated, LockMode.SHARE_ROW_EXCLUSIVE, false);
        accounts.insert(isolated, 0, 1, _ -> 1);
        isolated.flush();
        cluster.isolate(3);
        lockAccounts(successor, LockMode.ACCESS_EXCLUSIVE, false);
        successor.dropTable(accounts.table());
        assertThat(successor.commit()).isPresent();
        cluster.reconnectAll();
        assertThatThrownBy(isolated::acquireSnapshot).hasMessageContaining("out of contact");
      }
    }
  }

  @Test
  void reportsTheLostLockAsTheCauseOfAFailedCommit() {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      try (Transaction isolated = accounts.begin(3);
          Transaction successor = accounts.begin(1)) {
        lockAccounts(isolated, LockMode.ACCESS_EXCLUSIVE, false);
        isolated.dropTable(accounts.table());
        cluster.isolate(3);
        lockAccounts(successor, LockMode.ACCESS_EXCLUSIVE, false);
        successor.dropTable(accounts.table());
        assertThat(successor.commit()).isPresent();
        cluster.reconnectAll();
        assertThatThrownBy(isolated::commit).hasMessageContaining("out of contact");
      }
    }
  }

  @Test
  void reportsTheLostLockAsTheCauseOfAStaleRead() {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      try (Transaction isolated = accounts.begin(3);
          Transaction successor = accounts.begin(1)) {
        long relationId = lockAccounts(isolated, LockMode.ROW_EXCLUSIVE, false);
        isolated.recordRead(relationId, true);
        cluster.isolate(3);
        lockAccounts(successor, LockMode.ACCESS_EXCLUSIVE, false);
        accounts.insert(successor, 0, 1, _ -> 1);
        assertThat(successor.commit()).isPresent();
        cluster.reconnectAll();
        isolated.acquireSnapshot().close();
        assertThatThrownBy(() -> isolated.recordRemoval(relationId))
            .hasMessageContaining("out of contact");
      }
    }
  }

  /** stress-2: the polls of thousands of waiters took the CPU that the heartbeats need. */
  @ParameterizedTest
  @CsvSource({"SHARE, ACCESS_EXCLUSIVE", "SHARE, ROW_EXCLUSIVE", "ROW_EXCLUSIVE, SHARE"})
  void limitsThePollRateOfManyWaiters(LockMode heldMode, LockMode requestedMode) throws Exception {
    int waiterCount = 200;
    try (TestCluster cluster = new TestCluster(directory, 1, 1, 1);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      CallInterceptor interceptor = new CallInterceptor(cluster, 1);
      Accounts accounts = Accounts.create(cluster, "accounts");
      AtomicInteger pollCount = new AtomicInteger();
      List<Future<?>> waiters = new ArrayList<>();
      try (Transaction holder = accounts.begin(1)) {
        lockAccounts(holder, heldMode, false);
        long startNanos = System.nanoTime();
        interceptor.setHandler(
            call -> {
              if (call.endpointName().equals("metadata.findFinished")) {
                pollCount.incrementAndGet();
              }
              return call.send();
            });
        for (int index = 0; index < waiterCount; index++) {
          waiters.add(
              executor.submit(
                  () -> {
                    try (Transaction waiter = accounts.begin(1)) {
                      lockAccounts(waiter, requestedMode, false);
                    }
                  }));
        }
        TestCluster.waitUntil(
            "each waiter has polled about 3 times", () -> pollCount.get() >= 3 * waiterCount);
        // The first poll of a waiter needs no permit, and each later one takes 4 ms of the node.
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .isGreaterThan(Duration.ofMillis(3L * 2 * waiterCount));
        assertThat(waiters).noneMatch(Future::isDone);
      }
      for (Future<?> waiter : waiters) {
        waiter.get();
      }
    }
  }

  /**
   * stress-2: each waiter ended the epoch of any node that had missed its heartbeats. A holder with
   * a local mode is known issue queue-2.
   */
  @ParameterizedTest
  @EnumSource(names = {"ACCESS_EXCLUSIVE", "ROW_EXCLUSIVE"})
  void keepsTheEpochOfASilentNodeThatOnlyWaits(LockMode holderMode) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      CallInterceptor interceptor = new CallInterceptor(cluster, 1, 2, 3);
      Accounts accounts = Accounts.create(cluster, "accounts");
      List<Future<?>> waiters = new ArrayList<>();
      try (Transaction holder = accounts.begin(1)) {
        lockAccounts(holder, holderMode, false);
        for (int nodeId : List.of(3, 1)) {
          Transaction waiter = accounts.begin(nodeId);
          waiters.add(
              executor.submit(
                  () -> {
                    try (waiter) {
                      lockAccounts(waiter, LockMode.ACCESS_EXCLUSIVE, false);
                    }
                  }));
          TestCluster.waitUntil(
              "the request waits",
              () ->
                  waiter
                      .getLocks()
                      .getStatus()
                      .filter(status -> !status.waits().isEmpty())
                      .isPresent());
        }
        AtomicInteger pollCount = new AtomicInteger();
        interceptor.setHandler(
            call -> {
              if (call.senderId() == 1 && call.endpointName().equals("metadata.findFinished")) {
                pollCount.incrementAndGet();
              }
              return call.senderId() == 3 && call.endpointName().equals("metadata.heartbeat")
                  ? CompletableFuture.failedFuture(Futures.createUnavailable("dropped heartbeat"))
                  : call.send();
            });
        TestCluster.waitUntil(
            "node 3 is down",
            () ->
                cluster.getNode(1).getStatus().nodes().stream()
                    .anyMatch(node -> node.node().nodeId() == 3 && node.state() == NodeState.DOWN));
        pollCount.set(0);
        TestCluster.waitUntil(
            "the last waiter has polled",
            () -> pollCount.get() >= 3 || waiters.getFirst().isDone());
        interceptor.setHandler(CallInterceptor.Call::send);
        cluster.waitUntilUp();
      }
      waiters.getLast().get();
      if (holderMode.isLocal()) {
        KnownIssues.expectFailure(
            "queue-2", () -> assertThatCode(waiters.getFirst()::get).doesNotThrowAnyException());
      } else {
        waiters.getFirst().get();
      }
    }
  }

  /** Returns the relation id. */
  @CanIgnoreReturnValue
  private static long lockAccounts(Transaction transaction, LockMode mode, boolean isNoWait) {
    try (Snapshot snapshot = transaction.acquireSnapshot()) {
      long relationId =
          snapshot.getCatalog().findRelation("public", "accounts").orElseThrow().relationId();
      assertThat(
              transaction
                  .getLocks()
                  .acquireLock(new RelationLock(relationId, mode), isNoWait, () -> {}))
          .isNotEqualTo(TableLocks.Outcome.NOT_NEEDED);
      return relationId;
    }
  }
}
