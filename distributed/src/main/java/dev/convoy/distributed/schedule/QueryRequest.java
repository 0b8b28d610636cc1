package dev.convoy.distributed.schedule;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.template.PlanInstance;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A query to run.
 *
 * @param instance the template and the arguments of {@code plan}, if they are known
 * @param costMillis the estimated duration of {@code plan}
 * @param prefersFixedReplicas whether the aggregates that a replica has cached matter more than its
 *     load
 * @param replicaNodeIds the nodes that hold a shard, in placement order
 * @param readTokens what a replica of a shard needs to read the snapshot
 * @param virtualTables all rows and columns of a virtual table
 * @param memoryLimitBytes the memory of the query on one node, past which operators spill
 * @param isCacheEnabled whether to use cached results; a profiled query never does
 * @param usesSummaries whether aggregations may read the key summaries of segments
 * @param isProfiled whether to measure each operator
 * @param isWarmUp whether a node runs the query for its warm-up, and no client waits for it
 * @param mayBeRefused whether an overload refuses the query, or else only delays it
 */
public record QueryRequest(
    PhysicalPlan plan,
    @Nullable PlanInstance instance,
    Replanner replanner,
    double costMillis,
    boolean prefersFixedReplicas,
    int shardCount,
    IntFunction<List<Integer>> replicaNodeIds,
    IntFunction<byte[]> readTokens,
    Function<TableDescriptor, Batch> virtualTables,
    EvaluationContext evaluationContext,
    long memoryLimitBytes,
    boolean isCacheEnabled,
    boolean usesSummaries,
    boolean isProfiled,
    boolean isWarmUp,
    boolean mayBeRefused,
    StragglerPolicy stragglerPolicy,
    ForwardingPolicy forwarding) {

  /**
   * Returns whether the query is as cheap as a lookup by key. It then needs no admission and no
   * cached subplan, and overtakes other queries.
   */
  public boolean isShort() {
    return costMillis < SchedulingConfig.MAX_SHORT_COST_MILLIS || !plan.listFetches().isEmpty();
  }

  /** Returns false for a query on system tables only. */
  public boolean readsShards() {
    return !plan.listFetches().isEmpty() || !Fragment.collectFragments(plan.root()).isEmpty();
  }

  /** Returns whether the query may read and record the results of subplans. */
  public boolean usesSubplanCache() {
    return isCacheEnabled && !isProfiled && plan.shardIds() == null && !isShort();
  }

  /** Returns the read tokens of {@code shardIndexes}, by shard. */
  public Map<Integer, byte[]> getReadTokens(Collection<Integer> shardIndexes) {
    Map<Integer, byte[]> tokens = new HashMap<>();
    shardIndexes.forEach(shardIndex -> tokens.put(shardIndex, readTokens.apply(shardIndex)));
    return tokens;
  }

  /** Returns the instance for {@code root}: that of the plan, or a rewritten form of it. */
  @SuppressWarnings("ReferenceEquality")
  public PlanInstance getInstance(PlanNode root) {
    return instance != null && instance.root() == root ? instance : PlanInstance.extract(root);
  }

  /** Returns the instance for the input of {@code fetch}, an exchange of the plan. */
  public PlanInstance getFetchInput(Exchange fetch) {
    return instance != null ? instance.getFetchInput(fetch) : PlanInstance.extract(fetch.input());
  }

  public QueryRequest withPlan(PhysicalPlan newPlan) {
    return withPlan(newPlan, costMillis, mayBeRefused);
  }

  /** Returns the short query that runs {@code part} for a fetch of this one. */
  public QueryRequest withFetchedPart(PhysicalPlan part) {
    return withPlan(part, 0, false);
  }

  private QueryRequest withPlan(
      PhysicalPlan newPlan, double newCostMillis, boolean newMayBeRefused) {
    return new QueryRequest(
        newPlan,
        null,
        replanner,
        newCostMillis,
        prefersFixedReplicas,
        shardCount,
        replicaNodeIds,
        readTokens,
        virtualTables,
        evaluationContext,
        memoryLimitBytes,
        isCacheEnabled,
        usesSummaries,
        isProfiled,
        isWarmUp,
        newMayBeRefused,
        stragglerPolicy,
        forwarding);
  }
}
