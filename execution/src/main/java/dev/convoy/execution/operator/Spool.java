package dev.convoy.execution.operator;

import dev.convoy.execution.OperatorContext;
import dev.convoy.runtime.QueryResources;
import dev.convoy.runtime.SpillFile;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All rows of a source, in memory as far as the budget allows and then on disk. Readable
 * concurrently.
 */
public final class Spool implements AutoCloseable {
  private final MemoryReservation reservation;
  private final List<Batch> batches = new ArrayList<>();
  private @Nullable SpillFile overflow;
  private long rowCount;

  /**
   * Reads {@code input} to its end. The memory and the file are released by {@link #close} or with
   * the query.
   */
  public Spool(BatchSource input, List<SqlType> types, OperatorContext context) {
    reservation = context.createReservation();
    // A spool never shrinks, so it leaves half of the budget to the operators that read it.
    QueryResources query = context.getTask().getQuery();
    long byteCount = 0;
    for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
      rowCount += batch.getRowCount();
      if (overflow == null) {
        Batch copy = batch.toImmutable();
        byteCount += copy.getRetainedBytes();
        if (query.getReservedBytes() < query.getMemoryLimitBytes() / 2
            && reservation.tryResize(byteCount)) {
          batches.add(copy);
          continue;
        }
        overflow = context.createSpillFile(types);
      }
      overflow.writeBatch(batch);
    }
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Call after the last read. */
  @Override
  public void close() {
    batches.clear();
    reservation.close();
    if (overflow != null) {
      overflow.close();
    }
  }

  public BatchSource openReader() {
    BatchSource resident = BatchSource.of(batches);
    return overflow == null ? resident : Concatenation.of(List.of(resident, overflow.openReader()));
  }
}
