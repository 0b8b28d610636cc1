package dev.convoy.server.protocol;

import dev.convoy.runtime.SessionScheduler;
import dev.convoy.server.copy.CopyFormatter;
import dev.convoy.server.copy.Tuples;
import dev.convoy.server.statement.ResultColumns;
import dev.convoy.server.statement.StatementResult;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.BinaryFormat;
import dev.convoy.types.format.ObjectNames;
import dev.convoy.types.format.ValueWriter;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Streams result sets to the client. After the first batch, several batches are encoded at once.
 */
record ResultSender(MessageWriter writer, CommandWatcher watcher, SessionScheduler scheduler) {
  private static final int PARALLELISM = Math.min(4, Runtime.getRuntime().availableProcessors());
  // Larger batches are encoded by the sender, so that a result needs little memory.
  private static final long MAX_PARALLEL_BATCH_BYTES = 2 << 20;

  /** Writes rows to the MessageWriter that it was created for. Used by one thread at a time. */
  private interface RowEncoder {
    void writeRow(FlatVector[] vectors, int row);
  }

  /** The reusable buffers of a batch that is encoded on another thread. */
  private record EncodingTask(BatchBuilder rows, MessageWriter messages, RowEncoder encoder) {
    EncodingTask encodeRows() {
      FlatVector[] vectors = Tuples.flattenVectors(rows.toBatch());
      for (int row = 0; row < rows.getRowCount(); row++) {
        encoder.writeRow(vectors, row);
      }
      rows.clear();
      return this;
    }
  }

  /** Sends {@code source} as DataRow messages, and returns the row count. */
  long sendDataRows(
      BatchSource source,
      ResultColumns columns,
      List<Boolean> formats,
      ObjectNames objectNames,
      EvaluationContext context)
      throws IOException {
    List<SqlType> types = columns.types();
    List<Boolean> binaryColumns = Message.expandFormats(formats, types.size());
    return sendRows(
        source.readBatch(),
        source,
        target -> {
          ValueWriter[] writers = new ValueWriter[types.size()];
          Arrays.setAll(
              writers,
              column ->
                  binaryColumns.get(column)
                      ? BinaryFormat.createWriter(types.get(column), columns.findElementOid(column))
                      : objectNames.createWriter(types.get(column), context));
          return (vectors, row) -> target.writeDataRow(vectors, writers, row);
        });
  }

  /** Sends the output of COPY TO, and returns the row count. */
  long sendCopyData(StatementResult.Rows rows, Supplier<CopyFormatter> formatters)
      throws IOException {
    CopyFormatter firstFormatter = formatters.get();
    // ADBC loses the message of an error that arrives between CopyOutResponse and the first row.
    Batch firstBatch = rows.source().readBatch();
    writer.writeCopyResponse('H', rows.columns().types().size(), firstFormatter.isBinary());
    firstFormatter.startOutput(writer::writeCopyData);
    long rowCount =
        sendRows(
            firstBatch,
            rows.source(),
            target -> {
              CopyFormatter formatter = target == writer ? firstFormatter : formatters.get();
              return (vectors, row) ->
                  target.writeCopyData(output -> formatter.writeRow(vectors, row, output));
            });
    firstFormatter.finishOutput(writer::writeCopyData);
    writer.writeEmpty('c');
    return rowCount;
  }

  private long sendRows(
      @Nullable Batch firstBatch, BatchSource source, Function<MessageWriter, RowEncoder> encoders)
      throws IOException {
    RowEncoder encoder = encoders.apply(writer);
    Deque<CompletableFuture<EncodingTask>> tasks = new ArrayDeque<>();
    long rowCount = 0;
    for (Batch encoded = firstBatch; encoded != null; encoded = source.readBatch()) {
      Batch batch = new Batch(encoded.getRowCount(), Tuples.flattenVectors(encoded));
      if (PARALLELISM == 1
          || rowCount < Batch.MAX_ROW_COUNT
          || batch.getRetainedBytes() > MAX_PARALLEL_BATCH_BYTES) {
        sendAllTasks(tasks);
        sendBatch(batch, encoder, rowCount >= Batch.MAX_ROW_COUNT);
      } else {
        EncodingTask task =
            tasks.size() == PARALLELISM ? sendOldestTask(tasks) : createTask(batch, encoders);
        task.rows().appendAll(batch);
        tasks.add(
            CompletableFuture.supplyAsync(
                () -> scheduler.callInBackground(task::encodeRows), Thread::startVirtualThread));
      }
      rowCount += batch.getRowCount();
    }
    sendAllTasks(tasks);
    return rowCount;
  }

  private void sendBatch(Batch batch, RowEncoder encoder, boolean isBulk) throws IOException {
    FlatVector[] vectors = Tuples.flattenVectors(batch);
    for (int row = 0; row < batch.getRowCount(); ) {
      int start = row;
      Supplier<Integer> encoding = () -> fillBuffer(encoder, vectors, start, batch.getRowCount());
      row = isBulk ? scheduler.callInBackground(encoding) : encoding.get();
      if (writer.isFull()) {
        watcher.watchWrite(writer::flushIfFull);
      }
    }
  }

  /** Encodes rows of {@code [start, end)} until the writer is full. Returns the next row. */
  private int fillBuffer(RowEncoder encoder, FlatVector[] vectors, int start, int end) {
    int row = start;
    do {
      encoder.writeRow(vectors, row++);
    } while (row < end && !writer.isFull());
    return row;
  }

  private static EncodingTask createTask(
      Batch batch, Function<MessageWriter, RowEncoder> encoders) {
    MessageWriter messages = new MessageWriter(OutputStream.nullOutputStream());
    return new EncodingTask(new BatchBuilder(batch.getTypes()), messages, encoders.apply(messages));
  }

  private EncodingTask sendOldestTask(Deque<CompletableFuture<EncodingTask>> tasks)
      throws IOException {
    EncodingTask task;
    try {
      task = tasks.removeFirst().join();
    } catch (CompletionException failure) {
      throw SqlException.from(failure);
    }
    watcher.watchWrite(() -> writer.sendMessagesOf(task.messages()));
    return task;
  }

  private void sendAllTasks(Deque<CompletableFuture<EncodingTask>> tasks) throws IOException {
    while (!tasks.isEmpty()) {
      sendOldestTask(tasks);
    }
  }
}
