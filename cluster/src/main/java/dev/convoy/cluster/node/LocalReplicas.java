package dev.convoy.cluster.node;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.membership.TopologyHolder;
import dev.convoy.cluster.metadata.MetadataService;
import dev.convoy.cluster.metadata.MetadataState;
import dev.convoy.cluster.placement.ShardLayout;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.raft.RaftHost;
import dev.convoy.cluster.raft.RecoveryDecision;
import dev.convoy.cluster.raft.Replica;
import dev.convoy.cluster.raft.ReplicaStatus;
import dev.convoy.cluster.raft.RunningReplica;
import dev.convoy.cluster.shard.ShardService;
import dev.convoy.cluster.shard.ShardState;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the replicas that the topology assigns to this node, and deletes those that have moved. */
final class LocalReplicas {
  private static final Logger LOG = LoggerFactory.getLogger(LocalReplicas.class);

  /** If an accepted loss has ended a recovery, its topology arrives in this time. */
  private static final Duration DELETION_DELAY = Duration.ofSeconds(10);

  private final int localNodeId;
  private final RaftHost host;
  private final TopologyHolder latestTopology;
  private final MetadataService metadataService;
  private final ShardService shardService;
  private final Executor compactionExecutor;
  private final Map<Integer, Replica<?>> replicas = new ConcurrentHashMap<>();

  /** The successors of the replicas that have moved away and are not yet deleted, by group id. */
  private final Map<Integer, ReplicaStatus.Successors> closedReplicas = new HashMap<>();

  /** The last topology that left nothing to open or close. */
  private volatile long reconciledVersion;

  /** The time since each group's leader first confirmed that the replica has moved away. */
  private final Map<Integer, Stopwatch> timesSinceMove = new HashMap<>();

  private long deletionNanos = System.nanoTime();
  private volatile Supplier<Duration> oldestQueryAge = () -> Duration.ZERO;

  LocalReplicas(
      int localNodeId,
      RaftHost host,
      TopologyHolder latestTopology,
      MetadataService metadataService,
      ShardService shardService,
      Executor compactionExecutor) {
    this.localNodeId = localNodeId;
    this.host = host;
    this.latestTopology = latestTopology;
    this.metadataService = metadataService;
    this.shardService = shardService;
    this.compactionExecutor = compactionExecutor;
  }

  /** Needs no contact with the cluster, unlike the shards, whose assignment may have changed. */
  void openMetadataReplica(Topology topology) {
    int groupId = Topology.METADATA_GROUP_ID;
    if (host.hasFiles(groupId) || topology.metadataGroup().listHostIds().contains(localNodeId)) {
      openReplica(groupId);
    }
    openIfMissingVoter(groupId);
  }

  /** Like any unassigned replica, it is deleted once a leader has confirmed its removal. */
  private void openIfMissingVoter(int groupId) {
    if (host.isMissingVoter(groupId)) {
      reconciledVersion = 0;
      openReplica(groupId);
    }
  }

  /**
   * Without {@code isTopologySaved}, it opens and deletes nothing. It still closes the replicas
   * that have moved, so that a node with a failed disk can be removed.
   */
  void reconcile(Topology topology, boolean isTopologySaved, ReleaseCheck releaseCheck) {
    if (isTopologySaved) {
      host.listGroupIdsWithCandidate().stream()
          .filter(topology::hasGroup)
          .forEach(this::openIfMissingVoter);
    }
    if (topology.version() == reconciledVersion && closedReplicas.isEmpty()) {
      return;
    }
    List<Integer> hostedIds = topology.listHostedGroupIds(localNodeId);
    IntConsumer opener = isTopologySaved ? this::openReplica : _ -> {};
    hostedIds.forEach(closedReplicas::remove);
    hostedIds.forEach(opener::accept);
    hostedIds.forEach(timesSinceMove::remove);

    boolean isReconciled = replicas.keySet().containsAll(hostedIds);
    if (isTopologySaved) {
      isReconciled &= tryDeleteReleasedReplicas(topology, releaseCheck);
    }
    for (int groupId : topology.listGroupIds()) {
      if (hostedIds.contains(groupId)
          || closedReplicas.containsKey(groupId)
          || (!replicas.containsKey(groupId) && !host.hasFiles(groupId))) {
        continue;
      }
      Optional<ReplicaStatus> leader = findLeaderWithoutThisNode(groupId, topology);
      // A later topology may have made that leader add this node since its reply.
      boolean isTopologyUnchanged = latestTopology.getTopology().version() == topology.version();
      if (leader.isPresent() && isTopologyUnchanged && !mayBeRead(groupId)) {
        closeReplica(groupId);
        closedReplicas.put(groupId, leader.get().toSuccessors());
      } else {
        opener.accept(groupId);
        isReconciled = false;
      }
    }

    try {
      isReconciled &= isTopologySaved || topology.getLayout().released().isEmpty();
      if (isTopologySaved) {
        Map.copyOf(Maps.filterKeys(closedReplicas, this::isUnassigned))
            .forEach(this::deleteReplica);
      }
    } finally {
      reconciledVersion = isReconciled ? topology.version() : 0;
    }
  }

  /**
   * No snapshot reads these. But until the current shards run here, those that they have replaced
   * may be the last copy of their rows. Returns whether all are deleted.
   */
  private boolean tryDeleteReleasedReplicas(Topology topology, ReleaseCheck releaseCheck) {
    closedReplicas.keySet().removeIf(groupId -> !topology.hasGroup(groupId));
    replicas.keySet().stream()
        .filter(groupId -> !topology.hasGroup(groupId))
        .toList()
        .forEach(this::closeReplica);
    ShardLayout layout = topology.getLayout();
    boolean isRecovering =
        topology.listHostedGroupIds(localNodeId).stream()
            .filter(layout.current()::containsGroup)
            .anyMatch(groupId -> findRunning(groupId).isEmpty());
    boolean isComplete = true;
    for (ShardMap map : layout.released()) {
      List<Integer> storedIds = map.listGroupIds().stream().filter(host::hasFiles).toList();
      boolean mayBeLastCopy = !storedIds.isEmpty() && layout.precedesCurrentMap(map);
      if (mayBeLastCopy && isRecovering) {
        deletionNanos = System.nanoTime() + DELETION_DELAY.toNanos();
      }
      if ((mayBeLastCopy && System.nanoTime() - deletionNanos < 0)
          || (!storedIds.isEmpty() && !releaseCheck.isReleaseConfirmed(topology))) {
        isComplete = false;
      } else {
        storedIds.forEach(groupId -> deleteReplica(groupId, null));
      }
    }
    return isComplete;
  }

  private boolean isUnassigned(int groupId) {
    return !latestTopology.getTopology().listHostedGroupIds(localNodeId).contains(groupId);
  }

  void trackQueries(Supplier<Duration> ageSupplier) {
    oldestQueryAge = ageSupplier;
  }

  /** Returns whether a query that began before the replica had moved away still runs here. */
  private boolean mayBeRead(int groupId) {
    Duration timeSinceMove =
        timesSinceMove.computeIfAbsent(groupId, _ -> Stopwatch.createStarted()).elapsed();
    return oldestQueryAge.get().compareTo(timeSinceMove) > 0;
  }

  long getReconciledVersion() {
    return reconciledVersion;
  }

  /** Returns the voters of each group that this node leads without a change of members. */
  Map<Integer, List<Integer>> getStableVoterIds() {
    Map<Integer, List<Integer>> voterIds = new TreeMap<>();
    getLeaders()
        .forEach(
            (groupId, leader) -> {
              if (leader.isStableLeader()) {
                voterIds.put(groupId, leader.listMemberIds());
              }
            });
    return voterIds;
  }

  /**
   * Returns whether every serving group that counts this node as a member has a current replica
   * here.
   */
  boolean isCurrent(Topology topology) {
    return topology.listGroupIds().stream()
        .filter(topology::isServingGroup)
        .filter(groupId -> topology.getGroup(groupId).nodeIds().contains(localNodeId))
        .allMatch(groupId -> findRunning(groupId).filter(RunningReplica::isCurrent).isPresent());
  }

  /** Returns the replicas that lead their groups, by group id. */
  Map<Integer, RunningReplica<?>> getLeaders() {
    Map<Integer, RunningReplica<?>> leaders = new TreeMap<>();
    replicas
        .keySet()
        .forEach(
            groupId ->
                findRunning(groupId)
                    .filter(RunningReplica::isLeader)
                    .ifPresent(leader -> leaders.put(groupId, leader)));
    return leaders;
  }

  /** Returns why groups do not serve on this node, by group id. */
  Map<Integer, RecoveryDecision.Wait> describeWaits() {
    Map<Integer, RecoveryDecision.Wait> waits = host.describeWaits();
    if (metadataService
        .findLeadingReplica()
        .filter(leader -> leader.getState().hasLostEntries())
        .isPresent()) {
      waits.put(
          Topology.METADATA_GROUP_ID,
          new RecoveryDecision.Wait(
              RecoveryDecision.Severity.LOST, "a node has seen entries that the log lacks"));
    }
    return waits;
  }

  /** Returns the groups whose committed entries are on no node that this one reaches. */
  List<Integer> listIncompleteGroupIds() {
    return List.copyOf(
        Maps.filterValues(
                host.describeWaits(), wait -> wait.severity() != RecoveryDecision.Severity.UNPROVEN)
            .keySet());
  }

  /** Returns the version that each running shard replica has resolved, by shard id. */
  Map<Integer, Long> getResolvedVersions() {
    return Map.copyOf(
        Maps.transformValues(
            shardService.getRunningReplicas(),
            replica -> replica.getState().getStore().getResolvedVersion()));
  }

  Optional<LogPosition> findStoredMetadataPosition() {
    return findRunning(Topology.METADATA_GROUP_ID).map(RunningReplica::getStoredPosition);
  }

  void confirmDisk(boolean isForced) {
    host.confirmDisk(isForced);
  }

  int getReplicaCount() {
    return replicas.size();
  }

  private Optional<RunningReplica<?>> findRunning(int groupId) {
    return Optional.ofNullable(replicas.get(groupId)).flatMap(Replica::findRunning);
  }

  private Optional<ReplicaStatus> findLeaderWithoutThisNode(int groupId, Topology topology) {
    return host.pollReplicas(groupId, topology.getGroup(groupId).listHostIds()).values().stream()
        .filter(status -> status.confirmsRemovalOf(localNodeId))
        .findFirst();
  }

  private void openReplica(int groupId) {
    if (replicas.containsKey(groupId)) {
      return;
    }
    if (groupId == Topology.METADATA_GROUP_ID) {
      Replica<MetadataState> replica = host.openReplica(groupId, MetadataState.FACTORY);
      metadataService.setReplica(replica);
      replicas.put(groupId, replica);
    } else {
      Replica<ShardState> replica =
          host.openReplica(
              groupId,
              ShardState.createFactory(
                  groupId,
                  compactionExecutor,
                  () -> host.hasPeers(groupId),
                  shardService.getDiskSpace()));
      shardService.addReplica(groupId, replica);
      replicas.put(groupId, replica);
    }
  }

  private void closeReplica(int groupId) {
    replicas.remove(groupId);
    timesSinceMove.remove(groupId);
    if (groupId == Topology.METADATA_GROUP_ID) {
      metadataService.setReplica(null);
    } else {
      shardService.removeReplica(groupId);
    }
    host.closeReplica(groupId);
  }

  /** {@code successors} is null for a released group. */
  private void deleteReplica(int groupId, ReplicaStatus.@Nullable Successors successors) {
    LOG.info(
        "Deleting the replica of {}, which {}",
        RaftHost.getGroupName(groupId),
        successors == null ? "is no longer in a shard map" : "has moved to another node");
    try {
      if (successors != null) {
        host.saveSuccessors(groupId, successors);
      }
      host.deleteReplica(groupId);
      closedReplicas.remove(groupId);
    } catch (IOException e) {
      throw new SqlException(
          SqlState.IO_ERROR,
          "cannot delete the replica of " + RaftHost.getGroupName(groupId) + ": " + e.getMessage(),
          e);
    }
  }
}
