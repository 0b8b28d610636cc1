package dev.convoy.distributed.coordinator;

import dev.convoy.runtime.QueryResources;
import dev.convoy.runtime.TaskContext;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A second attempt on other replicas, which races with a first one that slow nodes hold up. */
final class HedgedAttempt {
  private final TaskContext waiter;
  private final WithheldRows rows;
  private final CompletableFuture<Boolean> outcome = new CompletableFuture<>();
  private volatile @Nullable CoordinatedAttempt attempt;

  HedgedAttempt(
      CoordinatedAttempt first,
      Function<TaskContext, CoordinatedAttempt> starter,
      QueryResources resources) {
    waiter = resources.createTask();
    rows = new WithheldRows(resources.createReservation());
    Thread.startVirtualThread(
        () -> {
          boolean isComplete = false;
          try {
            CoordinatedAttempt started = starter.apply(waiter);
            attempt = started;
            started.getSupervisor().endSupervision();
            waiter.checkpoint();
            isComplete = rows.addRows(started);
          } catch (SqlException _) {
            // The first attempt decides the query's outcome.
          } finally {
            if (isComplete) {
              first.cancel(createCancellation());
            } else {
              cancel();
            }
            outcome.complete(isComplete);
          }
        });
  }

  private static SqlException createCancellation() {
    return new SqlException(SqlState.CONNECTION_FAILURE, "another attempt has finished first");
  }

  void cancel() {
    waiter.getQuery().cancel(createCancellation());
    CoordinatedAttempt started = attempt;
    if (started != null) {
      started.cancel(createCancellation());
    }
  }

  /** Completes with whether {@link #getRows} has the whole result. */
  CompletableFuture<Boolean> getOutcome() {
    return outcome;
  }

  WithheldRows getRows() {
    return rows;
  }

  @Nullable CoordinatedAttempt getAttempt() {
    return attempt;
  }
}
