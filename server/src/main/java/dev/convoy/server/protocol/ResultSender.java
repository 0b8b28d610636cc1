package dev.convoy.server.protocol;

import dev.convoy.server.copy.CopyFormatter;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.BinaryFormat;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.format.ValueWriter;
import dev.convoy.types.function.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Streams result sets to the client. */
record ResultSender(MessageWriter writer) {
  private interface RowEncoder {
    void writeRow(FlatVector[] vectors, int row);
  }

  /** Sends {@code source} as DataRow messages, and returns the row count. */
  long sendDataRows(
      BatchSource source, List<SqlType> types, List<Boolean> formats, EvaluationContext context)
      throws IOException {
    List<Boolean> binaryColumns = Message.expandFormats(formats, types.size());
    ValueWriter[] writers = new ValueWriter[types.size()];
    Arrays.setAll(
        writers,
        column ->
            binaryColumns.get(column)
                ? BinaryFormat.createWriter(types.get(column))
                : TextFormat.createWriter(types.get(column), context));
    return sendRows(source, (vectors, row) -> writer.writeDataRow(vectors, writers, row));
  }

  /** Sends the output of COPY TO, and returns the row count. */
  long sendCopyData(StatementResult.Rows rows, CopyFormatter formatter) throws IOException {
    writer.writeCopyResponse('H', rows.columns().types().size());
    if (formatter.hasHeader()) {
      writer.writeCopyData(formatter::writeHeader);
    }
    long rowCount =
        sendRows(
            rows.source(),
            (vectors, row) ->
                writer.writeCopyData(output -> formatter.writeRow(vectors, row, output)));
    writer.writeEmpty('c');
    return rowCount;
  }

  private long sendRows(BatchSource source, RowEncoder encoder) throws IOException {
    long rowCount = 0;
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      FlatVector[] vectors = new FlatVector[batch.getColumnCount()];
      for (int column = 0; column < vectors.length; column++) {
        vectors[column] = batch.getVector(column).flatten();
      }
      for (int row = 0; row < batch.getRowCount(); row++) {
        encoder.writeRow(vectors, row);
        writer.flushIfFull();
      }
      rowCount += batch.getRowCount();
    }
    return rowCount;
  }
}
