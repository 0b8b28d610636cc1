package dev.convoy.cluster.metadata;

import dev.convoy.cluster.NodeBuild;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.shard.DiskUsage;
import dev.convoy.cluster.shard.RetentionLimit;
import dev.convoy.types.Tag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a node reports about its replicas.
 *
 * @param resolvedVersions the version that each of its running replicas has resolved, by shard id
 * @param incompleteGroupIds its groups whose committed entries are on no node that it reaches
 * @param reconciledVersion the last topology that left it no replica to open or delete
 * @param voterIds the voters of each group that it leads without a change in progress, by group id
 * @param build null until the first heartbeat of a registration
 * @param declinesQueries whether it has started too recently to keep up with its share of the
 *     queries
 * @param obstructingVersion see {@link RetentionLimit#findObstructingVersion}
 */
@Tag("NodeHealth")
public record NodeHealth(
    NodeState state,
    List<Integer> ledGroupIds,
    DiskUsage disk,
    int loadPercent,
    Map<Integer, Long> resolvedVersions,
    List<Integer> incompleteGroupIds,
    long reconciledVersion,
    Map<Integer, List<Integer>> voterIds,
    @Nullable NodeBuild build,
    long uptimeMillis,
    boolean declinesQueries,
    long obstructingVersion) {
  static final NodeHealth STARTING =
      new NodeHealth(
          NodeState.RECOVERING,
          List.of(),
          DiskUsage.UNKNOWN,
          0,
          Map.of(),
          List.of(),
          0,
          Map.of(),
          null,
          0,
          false,
          RetentionLimit.NO_VERSION);

  long getHighestResolvedVersion() {
    return resolvedVersions.values().stream().reduce(0L, Math::max);
  }
}
