package dev.convoy.distributed.exchange;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * One received batch: shared memory from a local sender, or still encoded. A broadcast puts one
 * chunk in several inboxes.
 */
final class Chunk {
  private final InboundStream stream;
  private final Function<FlatVector[], Batch> decoder;
  private final Runnable recycler;
  private final long byteCount;
  private final AtomicInteger holderCount = new AtomicInteger();
  private final AtomicBoolean isBuffered = new AtomicBoolean(true);

  /** {@code recycler} runs when no inbox uses the batch any longer. */
  Chunk(
      InboundStream stream,
      long byteCount,
      Function<FlatVector[], Batch> decoder,
      Runnable recycler) {
    this.stream = stream;
    this.byteCount = byteCount;
    this.decoder = decoder;
    this.recycler = recycler;
  }

  long getByteCount() {
    return byteCount;
  }

  void setHolderCount(int count) {
    holderCount.set(count);
  }

  /**
   * Returns the rows, possibly in {@code vectors}. The first reader frees the chunk's share of the
   * window.
   */
  Batch read(FlatVector[] vectors) {
    leaveWindow();
    return decoder.apply(vectors);
  }

  void release() {
    if (holderCount.decrementAndGet() == 0) {
      leaveWindow();
      recycler.run();
    }
  }

  private void leaveWindow() {
    if (isBuffered.getAndSet(false)) {
      stream.addBufferedBytes(-byteCount);
    }
  }
}
