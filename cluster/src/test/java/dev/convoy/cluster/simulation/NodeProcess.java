package dev.convoy.cluster.simulation;

import com.google.common.collect.Maps;
import dev.convoy.cluster.membership.HistoryTracker;
import dev.convoy.cluster.membership.PeerStateExchange;
import dev.convoy.cluster.membership.TopologyHolder;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataReply;
import dev.convoy.cluster.placement.ReplicaSet;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.CleanShutdown;
import dev.convoy.cluster.raft.Poll;
import dev.convoy.cluster.raft.RecoveryProtocol;
import dev.convoy.cluster.raft.ReplicaStatus;
import dev.convoy.cluster.raft.Voters;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One process of a node, with the background loops of the product. */
final class NodeProcess implements TopologyHolder {
  final World world;
  final int nodeId;
  final Disk disk;
  final SharedMemory memory;
  final PeerStateExchange exchange;
  final HistoryTracker history;
  final ModelMembership membership;
  final Map<Integer, ModelReplica> replicas = new TreeMap<>();
  private final Map<Integer, Integer> candidateIds = new TreeMap<>();
  private Topology topology;
  private @Nullable ModelMetadata metadata;
  private boolean isInContact;

  /** 0 until the node has registered. */
  private long epoch;

  NodeProcess(World world, int nodeId, Disk disk) {
    this.world = world;
    this.nodeId = nodeId;
    this.disk = disk;
    topology = disk.topology;
    exchange = new PeerStateExchange(world.random.nextLong(1, Long.MAX_VALUE), disk.evidence, this);
    history = exchange.getHistory();
    membership = new ModelMembership(this, exchange);
    memory = world.memories.computeIfAbsent(nodeId, _ -> new SharedMemory());
    memory.processes = memory.processes.withWaitingProcess(membership.getIncarnation());
    if (!world.isReleasedProtocol) {
      membership.recordMetadataEra(memory.getRecordedEra());
    }
    if (!world.isReleasedProtocol
        && memory.mark.clusterId() == history.getKnowledge().clusterId()
        && !disk.logs.containsKey(Topology.METADATA_GROUP_ID)) {
      history.mergeMark(memory.mark);
    }
  }

  @Override
  public Topology getTopology() {
    return topology;
  }

  @Override
  public void offer(@Nullable Topology candidate) {
    topology = candidate != null && candidate.version() > topology.version() ? candidate : topology;
  }

  long getEpoch() {
    return epoch;
  }

  boolean isInContact() {
    return isInContact;
  }

  boolean isUp() {
    return isInContact
        && topology.listHostedGroupIds(nodeId).stream()
            .allMatch(groupId -> findRaft(groupId).isPresent());
  }

  Optional<ModelRaft> findRaft(int groupId) {
    return Optional.ofNullable(replicas.get(groupId)).flatMap(ModelReplica::findRaft);
  }

  Optional<ModelRaft> acceptRaftCall(int senderId, int groupId, boolean isVoteRequest) {
    if (membership.getRetiredIds().contains(senderId)) {
      return Optional.empty();
    }
    ModelReplica replica = replicas.get(groupId);
    if (replica == null) {
      if (isVoteRequest && !world.isReleasedProtocol) {
        candidateIds.put(groupId, senderId);
      }
      return Optional.empty();
    }
    if (replica.findRaft().isEmpty()) {
      replica.recovery.addNamedIds(List.of(senderId));
    }
    return replica.findRaft();
  }

  Optional<ReplicaStatus> answerPoll(int senderId, Poll poll) {
    int groupId = poll.groupId();
    return disk.logs.containsKey(groupId)
        ? Optional.ofNullable(replicas.get(groupId))
            .map(replica -> replica.answerPoll(senderId, poll))
        : Optional.of(
            memory.addMissingCommit(
                groupId, ReplicaStatus.createAbsent(disk.successors.get(groupId))));
  }

  Optional<ModelMetadata> findMetadataLeader() {
    return findLeadingMetadata().filter(ModelMetadata::isAnswering);
  }

  private Optional<ModelMetadata> findLeadingMetadata() {
    return findRaft(Topology.METADATA_GROUP_ID)
        .filter(ModelRaft::isLeader)
        .map(
            raft -> {
              if (metadata == null || !metadata.raft.equals(raft)) {
                metadata = new ModelMetadata(this, raft);
              }
              return metadata;
            });
  }

  List<Integer> listLostGroupIds() {
    return findMetadataLeader().filter(leader -> leader.getState().hasLostEntries()).isPresent()
        ? List.of(Topology.METADATA_GROUP_ID)
        : List.copyOf(Maps.filterValues(replicas, ModelReplica::hasLostData).keySet());
  }

  void restartReplica(int groupId) {
    world.trace("node %d opens group %d", nodeId, groupId);
    replicas.put(groupId, new ModelReplica(this, groupId));
  }

  void saveEvidence() {
    disk.topology = topology;
    disk.evidence = world.isReleasedProtocol ? disk.evidence : exchange.captureEvidence();
  }

  void shutDownCleanly() {
    replicas
        .values()
        .forEach(
            replica ->
                replica
                    .findRaft()
                    .ifPresent(
                        raft -> {
                          List<Integer> confirmingPeerIds = chooseConfirmingPeers(raft.getVoters());
                          replica.log.shutdown =
                              new CleanShutdown(
                                  exchange.getIncarnations().getLocalIncarnation(),
                                  raft.getTerm(),
                                  replica.log.getLastPosition(),
                                  confirmingPeerIds);
                        }));
    saveEvidence();
  }

  /** The order of the silent peers is random, because it must not matter for safety. */
  private List<Integer> chooseConfirmingPeers(Voters voters) {
    List<Integer> peerIds = voters.listIdsExcept(Set.of(nodeId));
    return CleanShutdown.chooseConfirmingPeers(
        voters,
        nodeId,
        peerIds.stream().filter(id -> world.connect(nodeId, id).isPresent()).toList(),
        Maps.toMap(peerIds, _ -> world.random.nextLong()));
  }

  /** Returns one iteration of each loop. */
  List<Runnable> listTasks() {
    List<Runnable> tasks = new ArrayList<>();
    tasks.add(this::sendHeartbeat);
    tasks.add(this::reconcileReplicas);
    if (!world.isReleasedProtocol) {
      tasks.add(this::announceStoredPosition);
    }
    tasks.add(() -> findLeadingMetadata().ifPresent(ModelMetadata::runPeriodicTasks));
    for (int groupId : replicas.keySet()) {
      tasks.add(
          () ->
              Optional.ofNullable(replicas.get(groupId)).ifPresent(ModelReplica::runPeriodicTasks));
      tasks.add(
          () ->
              findRaft(groupId)
                  .filter(ModelRaft::isStableLeader)
                  .ifPresent(raft -> advanceMove(groupId, raft)));
    }
    return tasks;
  }

  private void sendHeartbeat() {
    if (!isInContact || history.hasUnloggedAbandonment()) {
      topology.metadataGroup().listHostIds().forEach(membership::contactNode);
      var _ = membership.contactNode(world.pick(membership.listNodeIds()));
    }
    isInContact = false;
    if (epoch == 0 || membership.callLeader(leader -> leader.getState().hasEnded(epoch))) {
      MetadataCommand registration =
          new MetadataCommand.RegisterGateway(
              world.layout.describeNode(nodeId), world.random.nextLong());
      MetadataReply.Registered reply = (MetadataReply.Registered) membership.execute(registration);
      epoch = reply.epoch();
      if (reply.isFirst()) {
        history.markFirstProcess();
      }
    }
    isInContact = true;
  }

  private void announceStoredPosition() {
    Optional<ModelRaft> raft = findRaft(Topology.METADATA_GROUP_ID);
    if (raft.isPresent() && world.random.nextInt(4) == 0) {
      history.recordStoredPosition(nodeId, raft.get().listCommitted().getLast().position());
      topology.metadataGroup().nodeIds().forEach(membership::contactNode);
    }
  }

  private void reconcileReplicas() {
    memory.mark = history.getMark();
    if (topology.version() > disk.topology.version() || world.random.nextInt(4) == 0) {
      saveEvidence();
    }
    for (int groupId : epoch == 0 ? List.of(Topology.METADATA_GROUP_ID) : topology.listGroupIds()) {
      List<Integer> hostIds = topology.getGroup(groupId).listHostIds();
      if (!replicas.containsKey(groupId)
          && (hostIds.contains(nodeId)
              || disk.logs.containsKey(groupId)
              || isMissingVoter(groupId))) {
        restartReplica(groupId);
      }
      if (epoch != 0 && replicas.containsKey(groupId) && !hostIds.contains(nodeId)) {
        deleteIfMoved(groupId, hostIds);
      }
    }
  }

  private boolean isMissingVoter(int groupId) {
    Integer candidateId = candidateIds.remove(groupId);
    return candidateId != null
        && RecoveryProtocol.isMissingVoter(
            membership,
            groupId,
            candidateId,
            ReplicaStatus.createAbsent(disk.successors.get(groupId)));
  }

  private void deleteIfMoved(int groupId, List<Integer> hostIds) {
    long topologyVersion = topology.version();
    for (ReplicaStatus status :
        membership.pollReplicas(new Poll(groupId, 0, List.of()), hostIds).values()) {
      if (status.confirmsRemovalOf(nodeId) && topology.version() == topologyVersion) {
        world.trace("node %d deletes group %d", nodeId, groupId);
        disk.successors.put(groupId, status.toSuccessors());
        disk.logs.remove(groupId);
        replicas.remove(groupId);
      }
    }
  }

  private void advanceMove(int groupId, ModelRaft leader) {
    if (!topology.getGroup(groupId).listHostIds().contains(nodeId)) {
      leader.transferLeadership();
      return;
    }
    List<Integer> memberIds = leader.getVoters().listIds();
    if (epoch == 0
        || (!topology.getGroup(groupId).isMoving()
            && topology.listLiveTargetIds(groupId).equals(memberIds))) {
      return;
    }
    var _ = membership.callLeader(ModelMetadata::readState);
    ReplicaSet group = topology.getGroup(groupId);
    List<Integer> targetIds = topology.listLiveTargetIds(groupId);
    if (targetIds.equals(memberIds)) {
      if (group.isMoving()) {
        var _ =
            membership.execute(new MetadataCommand.CompleteMove(groupId, group.targetNodeIds()));
      }
      return;
    }
    Map<Integer, ReplicaStatus> replies =
        membership.pollReplicas(new Poll(groupId, 0, List.of()), targetIds);
    if (leader.isStableLeader()
        && topology.listLiveTargetIds(groupId).equals(targetIds)
        && leader.getVoters().mayChangeTo(targetIds, replies)) {
      world.trace("node %d moves group %d to %s", nodeId, groupId, targetIds);
      leader.changeMembers(targetIds);
    }
  }
}
