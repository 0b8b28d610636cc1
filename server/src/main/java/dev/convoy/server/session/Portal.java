package dev.convoy.server.session;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.Constant;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.server.statement.ResultColumns;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement with its parameters, whose rows can be fetched in several steps. A cursor is a
 * portal.
 */
public final class Portal implements AutoCloseable {
  private enum State {
    READY,
    /** The current statement has started it or taken rows that the client may not get. */
    ACTIVE,
    /** Its statement had an effect, which a further Execute would only seem to repeat. */
    DONE,
    FAILED
  }

  private final PreparedQuery query;
  private final List<Constant> parameters;
  private final List<Boolean> binaryColumns;
  private @Nullable StatementResult result;
  private @Nullable Batch batch;
  private int batchOffset;
  private boolean isClosed;
  private Runnable pauseListener = () -> {};
  private @Nullable SessionMemory memory;
  private long reservedRowBytes;
  private State state = State.READY;
  private List<Portal> followingWrites = List.of();
  private @Nullable StatementTrace trace;

  /** The last FETCH from this cursor, unless all rows of the cursor have been read. */
  private @Nullable CursorFetch lastFetch;

  private @Nullable EvaluationContext bindContext;

  /**
   * {@code binaryColumns} is empty for all text, or has one element for all columns or one for
   * each.
   */
  public Portal(PreparedQuery query, List<Constant> parameters, List<Boolean> binaryColumns) {
    this.query = query;
    this.parameters = parameters;
    this.binaryColumns = binaryColumns;
  }

  public PreparedQuery getQuery() {
    return query;
  }

  public List<Boolean> getBinaryColumns() {
    return binaryColumns;
  }

  List<Constant> getParameters() {
    return parameters;
  }

  /** Sets the context in which the untyped parameters denote their values. */
  public void setBindContext(EvaluationContext context) {
    bindContext = context;
  }

  @Nullable EvaluationContext getBindContext() {
    return bindContext;
  }

  /** Announces that {@code writes} run directly after this portal, unless an error comes first. */
  public void setFollowingWrites(List<Portal> writes) {
    followingWrites = writes;
  }

  List<Portal> removeFollowingWrites() {
    List<Portal> writes = followingWrites;
    followingWrites = List.of();
    return writes;
  }

  /** Returns null until the statement has been started. */
  @Nullable StatementResult getResult() {
    return result;
  }

  /**
   * Call when the client has stopped reading. Raises 53200 if the node cannot hold the query's
   * buffers.
   */
  void pause() {
    if (batch != null) {
      pauseListener.run();
    }
  }

  void setResult(
      StatementResult result, StatementTrace trace, SessionMemory memory, Runnable pauseListener) {
    this.memory = memory;
    this.pauseListener = pauseListener;
    this.trace = trace;
    this.result = result;
  }

  /** Returns whether the statement has rows left, and so may hold a snapshot. */
  boolean hasOpenRows() {
    return result instanceof StatementResult.Rows && !isClosed;
  }

  /** The statement must have been started. */
  StatementTrace getTrace() {
    return requireNonNull(trace);
  }

  /** Raises an error unless the client can be sent rows of {@code columns}. */
  void checkResultColumns(ResultColumns columns) {
    query.checkResultColumns(columns);
    if (binaryColumns.size() > 1 && binaryColumns.size() != columns.types().size()) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message has %d result formats but query has %d columns"
              .formatted(binaryColumns.size(), columns.types().size()));
    }
  }

  /** Makes this portal fail with the current statement. Raises 55000 if it cannot be run. */
  void activate() {
    if (state == State.DONE || state == State.FAILED) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "portal cannot be run, because "
              + (state == State.DONE ? "it has finished" : "a statement that ran it has failed"));
    }
    state = State.ACTIVE;
  }

  /** Call when a statement ends. */
  void deactivate(boolean isFailure) {
    if (state == State.ACTIVE) {
      state = isFailure ? State.FAILED : State.READY;
      if (isFailure) {
        batch = null;
        close();
      }
    }
  }

  /**
   * Call when the client has been sent the whole result. Only a portal with a result set can be
   * executed again, and then returns no rows.
   */
  public void finish() {
    close();
    if (!(result instanceof StatementResult.Rows rows) || rows.copyFormatters() != null) {
      state = State.DONE;
    }
  }

  /**
   * Raises 08007 if {@code failure} follows the commit: any other error says that none took place.
   */
  public void checkNotCommitted(Throwable failure) {
    if (trace != null && trace.isCommitted() && state == State.ACTIVE) {
      throw new SqlException(
          SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
          "the statement is committed, but its result could not be sent: "
              + SqlException.from(failure).getMessage(),
          failure);
    }
  }

  /** Returns the row that was fetched last, unless the portal is before or after all rows. */
  BatchSource fetchCurrentRow() {
    activate();
    completeFetch();
    return BatchSource.of(
        batch == null || batchOffset == 0
            ? List.of()
            : List.of(copyRows(batch, batchOffset - 1, 1)));
  }

  /**
   * Returns a view of the next {@code maxRowCount} rows. Closing it leaves the portal open. {@code
   * isLastFetch} says that the portal is closed right afterwards.
   */
  public BatchSource fetchRows(long maxRowCount, boolean isLastFetch) {
    StatementResult.Rows rows = (StatementResult.Rows) requireNonNull(result);
    activate();
    completeFetch();
    return new BatchSource() {
      private long remainingCount = maxRowCount;

      @Override
      public @Nullable Batch readBatch() {
        activate();
        Batch next =
            remainingCount == 0
                ? null
                : readRows(rows, (int) Math.min(remainingCount, Batch.MAX_ROW_COUNT));
        remainingCount -= next == null ? 0 : next.getRowCount();
        if (next != null && remainingCount == 0 && !isLastFetch) {
          pause();
          reserveRows(requireNonNull(batch).getRetainedBytes() + getTrace().getWithheldBytes());
        }
        return next;
      }

      @Override
      public void close() {}
    };
  }

  /** Returns the next {@code maxRowCount} rows, which no later use of this cursor changes. */
  BatchSource startFetch(long maxRowCount) {
    CursorFetch fetch = new CursorFetch(fetchRows(maxRowCount, false), requireNonNull(memory));
    lastFetch = fetch;
    return fetch;
  }

  private void completeFetch() {
    if (lastFetch != null) {
      lastFetch.complete();
      lastFetch = null;
    }
  }

  /** Call before the client closes this cursor, so that a suspended FETCH keeps its rows. */
  void prepareClose() {
    if (lastFetch != null && !lastFetch.isClosed()) {
      completeFetch();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    if (lastFetch != null) {
      lastFetch.abort();
    }
    reserveRows(0);
    if (result instanceof StatementResult.Rows rows) {
      rows.source().close();
    }
  }

  private void reserveRows(long byteCount) {
    if (memory != null && byteCount != reservedRowBytes) {
      memory.resizePausedRows(reservedRowBytes, byteCount);
      reservedRowBytes = byteCount;
    }
  }

  private @Nullable Batch readRows(StatementResult.Rows rows, int maxRowCount) {
    if (batch == null || batchOffset == batch.getRowCount()) {
      batch = rows.source().readBatch();
      batchOffset = 0;
      if (batch == null) {
        lastFetch = null;
        close();
        return null;
      }
    }
    int rowCount = Math.min(maxRowCount, batch.getRowCount() - batchOffset);
    batchOffset += rowCount;
    return rowCount == batch.getRowCount()
        ? batch
        : copyRows(batch, batchOffset - rowCount, rowCount);
  }

  static Batch copyRows(Batch source, int offset, int rowCount) {
    BatchBuilder slice = new BatchBuilder(source.getTypes());
    slice.appendRange(source, offset, rowCount);
    return slice.toBatch();
  }
}
