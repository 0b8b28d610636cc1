package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.util.ThreadId;
import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.metadata.MetadataUpdate;
import dev.convoy.cluster.raft.Replica;
import dev.convoy.cluster.raft.RunningReplica;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.shard.Resolution;
import dev.convoy.cluster.shard.ShardEntry;
import dev.convoy.cluster.shard.ShardReply;
import dev.convoy.testsupport.KnownIssues;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.types.SqlException;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class StalledDiskTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RESTART_DURATION = Duration.ofSeconds(7);
  private static final Endpoint<Echo, Echo> ECHO =
      new Endpoint<>("echo", TrafficClass.CONTROL, Echo.class, Echo.class);

  record Echo() {}

  @Test
  void handsOverAGroupWhoseLogWriteDoesNotReturn(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      int stalledId = cluster.getNode(1).getStatus().metadataLeaderId();
      ClusterNode stalled = cluster.getNode(stalledId);
      int clientId = stalledId % 3 + 1;
      // Every write to the file needs its monitor.
      synchronized (findLastLogFile(readField(stalled, "metadataService.replica"))) {
        accounts.commitInsert(clientId, 0, 10);
        waitUntil(
            "another node leads",
            () -> cluster.getNode(clientId).getStatus().metadataLeaderId() != stalledId);
        assertThat(stalled.getState()).isEqualTo(NodeState.RECOVERING);
        accounts.commitInsert(clientId, 10, 20);
      }
      cluster.waitUntilUp();
      assertThat(accounts.read(stalledId)).hasSize(20);
    }
  }

  @Test
  void commitsARoleChangeThatTheLeaderCannotLog(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      int stalledId = cluster.getNode(1).getStatus().metadataLeaderId();
      Object replica = readField(cluster.getNode(stalledId), "metadataService.replica");
      ClusterNode gateway = cluster.getNode(stalledId % 3 + 1);
      try (Transaction transaction = gateway.beginTransaction(IsolationLevel.READ_COMMITTED)) {
        transaction.putEntry(CatalogMap.ROLES, "ann", Role.create("ann", 1));
        // The monitor blocks the writes to the log.
        synchronized (findLastLogFile(replica)) {
          assertThat(transaction.commit()).isPresent();
        }
      }
    }
  }

  /**
   * A heartbeat that was sent before the last append returned names an entry that is not cached.
   */
  @Test
  void detectsAStallAfterAHeartbeatAsksForATerm(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      int leaderId = cluster.getNode(1).getStatus().metadataLeaderId();
      Replica<?> follower =
          (Replica<?>) readField(cluster.getNode(leaderId % 3 + 1), "metadataService.replica");
      // JRaft drops an entry from its own cache once it is applied.
      Thread.sleep(Duration.ofMillis(500));
      Object log = readField(follower, "session.disk.log");
      Field lastEntry = log.getClass().getDeclaredField("lastEntry");
      lastEntry.setAccessible(true);
      lastEntry.set(log, null);
      synchronized (findLastLogFile(follower)) {
        accounts.commitInsert(leaderId, 0, 10);
        waitUntil("the stall is detected", () -> !follower.getRunning().isCurrent());
      }
    }
  }

  /** A replicator holds its lock while it reads the log for a lagging follower. */
  @Test
  void handsOverAGroupWhileAReadIndexWaitsForAReplicator(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      int leaderId = awaitPreferredLeader(cluster);
      int successorId = leaderId % 3 + 1;
      int stoppedId = successorId % 3 + 1;
      RunningReplica<?> leader = findShardReplica(cluster.getNode(leaderId)).getRunning();
      RunningReplica<?> successor = findShardReplica(cluster.getNode(successorId)).getRunning();
      NodeImpl node = (NodeImpl) readField(leader, "node");
      ThreadId replicator = findReplicator(node, stoppedId);
      cluster.stopCleanly(stoppedId);
      assertThat(leader.propose(new byte[0], Object.class)).succeedsWithin(TIMEOUT);

      replicator.lock();
      try {
        CompletableFuture<Boolean> read = new CompletableFuture<>();
        node.readIndex(
            new byte[0],
            new ReadIndexClosure(-1) {
              @Override
              public void run(Status status, long index, byte[] context) {
                read.complete(status.isOk());
              }
            });
        assertThat(read).succeedsWithin(TIMEOUT).isEqualTo(true);
        Thread.startVirtualThread(() -> leader.transferLeadership(successorId));
        waitUntil("the leader resigns", () -> !leader.isLeader());
      } finally {
        replicator.unlock();
      }
      waitUntil("the group has a leader", () -> successor.isLeader() || leader.isLeader());
    }
  }

  /** closure-4: the first transfer used to wait for the replicator under the group's lock. */
  @Test
  void handsOverAGroupAfterATransferToAFollowerWhoseEntriesCannotBeRead(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      int leaderId = awaitPreferredLeader(cluster);
      int successorId = leaderId % 3 + 1;
      int laggingId = successorId % 3 + 1;
      RunningReplica<?> leader = findShardReplica(cluster.getNode(leaderId)).getRunning();
      RunningReplica<?> successor = findShardReplica(cluster.getNode(successorId)).getRunning();
      RunningReplica<?> lagging = findShardReplica(cluster.getNode(laggingId)).getRunning();
      waitUntil("both followers are current", () -> successor.isCurrent() && lagging.isCurrent());
      ThreadId replicator = findReplicator((NodeImpl) readField(leader, "node"), laggingId);

      replicator.lock();
      try {
        assertThat(
                CompletableFuture.runAsync(
                    () -> leader.transferLeadership(laggingId), Thread::startVirtualThread))
            .succeedsWithin(TIMEOUT);
        assertThat(
                CompletableFuture.supplyAsync(
                    leader::transferToCurrentFollower, Thread::startVirtualThread))
            .succeedsWithin(TIMEOUT)
            .isEqualTo(true);
        waitUntil("the other follower leads", successor::isLeader);
      } finally {
        replicator.unlock();
      }
    }
  }

  /** laggard-2: only the stalled leader has the last entry, and the restarted node lacks more. */
  @Test
  void restartsAReplicaBesideAStalledPeerWithALongerLog(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
        new TestCluster(directory, 4, 1, 3, Duration.ofHours(1), TestCluster::listSeparateRoles)) {
      // No snapshot may replace the entries that the restarted node lacks.
      cluster.setMaxLogBytes(64 << 20);
      cluster.stop(1, 2, 3, 4);
      cluster.start(1, 2, 3, 4);
      cluster.waitUntilUp();
      Accounts accounts = Accounts.create(cluster, "accounts");
      int stalledId = awaitPreferredLeader(cluster);
      int healthyId = (stalledId - 1) % 3 + 2;
      int restartedId = (healthyId - 1) % 3 + 2;
      Replica<?> stalled = findShardReplica(cluster.getNode(stalledId));
      cluster.stop(restartedId);
      for (int firstId = 0; firstId < 90; firstId += 30) {
        accounts.commitInsert(1, firstId, firstId + 30);
      }
      waitUntil(
          "the commits are resolved", () -> cluster.sumMetric("convoy_unresolved_outcomes") == 0);
      cluster.isolate(healthyId);
      var _ = stalled.getRunning().propose(new byte[0], Object.class);
      waitUntil("the leader steps down", () -> !stalled.getRunning().isLeader());

      CompletableFuture<Void> readStart = new CompletableFuture<>();
      CompletableFuture<Void> stallEnd = new CompletableFuture<>();
      blockReads(findLastLogFile(stalled), readStart, stallEnd);
      // Opening a named pipe for writing blocks until it has a reader.
      Path pipe = cluster.getDirectory(stalledId).resolve("replicas/shard-0/vote.tmp");
      assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
      try {
        LogStorage log = (LogStorage) readField(stalled, "session.disk.log");
        Thread.ofPlatform().start(() -> log.getEntry(log.getFirstLogIndex() + 1));
        assertThat(readStart).succeedsWithin(TIMEOUT);
        waitUntil("the stall is detected", () -> !stalled.getRunning().isCurrent());
        cluster.reconnectAll();
        cluster.start(restartedId);

        Replica<?> healthy = findShardReplica(cluster.getNode(healthyId));
        waitUntil(
            "the shard has a healthy leader",
            () -> !List.of(0, stalledId).contains(healthy.getRunning().peekLeaderId()));
        accounts.commitInsert(1, 90, 120);
      } finally {
        stallEnd.complete(null);
        try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
          waitUntil("the vote is saved", () -> Files.notExists(pipe));
        }
      }
      cluster.waitUntilUp();
      assertThat(accounts.read(1)).hasSize(120);
    }
  }

  /** A leader that steps down stops its replicators in the order of their map. */
  @Test
  void electsALeaderWhileTheFormerOneWaitsForAReplicator(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      int leaderId = awaitPreferredLeader(cluster);
      RunningReplica<?> leader = findShardReplica(cluster.getNode(leaderId)).getRunning();
      RunningReplica<?> second = findShardReplica(cluster.getNode(leaderId % 3 + 1)).getRunning();
      RunningReplica<?> third =
          findShardReplica(cluster.getNode((leaderId + 1) % 3 + 1)).getRunning();
      NodeImpl node = (NodeImpl) readField(leader, "node");
      Object handler = Proxy.getInvocationHandler(findReplicators(node));
      Map<?, ?> replicators = (Map<?, ?>) readField(handler, "replicators.replicatorMap");
      ThreadId firstReplicator = (ThreadId) replicators.values().iterator().next();

      firstReplicator.lock();
      try {
        // A vote request of a later term makes the leader step down.
        RequestVoteRequest request =
            RequestVoteRequest.newBuilder()
                .setGroupId(node.getGroupId())
                .setServerId(node.getNodeId().getPeerId().toString())
                .setPeerId(node.getNodeId().getPeerId().toString())
                .setTerm(leader.getLeaderTerm() + 1)
                .setLastLogTerm(0)
                .setLastLogIndex(0)
                .setPreVote(false)
                .build();
        Thread.startVirtualThread(() -> node.handleRequestVoteRequest(request));
        waitUntil("another node leads", () -> second.isLeader() || third.isLeader());
      } finally {
        firstReplicator.unlock();
      }
    }
  }

  private static ThreadId findReplicator(NodeImpl node, int peerId) throws Exception {
    return findReplicators(node)
        .getReplicator(
            node.listPeers().stream()
                .filter(peer -> peer.getPort() == peerId)
                .findFirst()
                .orElseThrow());
  }

  private static ReplicatorGroup findReplicators(NodeImpl node) throws Exception {
    Field field = NodeImpl.class.getDeclaredField("replicatorGroup");
    field.setAccessible(true);
    return (ReplicatorGroup) field.get(node);
  }

  /** The leader reads entries for a lagging follower, after a new entry or an accepted probe. */
  @ParameterizedTest
  @CsvSource({"1, true", "6, true", "6, false"})
  void handsOverAGroupWhoseLogReadDoesNotReturn(
      int shardCount, boolean appendsFirst, @TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, shardCount, 3)) {
      // No snapshot may replace the entries that the follower lacks.
      cluster.setMaxLogBytes(64 << 20);
      cluster.stop(1, 2, 3);
      cluster.start(1, 2, 3);
      cluster.waitUntilUp();
      Accounts accounts = Accounts.create(cluster, "accounts");
      int stalledId = awaitPreferredLeader(cluster);
      int clientId = stalledId % 3 + 1;
      int laggingId = clientId % 3 + 1;
      cluster
          .getTransport(stalledId)
          .registerHandler(ECHO, (_, echo) -> CompletableFuture.completedFuture(echo));
      Replica<?> stalled = findShardReplica(cluster.getNode(stalledId));
      cluster.isolate(laggingId);
      for (int firstId = 0; firstId < 90; firstId += 30) {
        accounts.commitInsert(clientId, firstId, firstId + 30);
      }
      CompletableFuture<Void> readStart = new CompletableFuture<>();
      CompletableFuture<Void> stallEnd = new CompletableFuture<>();
      blockReads(findLastLogFile(stalled), readStart, stallEnd);
      try {
        if (appendsFirst) {
          // The entry causes no read if the replicator has stopped waiting for new entries.
          var _ = stalled.getRunning().propose(new byte[0], Object.class);
          readStart.copy().completeOnTimeout(null, 2, TimeUnit.SECONDS).join();
        }
        cluster.reconnectAll();
        assertThat(readStart).succeedsWithin(TIMEOUT);
        awaitEcho(cluster, clientId, stalledId);
        assertThat(
                CompletableFuture.runAsync(
                    () -> accounts.commitInsert(clientId, 90, 120), Thread::startVirtualThread))
            .succeedsWithin(TIMEOUT);
        waitUntil("the leader resigns", () -> !stalled.getRunning().isLeader());
        assertThat(stalled.getRunning().isCurrent()).isFalse();
      } finally {
        stallEnd.complete(null);
      }
      cluster.waitUntilUp();
      assertThat(accounts.read(stalledId)).hasSize(120);
    }
  }

  /**
   * Makes each read of {@code logFile} complete {@code readStart} and wait for {@code stallEnd}.
   */
  private static void blockReads(
      Object logFile, CompletableFuture<Void> readStart, CompletableFuture<Void> stallEnd)
      throws Exception {
    Field field = logFile.getClass().getDeclaredField("reader");
    field.setAccessible(true);
    synchronized (logFile) {
      RandomAccessFile original = (RandomAccessFile) field.get(logFile);
      field.set(
          logFile,
          new RandomAccessFile(((Path) readField(logFile, "path")).toFile(), "rw") {
            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
              readStart.complete(null);
              stallEnd.join();
              return super.read(bytes, offset, length);
            }

            @Override
            public void close() throws IOException {
              original.close();
              super.close();
            }
          });
    }
  }

  /** A recent stall is known issue N30. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartsCleanlyWhileAPeerHasAStalledDisk(boolean isStallRecent, @TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      int clientId = awaitPreferredLeader(cluster);
      int stalledId = clientId == 3 ? 2 : 3;
      int restartedId = clientId == 1 ? 2 : 1;
      ClusterNode stalled = cluster.getNode(stalledId);
      Replica<?> metadata = (Replica<?>) readField(stalled, "metadataService.replica");
      Replica<?> shard = findShardReplica(stalled);
      synchronized (findLastLogFile(metadata)) {
        synchronized (findLastLogFile(shard)) {
          accounts.commitInsert(clientId, 0, 10);
          for (RunningReplica<?> replica : List.of(metadata.getRunning(), shard.getRunning())) {
            waitUntil("the stall is detected", () -> !replica.isCurrent() && !replica.isLeader());
          }
          if (!isStallRecent) {
            backdateLogWrite(metadata);
            backdateLogWrite(shard);
          }
          // The monitor blocks the save of the restarted node's incarnation.
          synchronized (readField(stalled, "directory")) {
            cluster.stopCleanly(restartedId);
            cluster.start(restartedId);
            if (isStallRecent) {
              Thread.sleep(RESTART_DURATION);
              NodeState state = cluster.getNode(restartedId).getState();
              KnownIssues.expectFailure("N30", () -> assertThat(state).isEqualTo(NodeState.UP));
              backdateLogWrite(metadata);
              backdateLogWrite(shard);
            }
            waitUntil(
                "the restarted node is up",
                () -> cluster.getNode(restartedId).getState() == NodeState.UP);
            accounts.commitInsert(restartedId, 10, 20);
          }
        }
      }
      cluster.waitUntilUp();
      assertThat(accounts.read(stalledId)).hasSize(20);
    }
  }

  /** JRaft holds the group's lock while it saves the term of its successor. */
  @Test
  void answersOtherRequestsWhileAVoteCannotBeSaved(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      int stalledId = awaitPreferredLeader(cluster);
      ClusterNode stalled = cluster.getNode(stalledId);
      int successorId = stalledId % 3 + 1;
      RunningReplica<?> replica = findShardReplica(stalled).getRunning();
      cluster
          .getTransport(stalledId)
          .registerHandler(ECHO, (_, echo) -> CompletableFuture.completedFuture(echo));

      // Opening a named pipe for writing blocks until it has a reader.
      Path pipe = cluster.getDirectory(stalledId).resolve("replicas/shard-0/vote.tmp");
      assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
      try {
        waitUntil(
            "the leader steps down",
            () -> {
              Thread.startVirtualThread(() -> replica.transferLeadership(successorId));
              return replica.peekLeaderId() != stalledId;
            });
        accounts.commitInsert(successorId, 0, 10);

        awaitEcho(cluster, successorId, stalledId);
        assertLagsBehind(cluster, successorId, stalled);
        waitUntil("the node reports the stall", () -> stalled.getState() == NodeState.RECOVERING);
      } finally {
        try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
          waitUntil("the vote is saved", () -> Files.notExists(pipe));
        }
      }

      cluster.waitUntilUp();
      assertThat(accounts.read(stalledId)).hasSize(10);
    }
  }

  /** JRaft takes the group's lock before the save begins, which shows that the disk is stalled. */
  @Test
  void blocksNoCallerWhileTheLockOfTheGroupIsHeld(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Accounts accounts = Accounts.create(cluster, "accounts");
      int leaderId = awaitPreferredLeader(cluster);
      int followerId = leaderId % 3 + 1;
      ClusterNode follower = cluster.getNode(followerId);
      cluster
          .getTransport(followerId)
          .registerHandler(ECHO, (_, echo) -> CompletableFuture.completedFuture(echo));
      Field lockField = NodeImpl.class.getDeclaredField("writeLock");
      lockField.setAccessible(true);
      Lock lock = (Lock) lockField.get(readField(findShardReplica(follower).getRunning(), "node"));

      lock.lock();
      try {
        accounts.commitInsert(leaderId, 0, 10);
        awaitEcho(cluster, leaderId, followerId);
        assertLagsBehind(cluster, leaderId, follower);
      } finally {
        lock.unlock();
      }
    }
  }

  private static void awaitEcho(TestCluster cluster, int senderId, int receiverId) {
    waitUntil(
        "the control connection answers",
        () ->
            cluster
                .getTransport(senderId)
                .call(receiverId, ECHO, new Echo(), TIMEOUT)
                .handle((_, failure) -> failure == null)
                .join());
  }

  private static void assertLagsBehind(TestCluster cluster, int currentId, ClusterNode lagging) {
    try (Snapshot snapshot = cluster.getNode(currentId).acquireSnapshot()) {
      assertThat(
              CompletableFuture.supplyAsync(
                  () -> lagging.openShard(snapshot.getReadToken(0)).join(),
                  Thread::startVirtualThread))
          .failsWithin(TIMEOUT)
          .withThrowableThat()
          .withMessageContaining("lags behind");
    }
  }

  /** The entry is logged before the stall, and no other follows it. */
  @Test
  void handsOverAGroupThatStallsWhileItAppliesAnEntry(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1, 3)) {
      Replica<?> replica = findShardReplica(cluster.getNode(awaitPreferredLeader(cluster)));
      RunningReplica<?> leader = replica.getRunning();
      byte[] entry = RecordCodec.encode(new ShardEntry(Resolution.NONE, List.of(), List.of()));
      LogStorage log = (LogStorage) readField(replica, "session.disk.log");
      long lastIndex = leader.getLastPosition().index();

      synchronized (readField(leader, "state.store.commandLock")) {
        CompletableFuture<ShardReply> reply = leader.propose(entry, ShardReply.class);
        waitUntil("the entry is logged", () -> log.getLastLogIndex() > lastIndex);
        synchronized (findLastLogFile(replica)) {
          assertThat(reply)
              .failsWithin(TIMEOUT)
              .withThrowableThat()
              .withCauseInstanceOf(SqlException.class);
        }
      }
    }
  }

  private static int awaitPreferredLeader(TestCluster cluster) throws Exception {
    int nodeId =
        cluster
            .createMetadataClient()
            .read(new MetadataUpdate.Request(0, 0, 0))
            .join()
            .topology()
            .getGroup(0)
            .nodeIds()
            .getFirst();
    waitUntil(
        "the preferred node leads",
        findShardReplica(cluster.getNode(nodeId)).getRunning()::isLeader);
    return nodeId;
  }

  private static Replica<?> findShardReplica(ClusterNode node) throws Exception {
    return (Replica<?>) ((Map<?, ?>) readField(node, "shardService.replicas")).get(0);
  }

  /** Makes the blocked write of {@code replica} so old that the replica counts as down. */
  private static void backdateLogWrite(Replica<?> replica) throws Exception {
    Object log = readField(replica, "session.disk.log");
    Field field = log.getClass().getDeclaredField("writeDueNanos");
    field.setAccessible(true);
    field.set(log, OptionalLong.of(System.nanoTime() - Duration.ofMinutes(1).toNanos()));
  }

  private static Object findLastLogFile(Object replica) throws Exception {
    return ((NavigableMap<?, ?>) readField(replica, "session.disk.log.files"))
        .lastEntry()
        .getValue();
  }

  private static Object readField(Object root, String path) throws Exception {
    Object owner = root;
    for (String name : path.split("[.]", -1)) {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      owner = field.get(owner);
    }
    return owner;
  }
}
