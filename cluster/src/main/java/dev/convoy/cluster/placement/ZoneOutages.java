package dev.convoy.cluster.placement;

import com.google.common.collect.Sets;
import dev.convoy.cluster.Zones;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Detects the zones that fail as a whole. Their nodes usually return with their disks, so their
 * replicas are not rebuilt. Not thread-safe.
 */
public final class ZoneOutages {
  private final Duration replacementDelay;
  private final Map<String, Long> lastOutageNanos = new HashMap<>();

  public ZoneOutages(Duration replacementDelay) {
    this.replacementDelay = replacementDelay;
  }

  /**
   * Returns the zones in which several nodes, and more than half, have been down at once within the
   * replacement delay. Nodes that are down and hold nothing do not count.
   */
  public Set<String> detectLostZones(
      Topology topology, Set<Integer> runningNodeIds, long nowNanos) {
    Set<Integer> hostIds = topology.collectHostIds();
    new Zones(topology.nodes())
        .getNodeIdsByZone()
        .forEach(
            (zone, nodeIds) -> {
              int runningCount = Sets.intersection(nodeIds, runningNodeIds).size();
              int downCount =
                  Sets.difference(Sets.intersection(nodeIds, hostIds), runningNodeIds).size();
              if (downCount > Math.max(1, runningCount)) {
                lastOutageNanos.put(zone, nowNanos);
              }
            });
    lastOutageNanos.values().removeIf(nanos -> nowNanos - nanos > replacementDelay.toNanos());
    return Set.copyOf(lastOutageNanos.keySet());
  }
}
