package dev.convoy.cluster.raft;

import dev.convoy.types.Tag;
import java.util.List;

/**
 * Asks a node for the {@link ReplicaStatus} of a group.
 *
 * @param barrierTerm the term that the replica must reach before it answers, or 0
 * @param knownIds the nodes that the sender knows to have, or to have had, a replica of the group;
 *     empty unless the sender is in its recovery gate
 */
@Tag("Poll")
public record Poll(int groupId, long barrierTerm, List<Integer> knownIds) {}
