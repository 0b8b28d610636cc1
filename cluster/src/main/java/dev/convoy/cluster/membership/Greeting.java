package dev.convoy.cluster.membership;

import dev.convoy.cluster.placement.Topology;
import java.util.List;

/**
 * What a node tells a peer, in every poll and in every reply.
 *
 * @param incarnation the random id of the sender's process
 * @param receiverIncarnations the last processes of the receiver that the sender has met, oldest
 *     first
 */
public record Greeting(
    long incarnation,
    List<Long> receiverIncarnations,
    ClusterKnowledge knowledge,
    Topology topology) {}
