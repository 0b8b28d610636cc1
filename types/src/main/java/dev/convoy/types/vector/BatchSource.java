package dev.convoy.types.vector;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A single-threaded iterator over batches: a scan, an operator, or a query result. */
public interface BatchSource extends AutoCloseable {
  /** Returns a source of {@code batches}, none of which is empty or too large. */
  static BatchSource of(List<Batch> batches) {
    Iterator<Batch> remaining = batches.iterator();
    return new BatchSource() {
      @Override
      public @Nullable Batch readBatch() {
        return remaining.hasNext() ? remaining.next() : null;
      }

      @Override
      public void close() {}
    };
  }

  /**
   * Returns 1 to {@link Batch#MAX_ROW_COUNT} rows, or null at the end. The batch is borrowed until
   * the next call. May block.
   */
  @Nullable Batch readBatch();

  /** Releases all resources, inputs included. May be called before the end, and more than once. */
  @Override
  void close();
}
