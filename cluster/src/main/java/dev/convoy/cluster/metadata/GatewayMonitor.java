package dev.convoy.cluster.metadata;

import dev.convoy.cluster.ClusterStatus;
import dev.convoy.cluster.HorizonStatus;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.placement.NodeCondition;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.Voters;
import dev.convoy.storage.TransactionId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * The heartbeats that a metadata leader has received. Time decides only when to give up on a node,
 * never whether a write is visible.
 */
final class GatewayMonitor {
  /** How long a silent gateway keeps its snapshots and open transactions. */
  private static final Duration LEASE = Duration.ofSeconds(10);

  /** How long after a missed heartbeat a node counts as down, and its locks may be broken. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(1);

  private static final Duration UNREACHABLE_GRACE_PERIOD = Duration.ofMillis(250);

  /** How long after a missed heartbeat queries start to prefer other replicas. */
  private static final Duration SUSPICION_DELAY = Duration.ofMillis(400);

  /** A node that has run this much longer than another has more of its code compiled. */
  private static final Duration MIN_UPTIME_LEAD = Duration.ofSeconds(10);

  private static final Duration STATUS_POLL_INTERVAL = Duration.ofMillis(50);

  private final MetadataState state;
  private final LongSupplier nanoClock;
  private final IntPredicate isReachable;
  private final Map<Integer, Report> reports = new ConcurrentHashMap<>();
  private volatile long startNanos;
  private volatile List<Integer> suspectNodeIds = List.of();
  private volatile List<Integer> unavailableNodeIds = List.of();
  private volatile List<Integer> fullNodeIds = List.of();
  private volatile boolean hasIncompleteShard;

  private volatile Heartbeat.EncodedLoads loads = Heartbeat.EncodedLoads.encode(Map.of());

  private final HorizonTracker horizonTracker;
  private volatile HorizonStatus horizonStatus = HorizonStatus.UNKNOWN;

  private record Report(Heartbeat heartbeat, long nanos) {}

  GatewayMonitor(MetadataState state, LongSupplier nanoClock, IntPredicate isReachable) {
    this.isReachable = isReachable;
    this.state = state;
    horizonTracker = new HorizonTracker(state);
    this.nanoClock = nanoClock;
    startNanos = nanoClock.getAsLong();
  }

  /** Restarts all timeouts, because this process could not receive for a while. */
  void extendLeases() {
    startNanos = nanoClock.getAsLong();
  }

  Heartbeat.Reply recordHeartbeat(Heartbeat heartbeat) {
    reports.put(Epochs.getNodeId(heartbeat.epoch()), new Report(heartbeat, nanoClock.getAsLong()));
    return new Heartbeat.Reply(
        state.hasEnded(heartbeat.epoch()),
        state.getVersion(),
        state.getClusterVersion(),
        state.findNewerTopology(heartbeat.knownTopologyVersion()),
        suspectNodeIds,
        unavailableNodeIds,
        fullNodeIds,
        hasIncompleteShard,
        loads,
        horizonStatus);
  }

  /** Recomputes the node lists of the heartbeat replies. */
  void updateNodeLists() {
    Map<Integer, Integer> loadPercents =
        reports.entrySet().stream()
            .filter(entry -> entry.getValue().heartbeat().health().disk().largestReplicaBytes() > 0)
            .collect(
                Collectors.toMap(
                    Map.Entry::getKey,
                    entry -> entry.getValue().heartbeat().health().loadPercent()));
    loads = Heartbeat.EncodedLoads.encode(loadPercents);
    fullNodeIds =
        reports.entrySet().stream()
            .filter(entry -> entry.getValue().heartbeat().health().disk().spareBytes() < 0)
            .map(Map.Entry::getKey)
            .toList();
    hasIncompleteShard = findIncompleteShard();
    horizonStatus = describeHorizon();
    Topology topology = state.getTopology();
    unavailableNodeIds =
        topology.nodes().stream()
            .map(NodeDescriptor::nodeId)
            .filter(nodeId -> getNodeState(nodeId) != NodeState.UP)
            .toList();
    Duration timeout = Heartbeat.getInterval(topology).plus(SUSPICION_DELAY);
    suspectNodeIds =
        topology.nodes().stream()
            .map(NodeDescriptor::nodeId)
            .filter(
                nodeId ->
                    isSilent(nodeId, timeout)
                        || getNodeState(nodeId) == NodeState.RECOVERING
                        || getNodeState(nodeId) == NodeState.STOPPING
                        || isRelievedOfQueries(nodeId, topology))
            .toList();
  }

  private HorizonStatus describeHorizon() {
    Map<Integer, Heartbeat> heartbeats = new HashMap<>();
    reports.forEach(
        (nodeId, report) -> {
          if (!isSilent(nodeId, LEASE)) {
            heartbeats.put(nodeId, report.heartbeat());
          }
        });
    return horizonTracker.describeHorizon(heartbeats, this::isDown, nanoClock.getAsLong());
  }

  /** After a start of the whole cluster, no node could do the work of another any faster. */
  private boolean isRelievedOfQueries(int nodeId, Topology topology) {
    NodeHealth health = getHealth(nodeId);
    return health.declinesQueries()
        && Voters.isMajority(
            topology.listRemainingNodeIds(NodeRole.DATA),
            id ->
                getNodeState(id) == NodeState.UP
                    && getHealth(id).uptimeMillis() - health.uptimeMillis()
                        > MIN_UPTIME_LEAD.toMillis());
  }

  private NodeHealth getHealth(int nodeId) {
    Report report = reports.get(nodeId);
    return report == null ? NodeHealth.STARTING : report.heartbeat().health();
  }

  /** A leader contradicts the report of a node that is only cut off from it. */
  private boolean findIncompleteShard() {
    Topology topology = state.getTopology();
    return reports.entrySet().stream()
        .flatMap(
            entry ->
                entry.getValue().heartbeat().health().incompleteGroupIds().stream()
                    .filter(_ -> !isDown(entry.getKey())))
        .filter(topology::isServingGroup)
        .anyMatch(
            groupId ->
                topology.getGroup(groupId).nodeIds().stream()
                    .noneMatch(nodeId -> isLeading(nodeId, groupId)));
  }

  private boolean isLeading(int nodeId, int groupId) {
    Report report = reports.get(nodeId);
    return report != null
        && !isDown(nodeId)
        && report.heartbeat().health().ledGroupIds().contains(groupId);
  }

  List<Integer> listDownNodeIds() {
    return state.getTopology().nodes().stream()
        .map(NodeDescriptor::nodeId)
        .filter(this::isDown)
        .toList();
  }

  /** Counts a registration as a sign of life, so that the new epoch gets a whole lease. */
  void recordRegistration(int nodeId) {
    reports.put(
        nodeId,
        new Report(
            new Heartbeat(
                0, NodeHealth.STARTING, Heartbeat.OldestSnapshot.ofVersion(0), 0, Set.of(), 0),
            nanoClock.getAsLong()));
  }

  boolean hasFinished(TransactionId transaction) {
    Report report = reports.get(Epochs.getNodeId(transaction.epoch()));
    return state.hasEnded(transaction.epoch())
        || (report != null && report.heartbeat().hasFinished(transaction));
  }

  List<Long> listExpiredEpochs() {
    return state.listLiveEpochs().stream()
        .filter(epoch -> isSilent(Epochs.getNodeId(epoch), LEASE))
        .toList();
  }

  /** Returns the live epochs of {@code transactions} whose gateways are down. */
  List<Long> listSilentEpochs(Set<TransactionId> transactions) {
    return transactions.stream()
        .map(TransactionId::epoch)
        .distinct()
        .filter(epoch -> !state.hasEnded(epoch) && isDown(Epochs.getNodeId(epoch)))
        .toList();
  }

  /** Returns the oldest version that a live gateway may read; 0 until all have reported. */
  long computeHorizon() {
    long horizon = state.getVersion();
    for (long epoch : state.listLiveEpochs()) {
      Report report = reports.get(Epochs.getNodeId(epoch));
      horizon =
          Math.min(
              horizon,
              report != null && report.heartbeat().epoch() == epoch
                  ? report.heartbeat().oldestSnapshot().version()
                  : 0);
    }
    // An epoch can end early to break a lock. Its snapshots still last for the whole lease.
    for (NodeDescriptor node : state.getTopology().nodes()) {
      if (!isSilent(node.nodeId(), LEASE)) {
        Report report = reports.get(node.nodeId());
        horizon =
            Math.min(horizon, report == null ? 0 : report.heartbeat().oldestSnapshot().version());
      }
    }
    return horizon;
  }

  /**
   * Returns whether no group counts {@code nodeId}, to which {@code topology} assigns nothing. A
   * running node knows that, because it closes a replica only on the word of the group's leader.
   */
  boolean isDrained(int nodeId, Topology topology) {
    Report own = reports.get(nodeId);
    if (!isDown(nodeId)) {
      return own != null && own.heartbeat().health().reconciledVersion() == topology.version();
    }
    Map<Integer, List<Integer>> voterIds = new HashMap<>();
    reports.forEach(
        (reporterId, report) -> {
          if (!isDown(reporterId)
              && report.heartbeat().knownTopologyVersion() == topology.version()) {
            voterIds.putAll(report.heartbeat().health().voterIds());
          }
        });
    return topology.listGroupIds().stream()
        .allMatch(
            groupId -> voterIds.containsKey(groupId) && !voterIds.get(groupId).contains(nodeId));
  }

  /** Returns a version that every member of the shard has reported as resolved, or 0. */
  long computeLowestResolvedVersion(int groupId) {
    Topology topology = state.getTopology();
    return topology.getGroup(groupId).nodeIds().stream()
        .filter(nodeId -> !topology.retiredNodeIds().contains(nodeId))
        .mapToLong(
            nodeId -> {
              Report report = reports.get(nodeId);
              return report == null
                  ? 0
                  : report.heartbeat().health().resolvedVersions().getOrDefault(groupId, 0L);
            })
        .min()
        .orElse(0);
  }

  /** Returns the nodes that are not down, by id. */
  Map<Integer, NodeCondition> describeNodes() {
    long largestBytes =
        reports.values().stream()
            .mapToLong(report -> report.heartbeat().health().disk().largestReplicaBytes())
            .max()
            .orElse(0);
    // A quarter more, for the log and for compaction.
    long replicaBytes = 1 + largestBytes + largestBytes / 4;
    Map<Integer, NodeCondition> conditions = new HashMap<>();
    reports.forEach(
        (nodeId, report) -> {
          NodeHealth health = report.heartbeat().health();
          if (!isDown(nodeId)) {
            conditions.put(
                nodeId,
                new NodeCondition(
                    health.state() == NodeState.UP, health.disk().computeCapacity(replicaBytes)));
          }
        });
    return conditions;
  }

  /** Returns the free space beyond the reserve of each node that is not down, by id. */
  Map<Integer, Long> collectSpareBytes() {
    return reports.keySet().stream()
        .filter(id -> !isDown(id) && getHealth(id).build() != null)
        .collect(Collectors.toMap(id -> id, id -> getHealth(id).disk().spareBytes()));
  }

  NodeState getNodeState(int nodeId) {
    Report report = reports.get(nodeId);
    return report == null || isDown(nodeId) ? NodeState.DOWN : report.heartbeat().health().state();
  }

  boolean isSilent(int nodeId, Duration duration) {
    Report report = reports.get(nodeId);
    long heardNanos =
        report == null || report.nanos() - startNanos < 0 ? startNanos : report.nanos();
    return nanoClock.getAsLong() - heardNanos > duration.toNanos();
  }

  /**
   * A new leader knows no node's state, so it first waits for the heartbeats of reachable nodes.
   */
  CompletableFuture<ClusterStatus> awaitStatus(int localNodeId) {
    return Futures.pollWhile(
            this::awaitsFirstReport,
            STATUS_POLL_INTERVAL,
            Heartbeat.getInterval(state.getTopology()).plus(GRACE_PERIOD))
        .thenApply(_ -> createStatus(localNodeId));
  }

  private boolean awaitsFirstReport() {
    return state.getTopology().nodes().stream()
        .map(NodeDescriptor::nodeId)
        .anyMatch(id -> !reports.containsKey(id) && isReachable.test(id) && !isDown(id));
  }

  private ClusterStatus createStatus(int localNodeId) {
    Topology topology = state.getTopology();
    Map<Integer, Integer> leaderIds = new HashMap<>();
    reports.forEach(
        (nodeId, report) -> {
          if (!isDown(nodeId)) {
            report
                .heartbeat()
                .health()
                .ledGroupIds()
                .forEach(groupId -> leaderIds.put(groupId, nodeId));
          }
        });
    return new ClusterStatus(
        topology.nodes().stream()
            .map(
                node ->
                    new ClusterStatus.NodeStatus(
                        node,
                        getNodeState(node.nodeId()),
                        topology.leavingNodeIds().contains(node.nodeId()),
                        getHealth(node.nodeId()).build()))
            .toList(),
        topology.metadataGroup().nodeIds(),
        localNodeId,
        topology.listCurrentGroupIds().stream()
            .map(
                groupId ->
                    new ClusterStatus.ShardStatus(
                        groupId,
                        topology.getGroup(groupId).nodeIds(),
                        leaderIds.getOrDefault(groupId, 0)))
            .toList(),
        null);
  }

  private boolean isDown(int nodeId) {
    Duration gracePeriod = isReachable.test(nodeId) ? GRACE_PERIOD : UNREACHABLE_GRACE_PERIOD;
    return isSilent(nodeId, Heartbeat.getInterval(state.getTopology()).plus(gracePeriod));
  }
}
