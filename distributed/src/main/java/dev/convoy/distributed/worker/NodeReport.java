package dev.convoy.distributed.worker;

import dev.convoy.plan.node.OperatorProfile;
import dev.convoy.types.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outcome of one node's tasks. */
public record NodeReport(
    @Nullable Failure failure,
    int coreCount,
    long roundTripCount,
    long frameCount,
    long networkBytes,
    long cpuNanos,
    long peakMemoryBytes,
    long spilledBytes,
    List<OperatorProfile> profiles) {
  /** An error, and the node that a retry should avoid. */
  public record Failure(SqlState state, String message, int suspectNodeId) {}
}
