package dev.convoy.cluster.simulation;

import dev.convoy.cluster.membership.HistoryTracker;
import dev.convoy.cluster.membership.LocalMembership;
import dev.convoy.cluster.membership.PeerStateExchange;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataReply;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.CommitFloor;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.raft.Poll;
import dev.convoy.cluster.raft.ReplicaStatus;
import dev.convoy.types.io.ClusterVersion;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** A node's requests to its peers and to the metadata leader, over the simulated network. */
final class ModelMembership extends LocalMembership {
  private final NodeProcess process;
  private final World world;
  private final PeerStateExchange exchange;
  private final HistoryTracker history;
  private final Duration startTime;

  ModelMembership(NodeProcess process, PeerStateExchange exchange) {
    super(process.nodeId, exchange);
    this.process = process;
    this.world = process.world;
    this.exchange = exchange;
    history = exchange.getHistory();
    startTime = world.getTime();
  }

  /** Returns whether {@code peerId} answered. */
  boolean contactNode(int peerId) {
    Optional<NodeProcess> peer = world.connect(process.nodeId, peerId);
    if (peer.isPresent() && world.isReleasedProtocol) {
      process.offer(peer.get().getTopology());
    } else if (peer.isPresent()) {
      peer.get().exchange.mergePeerState(process.nodeId, exchange.createPeerState(peerId));
      exchange.mergePeerState(peerId, peer.get().exchange.createPeerState(process.nodeId));
    }
    return peer.isPresent();
  }

  @Override
  public ClusterVersion getOpenedFormatVersion() {
    return ClusterVersion.LATEST;
  }

  @Override
  public Map<Integer, ReplicaStatus> pollReplicas(Poll poll, Collection<Integer> nodeIds) {
    Map<Integer, ReplicaStatus> replies = new TreeMap<>();
    for (int peerId : world.shuffle(nodeIds)) {
      world
          .connect(process.nodeId, peerId)
          .flatMap(peer -> pollReplica(peer, poll))
          .ifPresent(status -> replies.put(peerId, status));
      world.interleave(process);
    }
    return replies;
  }

  private Optional<ReplicaStatus> pollReplica(NodeProcess peer, Poll poll) {
    if (!world.isReleasedProtocol) {
      peer.exchange.mergePeerState(process.nodeId, exchange.createPeerState(peer.nodeId));
      peer.exchange
          .getIncarnations()
          .recordIncarnation(process.nodeId, exchange.getIncarnations().getLocalIncarnation());
      peer.saveEvidence();
      exchange.mergePeerState(peer.nodeId, peer.exchange.createPeerState(process.nodeId));
      exchange
          .getIncarnations()
          .recordIncarnation(peer.nodeId, peer.exchange.getIncarnations().getLocalIncarnation());
    }
    return peer.answerPoll(process.nodeId, poll);
  }

  /** Runs {@code request} on a metadata leader that has checked this node's mark. */
  <R> R callLeader(Function<ModelMetadata, R> request) {
    for (int memberId : world.shuffle(process.getTopology().metadataGroup().listHostIds())) {
      Optional<ModelMetadata> leader =
          world.connect(process.nodeId, memberId).flatMap(NodeProcess::findMetadataLeader);
      if (leader.isPresent()) {
        leader.get().requireMark(process.nodeId, history.getMark());
        R reply = request.apply(leader.get());
        if (!world.isReleasedProtocol) {
          history.observeMark(leader.get().getState().getMark());
        }
        process.offer(leader.get().getState().getTopology());
        return reply;
      }
    }
    throw World.UNAVAILABLE;
  }

  MetadataReply execute(MetadataCommand command) {
    return callLeader(leader -> leader.execute(command));
  }

  @Override
  public CommitFloor readFloor(int groupId) {
    return groupId == Topology.METADATA_GROUP_ID
        ? history.getKnowledge().metadataFloor()
        : callLeader(leader -> leader.readState().getFloor(groupId));
  }

  @Override
  public long allocateEra() {
    return ((MetadataReply.AllocatedId) execute(new MetadataCommand.AllocateEra())).id();
  }

  @Override
  public void fenceShard(int shardId, long era) {
    var _ = execute(new MetadataCommand.FenceShard(shardId, era));
  }

  @Override
  public void recordSurvivingLog(int shardId, LogPosition end) {
    var _ = execute(new MetadataCommand.RecordSurvivingLog(shardId, end));
  }

  @Override
  protected Duration getUptime() {
    return world.getTime().minus(startTime);
  }
}
