package dev.convoy.execution.cache;

import dev.convoy.types.MemoryReservation;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes batches through and keeps copies, which it hands over if the input ends within a size
 * limit.
 */
final class RecordingSource implements BatchSource {
  /** Receives all rows of the input, or null if they exceeded the limit. */
  interface Listener {
    void acceptRecording(@Nullable List<Batch> batches, long rowCount, long byteCount);
  }

  private final BatchSource input;
  private final MemoryReservation reservation;
  private final long maxBytes;
  private final Listener listener;
  private @Nullable List<Batch> copies = new ArrayList<>();
  private long rowCount;
  private long byteCount;
  private boolean isEnded;

  RecordingSource(
      BatchSource input, MemoryReservation reservation, long maxBytes, Listener listener) {
    this.input = input;
    this.reservation = reservation;
    this.maxBytes = maxBytes;
    this.listener = listener;
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = isEnded ? null : input.readBatch();
    if (batch == null) {
      if (!isEnded) {
        isEnded = true;
        listener.acceptRecording(copies, rowCount, byteCount);
      }
      return null;
    }
    rowCount += batch.getRowCount();
    if (copies != null) {
      copies.add(batch.copy());
      byteCount += copies.getLast().getRetainedBytes();
      copies = byteCount <= maxBytes && reservation.tryResize(byteCount) ? copies : null;
    }
    return batch;
  }

  @Override
  public void close() {
    isEnded = true;
    copies = null;
    reservation.close();
    input.close();
  }
}
