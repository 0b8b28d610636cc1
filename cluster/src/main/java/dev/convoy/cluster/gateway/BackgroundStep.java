package dev.convoy.cluster.gateway;

import dev.convoy.cluster.raft.Futures;
import dev.convoy.runtime.NodeResources;
import dev.convoy.runtime.QueryPriority;
import dev.convoy.runtime.QueryResources;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * One step of a {@link StepDispatcher} on this node. As an executor, it computes behind queries.
 */
public final class BackgroundStep implements Executor, AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final QueryResources job;
  private final CompletableFuture<Void> end = new CompletableFuture<>();

  public BackgroundStep(NodeResources resources) {
    job = resources.openQuery(0, QueryPriority.createBackground());
  }

  /** Once {@code isObsolete} holds, cancels {@code action} with {@code message}. */
  public void runUnlessObsolete(
      BooleanSupplier isObsolete,
      String message,
      Consumer<SqlException> canceller,
      Runnable action) {
    Thread.startVirtualThread(
        () -> {
          while (!Futures.awaitCompletion(end, POLL_INTERVAL)) {
            if (isObsolete.getAsBoolean()) {
              SqlException reason = new SqlException(SqlState.QUERY_CANCELED, message);
              job.cancel(reason);
              canceller.accept(reason);
            }
          }
        });
    var _ =
        Cancellation.callWithCheck(
            job::checkCancellation,
            () -> {
              action.run();
              return true;
            });
  }

  @Override
  public void execute(Runnable action) {
    var _ =
        job.createTask()
            .callWithPermit(
                () -> {
                  action.run();
                  return true;
                });
  }

  @Override
  public void close() {
    end.complete(null);
    job.close();
  }
}
