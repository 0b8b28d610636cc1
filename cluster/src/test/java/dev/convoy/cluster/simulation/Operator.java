package dev.convoy.cluster.simulation;

import dev.convoy.cluster.membership.ClusterKnowledge;
import dev.convoy.cluster.membership.HistoryBranch;
import dev.convoy.cluster.membership.PeerState;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.CommitFloor;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.types.io.ClusterVersion;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The admin commands, each sent to a random running node. */
final class Operator {
  private final World world;

  Operator(World world) {
    this.world = world;
  }

  void removeNode(int nodeId) {
    runCommand(
        process -> process.membership.execute(new MetadataCommand.RemoveNode(nodeId, false)));
  }

  /** {@code isAllowed} is asked last, once the product has no objection. */
  void abandonNode(int lostId, BooleanSupplier isAllowed) {
    runCommand(
        process -> {
          List<NodeProcess> peers = contactAllNodes(process);
          if (process.getTopology().findNode(lostId).isEmpty()
              || process.membership.getRetiredIds().contains(lostId)
              || peers.stream().anyMatch(peer -> world.connect(peer.nodeId, lostId).isPresent())
              || !isAllowed.getAsBoolean()) {
            return;
          }
          world.trace("node %d abandons node %d", process.nodeId, lostId);
          if (world.isReleasedProtocol) {
            ClusterKnowledge retirement =
                new ClusterKnowledge(0, Set.of(lostId), new CommitFloor(LogPosition.START, 0, 0));
            peers.forEach(
                peer ->
                    peer.exchange.mergePeerState(
                        process.nodeId,
                        new PeerState(
                            1,
                            List.of(),
                            retirement,
                            Map.of(),
                            0,
                            null,
                            ClusterVersion.LATEST,
                            HistoryBranch.NONE)));
          } else {
            process.history.abandonNode(lostId);
            contactAllNodes(process).forEach(NodeProcess::saveEvidence);
          }
        });
  }

  void confirmDisks(boolean isForced) {
    runCommand(
        process -> {
          if (contactAllNodes(process).stream().noneMatch(Operator::isMetadataReplicaWaiting)) {
            return;
          }
          if (!world.isReleasedProtocol) {
            process.history.startMetadataEra();
          }
          for (NodeProcess peer : contactAllNodes(process)) {
            peer.saveEvidence();
            peer.replicas.values().forEach(replica -> replica.recovery.confirmDisk(isForced));
          }
        });
  }

  private static boolean isMetadataReplicaWaiting(NodeProcess process) {
    return process.replicas.containsKey(Topology.METADATA_GROUP_ID)
        && process.findRaft(Topology.METADATA_GROUP_ID).isEmpty();
  }

  void acceptDataLoss(Runnable listener) {
    runCommand(
        process -> {
          List<Integer> groupIds =
              contactAllNodes(process).stream()
                  .flatMap(peer -> peer.listLostGroupIds().stream())
                  .distinct()
                  .toList();
          if (groupIds.isEmpty()) {
            return;
          }
          world.trace("node %d accepts the loss in the groups %s", process.nodeId, groupIds);
          listener.run();
          if (groupIds.contains(Topology.METADATA_GROUP_ID)) {
            process.history.acceptMetadataLoss();
            contactAllNodes(process).forEach(NodeProcess::saveEvidence);
          } else {
            requireNoHolder(process, groupIds.getFirst());
            var _ = process.membership.execute(new MetadataCommand.AcceptShardLoss(groupIds));
          }
        });
  }

  private void requireNoHolder(NodeProcess process, int shardId) {
    LogPosition floor = process.membership.readFloor(shardId).position();
    world.disks.forEach(
        (nodeId, disk) -> {
          if (!process.membership.getRetiredIds().contains(nodeId)
              && disk.logs.getOrDefault(shardId, new Disk.Log()).hasPosition(floor)) {
            throw new Violation(
                Violation.Kind.DIVERGED_SHARD,
                "node " + nodeId + " holds " + floor + ", which is reported as lost");
          }
        });
  }

  private void runCommand(Consumer<NodeProcess> command) {
    List<NodeProcess> candidates = world.listActiveProcesses();
    if (!candidates.isEmpty()) {
      NodeProcess process = world.pick(candidates);
      world.tryTask(process, () -> command.accept(process));
    }
  }

  private List<NodeProcess> contactAllNodes(NodeProcess process) {
    Set<Integer> knownIds = new TreeSet<>(Set.of(process.nodeId));
    List<NodeProcess> peers;
    do {
      peers =
          knownIds.stream()
              .filter(process.membership::contactNode)
              .map(world.processes::get)
              .toList();
    } while (knownIds.addAll(process.membership.listNodeIds()));
    return peers;
  }
}
