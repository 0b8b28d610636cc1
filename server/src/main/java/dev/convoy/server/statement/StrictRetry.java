package dev.convoy.server.statement;

import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.rewrite.StrictPlans;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.SqlException;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a query, which runs again as its {@link StrictPlans strict plan} if it raises a data
 * error before its first row.
 */
final class StrictRetry implements BatchSource {
  private final Supplier<BoundQuery> query;
  private final EvaluationContext evaluation;
  private final Function<BoundQuery, BatchSource> openQuery;
  private volatile BatchSource source;
  private boolean canRetry = true;

  /** {@code source} has the rows of {@code query}, which is bound only for a retry. */
  StrictRetry(
      BatchSource source,
      Supplier<BoundQuery> query,
      EvaluationContext evaluation,
      Function<BoundQuery, BatchSource> openQuery) {
    this.source = source;
    this.query = query;
    this.evaluation = evaluation;
    this.openQuery = openQuery;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (!canRetry) {
      return source.readBatch();
    }
    canRetry = false;
    try {
      return source.readBatch();
    } catch (SqlException failure) {
      return readStrictPlans(failure);
    }
  }

  /** Returns the first batch of the first strict plan that raises no data error. */
  private @Nullable Batch readStrictPlans(SqlException firstFailure) {
    BoundQuery bound = query.get();
    SqlException failure = firstFailure;
    for (PlanNode plan : StrictPlans.listPlans(bound.plan(), failure, bound.ids(), evaluation)) {
      source.close();
      source =
          openQuery.apply(
              new BoundQuery(plan, bound.columnNames(), bound.declaredTypes(), bound.ids()));
      try {
        return source.readBatch();
      } catch (SqlException nextFailure) {
        if (!StrictPlans.isDataError(nextFailure.getState())) {
          throw nextFailure;
        }
        if (StrictPlans.needsStricterPlans(firstFailure, nextFailure)) {
          return readStrictPlans(nextFailure);
        }
        failure = nextFailure;
      }
    }
    throw failure;
  }

  @Override
  public void close() {
    source.close();
  }
}
