package dev.convoy.simulation.history;

/**
 * The snapshots that a statement may have read.
 *
 * @param minVersion the latest version that any client knew of when the statement was sent
 * @param maxVersion the statement's snapshot, if the server has reported it
 * @param replyNanos the statement sees no commit that was sent after this time
 */
public record Window(long minVersion, long maxVersion, long replyNanos) {}
