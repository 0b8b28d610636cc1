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
public abstract class LocalMembership implements Membership {
  /**
   * How long a new process listens for running nodes that its disk does not know. They contact the
   * metadata members that they know several times in this period.
   */
  public static final Duration LISTENING_PERIOD = Duration.ofMillis(1500);

  private final int localNodeId;
  private final PeerStateExchange exchange;
  private final HistoryTracker history;

  protected LocalMembership(int localNodeId, PeerStateExchange exchange) {
    this.localNodeId = localNodeId;
    this.exchange = exchange;
    history = exchange.getHistory();
  }

  /** Returns how long this process has been answering its peers. */
  protected abstract Duration getUptime();

  @Override
  public int getLocalNodeId() {
    return localNodeId;
  }

  @Override
  public long getClusterId() {
    return history.getKnowledge().clusterId();
  }

  @Override
  public void recordMetadataEra(long era) {
    history.recordMetadataEra(era);
  }

  @Override
  public long getIncarnation() {
    return exchange.getIncarnations().getLocalIncarnation();
  }

  @Override
  public boolean isFirstProcess() {
    return history.isFirstProcess();
  }

  @Override
  public List<Long> listPreviousIncarnations(int peerId) {
    return exchange.getIncarnations().listPreviousIncarnations(peerId);
  }

  @Override
  public List<Integer> listNodeIds() {
    return history.getTopology().nodes().stream().map(NodeDescriptor::nodeId).toList();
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
    Topology topology = history.getTopology();
    return topology.hasGroup(groupId)
        ? topology.getGroup(groupId)
        : ReplicaSet.createStable(List.of());
  }

  @Override
  public Set<Integer> getRetiredIds() {
    return history.getKnowledge().retiredIds();
  }

  @Override
  public Map<Integer, LogPosition> getStoredPositions(int groupId) {
    return groupId == Topology.METADATA_GROUP_ID ? history.getStoredPositions() : Map.of();
  }

  @Override
  public Optional<String> findAwaitedNodes(boolean hasLeader) {
    if (hasLeader) {
      return history.isMarkVerified()
          ? Optional.empty()
          : Optional.of("the metadata leader to confirm this node's history");
    }
    if (history.getTopology().version() == 0) {
      // If only the metadata members have lost their disks, the data nodes know of the cluster.
      List<Integer> dataNodeIds = listDataNodeIds();
      List<Integer> silentIds = listSilentDataNodeIds();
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

  @Override
  public List<Integer> listSilentDataNodeIds() {
    return listDataNodeIds().stream()
        .filter(id -> id != localNodeId && !exchange.hasStateOf(id))
        .toList();
  }

  private List<Integer> listDataNodeIds() {
    return history.getTopology().nodes().stream()
        .filter(node -> node.hasRole(NodeRole.DATA))
        .map(NodeDescriptor::nodeId)
        .toList();
  }
}
