package dev.convoy.server.statement;

import dev.convoy.execution.operator.Concatenation;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The rows of RETURNING, which are sent only after their write has succeeded. */
final class ReturningBuffer {
  private static final long MAX_BYTE_COUNT = 64 << 20;

  private final int[] columns;
  private final MemoryReservation reservation;
  private final List<Batch> batches = new ArrayList<>();
  private long byteCount;

  ReturningBuffer(BoundStatement.Write write, MemoryReservation reservation) {
    int columnCount = write.query().getColumnTypes().size();
    columns = IntStream.range(columnCount - write.returningNames().size(), columnCount).toArray();
    this.reservation = reservation;
  }

  /** {@code rows} has the columns of the write's query. */
  void addRows(Batch rows) {
    if (columns.length > 0) {
      batches.add(rows.selectColumns(columns).copy());
      byteCount += batches.getLast().getRetainedBytes();
      if (byteCount > MAX_BYTE_COUNT) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the rows of RETURNING exceed " + MAX_BYTE_COUNT + " bytes");
      }
      reservation.resize(byteCount);
    }
  }

  /** Closing the result releases the memory. */
  BatchSource openRows() {
    return Concatenation.defer(() -> BatchSource.of(batches), reservation::close);
  }
}
