package dev.convoy.cluster.node;

import com.google.common.collect.Maps;
import dev.convoy.cluster.membership.HistoryTracker;
import dev.convoy.cluster.membership.PeerState;
import dev.convoy.cluster.membership.PeerStateExchange;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataReply;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.CommitFloor;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.RaftHost;
import dev.convoy.cluster.raft.RecoveryDecision;
import dev.convoy.cluster.raft.Voters;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operator's commands for a cluster that waits. They work without a metadata leader. */
final class RecoveryCommands {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryCommands.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration LOGGING_TIMEOUT = Duration.ofSeconds(5);
  private static final Endpoint<Inspection, Report> INSPECT =
      new Endpoint<>("node.inspect", TrafficClass.CONTROL, Inspection.class, Report.class);
  private static final Endpoint<Announcement, Acknowledgement> ANNOUNCE =
      new Endpoint<>(
          "node.announce", TrafficClass.CONTROL, Announcement.class, Acknowledgement.class);

  private final Transport transport;
  private final PeerStateExchange exchange;
  private final HistoryTracker history;
  private final PeerDirectory peers;
  private final MetadataClient metadata;
  private final LostSwitchSearch lostSwitches;
  private final BranchCheck branches;

  /** The metadata era of the last confirmation that this process has received, or 0. */
  private volatile long confirmedEra;

  /** Asks a node which of {@code suspectIds} it reaches, and what its replicas wait for. */
  @Tag("Inspection")
  private record Inspection(List<Integer> suspectIds) {}

  /** {@code waits} is by group id. */
  @Tag("Report")
  private record Report(
      Set<Integer> reachedIds, Map<Integer, RecoveryDecision.Wait> waits, long confirmedEra) {
    boolean isMetadataDiskSuspect() {
      RecoveryDecision.Wait wait = waits.get(Topology.METADATA_GROUP_ID);
      return wait != null && wait.isDiskSuspect();
    }
  }

  /**
   * {@code state} carries the decision, unless it is a confirmation of the disks or a loss of
   * shards.
   */
  @Tag("Announcement")
  private record Announcement(
      String decision, PeerState state, Confirmation confirmation, Map<Integer, Long> lossEras) {}

  @Tag("Confirmation")
  private enum Confirmation {
    NONE,
    PLAIN,
    FORCED
  }

  @Tag("Acknowledgement")
  private record Acknowledgement() {}

  RecoveryCommands(
      Transport transport,
      PeerStateExchange exchange,
      PeerDirectory peers,
      MetadataClient metadata,
      LostSwitchSearch lostSwitches) {
    this.lostSwitches = lostSwitches;
    this.transport = transport;
    this.exchange = exchange;
    history = exchange.getHistory();
    this.peers = peers;
    branches = new BranchCheck(transport, exchange);
    this.metadata = metadata;
  }

  /** Starts to answer the commands of other nodes. Tasks on {@code executor} may block. */
  void startAnswering(LocalReplicas replicas, NodeDirectory directory, Executor executor) {
    transport.registerHandler(
        INSPECT,
        (_, inspection) ->
            peers
                .exchangeStates(inspection.suspectIds())
                .thenApply(
                    reachedIds -> new Report(reachedIds, replicas.describeWaits(), confirmedEra)));
    transport.registerHandler(
        ANNOUNCE,
        (senderId, announcement) ->
            CompletableFuture.supplyAsync(
                () -> {
                  exchange.mergePeerState(senderId, announcement.state());
                  metadata.getAcceptedLosses().addShardEras(announcement.lossEras());
                  LOG.warn("An operator on node {} has {}", senderId, announcement.decision());
                  directory.saveEvidence(exchange);
                  if (announcement.confirmation() != Confirmation.NONE) {
                    confirmedEra = history.getKnowledge().metadataFloor().era();
                    replicas.confirmDisk(announcement.confirmation() == Confirmation.FORCED);
                  }
                  return new Acknowledgement();
                },
                executor));
  }

  /**
   * The survivors of each group poll each other afterwards, so nothing that they hold is lost.
   * Returns what may be lost.
   */
  String abandonNode(int lostNodeId) {
    Map<Integer, Report> reports = inspectNodes(List.of(lostNodeId));
    if (!peers.getRetiredIds().contains(lostNodeId)) {
      history.getTopology().requireNode(lostNodeId);
      reports.forEach(
          (nodeId, report) -> {
            if (!report.reachedIds().isEmpty()) {
              throw new SqlException(
                  SqlState.INVALID_PARAMETER_VALUE,
                  "node "
                      + lostNodeId
                      + " is running, and node "
                      + nodeId
                      + " reaches it; remove it instead of abandoning it");
            }
          });
      history.abandonNode(lostNodeId);
    }
    announceDecision("declared node " + lostNodeId + " lost for good", Confirmation.NONE);
    // A leader that is elected later logs it from its own evidence.
    var _ =
        metadata
            .execute(
                new MetadataCommand.AbandonNode(lostNodeId),
                MetadataReply.Done.class,
                LOGGING_TIMEOUT)
            .handle((_, failure) -> failure == null)
            .join();
    return describeAbandonment();
  }

  private String describeAbandonment() {
    Topology topology = history.getTopology();
    List<String> groupNames =
        topology.listGroupIds().stream()
            .filter(
                id ->
                    Voters.isMajority(
                        topology.getGroup(id).nodeIds(), peers.getRetiredIds()::contains))
            .map(RaftHost::getGroupName)
            .toList();
    return groupNames.isEmpty()
        ? "No group has lost a majority of its members, so this discards no write that an intact disk acknowledged."
        : "The groups "
            + groupNames
            + " have lost a majority of their members, and with them any write that only those held. Wherever that is possible, statements fail with XX001 until you run 'convoy admin accept-data-loss'.";
  }

  /** Returns what may be lost. */
  String confirmDisks(boolean isForced) {
    Map<Integer, Report> reports = inspectOneHistory();
    if (reports.values().stream()
        .noneMatch(report -> report.waits().containsKey(Topology.METADATA_GROUP_ID))) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "no reachable member of the metadata group is waiting");
    }
    List<Integer> memberIds = peers.listMemberIds(Topology.METADATA_GROUP_ID);
    requireCommittedEntries(Maps.filterKeys(reports, memberIds::contains).values());
    List<Integer> missingIds = memberIds.stream().filter(id -> !reports.containsKey(id)).toList();
    Set<Integer> suspectIds =
        new TreeSet<>(Maps.filterValues(reports, Report::isMetadataDiskSuspect).keySet());
    String risk = "any commit that only the nodes %s hold is discarded".formatted(missingIds);
    if (!isForced
        && !suspectIds.isEmpty()
        && !Voters.isMajority(
            memberIds, id -> reports.containsKey(id) && !suspectIds.contains(id))) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the data directories of the nodes %s were copied or lack entries, as after a restore from a backup. Start the nodes %s; or pass --force, and %s"
              .formatted(suspectIds, missingIds, risk));
    }
    // Also without isForced: an image of a volume looks like the original.
    if (!isRepeatedConfirmation(reports)) {
      history.startMetadataEra();
    }
    if (isForced) {
      announceDecision(
          "forced the metadata group to continue without the nodes " + missingIds,
          Confirmation.FORCED);
    } else {
      announceDecision(
          "confirmed that no running node was restored from a backup", Confirmation.PLAIN);
    }
    return "If a running node was restored from a backup or a volume snapshot, " + risk + ".";
  }

  /** No confirmation starts a replica behind an entry that is known to be committed. */
  private static void requireCommittedEntries(Collection<Report> memberReports) {
    List<RecoveryDecision.Wait> losses =
        memberReports.stream()
            .flatMap(report -> Stream.ofNullable(report.waits().get(Topology.METADATA_GROUP_ID)))
            .filter(wait -> wait.severity() != RecoveryDecision.Severity.UNPROVEN)
            .toList();
    if (!losses.isEmpty() && losses.size() == memberReports.size()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the disks lack committed entries, and cannot be confirmed: "
              + losses.getFirst().reason());
    }
  }

  /**
   * Returns whether all reachable processes have received the confirmation that began the latest
   * era, and none has seen a commit in it. A retry loop must not use up the eras.
   */
  private boolean isRepeatedConfirmation(Map<Integer, Report> reports) {
    CommitFloor floor = history.getKnowledge().metadataFloor();
    return floor.position().getEra() < floor.era()
        && reports.values().stream().allMatch(report -> report.confirmedEra() == floor.era());
  }

  /** Returns the names of the groups that had lost data. */
  List<String> acceptDataLoss() {
    Set<Integer> groupIds = new TreeSet<>();
    Map<Integer, Report> reports = inspectOneHistory();
    for (Report report : reports.values()) {
      groupIds.addAll(
          Maps.filterValues(
                  report.waits(), wait -> wait.severity() == RecoveryDecision.Severity.LOST)
              .keySet());
    }
    if (groupIds.isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "no group has lost data for certain; start or abandon the nodes that the replicas wait for");
    }
    if (groupIds.contains(Topology.METADATA_GROUP_ID)) {
      lostSwitches.adoptNewestMap(reports.keySet());
      history.acceptMetadataLoss();
    } else {

      // A gate fences its shard before it reports a loss, so these eras follow the lost entries.
      Map<Integer, Long> lossEras =
          Maps.toMap(
              groupIds, groupId -> Futures.await(metadata.readFloor(groupId, TIMEOUT)).era());
      Futures.await(metadata.execute(new MetadataCommand.AcceptShardLoss(List.copyOf(groupIds))));
      metadata.getAcceptedLosses().addShardEras(lossEras);
    }
    List<String> groupNames = groupIds.stream().map(RaftHost::getGroupName).toList();
    announceDecision("accepted the loss of data in " + groupNames, Confirmation.NONE);
    return groupNames;
  }

  /** As {@link #inspectNodes}, but throws while the running nodes have two histories. */
  private Map<Integer, Report> inspectOneHistory() {
    Map<Integer, Report> reports = inspectNodes(List.of());
    branches.requireOneBranch(
        peers.listNodeIds().stream().filter(id -> !peers.getRetiredIds().contains(id)).toList());
    return reports;
  }

  /** Merges the evidence of every node that can be found, and returns their reports by node id. */
  private Map<Integer, Report> inspectNodes(List<Integer> suspectIds) {
    Futures.await(
        Futures.delay(PeerDirectory.LISTENING_PERIOD.minus(peers.getUptime()).toMillis()));
    Set<Integer> knownIds = new TreeSet<>();
    Set<Integer> answeringIds = Set.of();
    while (knownIds.addAll(peers.listNodeIds())) {
      answeringIds = Futures.await(peers.exchangeStates(knownIds));
    }
    return Futures.await(
        Futures.collectSuccesses(
            answeringIds,
            nodeId -> transport.call(nodeId, INSPECT, new Inspection(suspectIds), TIMEOUT)));
  }

  private void announceDecision(String decision, Confirmation confirmation) {
    Futures.await(
        Futures.collectSuccesses(
            peers.listNodeIds(),
            nodeId ->
                transport.call(
                    nodeId,
                    ANNOUNCE,
                    new Announcement(
                        decision,
                        exchange.createPeerState(nodeId),
                        confirmation,
                        metadata.getAcceptedLosses().getShardEras()),
                    TIMEOUT)));
  }
}
