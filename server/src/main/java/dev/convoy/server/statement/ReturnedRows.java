package dev.convoy.server.statement;

import dev.convoy.types.MemoryReservation;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A 64-bit hash of each row that a query has returned, by which another execution, whose rows come
 * in any order, skips those rows.
 */
final class ReturnedRows implements AutoCloseable {
  private static final int MAX_ROW_COUNT = 1 << 24;

  private final Supplier<MemoryReservation> createReservation;
  private final RowHasher hasher = new RowHasher();
  private @Nullable MemoryReservation reservation;
  private long[] hashes = new long[0];
  private int rowCount;
  private boolean isRecording = true;
  private boolean hasUnrecordedRows;

  /** The hashes of earlier executions precede this index, and are sorted. */
  private int earlierRowCount;

  /** The indexes of the earlier rows that the current execution has repeated. */
  private final BitSet matchedIndexes = new BitSet(0);

  ReturnedRows(Supplier<MemoryReservation> createReservation) {
    this.createReservation = createReservation;
  }

  /** Starts another execution. Returns false if a returned row has not been recorded. */
  synchronized boolean tryStartMatching() {
    if (hasUnrecordedRows) {
      return false;
    }
    Arrays.sort(hashes, 0, rowCount);
    earlierRowCount = rowCount;
    matchedIndexes.clear();
    return true;
  }

  synchronized boolean hasUnmatchedRows() {
    return matchedIndexes.cardinality() < earlierRowCount;
  }

  /** Returns and records the rows of {@code batch} that no earlier execution has returned. */
  synchronized Batch selectNewRows(Batch batch) {
    if (!isRecording && earlierRowCount == 0) {
      hasUnrecordedRows = true;
      return batch;
    }
    long[] rowHashes = hasher.hashRows(batch);
    int[] newRows = new int[batch.getRowCount()];
    int newRowCount = 0;
    for (int row = 0; row < batch.getRowCount(); row++) {
      if (!tryMatchRow(rowHashes[row])) {
        rowHashes[newRowCount] = rowHashes[row];
        newRows[newRowCount++] = row;
      }
    }
    appendHashes(rowHashes, newRowCount);
    if (newRowCount == batch.getRowCount()) {
      return batch;
    }
    BatchBuilder builder = new BatchBuilder(batch.getTypes());
    builder.appendSelected(batch, newRows, 0, newRowCount);
    return builder.toBatch();
  }

  /** Among equal hashes the matched ones come first, so a binary search finds the next one. */
  private boolean tryMatchRow(long hash) {
    int low = 0;
    int high = earlierRowCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (hashes[middle] < hash || (hashes[middle] == hash && matchedIndexes.get(middle))) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    if (low == earlierRowCount || hashes[low] != hash) {
      return false;
    }
    matchedIndexes.set(low);
    return true;
  }

  private void appendHashes(long[] rowHashes, int count) {
    if (isRecording && tryReserveRows(rowCount + count)) {
      System.arraycopy(rowHashes, 0, hashes, rowCount, count);
      rowCount += count;
      return;
    }
    hasUnrecordedRows = true;
    stopRecording();
    if (earlierRowCount == 0) {
      hashes = new long[0];
      close();
    }
  }

  synchronized void stopRecording() {
    isRecording = false;
  }

  private boolean tryReserveRows(int totalCount) {
    if (totalCount <= hashes.length) {
      return true;
    }
    int capacity = Integer.highestOneBit(2 * totalCount - 1);
    if (reservation == null) {
      reservation = createReservation.get();
    }
    if (capacity > MAX_ROW_COUNT || !reservation.tryResize((long) capacity * Long.BYTES)) {
      return false;
    }
    hashes = Arrays.copyOf(hashes, capacity);
    return true;
  }

  @Override
  public synchronized void close() {
    stopRecording();
    if (reservation != null) {
      reservation.close();
      reservation = null;
    }
  }
}
