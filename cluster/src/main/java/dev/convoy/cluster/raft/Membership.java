package dev.convoy.cluster.raft;

import dev.convoy.types.io.ClusterVersion;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What a node knows, and can ask, about groups apart from their logs. */
public interface Membership {
  /** How many processes of each peer a node remembers, including those that only waited. */
  int KEPT_INCARNATION_COUNT = 16;

  int getLocalNodeId();

  /** Returns 0 until this node has heard of a cluster. */
  long getClusterId();

  /** Returns the lowest format that this node's files may have had when the process started. */
  ClusterVersion getOpenedFormatVersion();

  /** Returns the random id of this process. */
  long getIncarnation();

  /** Returns whether no earlier process of this node can have run a replica of a shard. */
  boolean isFirstProcess();

  /** Returns the last incarnations of this node that {@code peerId} met before the present one. */
  List<Long> listPreviousIncarnations(int peerId);

  List<Integer> listNodeIds();

  /** Returns the data nodes that have told this process nothing. */
  List<Integer> listSilentDataNodeIds();

  /** Returns the members of {@code groupId}, the preferred leader first; empty if unknown. */
  List<Integer> listMemberIds(int groupId);

  /** Returns the members of {@code groupId} after the move in progress, if there is one. */
  List<Integer> listTargetIds(int groupId);

  /** Returns the nodes that will never take part in a group again. */
  Set<Integer> getRetiredIds();

  /** Returns, by node id, a committed entry that the node's replica is known to have synced. */
  Map<Integer, LogPosition> getStoredPositions(int groupId);

  /**
   * Returns the nodes that a metadata replica must still hear from, as the object of "waiting for".
   */
  Optional<String> findAwaitedNodes(boolean hasLeader);

  /**
   * Polls {@code nodeIds}, and returns the replies of those that answered. Both sides learn what
   * the other knows about the cluster. Blocks.
   */
  Map<Integer, ReplicaStatus> pollReplicas(Poll poll, Collection<Integer> nodeIds);

  /** For a shard, this is a linearizable read of the metadata group. Blocks. */
  CommitFloor readFloor(int groupId);

  /** Records that the metadata group has used {@code era}, possibly in a discarded history. */
  void recordMetadataEra(long era);

  /** Returns an era that is later than every era of any shard. Blocks. */
  long allocateEra();

  /** Makes the commit log refuse the positions of {@code shardId} before {@code era}. Blocks. */
  void fenceShard(int shardId, long era);

  /** Tells the commit log that {@code shardId} continues from {@code end} after a loss. Blocks. */
  void recordSurvivingLog(int shardId, LogPosition end);
}
