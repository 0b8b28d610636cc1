package dev.convoy.server.session;

import dev.convoy.types.SqlException;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import org.jspecify.annotations.Nullable;

/** Reports once that a source has ended, failed or been closed. */
final class ObservedSource implements BatchSource {
  /** Runs after the source is closed. */
  interface Listener {
    void handleEnd(long rowCount, @Nullable SqlException failure);
  }

  // Null once it is closed, so that an exhausted cursor retains no plan and no buffers.
  private @Nullable BatchSource source;
  private final Listener listener;
  private long rowCount;
  private @Nullable SqlException failure;

  ObservedSource(BatchSource source, Listener listener) {
    this.source = source;
    this.listener = listener;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (failure != null) {
      throw failure;
    }
    Batch batch;
    try {
      batch = source == null ? null : source.readBatch();
    } catch (RuntimeException | VirtualMachineError cause) {
      SqlException exception = SqlException.from(cause);
      failure = exception;
      close();
      throw exception;
    }
    if (batch == null) {
      close();
    } else {
      rowCount += batch.getRowCount();
    }
    return batch;
  }

  @Override
  public void close() {
    BatchSource openSource = source;
    if (openSource != null) {
      source = null;
      try {
        openSource.close();
      } finally {
        listener.handleEnd(rowCount, failure);
      }
    }
  }
}
