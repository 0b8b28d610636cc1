package dev.convoy.cluster;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one node.
 *
 * @param initialNodes the founding nodes, identical on every node. The first 3 with the role
 *     METADATA (5 if 5 have that role, or the cluster has 10 nodes) form the metadata group. A node
 *     that is not listed joins the running cluster.
 * @param initialShardMap the map of version 0; only the founding nodes use it
 * @param electionTimeout how long a follower waits for its leader before it starts an election
 * @param maxLogBytes the size that the Raft logs of this node, together, are truncated to
 * @param clusterIdAssignment the id for a data directory that has data but no cluster id
 * @param syncRecordLocation null if the machine has no shared memory that outlasts a process
 */
public record ClusterConfig(
    NodeDescriptor localNode,
    Path dataDirectory,
    List<NodeDescriptor> initialNodes,
    ShardMap initialShardMap,
    int replicaCount,
    Duration electionTimeout,
    Duration replacementDelay,
    long maxLogBytes,
    @Nullable ClusterIdAssignment clusterIdAssignment,
    @Nullable SyncRecordLocation syncRecordLocation) {
  public static final long DEFAULT_MAX_LOG_BYTES = 384 << 20;
  public static final Duration DEFAULT_ELECTION_TIMEOUT = Duration.ofSeconds(1);

  /** How long a node is unreachable before its replicas are rebuilt on other nodes. */
  public static final Duration DEFAULT_REPLACEMENT_DELAY = Duration.ofSeconds(60);

  public ClusterConfig(
      NodeDescriptor localNode,
      Path dataDirectory,
      List<NodeDescriptor> initialNodes,
      int shardCount,
      int replicaCount) {
    this(
        localNode,
        dataDirectory,
        initialNodes,
        ShardMap.createInitial(shardCount),
        replicaCount,
        DEFAULT_ELECTION_TIMEOUT,
        DEFAULT_REPLACEMENT_DELAY,
        DEFAULT_MAX_LOG_BYTES,
        null,
        null);
  }
}
