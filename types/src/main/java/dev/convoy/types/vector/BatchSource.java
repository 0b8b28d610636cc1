package dev.convoy.types.vector;

import org.jspecify.annotations.Nullable;

/** A single-threaded iterator over batches: a scan, an operator, or a query result. */
public interface BatchSource extends AutoCloseable {
  /**
   * Returns 1 to {@link Batch#MAX_ROW_COUNT} rows, or null at the end. The batch is borrowed until
   * the next call. May block.
   */
  @Nullable Batch readBatch();

  /** Releases all resources, inputs included. May be called before the end, and more than once. */
  @Override
  void close();
}
