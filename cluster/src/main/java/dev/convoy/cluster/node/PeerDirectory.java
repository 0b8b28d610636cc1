package dev.convoy.cluster.node;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.gateway.TopologyCache;
import dev.convoy.cluster.membership.Greeting;
import dev.convoy.cluster.membership.Witness;
import dev.convoy.cluster.membership.WitnessedMembership;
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
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The requests by which nodes find each other and share evidence. They need no metadata leader. */
final class PeerDirectory extends WitnessedMembership {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Endpoint<GreetRequest, GreetReply> GREET =
      new Endpoint<>("node.greet", TrafficClass.CONTROL, GreetRequest.class, GreetReply.class);
  private static final Endpoint<PollRequest, PollReply> POLL =
      new Endpoint<>("node.poll", TrafficClass.CONTROL, PollRequest.class, PollReply.class);

  private final NodeDescriptor localNode;
  private final Transport transport;
  private final TopologyCache topology;
  private final Witness witness;
  private final NodeDirectory directory;
  private final MetadataClient metadata;
  private volatile long startNanos = System.nanoTime();

  /** A node registers its address only with a leader, whose election may be waiting for it. */
  private record GreetRequest(NodeDescriptor sender, Greeting greeting) {}

  /** Two nodes that have both moved can find each other only through a third. */
  private record GreetReply(Greeting greeting, List<NodeDescriptor> movedNodes) {}

  private record PollRequest(
      NodeDescriptor sender, Greeting greeting, Poll poll, Map<Integer, Long> lossEras) {}

  private record PollReply(Greeting greeting, ReplicaStatus status, Map<Integer, Long> lossEras) {}

  PeerDirectory(
      NodeDescriptor localNode,
      Transport transport,
      TopologyCache topology,
      Witness witness,
      NodeDirectory directory,
      MetadataClient metadata) {
    super(transport.getLocalNodeId(), witness);
    this.localNode = localNode;
    this.transport = transport;
    this.topology = topology;
    this.witness = witness;
    this.directory = directory;
    this.metadata = metadata;
  }

  /** Starts to answer peers. Tasks on {@code executor} may block. */
  void startAnswering(RaftHost host, Executor executor) {
    startNanos = System.nanoTime();
    transport.registerHandler(
        GREET,
        (senderId, request) -> {
          witness.acceptGreeting(senderId, request.greeting());
          topology.observeAddress(request.sender());
          return CompletableFuture.completedFuture(
              new GreetReply(witness.createGreeting(senderId), topology.listMovedNodes()));
        });
    transport.registerHandler(
        POLL,
        (senderId, request) ->
            CompletableFuture.supplyAsync(() -> answerPoll(host, senderId, request), executor));
  }

  private PollReply answerPoll(RaftHost host, int senderId, PollRequest request) {
    acceptPollGreeting(senderId, request.greeting());
    metadata.getAcceptedLosses().addShardEras(request.lossEras());
    topology.observeAddress(request.sender());
    if (!directory.hasSavedIncarnation(senderId, request.greeting().incarnation())) {
      directory.saveEvidence(witness);
    }
    return new PollReply(
        witness.createGreeting(senderId),
        host.answerPoll(senderId, request.poll()),
        metadata.getAcceptedLosses().getShardEras());
  }

  private void acceptPollGreeting(int peerId, Greeting greeting) {
    witness.acceptGreeting(peerId, greeting);
    witness.recordIncarnation(peerId, greeting.incarnation());
  }

  /** Exchanges greetings with {@code nodeIds}. The result has the nodes that answered. */
  CompletableFuture<Set<Integer>> greetNodes(Collection<Integer> nodeIds) {
    return Futures.collectSuccesses(
            nodeIds,
            nodeId ->
                transport
                    .call(
                        nodeId,
                        GREET,
                        new GreetRequest(localNode, witness.createGreeting(nodeId)),
                        TIMEOUT)
                    .thenApply(
                        reply -> {
                          witness.acceptGreeting(nodeId, reply.greeting());
                          topology.offerAddresses(reply.movedNodes());
                          return reply;
                        }))
        .thenApply(Map::keySet);
  }

  @Override
  public Map<Integer, ReplicaStatus> pollReplicas(Poll poll, Collection<Integer> nodeIds) {
    if (poll.groupId() == Topology.METADATA_GROUP_ID) {
      witness.markMetadataMember();
    }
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
                            witness.createGreeting(nodeId),
                            poll,
                            metadata.getAcceptedLosses().getShardEras()),
                        POLL_TIMEOUT)
                    .thenApply(
                        reply -> {
                          acceptPollGreeting(nodeId, reply.greeting());
                          metadata.getAcceptedLosses().addShardEras(reply.lossEras());
                          return reply.status();
                        })));
  }

  @Override
  public CommitFloor readFloor(int groupId) {
    return groupId == Topology.METADATA_GROUP_ID
        ? witness.getKnowledge().metadataFloor()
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
  public void fenceShard(int shardId, long era) {
    Futures.await(
        metadata.execute(
            new MetadataCommand.FenceShard(shardId, era), MetadataReply.Done.class, TIMEOUT));
  }

  @Override
  public void recordSurvivingLog(int shardId, LogPosition end) {
    Futures.await(
        metadata.execute(
            new MetadataCommand.RecordSurvivingLog(shardId, end),
            MetadataReply.Done.class,
            TIMEOUT));
  }

  @Override
  protected Duration getUptime() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
