package dev.convoy.cluster.shard;

import com.google.common.annotations.VisibleForTesting;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.ShardSize;
import dev.convoy.cluster.raft.CommitFloor;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.Replica;
import dev.convoy.cluster.raft.RunningReplica;
import dev.convoy.runtime.MemoryPool;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.replica.ReplicaStore;
import dev.convoy.storage.scan.TableReader;
import dev.convoy.storage.table.DiskSpace;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongToIntFunction;

/** Serves reads and writes from this node's shard replicas. */
public final class ShardService {
  /** The large entries that may be on their way to one leader, or not yet applied by it. */
  private static final long WINDOW_BYTES = 8 << 20;

  private static final Duration RESERVATION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration LOSS_POLL_INTERVAL = Duration.ofMillis(20);

  private static final Duration LOSS_TIMEOUT = Duration.ofSeconds(1);
  private static final long MEASUREMENT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Map<Integer, ByteWindow> windows = new ConcurrentHashMap<>();
  private final Map<Integer, ProposalQueue> queues = new ConcurrentHashMap<>();
  private final ReplicaWriteMemory writeMemory;
  private final PendingLossCheck pendingLossCheck;
  private final RowLockService rowLocks;
  private final int localNodeId;
  private final DiskSpace diskSpace;
  private final Transport transport;
  private final Map<Integer, Replica<ShardState>> replicas = new ConcurrentHashMap<>();
  private DiskUsage usage = DiskUsage.UNKNOWN;
  private List<Integer> measuredIds = List.of();
  private long measuredNanos;
  private volatile long spareBytes;
  private volatile IntPredicate isReleased = _ -> false;
  private volatile List<Integer> fullPeerIds = List.of();

  public ShardService(
      Transport transport,
      Path directory,
      Executor summaryExecutor,
      MemoryPool memoryPool,
      IntFunction<CompletableFuture<CommitFloor>> floorReader,
      AcceptedLosses losses,
      LongToIntFunction nodeIdsByEpoch) {
    pendingLossCheck = new PendingLossCheck(floorReader, losses);
    writeMemory = new ReplicaWriteMemory(memoryPool);
    this.localNodeId = transport.getLocalNodeId();
    this.transport = transport;
    diskSpace = new DiskSpace(directory);
    transport.registerHandler(ShardProtocol.APPEND, (_, request) -> append(request));
    rowLocks = new RowLockService(transport, this, memoryPool, nodeIdsByEpoch);
    transport.registerHandler(ShardProtocol.RESERVE, this::reserve);
    transport.registerHandler(ShardProtocol.BULK_APPEND, (_, request) -> appendReserved(request));
    transport.registerHandler(
        ShardProtocol.MEASURE,
        (_, request) -> {
          ReplicaStore store = getLeader(request.groupId()).getState().getStore();
          return CompletableFuture.supplyAsync(
              () -> new ShardSize(request.groupId(), store.measureTableBytes()), summaryExecutor);
        });
    transport.registerHandler(
        ShardProtocol.LIST_TABLES,
        (_, request) -> {
          ReplicaStore store = getLeader(request.groupId()).getState().getStore();
          return CompletableFuture.supplyAsync(
              () ->
                  store
                      .listTablesAfterLoss(request.lossVersion())
                      .map(ShardProtocol.TableList::new)
                      .orElseThrow(() -> PendingLossCheck.createPendingFailure(request.groupId())),
              summaryExecutor);
        });
    transport.registerHandler(
        ShardProtocol.SUMMARIZE,
        (_, request) -> {
          ReplicaStore store = getLeader(request.groupId()).getState().getStore();
          return CompletableFuture.supplyAsync(
              () -> store.summarizeTable(request.table(), request.scope()), summaryExecutor);
        });
  }

  public void addReplica(int groupId, Replica<ShardState> replica) {
    replicas.put(groupId, replica);
  }

  public RowLockService getRowLocks() {
    return rowLocks;
  }

  boolean hasReplica(int groupId) {
    return replicas.containsKey(groupId);
  }

  public void removeReplica(int groupId) {
    replicas.remove(groupId);
  }

  /** Requests for the groups that {@code check} accepts fail with 40001, and are not repeated. */
  public void setReleaseCheck(IntPredicate check) {
    isReleased = check;
  }

  /** Returns the replicas that have passed the recovery gate, by shard id. */
  public Map<Integer, RunningReplica<ShardState>> getRunningReplicas() {
    Map<Integer, RunningReplica<ShardState>> running = new HashMap<>();
    replicas.forEach(
        (groupId, replica) ->
            replica.findRunning().ifPresent(value -> running.put(groupId, value)));
    return running;
  }

  /** Returns a reader once the local replica has applied what {@code token} requires. */
  public TableReader openShard(int groupId, ReadToken token) {
    return Futures.await(openShardAsync(groupId, token));
  }

  /** As {@link #openShard}. The future is complete at once unless the replica is behind. */
  public CompletableFuture<TableReader> openShardAsync(int groupId, ReadToken token) {
    RunningReplica<ShardState> replica = getRunning(groupId);
    return awaitToken(groupId, replica, token)
        .thenApply(_ -> replica.getState().createReader(token));
  }

  private static CompletableFuture<Void> awaitToken(
      int groupId, RunningReplica<ShardState> replica, ReadToken token) {
    return replica
        .awaitApplied(token.position())
        .thenCompose(_ -> awaitBaseVersion(groupId, replica.getState().getStore(), token));
  }

  /** While a loss is pending, the token's position does not cover the entry of its base version. */
  private static CompletableFuture<Void> awaitBaseVersion(
      int groupId, ReplicaStore store, ReadToken token) {
    BooleanSupplier isBehind = () -> store.getResolvedVersion() < token.resolution().baseVersion();
    return Futures.pollWhile(isBehind, LOSS_POLL_INTERVAL, LOSS_TIMEOUT)
        .thenRun(
            () -> {
              if (isBehind.getAsBoolean()) {
                throw PendingLossCheck.createPendingFailure(groupId);
              }
            });
  }

  /** Call after the replicas have stopped. The nodes of a warm-up share the pool of their host. */
  public void releaseMemory() {
    writeMemory.updateUsage(List.of());
    rowLocks.close();
  }

  /**
   * Logs the compactions and removals that the shards led by this node need. Call about once a
   * second.
   */
  public void proposeCompactions() {
    Collection<RunningReplica<ShardState>> running = getRunningReplicas().values();
    writeMemory.updateUsage(
        running.stream().map(replica -> replica.getState().getStore()).toList());
    for (RunningReplica<ShardState> replica : running) {
      ReplicaStore store = replica.getState().getStore();
      store.scheduleCompaction();
      store.updateWriteDelay();
      if (!replica.isLeader()) {
        continue;
      }
      store.setFullPeer(replica.listMemberIds().stream().anyMatch(fullPeerIds::contains));
      List<ShardCommand> commands = new ArrayList<>(store.planCompactions());
      commands.addAll(store.planTableRemovals());
      if (!commands.isEmpty()) {
        var _ =
            replica.propose(
                RecordCodec.encode(new ShardEntry(Resolution.NONE, List.of(), commands)),
                ShardReply.class);
      }
    }
  }

  /** Asks whether the accepted losses of the local shards have ended. Call about once a second. */
  public void verifyLosses() {
    getRunningReplicas().keySet().forEach(pendingLossCheck::verifyInBackground);
  }

  /** Returns the free disk space beyond the reserve. Inserts are refused while it is negative. */
  public long getSpareBytes() {
    return spareBytes;
  }

  /** {@code snapshotBytes} measures the files of a shard whose replica is not running. */
  public synchronized DiskUsage measureDiskUsage(IntToLongFunction snapshotBytes) {
    Map<Integer, RunningReplica<ShardState>> running = getRunningReplicas();
    long largestBytes =
        running.values().stream()
            .mapToLong(replica -> replica.getState().getStoredBytes())
            .max()
            .orElse(0);
    List<Integer> recoveringIds =
        replicas.keySet().stream().filter(groupId -> !running.containsKey(groupId)).toList();
    // Listing thousands of files is too slow for every heartbeat. Free space is measured with them.
    if (recoveringIds.isEmpty()
        || !recoveringIds.equals(measuredIds)
        || System.nanoTime() - measuredNanos > MEASUREMENT_INTERVAL_NANOS) {
      measuredIds = recoveringIds;
      measuredNanos = System.nanoTime();
      long recoveringBytes = recoveringIds.stream().mapToLong(snapshotBytes::applyAsLong).sum();
      usage = new DiskUsage(spareBytes, running.size(), largestBytes, recoveringBytes);
    }
    return usage;
  }

  /** Measures the free space. Call several times a second. */
  public void checkDiskSpace() {
    spareBytes = diskSpace.measureSpareBytes();
  }

  /** Raises 53100 while there is still room for writes, which an index build must not take. */
  public void requireBuildSpace() {
    long spareLimit = diskSpace.getReserveBytes();
    if (spareBytes < spareLimit) {
      throw new SqlException(
          SqlState.DISK_FULL,
          "less than "
              + ((2 * spareLimit) >> 20)
              + " MiB are free on the disk of node "
              + localNodeId);
    }
  }

  public DiskSpace getDiskSpace() {
    return diskSpace;
  }

  public void setFullPeers(List<Integer> nodeIds) {
    fullPeerIds = nodeIds;
  }

  /**
   * Frees the room that senders did not or cannot use, and turns senders away from lost
   * leaderships.
   */
  public void checkReservations() {
    rowLocks.checkLeaderships();
    windows.forEach(
        (groupId, window) -> {
          if (Optional.ofNullable(replicas.get(groupId))
              .flatMap(Replica::findRunning)
              .filter(RunningReplica::isLeader)
              .isEmpty()) {
            window.rejectWaiting(() -> createNotLeader(groupId));
          }
          window.expireUnused(RESERVATION_TIMEOUT);
          for (int senderId : window.listUnusedOwnerIds()) {
            transport.probe(senderId);
            if (!transport.isReachable(senderId)) {
              window.releaseUnused(senderId);
            }
          }
        });
  }

  private CompletableFuture<ShardProtocol.Reserved> reserve(
      int senderId, ShardProtocol.Reserve request) {
    var _ = getLeader(request.groupId());
    return getWindow(request.groupId())
        .request(senderId, request.ticketId(), request.byteCount())
        .thenApply(_ -> new ShardProtocol.Reserved());
  }

  private CompletableFuture<ShardReply> appendReserved(ShardProtocol.Append request) {
    ByteWindow window = getWindow(request.groupId());
    long ticketId = request.ticketId();
    window.markInUse(ticketId);
    return CompletableFuture.completedFuture(request)
        .thenCompose(_ -> append(request))
        .whenComplete((_, _) -> window.release(ticketId));
  }

  @VisibleForTesting
  ByteWindow getWindow(int groupId) {
    return windows.computeIfAbsent(groupId, _ -> new ByteWindow(WINDOW_BYTES));
  }

  SqlException createNotLeader(int groupId) {
    return Futures.createUnavailable("node " + localNodeId + " does not lead shard " + groupId);
  }

  /** Delays an entry with rows while compaction is behind. */
  private CompletableFuture<ShardReply> append(ShardProtocol.Append request) {
    Duration delay =
        getLeader(request.groupId())
            .getState()
            .getStore()
            .computeWriteDelay(request.entry().length);
    return delay.isZero() || !request.hasInserts()
        ? appendNow(request)
        : CompletableFuture.completedFuture(request)
            .thenComposeAsync(
                _ -> appendNow(request),
                CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS));
  }

  private CompletableFuture<ShardReply> appendNow(ShardProtocol.Append request) {
    RunningReplica<ShardState> leader = getLeader(request.groupId());
    if (request.hasInserts()) {
      requireDiskSpace(request.groupId(), leader);
    }
    writeMemory.checkEntry(leader.getState().getStore(), request.entry());
    return pendingLossCheck.proposeEntry(
        request, () -> rowLocks.proposeUnlessLocked(request, () -> submitEntry(request)));
  }

  private CompletableFuture<ShardReply> submitEntry(ShardProtocol.Append request) {
    return queues
        .computeIfAbsent(
            request.groupId(),
            groupId ->
                new ProposalQueue(command -> getLeader(groupId).propose(command, Object.class)))
        .submit(request.entry());
  }

  /** A full minority of followers may fall behind; a full majority would stop the shard. */
  private void requireDiskSpace(int groupId, RunningReplica<ShardState> leader) {
    if (spareBytes < 0) {
      throw new SqlException(
          SqlState.DISK_FULL,
          "cannot write to shard " + groupId + ": the disk of node " + localNodeId + " is full");
    }
    if (!fullPeerIds.isEmpty()) {
      List<Integer> memberIds = leader.listMemberIds();
      List<Integer> fullIds = memberIds.stream().filter(fullPeerIds::contains).toList();
      if (2 * fullIds.size() >= memberIds.size()) {
        throw new SqlException(
            SqlState.DISK_FULL,
            "cannot write to shard "
                + groupId
                + ": the disks of the nodes "
                + fullIds
                + " are full");
      }
    }
  }

  RunningReplica<ShardState> getLeader(int groupId) {
    RunningReplica<ShardState> replica = getRunning(groupId);
    if (!replica.isLeader()) {
      throw createNotLeader(groupId);
    }
    return replica;
  }

  private RunningReplica<ShardState> getRunning(int groupId) {
    Replica<ShardState> replica = replicas.get(groupId);
    if (replica == null) {
      throw isReleased.test(groupId)
          ? ShardMap.createReleasedFailure(groupId)
          : Futures.createUnavailable(
              "node " + localNodeId + " has no open replica of shard " + groupId);
    }
    return replica.getRunning();
  }
}
