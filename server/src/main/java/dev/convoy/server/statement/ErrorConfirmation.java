package dev.convoy.server.statement;

import com.google.common.base.Suppliers;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.rewrite.ErrorColumns;
import dev.convoy.optimizer.rewrite.UnreadErrors;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a query. After a data error, the query runs again on its snapshot with {@link
 * ErrorColumns}, which raise the error only if the result depends on it.
 */
final class ErrorConfirmation implements BatchSource {
  private final Supplier<BoundQuery> query;
  private final EvaluationContext evaluation;

  private final Function<BoundQuery, QueryRows> openQuery;
  private final ReturnedRows returnedRows;

  /** The first error with each state. Unlike an error value, it has a detail and a hint. */
  private final Map<SqlState, SqlException> failures = new HashMap<>();

  private volatile QueryRows source;
  private boolean isStarted;

  /** {@code source} has the rows of {@code query}, which is bound only if it fails or streams. */
  ErrorConfirmation(
      QueryRows source,
      Supplier<BoundQuery> query,
      EvaluationContext evaluation,
      Function<BoundQuery, QueryRows> openQuery,
      Supplier<MemoryReservation> createReservation) {
    this.source = source;
    this.query = Suppliers.memoize(query::get);
    this.evaluation = evaluation;

    this.openQuery = openQuery;
    returnedRows = new ReturnedRows(createReservation);
  }

  /**
   * Returns the query to run first. A volatile one gets its error columns at once, since a restart
   * without an error would repeat its side effects.
   */
  static BoundQuery prepareQuery(BoundQuery query, EvaluationContext evaluation) {
    return isVolatile(query) && UnreadErrors.hasInnerFailure(query.plan())
        ? addErrorColumns(query, Set.of(), evaluation)
        : query;
  }

  private static boolean isVolatile(BoundQuery query) {
    return new PlanProperties().isVolatile(query.plan());
  }

  private static BoundQuery addErrorColumns(
      BoundQuery query, Set<SqlState> states, EvaluationContext evaluation) {
    IdAllocator ids = new IdAllocator(query.ids().getNextId());
    PlanNode plan = ErrorColumns.rewrite(query.plan(), states, ids, evaluation);
    return new BoundQuery(
        plan, query.columnNames(), query.declaredTypes(), query.elementOids(), ids);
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
      if (!isStarted) {
        isStarted = true;
        if (needsRestartBeforeFirstRow()) {
          replaceSource();
          continue;
        }
      }
      Batch newRows = returnedRows.selectNewRows(batch);
      if (newRows.getRowCount() > 0) {
        return newRows;
      }
    }
  }

  /**
   * Decides how an error after the first row is confirmed. Only a repeatable query can resume, so
   * another one that streams starts again with error columns.
   */
  private boolean needsRestartBeforeFirstRow() {
    if (!source.isStreaming() || !UnreadErrors.canRaiseLateError(query.get().plan())) {
      returnedRows.stopRecording();
      return false;
    }
    BoundQuery bound = query.get();
    if (UnreadErrors.isRepeatable(bound.plan())) {
      return false;
    }
    returnedRows.stopRecording();
    return failures.isEmpty() && !isVolatile(bound) && UnreadErrors.hasInnerFailure(bound.plan());
  }

  /** Replaces {@code source}, or throws if {@code failure} is the outcome of the query. */
  private void restartQuery(SqlException failure) {
    if (!UnreadErrors.isDataError(failure.getState())) {
      throw failure;
    }
    SqlException earlier = failures.putIfAbsent(failure.getState(), failure);
    if (earlier != null) {
      throw Objects.equals(earlier.getMessage(), failure.getMessage()) ? earlier : failure;
    }
    // An identity such as that of a - b < c and a < b + c can add an overflow to any plan.
    boolean needsConfirmation =
        UnreadErrors.canRaiseUnreadError(query.get().plan())
            || (ExpressionFailures.OVERFLOW_STATES.contains(failure.getState())
                && !isVolatile(query.get()));
    if (!needsConfirmation || !returnedRows.tryStartMatching()) {
      throw failure;
    }
    replaceSource();
  }

  private void replaceSource() {
    source.close();
    source = openQuery.apply(addErrorColumns(query.get(), failures.keySet(), evaluation));
  }

  @Override
  public void close() {
    try (returnedRows) {
      source.close();
    }
  }
}
