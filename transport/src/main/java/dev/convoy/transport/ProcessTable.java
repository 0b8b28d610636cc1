package dev.convoy.transport;

import dev.convoy.types.Tag;
import java.util.HashMap;
import java.util.Map;

/**
 * The latest known process of each node of one cluster. It only grows, so merges commute.
 *
 * @param clusterId 0 while it is unknown
 * @param processes by node id
 */
@Tag("ProcessTable")
public record ProcessTable(long clusterId, Map<Integer, ProcessId> processes) {
  public static final ProcessTable EMPTY = new ProcessTable(0, Map.of());

  boolean isOfOtherCluster(ProcessTable other) {
    return clusterId != 0 && other.clusterId != 0 && clusterId != other.clusterId;
  }

  boolean supersedes(int nodeId, ProcessId process) {
    ProcessId latest = processes.get(nodeId);
    return latest != null && latest.supersedes(process);
  }

  /** Returns this instance if {@code other} adds nothing. */
  ProcessTable merge(ProcessTable other) {
    Map<Integer, ProcessId> merged = new HashMap<>(processes);
    other.processes.forEach((nodeId, process) -> merged.merge(nodeId, process, ProcessId::max));
    ProcessTable result =
        new ProcessTable(clusterId == 0 ? other.clusterId : clusterId, Map.copyOf(merged));
    return result.equals(this) ? this : result;
  }

  /** Returns the cluster id, and the entries that {@code earlier} lacks. */
  ProcessTable subtract(ProcessTable earlier) {
    Map<Integer, ProcessId> changed = new HashMap<>(processes);
    earlier.processes.forEach(changed::remove);
    return new ProcessTable(clusterId, changed);
  }
}
