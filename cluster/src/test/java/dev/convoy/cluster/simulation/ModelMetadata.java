package dev.convoy.cluster.simulation;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.membership.HistoryMark;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataDriver;
import dev.convoy.cluster.metadata.MetadataReply;
import dev.convoy.cluster.placement.NodeCondition;
import dev.convoy.cluster.placement.RepairPlanner;
import dev.convoy.cluster.placement.Topology;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The product's metadata state on one running replica, and the work of its leader. */
final class ModelMetadata {
  final ModelRaft raft;
  private final NodeProcess process;
  private final MetadataDriver state = new MetadataDriver();
  private int appliedCount;
  private @Nullable MetadataReply lastReply;

  ModelMetadata(NodeProcess process, ModelRaft raft) {
    this.process = process;
    this.raft = raft;
  }

  MetadataDriver getState() {
    for (List<Disk.Entry> entries = raft.listCommitted(); appliedCount < entries.size(); ) {
      Disk.Entry entry = entries.get(appliedCount++);
      if (entry.payload() instanceof MetadataCommand command) {
        lastReply = state.apply(command, entry.position());
      }
    }
    return state;
  }

  /** Returns the state for a linearizable read. */
  MetadataDriver readState() {
    if (!raft.confirmLeadership()) {
      throw World.UNAVAILABLE;
    }
    return getState();
  }

  boolean isAnswering() {
    return raft.isLeader() && getState().hasBegunTerm(raft.getTerm());
  }

  MetadataReply execute(MetadataCommand command) {
    var _ = raft.propose(command);
    var _ = getState();
    if (lastReply instanceof MetadataReply.Rejected rejected) {
      throw rejected.toException();
    }
    return lastReply;
  }

  void requireMark(int nodeId, HistoryMark mark) {
    if (!getState().verifyMark(mark)) {
      var _ = execute(new MetadataCommand.CheckEvidence(nodeId, mark, 0));
      throw World.UNAVAILABLE;
    }
  }

  private boolean isDrained(int nodeId, Topology topology) {
    World world = process.world;
    return world.isReleasedProtocol
        || world
            .connect(process.nodeId, nodeId)
            .map(peer -> peer.getTopology().equals(topology) && peer.disk.logs.isEmpty())
            .orElseGet(
                () ->
                    topology.listGroupIds().stream().allMatch(id -> hasLeaderWithout(id, nodeId)));
  }

  private boolean hasLeaderWithout(int groupId, int nodeId) {
    return process.world.listActiveProcesses().stream()
        .flatMap(peer -> peer.findRaft(groupId).stream())
        .anyMatch(
            leader -> leader.isStableLeader() && !leader.getVoters().listIds().contains(nodeId));
  }

  void runPeriodicTasks() {
    World world = process.world;
    getState()
        .listOpeningCommands(raft.getTerm(), process.history, world.initialTopology, world.random)
        .forEach(this::execute);
    if (state.hasLostEntries()) {
      return;
    }
    Topology topology = state.getTopology();
    Map<Integer, NodeCondition> conditions = new TreeMap<>();
    Set<Integer> lostIds = new TreeSet<>();
    for (NodeDescriptor node : topology.nodes()) {
      Optional<NodeProcess> peer = world.connect(process.nodeId, node.nodeId());
      if (peer.filter(NodeProcess::isInContact).isPresent()) {
        conditions.put(node.nodeId(), new NodeCondition(peer.get().isUp(), Integer.MAX_VALUE));
      } else if (world.replacedIds.contains(node.nodeId())) {
        lostIds.add(node.nodeId());
      } else if (!world.isReleasedProtocol) {
        var _ = process.membership.contactNode(node.nodeId());
      }
    }
    Topology planned =
        RepairPlanner.planRepairs(
            topology, conditions, lostIds, Set.of(), nodeId -> isDrained(nodeId, topology));
    if (planned.version() != topology.version()) {
      world.trace(
          "node %d plans %s and %s", process.nodeId, planned.metadataGroup(), planned.shards());
      var _ = execute(new MetadataCommand.ReplaceTopology(topology.version(), planned));
    }
  }
}
