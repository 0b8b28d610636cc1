package dev.convoy.distributed.exchange;

import dev.convoy.runtime.TaskContext;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The rows that one worker receives from some streams, in order of arrival. */
final class Inbox {
  private final Queue<Chunk> chunks = new ArrayDeque<>();
  private final Gate arrival = new Gate();
  private final boolean isLimited;
  private int openStreamCount;
  private long arrivedChunkCount;
  private boolean isClosed;

  /** {@code isLimited} says that the reader may need no more than the first rows. */
  Inbox(int streamCount, boolean isLimited) {
    this.isLimited = isLimited;
    openStreamCount = streamCount;
  }

  /** {@code isStreamEnding} says that a call of {@link #endStream} follows. */
  void addChunk(Chunk chunk, boolean isStreamEnding) {
    if (!tryEnqueue(chunk)) {
      chunk.release();
    } else if (!isStreamEnding || isLimited) {
      // Outside the lock, which the reader takes as soon as it wakes.
      arrival.setClosed(false);
    }
  }

  synchronized long getArrivedChunkCount() {
    return arrivedChunkCount;
  }

  private synchronized boolean tryEnqueue(Chunk chunk) {
    arrivedChunkCount++;
    return !isClosed && chunks.add(chunk);
  }

  /**
   * Wakes the reader whenever the open streams have halved. It then reads short streams in groups,
   * and still has only one left to read when the last ends.
   */
  void endStream() {
    int remainingCount;
    synchronized (this) {
      remainingCount = --openStreamCount;
    }
    if (Integer.bitCount(remainingCount) <= 1) {
      arrival.setClosed(false);
    }
  }

  BatchSource openReader(List<SqlType> types, TaskContext task) {
    return new BatchSource() {
      private final FlatVector[] vectors =
          types.stream().map(FlatVector::create).toArray(FlatVector[]::new);
      private @Nullable Chunk current;

      @Override
      public @Nullable Batch readBatch() {
        releaseCurrent();
        current = takeChunk(task);
        return current == null ? null : current.read(vectors);
      }

      @Override
      public void close() {
        releaseCurrent();
        discardChunks();
      }

      private void releaseCurrent() {
        if (current != null) {
          current.release();
        }
        current = null;
      }
    };
  }

  /** Drops the queued chunks and all later ones. */
  void discardChunks() {
    List<Chunk> discarded;
    synchronized (this) {
      isClosed = true;
      discarded = List.copyOf(chunks);
      chunks.clear();
    }
    discarded.forEach(Chunk::release);
  }

  private @Nullable Chunk takeChunk(TaskContext task) {
    while (true) {
      synchronized (this) {
        if (isClosed && chunks.isEmpty()) {
          throw new IllegalStateException("an exchange was read after it was closed");
        }
        if (!chunks.isEmpty() || openStreamCount == 0) {
          return chunks.poll();
        }
        arrival.setClosed(true);
      }
      arrival.awaitOpen(task);
    }
  }
}
