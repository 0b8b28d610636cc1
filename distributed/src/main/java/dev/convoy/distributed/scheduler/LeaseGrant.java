package dev.convoy.distributed.scheduler;

import dev.convoy.distributed.cache.SubplanDirectory;
import dev.convoy.distributed.placement.ReplicaLoads;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.runtime.QueryPriority;
import dev.convoy.types.Tag;
import org.jspecify.annotations.Nullable;

/**
 * A scheduler's decisions for one attempt.
 *
 * @param typicalLatencyNanos that of recent attempts of the same shape, or 0 if there was none
 * @param mayHedge false while so many queries repeat attempts that more would add to an overload
 * @param nodeIds the replica of each shard, or none if the coordinator is to choose
 * @param relayNodeId the node for the stages that have a single worker, or {@link
 *     ReplicaLoads#NO_NODE}
 * @param cachedSubplans the reply of the cache's directory, if it was asked
 * @param misestimate what recently caused a plan of the same shape to be replaced
 */
@Tag("LeaseGrant")
public record LeaseGrant(
    QueryPriority priority,
    long typicalLatencyNanos,
    boolean mayHedge,
    int[] nodeIds,
    int relayNodeId,
    SubplanDirectory.@Nullable Reply cachedSubplans,
    @Nullable ExchangeObservation misestimate) {}
