package dev.convoy.cluster.placement;

import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.Zones;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Locale;

/** Decides whether the other nodes can take over the replicas of one that is to leave. */
public final class RemovalCheck {
  private RemovalCheck() {}

  /**
   * Throws if a group of {@code nodeId} would lack nodes, or could no longer obey the zone rule.
   */
  public static void requireReplacements(Topology topology, int nodeId) {
    Zones zones = new Zones(topology.nodes());
    Topology reduced = topology.withLeavingNode(nodeId, false);
    for (int groupId : topology.listHostedGroupIds(nodeId)) {
      NodeRole role = Topology.getRequiredRole(groupId);
      String roleName = role.name().toLowerCase(Locale.ROOT);
      List<Integer> remainingIds = reduced.listRemainingNodeIds(role);
      int memberCount = topology.getGroup(groupId).nodeIds().size();
      int requiredCount =
          role == NodeRole.METADATA
              ? Math.min(memberCount, InitialPlacement.SMALL_GROUP_SIZE)
              : memberCount;
      if (zones.canPlaceGroup(topology.listRemainingNodeIds(role), requiredCount)
          && !zones.canPlaceGroup(remainingIds, requiredCount)) {
        throw new SqlException(
            SqlState.INSUFFICIENT_RESOURCES,
            "removing node %d would leave too few %s nodes in zone %s for %d replicas to survive the loss of a zone; add a node in that zone or a new one first"
                .formatted(nodeId, roleName, zones.getZone(nodeId), requiredCount));
      }
      if (remainingIds.size() < requiredCount) {
        throw new SqlException(
            SqlState.INSUFFICIENT_RESOURCES,
            "removing node %d would leave %d %s nodes for %d replicas; add a node first"
                .formatted(nodeId, remainingIds.size(), roleName, requiredCount));
      }
    }
  }
}
