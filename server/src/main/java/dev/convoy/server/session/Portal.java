package dev.convoy.server.session;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.Constant;
import dev.convoy.server.statement.StatementResult;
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
  private final PreparedQuery query;
  private final List<Constant> parameters;
  private final List<Boolean> binaryColumns;
  private @Nullable StatementResult result;
  private @Nullable Batch batch;
  private int batchOffset;
  private Runnable pauseListener = () -> {};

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

  void setResult(StatementResult result, Runnable pauseListener) {
    this.pauseListener = pauseListener;
    this.result = result;
  }

  /**
   * Returns a view of the next {@code maxRowCount} rows. Closing it leaves the portal open. {@code
   * isLastFetch} says that the portal is closed right afterwards.
   */
  public BatchSource fetchRows(long maxRowCount, boolean isLastFetch) {
    StatementResult.Rows rows = (StatementResult.Rows) requireNonNull(result);
    return new BatchSource() {
      private long remainingCount = maxRowCount;

      @Override
      public @Nullable Batch readBatch() {
        Batch next =
            remainingCount == 0
                ? null
                : readRows(rows, (int) Math.min(remainingCount, Batch.MAX_ROW_COUNT));
        remainingCount -= next == null ? 0 : next.getRowCount();
        if (next != null && remainingCount == 0 && !isLastFetch) {
          pause();
        }
        return next;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void close() {
    if (result instanceof StatementResult.Rows rows) {
      rows.source().close();
    }
  }

  private @Nullable Batch readRows(StatementResult.Rows rows, int maxRowCount) {
    if (batch == null || batchOffset == batch.getRowCount()) {
      batch = rows.source().readBatch();
      batchOffset = 0;
      if (batch == null) {
        return null;
      }
    }
    int rowCount = Math.min(maxRowCount, batch.getRowCount() - batchOffset);
    batchOffset += rowCount;
    if (rowCount == batch.getRowCount()) {
      return batch;
    }
    BatchBuilder slice = new BatchBuilder(rows.columns().types());
    slice.appendRange(batch, batchOffset - rowCount, rowCount);
    return slice.toBatch();
  }
}
