package dev.convoy.server.statement;

import dev.convoy.cluster.Snapshot;
import dev.convoy.optimizer.OptimizerSettings;
import dev.convoy.optimizer.SubqueryStrategy;
import dev.convoy.server.activity.SessionRegistry;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;

/** What the choice of a plan depends on in a snapshot, beside its catalog. */
record PlanningBasis(
    long catalogVersion,
    int shardCount,
    int replicaCount,
    int dataNodeCount,
    int coreCount,
    boolean isOnDataNode) {
  private static final int MIN_REMOTE_PLANNING_NODE_COUNT = 32;

  static PlanningBasis of(Snapshot snapshot, NodeServices node) {
    int shardCount = snapshot.getShardMap().shardCount();
    Set<Integer> nodeIds = new HashSet<>();
    for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
      nodeIds.addAll(snapshot.getReplicaNodeIds(shardIndex));
    }
    return new PlanningBasis(
        snapshot.getCatalogVersion(),
        shardCount,
        snapshot.getReplicaNodeIds(0).size(),
        nodeIds.size(),
        node.coordinator().getMinCoreCount(nodeIds),
        nodeIds.contains(node.nodeId()));
  }

  static int getFalseNodeCount(Settings settings) {
    return Math.clamp(settings.getCount(Setting.FALSE_NODE_COUNT), 0, SessionRegistry.MAX_NODE_ID);
  }

  boolean mayPlanRemotely(Settings settings) {
    return isOnDataNode
        && Math.max(dataNodeCount, getFalseNodeCount(settings)) >= MIN_REMOTE_PLANNING_NODE_COUNT;
  }

  PlanEnvironment createEnvironment(Settings settings) {
    int falseNodeCount = getFalseNodeCount(settings);
    int nodeCount = Math.max(falseNodeCount, Math.min(shardCount, dataNodeCount));
    return new PlanEnvironment(
        catalogVersion,
        new OptimizerSettings(
            SubqueryStrategy.valueOf(
                settings.getValue(Setting.SUBQUERY_STRATEGY).toUpperCase(Locale.ROOT)),
            shardCount,
            Math.min(Math.max(shardCount, nodeCount), nodeCount * coreCount),
            nodeCount,
            replicaCount,
            Math.clamp(settings.getCount(Setting.MEMO_TASK_BUDGET), 0, Integer.MAX_VALUE),
            settings.getCount(Setting.COST_NOISE_SEED),
            settings.isEnabled(Setting.ENABLE_INDEXES)),
        coreCount,
        settings.getCount(Setting.REPLAN_ROW_COUNT),
        new FalseStatistics(falseNodeCount, settings.getCount(Setting.FALSE_DISTINCT_COUNT)),
        settings.getValue(Setting.TIME_ZONE),
        settings.isEnabled(Setting.VERIFY_PLANS));
  }
}
