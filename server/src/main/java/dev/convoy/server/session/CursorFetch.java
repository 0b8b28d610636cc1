package dev.convoy.server.session;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The result of one FETCH, which Execute may suspend. It reads its rows from the cursor on demand,
 * and buffers the remaining ones before the cursor is used in any other way.
 */
final class CursorFetch implements BatchSource {
  private final SessionMemory memory;
  private final Deque<Batch> bufferedBatches = new ArrayDeque<>();
  private long reservedBytes;

  /** Null once the cursor has moved past all rows of this FETCH. */
  private @Nullable BatchSource cursorRows;

  private boolean isClosed;
  private boolean isAborted;

  CursorFetch(BatchSource cursorRows, SessionMemory memory) {
    this.cursorRows = cursorRows;
    this.memory = memory;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (isAborted) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_NAME, "the cursor of this FETCH was closed before its last row");
    }
    Batch batch = bufferedBatches.pollFirst();
    if (batch == null) {
      return readCursor();
    }
    reserveBytes(reservedBytes - batch.getRetainedBytes());
    return batch;
  }

  /** Moves the cursor past the rows of this FETCH. Raises 53200 if the node cannot buffer them. */
  void complete() {
    for (Batch batch = readCursor(); batch != null; batch = readCursor()) {
      if (!isClosed) {
        reserveBytes(reservedBytes + batch.getRetainedBytes());
        bufferedBatches.add(batch);
      }
    }
  }

  /** Call when the cursor is closed before its last row. */
  void abort() {
    isAborted |= cursorRows != null;
    cursorRows = null;
  }

  boolean isClosed() {
    return isClosed;
  }

  @Override
  public void close() {
    isClosed = true;
    bufferedBatches.clear();
    reserveBytes(0);
  }

  /** Returns a copy, because the cursor reuses its vectors. */
  private @Nullable Batch readCursor() {
    Batch batch = cursorRows == null ? null : cursorRows.readBatch();
    if (batch == null) {
      cursorRows = null;
      return null;
    }
    return Portal.copyRows(batch, 0, batch.getRowCount());
  }

  private void reserveBytes(long byteCount) {
    if (byteCount != reservedBytes) {
      memory.resizePausedRows(reservedBytes, byteCount);
      reservedBytes = byteCount;
    }
  }
}
