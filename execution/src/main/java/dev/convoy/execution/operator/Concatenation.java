package dev.convoy.execution.operator;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads sources one after another, obtaining each when the previous one has ended. */
public final class Concatenation implements BatchSource {
  private final Supplier<@Nullable BatchSource> nextSource;
  private final Runnable cleanup;
  private @Nullable BatchSource current;
  private boolean isEnded;

  /** {@code nextSource} returns null after the last source; {@code cleanup} runs on every close. */
  public Concatenation(Supplier<@Nullable BatchSource> nextSource, Runnable cleanup) {
    this.nextSource = nextSource;
    this.cleanup = cleanup;
  }

  public static Concatenation of(List<BatchSource> sources) {
    Queue<BatchSource> remaining = new ArrayDeque<>(sources);
    return new Concatenation(remaining::poll, () -> sources.forEach(BatchSource::close));
  }

  /** Returns the rows of a source that is created at the first read. */
  public static Concatenation defer(Supplier<BatchSource> source, Runnable cleanup) {
    Iterator<Supplier<BatchSource>> remaining = List.of(source).iterator();
    return new Concatenation(() -> remaining.hasNext() ? remaining.next().get() : null, cleanup);
  }

  @Override
  public @Nullable Batch readBatch() {
    while (!isEnded) {
      if (current != null) {
        Batch batch = current.readBatch();
        if (batch != null) {
          return batch;
        }
        closeCurrent();
      }
      current = nextSource.get();
      isEnded = current == null;
    }
    return null;
  }

  @Override
  public void close() {
    isEnded = true;
    closeCurrent();
    cleanup.run();
  }

  private void closeCurrent() {
    if (current != null) {
      current.close();
    }
    current = null;
  }
}
