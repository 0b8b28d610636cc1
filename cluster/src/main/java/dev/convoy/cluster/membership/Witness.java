package dev.convoy.cluster.membership;

import com.google.common.collect.Sets;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.CommitFloor;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.Appended;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's evidence about the cluster's history and its peers' processes. Thread-safe. */
public final class Witness {
  private static final Logger LOG = LoggerFactory.getLogger(Witness.class);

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

  /** The nodes whose data directory was logged as that of another cluster. */
  private final Set<Integer> foreignNodeIds = new HashSet<>();

  /** The cluster id in each peer's last greeting, while this node cannot verify it, by node id. */
  private final Map<Integer, Long> reportedClusterIds = new HashMap<>();

  private final boolean hasSavedTopology;
  private Set<Long> registrationNonces;
  private volatile boolean isMetadataMember;
  private volatile ClusterKnowledge knowledge;
  private volatile HistoryMark mark;
  private volatile boolean isMarkVerified;
  private volatile boolean isFirstProcess;

  /**
   * What a witness keeps on disk.
   *
   * @param mark the last one that this node has itself received from a leader
   * @param incarnations the last processes of each peer, oldest first, by node id
   * @param registrationNonces the random values of the registrations that the metadata replicas
   *     held at their upgrade. They identify a directory of release 0.1.0, which has no cluster id.
   *     Null in the evidence of earlier releases.
   */
  public record Evidence(
      ClusterKnowledge knowledge,
      HistoryMark mark,
      Map<Integer, List<Long>> incarnations,
      @Appended @Nullable Map<Integer, LogPosition> storedPositions,
      @Appended @Nullable Set<Long> registrationNonces) {
    public static final Evidence NONE =
        new Evidence(ClusterKnowledge.NONE, HistoryMark.NONE, Map.of(), Map.of(), null);

    public Evidence withRegistrationNonces(Set<Long> nonces) {
      return new Evidence(knowledge, mark, incarnations, storedPositions, nonces);
    }
  }

  public Witness(long incarnation, Evidence saved, TopologyHolder topology) {
    this.incarnation = incarnation;
    this.topology = topology;
    hasSavedTopology = topology.getTopology().version() > 0;
    knowledge = saved.knowledge();
    mark = saved.mark();
    registrationNonces = Objects.requireNonNullElse(saved.registrationNonces(), Set.of());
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
    return new Evidence(
        getKnowledge(), mark, Map.copyOf(incarnations), getStoredPositions(), registrationNonces);
  }

  /**
   * Call before this node may copy a metadata log. If it has no nonces, it then adopts those of the
   * next greeting, and so cannot mix the logs of two clusters.
   */
  public void markMetadataMember() {
    isMetadataMember = true;
  }

  /** Returns whether this node has data of a cluster whose id it does not know. */
  public synchronized boolean isUnidentified() {
    return knowledge.clusterId() == 0
        && (getTopology().version() > 0 || !registrationNonces.isEmpty());
  }

  /**
   * Records the mark in a reply of a leader that has checked this node's own mark. Throws 57P03 if
   * the data directory may belong to another cluster: a leader accepts every mark without a cluster
   * id, and only a greeting compares such directories.
   */
  public synchronized void observeMark(int localNodeId, int leaderId, HistoryMark observed) {
    if (leaderId != localNodeId && isUnidentified()) {
      throw Futures.createUnavailable(
          "the data directory of node "
              + localNodeId
              + " has no cluster id, and no peer that has one has accepted it");
    }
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

  /** Records that this process has made the first registration of its node. */
  public void markFirstProcess() {
    isFirstProcess = true;
  }

  boolean isFirstProcess() {
    return isFirstProcess;
  }

  public synchronized void recordStoredPosition(int nodeId, LogPosition position) {
    storedPositions.merge(nodeId, position, LogPosition::max);
  }

  public synchronized Greeting createGreeting(int receiverId) {
    Topology current = topology.getTopology();
    boolean includesTopology = current.version() > peerVersions.getOrDefault(receiverId, 0L);
    return new Greeting(
        incarnation,
        incarnations.getOrDefault(receiverId, List.of()),
        getKnowledge(),
        getStoredPositions(),
        current.version(),
        includesTopology ? current : null,
        includesTopology || knowledge.clusterId() == 0 ? registrationNonces : Set.of(),
        isMarkVerified);
  }

  /** Throws XX001, and learns nothing, if the sender belongs to another cluster. */
  public synchronized void acceptGreeting(int senderId, Greeting greeting) {
    requireRelatedDirectory(senderId, greeting);
    // A node that cannot check the sender's nonces would pass foreign facts on as its own.
    boolean hasClusterId = greeting.knowledge().clusterId() != 0;
    boolean isUnverified =
        isUnidentified()
            && !isMetadataMember
            && registrationNonces.isEmpty()
            && (hasClusterId
                ? hasSavedTopology && !recordReportedClusterId(senderId, greeting)
                : !greeting.registrationNonces().isEmpty());
    if (!isUnverified && !registrationNonces.containsAll(greeting.registrationNonces())) {
      registrationNonces =
          Set.copyOf(Sets.union(registrationNonces, greeting.registrationNonces()));
    }
    if (!isUnverified || (!hasClusterId && getTopology().equals(greeting.topology()))) {
      learn(greeting.knowledge());
      greeting.storedPositions().forEach(this::recordStoredPosition);
      if (!hasUnverifiedNodes(greeting)) {
        topology.offer(greeting.topology());
      }
    }
    // A node without a cluster id needs the topology in every greeting.
    peerVersions.put(
        senderId, greeting.knowledge().clusterId() == 0 ? 0 : greeting.topologyVersion());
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

  /**
   * Returns whether this node may adopt the cluster id of {@code greeting}: its metadata group has
   * elected a leader, or half of the members in this node's topology have reported it. That
   * topology may be stale, and list members that were replaced.
   */
  private boolean recordReportedClusterId(int senderId, Greeting greeting) {
    Topology other = greeting.topology();
    if (other == null) {
      return false;
    }
    ClusterKnowledge reported = greeting.knowledge();
    reportedClusterIds.put(senderId, reported.clusterId());
    List<Integer> memberIds = getTopology().metadataGroup().nodeIds();
    // A single member elects itself, and a group shrinks to one only by retiring the others.
    boolean isForeignGroup =
        memberIds.size() > 1
            && other.metadataGroup().nodeIds().size() == 1
            && reported.retiredIds().size() < memberIds.size() - 1;
    List<Long> clusterIds =
        memberIds.stream().map(nodeId -> reportedClusterIds.getOrDefault(nodeId, 0L)).toList();
    return (greeting.hasReachedLeader() && !isForeignGroup)
        || 2 * Collections.frequency(clusterIds, reported.clusterId()) >= clusterIds.size();
  }

  /**
   * Returns whether a sender without a cluster id or nonces names nodes that this node's cluster
   * does not know. This node would otherwise confirm to them that they belong to its cluster.
   */
  private boolean hasUnverifiedNodes(Greeting greeting) {
    Topology other = greeting.topology();
    return other != null
        && greeting.knowledge().clusterId() == 0
        && greeting.registrationNonces().isEmpty()
        && hasSavedTopology
        && (knowledge.clusterId() != 0 || !registrationNonces.isEmpty())
        && !listUnknownNodeIds(getTopology(), other).isEmpty();
  }

  /** Returns the nodes of {@code other} that {@code known} neither lists nor has retired. */
  private static List<Integer> listUnknownNodeIds(Topology known, Topology other) {
    return other.nodes().stream()
        .map(NodeDescriptor::nodeId)
        .filter(id -> known.findNode(id).isEmpty() && !known.retiredNodeIds().contains(id))
        .toList();
  }

  /** A directory of release 0.1.0 has no cluster id, so its content must identify it. */
  private void requireRelatedDirectory(int senderId, Greeting greeting) {
    if (knowledge.clusterId() != 0 && greeting.knowledge().clusterId() != 0) {
      ClusterKnowledge.requireSameCluster(knowledge.clusterId(), greeting.knowledge().clusterId());
      return;
    }
    if (isUnidentified() && greeting.topology() == null && greeting.topologyVersion() > 0) {
      // The sender remembers the version of this node's previous process.
      throw Futures.createUnavailable("node " + senderId + " has not sent its topology");
    }
    Optional<String> mismatch = findMismatch(greeting);
    if (mismatch.isPresent()) {
      String message =
          "the data directories of this node and of node %d belong to different clusters: %s"
              .formatted(senderId, mismatch.get());
      if (foreignNodeIds.add(senderId)) {
        LOG.error("Check --peers and --directory: {}", message);
      }
      throw new SqlException(SqlState.DATA_CORRUPTED, message);
    }
  }

  /**
   * The metadata state keeps the last two registrations of every node. So two replicas of one
   * cluster have one in common, however long one of their nodes has been down.
   */
  private Optional<String> findMismatch(Greeting greeting) {
    Set<Long> otherNonces = greeting.registrationNonces();
    if (!Collections.disjoint(registrationNonces, otherNonces)) {
      return Optional.empty();
    }
    if ((knowledge.clusterId() != 0 || !registrationNonces.isEmpty())
        && (greeting.knowledge().clusterId() != 0 || !otherNonces.isEmpty())) {
      return Optional.of(
          "their metadata has no registration of a node in common. If one is an old backup, start its node with an empty directory");
    }
    Topology local = getTopology();
    Topology other = greeting.topology();
    if (other == null || local.version() == 0) {
      return Optional.empty();
    }
    if (local.getShardCount() != other.getShardCount()) {
      return Optional.of(
          "they have %d and %d shards".formatted(local.getShardCount(), other.getShardCount()));
    }
    List<Integer> unknownIds = listUnknownNodeIds(other, local);
    // A metadata group in a later era may have lost the entries that added those nodes.
    boolean mayHaveLostEntries = greeting.knowledge().metadataFloor().era() > 0;
    if (greeting.knowledge().clusterId() != 0
        && hasSavedTopology
        && !mayHaveLostEntries
        && !unknownIds.isEmpty()) {
      // This node would join as a new one, and delete its replicas as if they had moved.
      return Optional.of("the other cluster has never had the nodes " + unknownIds);
    }
    return Collections.disjoint(local.nodes(), other.nodes())
        ? Optional.of("their topologies have no node and address in common")
        : Optional.empty();
  }

  private synchronized void learn(ClusterKnowledge other) {
    knowledge = knowledge.merge(other);
  }
}
