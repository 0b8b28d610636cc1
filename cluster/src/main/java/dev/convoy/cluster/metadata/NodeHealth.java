package dev.convoy.cluster.metadata;

import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.shard.DiskUsage;
import java.util.List;

/** What a node reports about its replicas. */
public record NodeHealth(
    NodeState state, List<Integer> ledGroupIds, DiskUsage disk, int loadPercent) {
  static final NodeHealth STARTING =
      new NodeHealth(NodeState.RECOVERING, List.of(), DiskUsage.UNKNOWN, 0);
}
