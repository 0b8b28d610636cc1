package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.BackgroundThreads.TICK;

import com.google.common.base.Stopwatch;
import dev.convoy.cluster.ClusterStatus;
import dev.convoy.cluster.HorizonStatus;
import dev.convoy.cluster.NodeBuild;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.WarmUpPhase;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.gateway.TopologyCache;
import dev.convoy.cluster.metadata.Heartbeat;
import dev.convoy.cluster.metadata.NodeHealth;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.RaftHost;
import dev.convoy.cluster.shard.RetentionLimit;
import dev.convoy.cluster.shard.ShardService;
import dev.convoy.runtime.NodeResources;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.UnsupportedClusterVersionException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The health that this node reports in its heartbeats, and that of the cluster from the replies.
 */
final class HealthTracker {
  private final RaftHost host;
  private final Gateway gateway;
  private final HeartbeatSender heartbeats;
  private final TopologyCache topology;
  private final LocalReplicas replicas;
  private final ShardService shardService;
  private final NodeResources resources;
  private final Stopwatch uptime = Stopwatch.createStarted();
  private volatile ClusterHealth clusterHealth = ClusterHealth.UNKNOWN;
  private volatile Supplier<WarmUpPhase> warmUpPhase = () -> WarmUpPhase.WARM;
  private volatile boolean isStopping;
  private volatile long obstructingVersion = RetentionLimit.NO_VERSION;

  HealthTracker(
      RaftHost host,
      Gateway gateway,
      HeartbeatSender heartbeats,
      TopologyCache topology,
      LocalReplicas replicas,
      ShardService shardService,
      NodeResources resources) {
    this.host = host;
    this.gateway = gateway;
    this.heartbeats = heartbeats;
    this.topology = topology;
    this.replicas = replicas;
    this.shardService = shardService;
    this.resources = resources;
  }

  ClusterVersion getClusterVersion() {
    return clusterHealth.clusterVersion();
  }

  void recordClusterHealth(Heartbeat.Reply reply) {
    try {
      clusterHealth = ClusterHealth.readFrom(reply);
    } catch (UnsupportedClusterVersionException failure) {
      host.getFatalFailure().complete(failure);
    }
  }

  NodeState getState() {
    return clusterHealth.hasIncompleteShard() ? NodeState.RECOVERING : getLocalState();
  }

  /** Leaves out the shards of other nodes, so that this one can still receive replicas. */
  private NodeState getLocalState() {
    return gateway.isInContact()
            && !heartbeats.isRefused()
            && !host.getFatalFailure().isDone()
            && replicas.isCurrent(topology.getTopology())
        ? NodeState.UP
        : NodeState.RECOVERING;
  }

  NodeHealth describeHealth() {
    int loadPercent = resources.measureLoadPercent();
    return new NodeHealth(
        isStopping ? NodeState.STOPPING : getLocalState(),
        List.copyOf(replicas.getLeaders().keySet()),
        shardService.measureDiskUsage(host::measureSnapshotBytes),
        loadPercent,
        replicas.getResolvedVersions(),
        replicas.listIncompleteGroupIds(),
        replicas.getReconciledVersion(),
        replicas.getStableVoterIds(),
        NodeBuild.LOCAL,
        uptime.elapsed().toMillis(),
        warmUpPhase.get().declinesQueries(loadPercent),
        obstructingVersion);
  }

  /** Call about once a second. It may visit every segment, so heartbeats do not wait for it. */
  void checkRetention() {
    obstructingVersion =
        new RetentionLimit(shardService.getDiskSpace(), resources.getMemoryPool())
            .findObstructingVersion(
                shardService.getRunningReplicas().values().stream()
                    .map(replica -> replica.getState().getStore())
                    .toList());
  }

  HorizonStatus getHorizon() {
    return clusterHealth.horizon();
  }

  ClusterStatus getKnownMembers() {
    return describeMembers(_ -> NodeState.DOWN);
  }

  List<ClusterStatus.ZoneStatus> describeKnownZones() {
    return describeMembers(
            id ->
                gateway.isInContact() && !clusterHealth.unavailableNodeIds().contains(id)
                    ? NodeState.UP
                    : NodeState.DOWN)
        .describeZones();
  }

  private ClusterStatus describeMembers(IntFunction<NodeState> states) {
    Topology known = topology.getTopology();
    return addInactiveShards(
        new ClusterStatus(
            known.nodes().stream()
                .map(
                    node ->
                        new ClusterStatus.NodeStatus(
                            node,
                            states.apply(node.nodeId()),
                            known.leavingNodeIds().contains(node.nodeId()),
                            null))
                .toList(),
            known.metadataGroup().nodeIds(),
            0,
            known.listCurrentGroupIds().stream()
                .map(id -> new ClusterStatus.ShardStatus(id, known.getGroup(id).nodeIds(), 0))
                .toList(),
            null));
  }

  /** Adds the shards of this node's topology that {@code status} does not list. */
  ClusterStatus addInactiveShards(ClusterStatus status) {
    Topology known = topology.getTopology();
    Set<Integer> listedIds =
        status.shards().stream()
            .map(ClusterStatus.ShardStatus::shardId)
            .collect(Collectors.toSet());
    return new ClusterStatus(
        status.nodes(),
        status.metadataNodeIds(),
        status.metadataLeaderId(),
        status.shards(),
        known.listShardGroupIds().stream()
            .filter(id -> !listedIds.contains(id))
            .map(id -> new ClusterStatus.ShardStatus(id, known.getGroup(id).nodeIds(), 0))
            .toList());
  }

  boolean isSuspect(int suspectId) {
    return clusterHealth.suspectNodeIds().contains(suspectId);
  }

  void trackWarmUp(Supplier<WarmUpPhase> phase) {
    warmUpPhase = phase;
  }

  void announceShutdown() {
    isStopping = true;
    int nodeId = host.getLocalNodeId();
    Duration period = Heartbeat.getInterval(topology.getTopology()).plus(TICK);
    BooleanSupplier hasServingPeer =
        () ->
            !heartbeats.isOverdue()
                && topology.getTopology().nodes().stream()
                    .anyMatch(
                        node ->
                            node.nodeId() != nodeId
                                && !clusterHealth.unavailableNodeIds().contains(node.nodeId()));
    Futures.await(
        Futures.pollWhile(
            () ->
                hasServingPeer.getAsBoolean()
                    && !clusterHealth.unavailableNodeIds().contains(nodeId),
            TICK,
            period.multipliedBy(4)));
    // The peers get the same reply to their next heartbeats.
    Futures.await(Futures.pollWhile(hasServingPeer, TICK, period));
  }
}
