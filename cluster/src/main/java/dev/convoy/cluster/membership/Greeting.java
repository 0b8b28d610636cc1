package dev.convoy.cluster.membership;

import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.LogPosition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells a peer, in every poll and in every reply.
 *
 * @param incarnation the random id of the sender's process
 * @param receiverIncarnations the last processes of the receiver that the sender has met, oldest
 *     first
 * @param storedPositions see {@link Witness#getStoredPositions}
 * @param topology null if the receiver had that version at its last greeting
 * @param registrationNonces see {@link Witness.Evidence}; a sender that has a cluster id sends them
 *     only with {@code topology}
 * @param hasReachedLeader whether a metadata leader has answered the sender's current process
 */
public record Greeting(
    long incarnation,
    List<Long> receiverIncarnations,
    ClusterKnowledge knowledge,
    Map<Integer, LogPosition> storedPositions,
    long topologyVersion,
    @Nullable Topology topology,
    Set<Long> registrationNonces,
    boolean hasReachedLeader) {}
