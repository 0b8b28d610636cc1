package dev.convoy.server.activity;

import dev.convoy.distributed.coordinator.QueryStatistics;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A finished statement, as the system tables and the status page of any node show it.
 *
 * @param errorMessage empty if {@code state} is 00000
 */
@Tag("StatementRecord")
public record StatementRecord(
    long id,
    int processId,
    String userName,
    String sql,
    long startMicroseconds,
    long durationNanos,
    Map<Phase, Long> phaseNanos,
    long rowCount,
    int attemptCount,
    @Nullable Long snapshotVersion,
    @Nullable Long commitVersion,
    SqlState state,
    String errorMessage,
    QueryStatistics statistics,
    PlanSummary plan) {
  public int getNodeId() {
    return StatementIds.getNodeId(id);
  }

  public long getNanos(Phase phase) {
    return phaseNanos.getOrDefault(phase, 0L);
  }

  /** Returns the duration by which statements are ranked, which a slow client does not raise. */
  public long getServerNanos() {
    return durationNanos - getNanos(Phase.CLIENT);
  }
}
