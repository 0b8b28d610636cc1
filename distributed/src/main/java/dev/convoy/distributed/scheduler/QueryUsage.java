package dev.convoy.distributed.scheduler;

import dev.convoy.types.Tag;
import java.util.Map;

/**
 * What the last attempt of a query took.
 *
 * @param isComplete false if the attempt ended early, so that the times are lower bounds
 * @param coreNanos the CPU time per core of the median node
 * @param shardNanosByNode the CPU time per core and shard, of the nodes whose times are comparable
 */
@Tag("QueryUsage")
public record QueryUsage(
    boolean isComplete,
    boolean hasCacheHit,
    long latencyNanos,
    long coreNanos,
    Map<Integer, Long> shardNanosByNode) {}
