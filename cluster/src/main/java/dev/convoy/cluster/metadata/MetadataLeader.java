package dev.convoy.cluster.metadata;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.membership.HistoryMark;
import dev.convoy.cluster.placement.NodeCondition;
import dev.convoy.cluster.placement.RepairPlanner;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.placement.ZoneOutages;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.RunningReplica;
import dev.convoy.cluster.shard.Resolution;
import dev.convoy.cluster.shard.ShardClient;
import dev.convoy.cluster.shard.ShardEntry;
import dev.convoy.types.io.RecordCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The work of the metadata leader during one term: resolution, horizon, leases and repairs. */
final class MetadataLeader {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataLeader.class);
  private static final int TICKS_PER_SLOW_ROUND = 4;
  private static final int TICKS_PER_HORIZON_ROUND = 8;
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  private final RunningReplica<MetadataState> replica;
  private final MetadataState state;
  private final long term;
  private final ShardClient shards;
  private final Duration replacementDelay;
  private final GatewayMonitor monitor;
  private final ZoneOutages zoneOutages;
  private final CommitPacer pacer =
      new CommitPacer(this::propose, interval -> Futures.delay(interval.toMillis()));
  private final Set<Integer> busyGroupIds = ConcurrentHashMap.newKeySet();
  private final Queue<MetadataCommand.ShardProgress> progress = new ConcurrentLinkedQueue<>();
  private final CommitGate commitGate = new CommitGate();
  private long tickCount;
  private long previousVersion;
  private long lastTickNanos = System.nanoTime();

  MetadataLeader(
      RunningReplica<MetadataState> replica,
      long term,
      ShardClient shards,
      Duration replacementDelay,
      IntPredicate isReachable) {
    this.replica = replica;
    this.state = replica.getState();
    this.term = term;
    this.shards = shards;
    this.replacementDelay = replacementDelay;
    zoneOutages = new ZoneOutages(replacementDelay);
    monitor = new GatewayMonitor(state, System::nanoTime, isReachable);
  }

  boolean isFor(RunningReplica<MetadataState> currentReplica, long currentTerm) {
    return replica.equals(currentReplica) && term == currentTerm;
  }

  GatewayMonitor getMonitor() {
    return monitor;
  }

  CommitGate getCommitGate() {
    return commitGate;
  }

  MetadataProtocol.MarkedReply markReply(long knownTermId, byte[] body) {
    return state.markReply(knownTermId, body);
  }

  /**
   * Throws unless this history has the {@code mark} and {@code version} that {@code nodeId} saw.
   */
  void requireEvidence(int nodeId, HistoryMark mark, long version) {
    if (!state.verifyMark(mark) || version > state.getVersion()) {
      var _ = execute(new MetadataCommand.CheckEvidence(nodeId, mark, version));
      throw Futures.createUnavailable(
          "node " + nodeId + " has seen a later state of the metadata than its leader");
    }
  }

  Heartbeat.Reply recordHeartbeat(Heartbeat heartbeat) {
    requireEvidence(
        Epochs.getNodeId(heartbeat.epoch()),
        HistoryMark.NONE,
        heartbeat.health().getHighestResolvedVersion());
    return monitor.recordHeartbeat(heartbeat);
  }

  MetadataProtocol.ClaimedFloor readFloor(MetadataProtocol.FloorRequest request) {
    return new MetadataProtocol.ClaimedFloor(
        replica.claimLeadership(), state.getFloor(request.groupId()));
  }

  MetadataProtocol.ClaimedLoss readLoss() {
    return new MetadataProtocol.ClaimedLoss(replica.claimLeadership(), state.getLastLossVersion());
  }

  MetadataProtocol.ClaimedPosition readPosition(MetadataProtocol.PositionRequest request) {
    return new MetadataProtocol.ClaimedPosition(
        replica.claimLeadership(),
        state
            .findCertainPosition(
                request.sequence(),
                Objects.requireNonNullElse(request.snapshotVersion(), Long.MAX_VALUE))
            .orElse(null));
  }

  CompletableFuture<MetadataReply> execute(MetadataCommand command) {
    if (command instanceof MetadataCommand.RegisterGateway registration) {
      monitor.recordRegistration(registration.node().nodeId());
    }
    return command instanceof MetadataCommand.CommitBatch batch
        ? commitGate
            .awaitPassage()
            .thenCompose(_ -> pacer.submit(batch, state.getTopology().nodes().size()))
        : propose(command);
  }

  private CompletableFuture<MetadataReply> propose(MetadataCommand command) {
    return replica.propose(RecordCodec.encode(command), term, MetadataReply.class);
  }

  MetadataProtocol.ClaimedUpdate read(MetadataUpdate.Request request) {
    return new MetadataProtocol.ClaimedUpdate(
        replica.claimLeadership(), state.createUpdate(request));
  }

  CompletableFuture<MetadataProtocol.Finished> findFinished(MetadataProtocol.Pending pending) {
    return expire(monitor.listSilentEpochs(pending.contended()))
        .thenApply(
            _ ->
                new MetadataProtocol.Finished(
                    pending.transactions().stream().filter(monitor::hasFinished).toList()));
  }

  /** Call from one thread, every {@link MetadataService#TICK}. */
  void runPeriodicTasks() {
    if (state.hasLostEntries()) {
      // Resolving or moving shards would destroy what remains of the lost history.
      return;
    }
    long now = System.nanoTime();
    if (now - lastTickNanos > PAUSE_NANOS) {
      monitor.extendLeases();
    }
    lastTickNanos = now;
    monitor.updateNodeLists();
    long round = ++tickCount;
    boolean isSlowRound = round % TICKS_PER_SLOW_ROUND == 0;
    long overdueVersion = previousVersion;
    previousVersion = state.getVersion();
    // Recording goes first: a shard is idle again only once the log holds its progress.
    var _ =
        recordProgress(isSlowRound ? monitor.computeHorizon() : 0)
            .thenRun(() -> resolveShards(overdueVersion, round));
    if (isSlowRound) {
      var _ = expire(monitor.listExpiredEpochs());
      planRepairs();
      releaseOutcomes();
    }
  }

  private CompletableFuture<?> recordProgress(long horizon) {
    List<MetadataCommand.ShardProgress> reports = new ArrayList<>();
    for (MetadataCommand.ShardProgress report; (report = progress.poll()) != null; ) {
      reports.add(report);
    }
    if (reports.isEmpty() && horizon <= state.getHorizon()) {
      return CompletableFuture.allOf();
    }
    return execute(new MetadataCommand.RecordProgress(horizon, reports))
        .whenComplete((_, _) -> reports.forEach(report -> busyGroupIds.remove(report.shardId())));
  }

  private void resolveShards(long overdueVersion, long round) {
    for (int groupId : state.getTopology().listShardGroupIds()) {
      if (!busyGroupIds.contains(groupId)) {
        state
            .findDueEntry(groupId, overdueVersion, (round + groupId) % TICKS_PER_HORIZON_ROUND == 0)
            .ifPresent(entry -> pushEntry(groupId, entry));
      }
    }
  }

  private void pushEntry(int groupId, ShardEntry entry) {
    busyGroupIds.add(groupId);
    if (entry.isLossAccepted()) {
      appendLossEntry(groupId);
    } else {
      appendEntry(groupId, entry);
    }
  }

  /**
   * Creates the entry only after an empty one has reached the shard's leader, which starts after
   * {@link MetadataCommand.RecordSurvivingLog}. An earlier entry lacks the archived outcomes, and a
   * retry could deliver it to that leader.
   */
  private void appendLossEntry(int groupId) {
    var _ =
        shards
            .append(groupId, new ShardEntry(Resolution.NONE, List.of(), List.of()))
            .thenApply(_ -> state.findDueEntry(groupId, 0, false))
            .exceptionally(_ -> Optional.empty())
            .thenAccept(
                dueEntry ->
                    dueEntry.ifPresentOrElse(
                        entry -> appendEntry(groupId, entry), () -> busyGroupIds.remove(groupId)));
  }

  private void appendEntry(int groupId, ShardEntry entry) {
    var _ =
        shards
            .append(groupId, entry)
            .whenComplete(
                (reply, failure) -> {
                  if (failure == null) {
                    progress.add(
                        new MetadataCommand.ShardProgress(
                            groupId,
                            reply.position(),
                            entry.resolution().version(),
                            entry.horizon()));
                  } else {
                    busyGroupIds.remove(groupId);
                  }
                });
  }

  private CompletableFuture<?> expire(List<Long> epochs) {
    if (epochs.isEmpty()) {
      return CompletableFuture.allOf();
    }
    LOG.warn(
        "Aborting the open transactions of the silent nodes {}",
        epochs.stream().map(Epochs::getNodeId).toList());
    return execute(new MetadataCommand.ExpireEpochs(epochs));
  }

  private void releaseOutcomes() {
    Map<Integer, Long> versions = new HashMap<>();
    for (int groupId : state.getTopology().listShardGroupIds()) {
      long version = monitor.computeLowestResolvedVersion(groupId);
      if (state.hasReleasableOutcome(groupId, version)) {
        versions.put(groupId, version);
      }
    }
    if (!versions.isEmpty()) {
      var _ = execute(new MetadataCommand.ReleaseOutcomes(versions));
    }
  }

  private void planRepairs() {
    Topology topology = state.getTopology();
    Set<Integer> lostNodeIds =
        topology.nodes().stream()
            .map(NodeDescriptor::nodeId)
            .filter(nodeId -> monitor.isSilent(nodeId, replacementDelay))
            .collect(Collectors.toSet());
    Map<Integer, NodeCondition> conditions = monitor.describeNodes();
    Topology planned =
        RepairPlanner.planRepairs(
            topology,
            conditions,
            lostNodeIds,
            zoneOutages.detectLostZones(topology, conditions.keySet(), System.nanoTime()),
            nodeId -> monitor.isDrained(nodeId, topology));
    if (planned.version() != topology.version()) {
      var _ = execute(new MetadataCommand.ReplaceTopology(topology.version(), planned));
    }
  }
}
