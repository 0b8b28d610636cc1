package dev.convoy.plan.node;

/**
 * What one operator of a physical plan did, summed over its workers.
 *
 * @param maxWorkerRowCount the rows returned on the busiest worker
 * @param nanoseconds the time in the operator and its inputs of the same fragment
 */
public record OperatorProfile(
    long rowCount, long maxWorkerRowCount, int workerCount, long nanoseconds, long networkBytes) {}
