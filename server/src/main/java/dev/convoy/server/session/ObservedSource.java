package dev.convoy.server.session;

import dev.convoy.types.SqlException;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import org.jspecify.annotations.Nullable;

/** Reports once that a source has ended, failed or been closed. */
final class ObservedSource implements BatchSource {
  /** Runs after the source is closed. */
  interface Listener {
    /** {@code idleNanos} is the time between the reads. */
    void handleEnd(long rowCount, long idleNanos, @Nullable SqlException failure);
  }

  // Null once it is closed, so that an exhausted cursor retains no plan and no buffers.
  private @Nullable BatchSource source;
  private final Listener listener;
  private final long startNanos = System.nanoTime();
  private long readNanos;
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
      batch = source == null ? null : readTimed(source);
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
      long idleNanos = System.nanoTime() - startNanos - readNanos;
      source = null;
      try {
        openSource.close();
      } finally {
        listener.handleEnd(rowCount, idleNanos, failure);
      }
    }
  }

  private @Nullable Batch readTimed(BatchSource openSource) {
    long readStartNanos = System.nanoTime();
    try {
      return openSource.readBatch();
    } finally {
      readNanos += System.nanoTime() - readStartNanos;
    }
  }
}
