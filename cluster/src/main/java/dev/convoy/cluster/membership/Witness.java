package dev.convoy.cluster.membership;

import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.CommitFloor;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.types.io.Appended;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node's evidence about the cluster's history and its peers' processes. Thread-safe. */
public final class Witness {
  /** Enough to find a clean shutdown behind several processes that only waited. */
  private static final int KEPT_INCARNATION_COUNT = 16;

  private final long incarnation;
  private final TopologyHolder topology;
  private final Map<Integer, List<Long>> incarnations;

  /** The processes of this node that each peer met before the present one, oldest first. */
  private final Map<Integer, List<Long>> previousIncarnations = new HashMap<>();

  /** The topology version in the last greeting of each node that has greeted this process. */
  private final Map<Integer, Long> peerVersions = new HashMap<>();

  private final Map<Integer, LogPosition> storedPositions;

  private volatile ClusterKnowledge knowledge;
  private volatile HistoryMark mark;
  private volatile boolean isMarkVerified;

  /**
   * What a witness keeps on disk.
   *
   * @param mark the last one that this node has itself received from a leader
   * @param incarnations the last processes of each peer, oldest first, by node id
   */
  public record Evidence(
      ClusterKnowledge knowledge,
      HistoryMark mark,
      Map<Integer, List<Long>> incarnations,
      @Appended @Nullable Map<Integer, LogPosition> storedPositions) {
    public static final Evidence NONE =
        new Evidence(ClusterKnowledge.NONE, HistoryMark.NONE, Map.of(), Map.of());
  }

  public Witness(long incarnation, Evidence saved, TopologyHolder topology) {
    this.incarnation = incarnation;
    this.topology = topology;
    knowledge = saved.knowledge();
    mark = saved.mark();
    incarnations = new HashMap<>(saved.incarnations());
    storedPositions = new HashMap<>(Objects.requireNonNullElse(saved.storedPositions(), Map.of()));
  }

  public long getIncarnation() {
    return incarnation;
  }

  public Topology getTopology() {
    return topology.getTopology();
  }

  public HistoryMark getMark() {
    return mark;
  }

  /** Returns whether a leader has confirmed to this process that its history has the mark. */
  boolean isMarkVerified() {
    return isMarkVerified;
  }

  /** Returns the knowledge, with what the topology implies. */
  public ClusterKnowledge getKnowledge() {
    Topology current = topology.getTopology();
    ClusterKnowledge known = knowledge;
    boolean isFoundingUnknown =
        current.version() > 0 && known.metadataFloor().position().index() == 0;
    if (isFoundingUnknown || !known.retiredIds().containsAll(current.retiredNodeIds())) {
      learn(
          new ClusterKnowledge(
              0,
              Set.copyOf(current.retiredNodeIds()),
              new CommitFloor(new LogPosition(1, 1), 0, 0)));
    }
    return knowledge;
  }

  /** Returns whether this node knows of an abandonment that the metadata group has not logged. */
  public boolean hasUnloggedAbandonment() {
    return !getTopology().retiredNodeIds().containsAll(knowledge.retiredIds());
  }

  public synchronized Evidence captureEvidence() {
    return new Evidence(getKnowledge(), mark, Map.copyOf(incarnations), getStoredPositions());
  }

  /** Records the mark in a reply of a leader that has checked this node's own mark. */
  public synchronized void observeMark(HistoryMark observed) {
    LogPosition position = observed.position();
    learn(
        new ClusterKnowledge(
            observed.clusterId(), Set.of(), new CommitFloor(position, position.getEra(), 0)));
    if (mark.position().isBefore(position)) {
      mark = observed;
    }
    isMarkVerified = true;
  }

  /**
   * Returns, by node id, a committed entry that each metadata member is known to have synced. A log
   * that ends before its entry was restored from a backup or damaged.
   */
  synchronized Map<Integer, LogPosition> getStoredPositions() {
    return Map.copyOf(storedPositions);
  }

  /** Records the number that prefixes this process's row ids, so that no later era reuses it. */
  public void recordRegistration(long number) {
    learn(new ClusterKnowledge(0, Set.of(), ClusterKnowledge.NONE.metadataFloor(), number));
  }

  public synchronized void recordStoredPosition(int nodeId, LogPosition position) {
    storedPositions.merge(nodeId, position, LogPosition::max);
  }

  public synchronized Greeting createGreeting(int receiverId) {
    Topology current = topology.getTopology();
    return new Greeting(
        incarnation,
        incarnations.getOrDefault(receiverId, List.of()),
        getKnowledge(),
        getStoredPositions(),
        current.version(),
        current.version() > peerVersions.getOrDefault(receiverId, 0L) ? current : null);
  }

  /** Throws XX001, and learns nothing, if the sender belongs to another cluster. */
  public synchronized void acceptGreeting(int senderId, Greeting greeting) {
    learn(greeting.knowledge());
    greeting.storedPositions().forEach(this::recordStoredPosition);
    topology.offer(greeting.topology());
    peerVersions.put(senderId, greeting.topologyVersion());
    List<Long> met = greeting.receiverIncarnations();
    int index = met.indexOf(incarnation);
    previousIncarnations.put(senderId, met.subList(0, Math.max(index, 0)));
  }

  /**
   * Records the process of a peer that shares a group with this node. The evidence must be saved
   * before the peer gets a reply to its poll.
   */
  public synchronized void recordIncarnation(int peerId, long peerIncarnation) {
    List<Long> known = incarnations.getOrDefault(peerId, List.of());
    if (known.contains(peerIncarnation)) {
      return;
    }
    incarnations.put(
        peerId,
        Stream.concat(known.stream(), Stream.of(peerIncarnation))
            .skip(known.size() < KEPT_INCARNATION_COUNT ? 0 : 1)
            .toList());
  }

  synchronized List<Long> listPreviousIncarnations(int peerId) {
    return previousIncarnations.getOrDefault(peerId, List.of());
  }

  synchronized boolean hasGreeted(int nodeId) {
    return peerVersions.containsKey(nodeId);
  }

  /** Retires {@code nodeId}. The metadata group enters a new era if it may lose entries by that. */
  public synchronized void abandonNode(int nodeId) {
    boolean mayBeMember =
        getTopology().findNode(nodeId).map(node -> node.hasRole(NodeRole.METADATA)).orElse(true);
    long era = mayBeMember ? knowledge.metadataFloor().era() + 1 : 0;
    learn(new ClusterKnowledge(0, Set.of(nodeId), new CommitFloor(LogPosition.START, era, 0)));
  }

  /**
   * Makes the metadata replicas that start from now on use terms and versions that no missing
   * member can have used.
   */
  public synchronized void startMetadataEra() {
    long era = knowledge.metadataFloor().era() + 1;
    learn(new ClusterKnowledge(0, Set.of(), new CommitFloor(LogPosition.START, era, 0)));
  }

  /** Lets the metadata group continue in a new era, whatever its witnesses have seen before it. */
  public synchronized void acceptMetadataLoss() {
    long era = knowledge.metadataFloor().era() + 1;
    learn(new ClusterKnowledge(0, Set.of(), new CommitFloor(LogPosition.START, era, era)));
  }

  private synchronized void learn(ClusterKnowledge other) {
    knowledge = knowledge.merge(other);
  }
}
