package dev.convoy.distributed.cache;

import dev.convoy.types.MemoryReservation;
import dev.convoy.types.io.BatchCodec;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes batches through and records them, as long as they fit in a size limit. */
final class RecordingSource implements BatchSource {
  /** Is called when the input ends. {@code rows} is null if they exceeded the limit. */
  interface Listener {
    void acceptRecording(@Nullable RecordedRows rows, long rowCount);
  }

  private final BatchSource input;
  private final MemoryReservation reservation;
  private final long maxBytes;
  private final Listener listener;
  private final ByteWriter encoded = new ByteWriter();
  private @Nullable List<byte[]> batches = new ArrayList<>();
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

  /** Reads and closes {@code input}. Returns null if its rows exceed the limit. */
  static @Nullable RecordedRows recordAll(
      BatchSource input, MemoryReservation reservation, long maxBytes) {
    try (RecordingSource source = new RecordingSource(input, reservation, maxBytes, (_, _) -> {})) {
      while (source.batches != null) {
        if (source.readBatch() == null) {
          return new RecordedRows(source.batches);
        }
      }
      return null;
    }
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = isEnded ? null : input.readBatch();
    if (batch == null) {
      if (!isEnded) {
        isEnded = true;
        listener.acceptRecording(batches == null ? null : new RecordedRows(batches), rowCount);
        reservation.close();
      }
      return null;
    }
    rowCount += batch.getRowCount();
    if (batches != null) {
      encoded.clear();
      BatchCodec.write(batch, encoded);
      batches.add(encoded.toByteArray());
      byteCount += RecordedRows.getByteCount(batches.getLast());
      if (byteCount > maxBytes || !reservation.tryResize(byteCount)) {
        batches = null;
        reservation.close();
      }
    }
    return batch;
  }

  @Override
  public void close() {
    isEnded = true;
    batches = null;
    reservation.close();
    input.close();
  }
}
