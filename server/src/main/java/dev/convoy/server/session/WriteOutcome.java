package dev.convoy.server.session;

import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.server.statement.ResultColumns;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** The result of one statement of a write set. It holds no resource, so it need not be closed. */
record WriteOutcome(StatementResult result, long rowCount) {
  /** No reservation covers these rows, so a set with more is split. */
  private static final long MAX_RETURNING_BYTES = 1 << 20;

  /** Splits and closes {@code rows}, whose last column is the index of each row's statement. */
  static List<WriteOutcome> splitRows(StatementResult.Rows rows, int statementCount) {
    int columnCount = rows.columns().names().size() - 1;
    ResultColumns columns =
        new ResultColumns(
            rows.columns().names().subList(0, columnCount),
            rows.columns().types().subList(0, columnCount),
            rows.columns().declaredTypes().subList(0, columnCount));
    // Most statements may have no row, and a builder has a vector for each column.
    Map<Integer, BatchBuilder> buildersByIndex = new HashMap<>();
    BatchBuilder noRows = new BatchBuilder(columns.types());
    int[] columnIndexes = IntStream.range(0, columnCount).toArray();
    long byteCount = 0;
    try (BatchSource source = rows.source()) {
      for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
        Batch values = batch.selectColumns(columnIndexes);
        byteCount += BatchSizes.measureRows(values, 0, values.getRowCount());
        if (byteCount > MAX_RETURNING_BYTES) {
          throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the rows of a write set exceed " + MAX_RETURNING_BYTES + " bytes");
        }
        for (int row = 0; row < batch.getRowCount(); row++) {
          Long statementIndex =
              (Long) Objects.requireNonNull(batch.getVector(columnCount).getValue(row));
          buildersByIndex
              .computeIfAbsent(statementIndex.intValue(), _ -> new BatchBuilder(columns.types()))
              .appendRow(values, row);
        }
      }
    }
    return IntStream.range(0, statementCount)
        .mapToObj(index -> buildersByIndex.getOrDefault(index, noRows))
        .map(
            builder ->
                new WriteOutcome(
                    columnCount == 0
                        ? new StatementResult.Command(
                            rows.tagFormatter().apply(builder.getRowCount()))
                        : new StatementResult.Rows(
                            columns,
                            new BatchSlicer(builder.toBatch()),
                            rows.objectNames(),
                            rows.tagFormatter()),
                    builder.getRowCount()))
        .toList();
  }
}
