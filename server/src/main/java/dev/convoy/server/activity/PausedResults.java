package dev.convoy.server.activity;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the running queries of a node whose clients do not read: open cursors and full sockets.
 * Their buffers are reserved, and without this limit they would leave no memory for other queries.
 * Thread-safe.
 */
public final class PausedResults {
  /**
   * The heap that one paused scan holds on its coordinator: see
   * journal/decisions/clients/session_limits.md.
   */
  private static final long BYTES_PER_RESULT = 32 << 20;

  private static final double HEAP_FRACTION = 0.33;
  private static final double USER_FRACTION = 0.75;

  /** How long a query whose rows are complete may take to be known as ended. */
  private static final Duration REPORT_DELAY = Duration.ofMillis(200);

  private final int maxCount;
  private final Set<StatementTrace> traces = new HashSet<>();

  public PausedResults(long heapBytes) {
    maxCount = (int) Math.ceil(heapBytes * HEAP_FRACTION / BYTES_PER_RESULT);
  }

  /**
   * Counts the query of {@code trace} until it ends, or raises 53200. Does nothing if it has ended
   * or is counted.
   */
  public void addResult(StatementTrace trace) {
    CompletableFuture<?> end = trace.getQueryEnd();
    if (!tryAdd(trace)
        && !end.thenApply(_ -> true)
            .completeOnTimeout(false, REPORT_DELAY.toMillis(), TimeUnit.MILLISECONDS)
            .join()) {
      throw new SqlException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: this node holds at most %d large results that wait for their clients, and %d of one role; close cursors, or read the rows"
              .formatted(maxCount, getMaxUserCount()));
    }
  }

  private synchronized boolean tryAdd(StatementTrace trace) {
    if (trace.getQueryEnd().isDone() || traces.contains(trace)) {
      return true;
    }
    traces.removeIf(other -> other.getQueryEnd().isDone());
    long userCount = traces.stream().filter(other -> other.belongsTo(trace.getOwner())).count();
    return traces.size() < maxCount && userCount < getMaxUserCount() && traces.add(trace);
  }

  private int getMaxUserCount() {
    return (int) Math.ceil(maxCount * USER_FRACTION);
  }
}
