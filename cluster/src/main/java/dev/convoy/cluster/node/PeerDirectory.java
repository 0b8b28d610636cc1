package dev.convoy.cluster.node;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.gateway.TopologyCache;
import dev.convoy.cluster.membership.HistoryTracker;
import dev.convoy.cluster.membership.LocalMembership;
import dev.convoy.cluster.membership.PeerState;
import dev.convoy.cluster.membership.PeerStateExchange;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataReply;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.CommitFloor;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.raft.Poll;
import dev.convoy.cluster.raft.RaftHost;
import dev.convoy.cluster.raft.ReplicaStatus;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import dev.convoy.types.io.ClusterVersion;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The requests by which nodes find each other and share evidence. They need no metadata leader. */
final class PeerDirectory extends LocalMembership {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Endpoint<ExchangeRequest, ExchangeReply> EXCHANGE_STATES =
      new Endpoint<>(
          "node.exchangeStates", TrafficClass.CONTROL, ExchangeRequest.class, ExchangeReply.class);
  private static final Endpoint<PollRequest, PollReply> POLL =
      new Endpoint<>("node.poll", TrafficClass.CONTROL, PollRequest.class, PollReply.class);

  private final NodeDescriptor localNode;
  private final Transport transport;
  private final TopologyCache topology;
  private final PeerStateExchange exchange;
  private final HistoryTracker history;
  private final NodeDirectory directory;
  private final MetadataClient metadata;

  /** When each peer last showed a branch that conflicts with this node's. */
  private final Map<Integer, Long> conflictNanos = new ConcurrentHashMap<>();

  private volatile long startNanos = System.nanoTime();

  /** A node registers its address only with a leader, whose election may be waiting for it. */
  @Tag("ExchangeRequest")
  private record ExchangeRequest(NodeDescriptor sender, PeerState state) {}

  /** Two nodes that have both moved can find each other only through a third. */
  @Tag("ExchangeReply")
  private record ExchangeReply(PeerState state, List<NodeDescriptor> movedNodes) {}

  @Tag("PollRequest")
  private record PollRequest(
      NodeDescriptor sender, PeerState state, Poll poll, Map<Integer, Long> lossEras) {}

  /** {@code status} is null for a node of a conflicting branch. */
  private record PollReply(
      PeerState state, @Nullable ReplicaStatus status, Map<Integer, Long> lossEras) {}

  PeerDirectory(
      NodeDescriptor localNode,
      Transport transport,
      TopologyCache topology,
      PeerStateExchange exchange,
      NodeDirectory directory,
      MetadataClient metadata) {
    super(transport.getLocalNodeId(), exchange);
    this.localNode = localNode;
    this.transport = transport;
    this.topology = topology;
    this.exchange = exchange;
    history = exchange.getHistory();
    this.directory = directory;
    this.metadata = metadata;
  }

  /** Starts to answer peers. Tasks on {@code executor} may block. */
  void startAnswering(RaftHost host, Executor executor) {
    startNanos = System.nanoTime();
    transport.registerHandler(
        EXCHANGE_STATES,
        (senderId, request) -> {
          if (!recordConflict(senderId, request.state())) {
            exchange.mergePeerState(senderId, request.state());
          }
          topology.observeAddress(request.sender());
          return CompletableFuture.completedFuture(
              new ExchangeReply(exchange.createPeerState(senderId), topology.listMovedNodes()));
        });
    transport.registerHandler(
        POLL,
        (senderId, request) ->
            CompletableFuture.supplyAsync(() -> answerPoll(host, senderId, request), executor));
  }

  private PollReply answerPoll(RaftHost host, int senderId, PollRequest request) {
    if (recordConflict(senderId, request.state())) {
      return new PollReply(exchange.createPeerState(senderId), null, Map.of());
    }
    mergePollState(senderId, request.state());
    metadata.getAcceptedLosses().addShardEras(request.lossEras());
    topology.observeAddress(request.sender());
    if (!directory.hasSavedIncarnation(senderId, request.state().incarnation())) {
      directory.saveEvidence(exchange);
    }
    return new PollReply(
        exchange.createPeerState(senderId),
        host.answerPoll(senderId, request.poll()),
        metadata.getAcceptedLosses().getShardEras());
  }

  /** Returns whether the peer's branch conflicts with this node's. The two then share nothing. */
  private boolean recordConflict(int peerId, PeerState state) {
    boolean isConflict =
        exchange.areConflicting(getLocalNodeId(), history.getBranch(), peerId, state.branch());
    if (isConflict) {
      conflictNanos.put(peerId, System.nanoTime());
    } else {
      conflictNanos.remove(peerId);
    }
    return isConflict;
  }

  private static SqlException createConflictFailure(int peerId) {
    return new SqlException(SqlState.DATA_CORRUPTED, "node " + peerId + " has another history");
  }

  /** A replica with an empty disk could otherwise carry one branch's log to the other's. */
  @Override
  public Optional<String> findAwaitedNodes(boolean hasLeader) {
    conflictNanos.values().removeIf(nanos -> System.nanoTime() - nanos > TIMEOUT.toNanos());
    Set<Integer> peerIds = new TreeSet<>(conflictNanos.keySet());
    return peerIds.isEmpty()
        ? super.findAwaitedNodes(hasLeader)
        : Optional.of("an operator: " + describeConflict(Set.of(getLocalNodeId()), peerIds));
  }

  static String describeConflict(Set<Integer> firstIds, Set<Integer> secondIds) {
    return "the nodes %s and the nodes %s have different histories, because the cluster has run on restored disks. Keep one history: stop the nodes of the other, keep their directories aside, and start them with empty ones or abandon them"
        .formatted(firstIds, secondIds);
  }

  private void mergePollState(int peerId, PeerState state) {
    exchange.mergePeerState(peerId, state);
    exchange.getIncarnations().recordIncarnation(peerId, state.incarnation());
  }

  /** Exchanges states with {@code nodeIds}. The result has the nodes that answered. */
  CompletableFuture<Set<Integer>> exchangeStates(Collection<Integer> nodeIds) {
    return Futures.collectSuccesses(
            nodeIds,
            nodeId ->
                transport
                    .call(
                        nodeId,
                        EXCHANGE_STATES,
                        new ExchangeRequest(localNode, exchange.createPeerState(nodeId)),
                        TIMEOUT)
                    .thenApply(
                        reply -> {
                          if (recordConflict(nodeId, reply.state())) {
                            throw createConflictFailure(nodeId);
                          }
                          exchange.mergePeerState(nodeId, reply.state());
                          topology.offerAddresses(reply.movedNodes());
                          return reply;
                        }))
        .thenApply(Map::keySet);
  }

  @Override
  public ClusterVersion getOpenedFormatVersion() {
    return directory.getOpenedFormatVersion();
  }

  @Override
  public Map<Integer, ReplicaStatus> pollReplicas(Poll poll, Collection<Integer> nodeIds) {
    return Futures.await(
        Futures.collectSuccesses(
            nodeIds,
            nodeId ->
                transport
                    .call(
                        nodeId,
                        POLL,
                        new PollRequest(
                            localNode,
                            exchange.createPeerState(nodeId),
                            poll,
                            metadata.getAcceptedLosses().getShardEras()),
                        POLL_TIMEOUT)
                    .thenApply(
                        reply -> {
                          if (recordConflict(nodeId, reply.state()) || reply.status() == null) {
                            throw createConflictFailure(nodeId);
                          }
                          mergePollState(nodeId, reply.state());
                          metadata.getAcceptedLosses().addShardEras(reply.lossEras());
                          return reply.status();
                        })));
  }

  @Override
  public CommitFloor readFloor(int groupId) {
    return groupId == Topology.METADATA_GROUP_ID
        ? history.getKnowledge().metadataFloor()
        : Futures.await(metadata.readFloor(groupId, TIMEOUT));
  }

  @Override
  public long allocateEra() {
    return Futures.await(
            metadata.execute(
                new MetadataCommand.AllocateEra(), MetadataReply.AllocatedId.class, TIMEOUT))
        .id();
  }

  @Override
  public void fenceShard(int groupId, long era) {
    Futures.await(
        metadata.execute(
            new MetadataCommand.FenceShard(groupId, era), MetadataReply.Done.class, TIMEOUT));
  }

  @Override
  public void recordSurvivingLog(int groupId, LogPosition end) {
    Futures.await(
        metadata.execute(
            new MetadataCommand.RecordSurvivingLog(groupId, end),
            MetadataReply.Done.class,
            TIMEOUT));
  }

  @Override
  protected Duration getUptime() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
