package dev.convoy.cluster;

import dev.convoy.types.Tag;
import org.jspecify.annotations.Nullable;

/**
 * The running or the last resharding. The row counts are estimates, and count a table's rows once
 * more for each of its indexes.
 *
 * @param lastError why it has failed, or why its last step is being repeated
 */
@Tag("ReshardStatus")
public record ReshardStatus(
    ShardMap source,
    ShardMap target,
    State state,
    long copiedRowCount,
    long totalRowCount,
    long passCount,
    @Nullable String lastError) {
  @Tag("ReshardingState")
  public enum State {
    COPYING,
    CATCHING_UP,
    WAITING_FOR_INDEX,
    FINISHED,
    CANCELLED,
    FAILED
  }
}
