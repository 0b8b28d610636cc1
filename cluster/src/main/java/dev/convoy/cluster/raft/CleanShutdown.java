package dev.convoy.cluster.raft;

import java.util.List;

/**
 * The final state of a replica, written when its node stops. The disk is current if every one of
 * {@code witnessIds} confirms that {@code incarnation} was the node's last process.
 */
public record CleanShutdown(
    long incarnation, long term, LogPosition lastPosition, List<Integer> witnessIds) {}
