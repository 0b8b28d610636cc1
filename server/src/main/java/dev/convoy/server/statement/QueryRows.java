package dev.convoy.server.statement;

import dev.convoy.types.MemoryReservation;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a running query. Admission ends with the first rows and so does not limit such
 * queries; those with many columns therefore reserve their batches in flight.
 */
final class QueryRows implements BatchSource {
  private static final long MIN_RESERVED_BATCH_BYTES = 512 << 10;
  // Scans, both ends of exchanges, and the encoder or the write buffers each retain a batch.
  private static final int BATCH_COPY_COUNT = 10;

  private final Supplier<@Nullable Batch> reader;
  private final BooleanSupplier isStreaming;
  private final Runnable closer;
  private final MemoryReservation reservation;
  private long coveredBatchBytes = MIN_RESERVED_BATCH_BYTES;

  QueryRows(
      BooleanSupplier isStreaming,
      Supplier<@Nullable Batch> reader,
      Runnable closer,
      MemoryReservation reservation) {
    this.reader = reader;
    this.isStreaming = isStreaming;
    this.closer = closer;
    this.reservation = reservation;
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = reader.get();
    if (batch != null) {
      long batchBytes =
          Math.min(
              BatchSizes.TARGET_BYTES,
              (long) Long.BYTES * batch.getColumnCount() * batch.getRowCount());
      if (batchBytes > coveredBatchBytes) {
        reservation.resize(BATCH_COPY_COUNT * batchBytes);
        coveredBatchBytes = batchBytes;
      }
    }
    return batch;
  }

  boolean isStreaming() {
    return isStreaming.getAsBoolean();
  }

  @Override
  public void close() {
    reservation.close();
    closer.run();
  }
}
