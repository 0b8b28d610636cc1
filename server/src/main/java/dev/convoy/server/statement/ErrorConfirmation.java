package dev.convoy.server.statement;

import dev.convoy.types.MemoryReservation;
import com.google.common.base.Suppliers;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.rewrite.ErrorColumns;
import dev.convoy.types.time.EvaluationContext;
import java.util.function.Function;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import java.util.Objects;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.function.Supplier;
/**
 * The rows of a query. After a data error, the query runs again on its snapshot with {@link
 * ErrorColumns}, which raise the error only if the result depends on it.
 */
final class ErrorConfirmation implements BatchSource {
  private final Supplier<BoundQuery> query;
  private final EvaluationContext evaluation;
  private final Function<BoundQuery, BatchSource> openQuery;
  private final ReturnedRows returnedRows;

  /** The first error with each state. Unlike an error value, it has a detail and a hint. */
  private final Map<SqlState, SqlException> failures = new HashMap<>();

  private volatile BatchSource source;

  /** {@code source} has the rows of {@code query}, which is bound only after an error. */
  ErrorConfirmation(
      BatchSource source,
      Supplier<BoundQuery> query,
      EvaluationContext evaluation,
      Function<BoundQuery, BatchSource> openQuery,
      Supplier<MemoryReservation> createReservation) {
    this.source = source;
    this.query = Suppliers.memoize(query::get);
    this.evaluation = evaluation;
    this.openQuery = openQuery;
    returnedRows = new ReturnedRows(this::canResume, createReservation);
  }

  private boolean canResume() {
    PlanNode plan = query.get().plan();
    return ErrorColumns.canRaiseUnreadError(plan) && ErrorColumns.isRepeatable(plan);
  }

  @Override
  public @Nullable Batch readBatch() {
    while (true) {
      Batch batch;
      try {
        batch = source.readBatch();
      } catch (SqlException failure) {
        restartQuery(failure);
        continue;
      }
      if (batch == null) {
        if (returnedRows.hasUnmatchedRows()) {
          // The returned rows are not a part of this execution's result.
          throw failures.values().iterator().next();
        }
        return null;
      }
      Batch newRows = returnedRows.selectNewRows(batch);
      if (newRows.getRowCount() > 0) {
        return newRows;
      }
    }
  }

  /** Replaces {@code source}, or throws if {@code failure} is the outcome of the query. */
  private void restartQuery(SqlException failure) {
    if (!ErrorColumns.isDataError(failure.getState())) {
      throw failure;
    }
    SqlException earlier = failures.putIfAbsent(failure.getState(), failure);
    if (earlier != null) {
      throw Objects.equals(earlier.getMessage(), failure.getMessage()) ? earlier : failure;
    }
    BoundQuery bound = query.get();
    if (!ErrorColumns.canRaiseUnreadError(bound.plan())
        || !(returnedRows.isEmpty() || ErrorColumns.isRepeatable(bound.plan()))
        || !returnedRows.tryStartMatching()) {
      throw failure;
    }
    PlanNode plan = ErrorColumns.rewrite(bound.plan(), failures.keySet(), bound.ids(), evaluation);
    source.close();
    source =
        openQuery.apply(
            new BoundQuery(plan, bound.columnNames(), bound.declaredTypes(), bound.ids()));
  }

  @Override
  public void close() {
    try (returnedRows) {
      source.close();
    }
  }
}
