package dev.convoy.optimizer;

import dev.convoy.types.Tag;

/**
 * The settings and the cluster shape for which a query is planned.
 *
 * @param workerCount the workers of a query over all shards
 * @param nodeCount the nodes that run those workers
 * @param taskBudget the task count after which the search adds no alternative; 0 keeps the initial
 *     plan
 * @param costNoiseSeed if not 0, makes the choice of plan random, so that tests on small tables
 *     reach all kinds of plans
 */
@Tag("OptimizerSettings")
public record OptimizerSettings(
    SubqueryStrategy strategy,
    int shardCount,
    int workerCount,
    int nodeCount,
    int replicaCount,
    int taskBudget,
    long costNoiseSeed,
    boolean usesIndexes) {
  public OptimizerSettings(
      SubqueryStrategy strategy, int shardCount, int workerCount, int nodeCount, int taskBudget) {
    this(strategy, shardCount, workerCount, nodeCount, 1, taskBudget, 0, true);
  }

  public static final int DEFAULT_TASK_BUDGET = 20_000;

  /** Returns how many workers can read one shard: all those on the nodes of its replicas. */
  public int getShardReaderCount() {
    return Math.min(workerCount, replicaCount * Math.ceilDiv(workerCount, Math.max(1, nodeCount)));
  }
}
