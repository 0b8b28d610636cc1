package dev.convoy.cluster.placement;

/**
 * A node that sends heartbeats.
 *
 * @param capacity how many shard replicas fit on its disk, including those that it has
 */
public record NodeCondition(boolean isUp, long capacity) {}
