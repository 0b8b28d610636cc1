package dev.convoy.cluster.membership;

import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.types.Tag;
import dev.convoy.types.io.ClusterVersion;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells a peer, in every poll and in every reply.
 *
 * @param incarnation the random id of the sender's process
 * @param receiverIncarnations the last processes of the receiver that the sender has met, oldest
 *     first
 * @param storedPositions see {@link HistoryTracker#getStoredPositions}
 * @param topology null if the receiver has reported that version
 * @param clusterVersion see {@link HistoryTracker#getClusterVersion}
 */
@Tag("PeerState")
public record PeerState(
    long incarnation,
    List<Long> receiverIncarnations,
    ClusterKnowledge knowledge,
    Map<Integer, LogPosition> storedPositions,
    long topologyVersion,
    @Nullable Topology topology,
    ClusterVersion clusterVersion,
    HistoryBranch branch) {}
