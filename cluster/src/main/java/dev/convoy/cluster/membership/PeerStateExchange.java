package dev.convoy.cluster.membership;

import dev.convoy.cluster.placement.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Describes this node's trackers to peers, and merges the peers' states into them. Thread-safe. */
public final class PeerStateExchange {
  private final TopologyHolder topology;
  private final HistoryTracker history;
  private final IncarnationTracker incarnations;

  /** The topology version in the last state of each peer that has sent one to this process. */
  private final Map<Integer, Long> peerVersions = new HashMap<>();

  public PeerStateExchange(long incarnation, Evidence saved, TopologyHolder topology) {
    this.topology = topology;
    history = new HistoryTracker(saved, topology);
    incarnations = new IncarnationTracker(incarnation, saved.incarnations());
  }

  public HistoryTracker getHistory() {
    return history;
  }

  public IncarnationTracker getIncarnations() {
    return incarnations;
  }

  public synchronized Evidence captureEvidence() {
    return history.captureEvidence(incarnations.capturePeerIncarnations());
  }

  public synchronized PeerState createPeerState(int receiverId) {
    Topology current = topology.getTopology();

    return new PeerState(
        incarnations.getLocalIncarnation(),
        incarnations.listPeerIncarnations(receiverId),
        history.getKnowledge(),
        history.getStoredPositions(),
        current.version(),
        current.version() > peerVersions.getOrDefault(receiverId, 0L) ? current : null,
        history.getClusterVersion(),
        history.getBranch());
  }

  /** Returns whether the branches of two nodes {@link HistoryBranch#conflictsWith conflict}. */
  public boolean areConflicting(
      int firstId, HistoryBranch first, int secondId, HistoryBranch second) {
    if (first.getLastTermId() == second.getLastTermId()) {
      return false;
    }
    Topology current = topology.getTopology();
    List<Integer> secondGroupIds = current.listHostedGroupIds(secondId);
    return first.conflictsWith(
        second,
        current.listHostedGroupIds(firstId).stream()
            .anyMatch(id -> id != Topology.METADATA_GROUP_ID && secondGroupIds.contains(id)));
  }

  /** Throws XX001, and merges nothing, if the sender belongs to another cluster. */
  public synchronized void mergePeerState(int senderId, PeerState state) {
    ClusterKnowledge.requireSameCluster(
        history.getKnowledge().clusterId(), state.knowledge().clusterId());
    // Before the knowledge, whose accepted era lets a new metadata log begin.
    history.recordClusterVersion(state.clusterVersion());
    history.mergeKnowledge(state.knowledge());
    state.storedPositions().forEach(history::recordStoredPosition);
    topology.offer(state.topology());
    peerVersions.put(senderId, state.topologyVersion());
    incarnations.recordMetIncarnations(senderId, state.receiverIncarnations());
  }

  synchronized boolean hasStateOf(int nodeId) {
    return peerVersions.containsKey(nodeId);
  }
}
