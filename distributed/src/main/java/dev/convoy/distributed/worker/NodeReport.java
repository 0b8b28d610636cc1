package dev.convoy.distributed.worker;

import dev.convoy.plan.node.OperatorProfile;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outcome of one node's tasks. {@code stages} has an element for each fragment. */
@Tag("NodeReport")
public record NodeReport(
    @Nullable Failure failure,
    int coreCount,
    long roundTripCount,
    long frameCount,
    long networkBytes,
    long cpuNanos,
    long peakMemoryBytes,
    long spilledBytes,
    List<StageTime> stages,
    List<OperatorProfile> profiles) {
  /** The CPU time of the tasks of one fragment, and the attempt's age when the last one ended. */
  @Tag("StageTime")
  public record StageTime(long cpuNanos, long elapsedNanos) {
    public static final StageTime ZERO = new StageTime(0, 0);

    public StageTime add(StageTime other) {
      return new StageTime(cpuNanos + other.cpuNanos, Math.max(elapsedNanos, other.elapsedNanos));
    }
  }

  /** An error, and the node that a retry should avoid. */
  @Tag("Failure")
  public record Failure(
      SqlState state, String message, @Nullable ErrorDetail detail, int suspectNodeId) {
    public SqlException toException() {
      return SqlException.createDetailed(state, message, detail);
    }
  }
}
