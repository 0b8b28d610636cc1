package dev.convoy.cluster.membership;

import com.google.common.collect.Comparators;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.CommitFloor;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ClusterVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one node knows about the history of the metadata group. Thread-safe. */
public final class HistoryTracker {
  private final TopologyHolder topology;
  private final Map<Integer, LogPosition> storedPositions;
  private volatile ClusterKnowledge knowledge;
  private volatile HistoryMark mark;
  private volatile HistoryBranch branch;
  private volatile boolean isBranchDiscarded;
  private volatile boolean isMarkVerified;
  private volatile boolean isFirstProcess;
  private volatile ClusterVersion clusterVersion = ClusterVersion.MIN_SUPPORTED;

  public HistoryTracker(Evidence saved, TopologyHolder topology) {
    this.topology = topology;
    knowledge = saved.knowledge();
    mark = saved.mark();
    branch = Objects.requireNonNullElse(saved.branch(), HistoryBranch.NONE);
    storedPositions = new HashMap<>(Objects.requireNonNullElse(saved.storedPositions(), Map.of()));
  }

  public Topology getTopology() {
    return topology.getTopology();
  }

  /**
   * Returns the highest version that the cluster is known to have had, also if the metadata group
   * has lost the entry that raised it.
   */
  public ClusterVersion getClusterVersion() {
    return clusterVersion;
  }

  public void recordClusterVersion(ClusterVersion version) {
    if (!clusterVersion.isAtLeast(version)) {
      synchronized (this) {
        clusterVersion = Comparators.max(clusterVersion, version.requireKnown());
      }
    }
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
      mergeKnowledge(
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

  synchronized Evidence captureEvidence(Map<Integer, List<Long>> incarnations) {
    return new Evidence(getKnowledge(), mark, incarnations, getStoredPositions(), null, branch);
  }

  public HistoryBranch getBranch() {
    return branch;
  }

  /** Returns whether a leader has answered from a branch that conflicts with this node's. */
  public boolean isBranchDiscarded() {
    return isBranchDiscarded;
  }

  /**
   * Follows the branch of a leader's reply. Throws XX001, and keeps the node's own branch, if the
   * two conflict; a leader that has accepted a loss no longer checks the marks from before it.
   *
   * @param terms null if the leader's last term was that of {@link #getBranch} at the request
   */
  public synchronized void observeBranch(
      HistoryMark observed, long version, @Nullable List<HistoryBranch.Term> terms) {
    HistoryBranch leaderBranch =
        new HistoryBranch(terms == null ? branch.terms() : terms, observed.position(), version);
    isBranchDiscarded |= terms != null && branch.conflictsWith(leaderBranch, false);
    if (isBranchDiscarded) {
      throw createDiscardedBranchFailure();
    }
    if (leaderBranch.getLastTermId() == observed.termId()
        && branch.end().isBefore(leaderBranch.end())) {
      branch = leaderBranch;
    }
  }

  public static SqlException createDiscardedBranchFailure() {
    return new SqlException(
        SqlState.DATA_CORRUPTED,
        "this node's directory is from another history of the cluster, which a restore of disks has discarded. Stop the node, keep the directory aside, and start it with an empty one");
  }

  /** Records the mark in a reply of a leader that has checked this node's own mark. */
  public synchronized void observeMark(HistoryMark observed) {
    mergeMark(observed);
    isMarkVerified = true;
  }

  /** Records a mark that this node has seen, possibly in an earlier process. */
  public synchronized void mergeMark(HistoryMark observed) {
    LogPosition position = observed.position();
    mergeKnowledge(
        new ClusterKnowledge(
            observed.clusterId(), Set.of(), new CommitFloor(position, position.getEra(), 0)));
    if (mark.position().isBefore(position)) {
      mark = observed;
    }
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
    mergeKnowledge(
        new ClusterKnowledge(0, Set.of(), ClusterKnowledge.NONE.metadataFloor(), number));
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

  /** Retires {@code nodeId}. The metadata group enters a new era if it may lose entries by that. */
  public synchronized void abandonNode(int nodeId) {
    boolean mayBeMember =
        getTopology().findNode(nodeId).map(node -> node.hasRole(NodeRole.METADATA)).orElse(true);
    long era = mayBeMember ? knowledge.metadataFloor().era() + 1 : 0;
    mergeKnowledge(
        new ClusterKnowledge(0, Set.of(nodeId), new CommitFloor(LogPosition.START, era, 0)));
  }

  /**
   * Makes the metadata replicas that start from now on use terms and versions that no missing
   * member can have used.
   */
  public synchronized void startMetadataEra() {
    recordMetadataEra(knowledge.metadataFloor().era() + 1);
  }

  /** Raises the era of the metadata floor to {@code era}, so that every new era is a later one. */
  void recordMetadataEra(long era) {
    mergeKnowledge(new ClusterKnowledge(0, Set.of(), new CommitFloor(LogPosition.START, era, 0)));
  }

  /** Lets the metadata group continue in a new era, whatever the nodes have seen before it. */
  public synchronized void acceptMetadataLoss() {
    long era = knowledge.metadataFloor().era() + 1;
    mergeKnowledge(new ClusterKnowledge(0, Set.of(), new CommitFloor(LogPosition.START, era, era)));
  }

  synchronized void mergeKnowledge(ClusterKnowledge other) {
    knowledge = knowledge.merge(other);
  }
}
