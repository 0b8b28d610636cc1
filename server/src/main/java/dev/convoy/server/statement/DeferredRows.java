package dev.convoy.server.statement;

import dev.convoy.runtime.QueryResources;
import dev.convoy.runtime.SpillFile;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Rows that a statement writes last. After a failure, closing {@code resources} frees them. */
final class DeferredRows {
  private static final long MAX_RESIDENT_BYTES = 256 << 10;

  private final QueryResources resources;
  private final List<Batch> residentBatches = new ArrayList<>();
  private long byteCount;
  private @Nullable SpillFile spillFile;

  DeferredRows(QueryResources resources) {
    this.resources = resources;
  }

  void addRows(Batch rows) {
    if (rows.getRowCount() == 0) {
      return;
    }
    Batch copy = rows.copy();
    byteCount += copy.getRetainedBytes();
    if (byteCount <= MAX_RESIDENT_BYTES) {
      residentBatches.add(copy);
      return;
    }
    if (spillFile == null) {
      spillFile = resources.createSpillFile(rows.getTypes());
    }
    spillFile.writeBatch(copy);
  }

  /** Call once, after the last {@link #addRows}. */
  void drainBatches(Consumer<Batch> consumer) {
    residentBatches.forEach(consumer);
    if (spillFile != null) {
      try (SpillFile file = spillFile;
          BatchSource source = file.openReader()) {
        for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
          consumer.accept(batch);
        }
      }
    }
  }
}
