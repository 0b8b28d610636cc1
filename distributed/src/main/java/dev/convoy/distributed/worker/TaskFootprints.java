package dev.convoy.distributed.worker;

import dev.convoy.runtime.NodeResources;
import dev.convoy.runtime.QueryResources;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the buffers of an attempt's running tasks, which no operator reserves. All fragments of
 * a plan run at once, so a UNION ALL of thousands of queries would otherwise fill the heap. They
 * cannot spill, and count against the node's query memory but not against the query's limit.
 */
final class TaskFootprints implements AutoCloseable {
  /** Measured on a filtered scan of two columns. */
  private static final long BASE_BYTES = 192 << 10;

  /** The operator's batch, and the sender's pending, encoded and buffered copies. */
  private static final int BATCH_COPY_COUNT = 4;

  /** An ordinary query stays below this, and reserves nothing. */
  private static final long UNRESERVED_BYTES = 32 << 20;

  private final NodeResources node;
  private @Nullable QueryResources resources;
  private @Nullable MemoryReservation reservation;
  private long totalBytes;

  TaskFootprints(NodeResources node) {
    this.node = node;
  }

  /**
   * Returns the rows of one task's {@code input}, which count until it is closed. Reading raises
   * 53200.
   */
  BatchSource trackTask(BatchSource input) {
    return new BatchSource() {
      private long taskBytes;

      @Override
      public @Nullable Batch readBatch() {
        growTo(BASE_BYTES);
        Batch batch = input.readBatch();
        if (batch != null) {
          growTo(
              BASE_BYTES
                  + BATCH_COPY_COUNT * Math.min(BatchSizes.MAX_BYTES, batch.getRetainedBytes()));
        }
        return batch;
      }

      private void growTo(long byteCount) {
        if (byteCount > taskBytes) {
          addBytes(byteCount - taskBytes);
          taskBytes = byteCount;
        }
      }

      @Override
      public void close() {
        input.close();
        addBytes(-taskBytes);
        taskBytes = 0;
      }
    };
  }

  private synchronized void addBytes(long byteCount) {
    long excessBytes = Math.max(0, totalBytes + byteCount - UNRESERVED_BYTES);
    if (reservation == null && excessBytes > 0) {
      resources = node.openQuery(Long.MAX_VALUE);
      reservation = resources.createReservation();
    }
    if (reservation != null) {
      reservation.resize(excessBytes);
    }
    totalBytes += byteCount;
  }

  @Override
  public synchronized void close() {
    if (resources != null) {
      resources.close();
    }
  }
}
