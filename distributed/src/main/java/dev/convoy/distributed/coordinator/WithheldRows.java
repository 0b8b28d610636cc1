package dev.convoy.distributed.coordinator;

import dev.convoy.distributed.schedule.SchedulingConfig;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The first rows of an attempt, which the client gets only when no retry can follow. */
final class WithheldRows implements BatchSource {
  private final Queue<Batch> batches = new ArrayDeque<>();
  private final MemoryReservation reservation;
  private long byteCount;

  WithheldRows(MemoryReservation reservation) {
    this.reservation = reservation;
  }

  /**
   * Reads {@code source} up to the size limit, or until the node's memory is short. Returns whether
   * these are all of its rows.
   */
  boolean addRows(BatchSource source) {
    while (byteCount < SchedulingConfig.MAX_WITHHELD_BYTES) {
      Batch batch = source.readBatch();
      if (batch == null) {
        return true;
      }
      Batch copy = batch.copy();
      batches.add(copy);
      byteCount += getByteCount(copy);
      if (!reservation.tryResize(byteCount)) {
        reservation.resize(byteCount);
        break;
      }
    }
    return false;
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = batches.poll();
    if (batch != null) {
      byteCount -= getByteCount(batch);
      reservation.resize(byteCount);
    }
    return batch;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Discards the rows. Those of another attempt may be added afterwards. */
  @Override
  public void close() {
    batches.clear();
    byteCount = 0;
    reservation.close();
  }

  private static long getByteCount(Batch batch) {
    // A result may have no column.
    return Math.max(batch.getRetainedBytes(), batch.getRowCount());
  }
}
