package dev.convoy.cluster.membership;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.placement.ReplicaSet;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.raft.Membership;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The part of a {@link Membership} that follows from a node's own evidence, without a request. */
public abstract class WitnessedMembership implements Membership {
  /**
   * How long a new process listens for running nodes that its disk does not know. They contact the
   * metadata members that they know several times in this period.
   */
  public static final Duration LISTENING_PERIOD = Duration.ofMillis(1500);

  private final int localNodeId;
  private final Witness witness;

  protected WitnessedMembership(int localNodeId, Witness witness) {
    this.localNodeId = localNodeId;
    this.witness = witness;
  }

  /** Returns how long this process has been answering its peers. */
  protected abstract Duration getUptime();

  @Override
  public int getLocalNodeId() {
    return localNodeId;
  }

  @Override
  public long getIncarnation() {
    return witness.getIncarnation();
  }

  @Override
  public boolean isFirstProcess() {
    return witness.isFirstProcess();
  }

  @Override
  public List<Long> listPreviousIncarnations(int peerId) {
    return witness.listPreviousIncarnations(peerId);
  }

  @Override
  public List<Integer> listNodeIds() {
    return witness.getTopology().nodes().stream().map(NodeDescriptor::nodeId).toList();
  }

  @Override
  public List<Integer> listMemberIds(int groupId) {
    return getGroup(groupId).nodeIds();
  }

  @Override
  public List<Integer> listTargetIds(int groupId) {
    return getGroup(groupId).targetNodeIds();
  }

  private ReplicaSet getGroup(int groupId) {
    Topology topology = witness.getTopology();
    return groupId < topology.getShardCount()
        ? topology.getGroup(groupId)
        : ReplicaSet.createStable(List.of());
  }

  @Override
  public Set<Integer> getRetiredIds() {
    return witness.getKnowledge().retiredIds();
  }

  @Override
  public Map<Integer, LogPosition> getStoredPositions(int groupId) {
    return groupId == Topology.METADATA_GROUP_ID ? witness.getStoredPositions() : Map.of();
  }

  @Override
  public Optional<String> findAwaitedWitnesses(boolean hasLeader) {
    if (hasLeader) {
      return witness.isMarkVerified()
          ? Optional.empty()
          : Optional.of("the metadata leader to confirm this node's history");
    }
    if (witness.getTopology().version() == 0) {
      // If only the metadata members have lost their disks, the data nodes know of the cluster.
      List<Integer> dataNodeIds = listDataNodeIds();
      List<Integer> silentIds =
          dataNodeIds.stream().filter(id -> id != localNodeId && !witness.hasGreeted(id)).toList();
      if (2 * silentIds.size() >= dataNodeIds.size()) {
        return Optional.of(
            "a majority of the data nodes before founding a cluster; the nodes "
                + silentIds
                + " are silent");
      }
    }
    return getUptime().compareTo(LISTENING_PERIOD) < 0 && listNodeIds().size() > 1
        ? Optional.of("running nodes to report what they know")
        : Optional.empty();
  }

  private List<Integer> listDataNodeIds() {
    return witness.getTopology().nodes().stream()
        .filter(node -> node.hasRole(NodeRole.DATA))
        .map(NodeDescriptor::nodeId)
        .toList();
  }
}
