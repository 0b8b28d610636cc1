package dev.convoy.optimizer;

/**
 * The settings and the cluster shape for which a query is planned.
 *
 * @param workerCount the workers of a query over all shards
 * @param nodeCount the nodes that run those workers
 * @param taskBudget the task count after which the search adds no alternative; 0 keeps the initial
 *     plan
 */
public record OptimizerSettings(
    SubqueryStrategy strategy, int shardCount, int workerCount, int nodeCount, int taskBudget) {
  public static final int DEFAULT_TASK_BUDGET = 20_000;
}
