package dev.convoy.distributed.cache;

import dev.convoy.plan.expression.Column;
import dev.convoy.types.Tag;
import dev.convoy.types.io.BatchCodec;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The output of an operator, as batches in the format of {@link BatchCodec}. Immutable. */
@Tag("RecordedRows")
record RecordedRows(List<byte[]> batches) {
  private static final int BATCH_OVERHEAD_BYTES = 24;

  static long getByteCount(byte[] batch) {
    return (long) batch.length + BATCH_OVERHEAD_BYTES;
  }

  long getByteCount() {
    return batches.stream().mapToLong(RecordedRows::getByteCount).sum();
  }

  BatchSource openReader(List<Column> columns) {
    FlatVector[] vectors =
        columns.stream().map(column -> FlatVector.create(column.type())).toArray(FlatVector[]::new);
    Iterator<byte[]> remaining = batches.iterator();
    return new BatchSource() {
      @Override
      public @Nullable Batch readBatch() {
        return remaining.hasNext()
            ? BatchCodec.readInto(new ByteReader(remaining.next()), vectors)
            : null;
      }

      @Override
      public void close() {}
    };
  }
}
