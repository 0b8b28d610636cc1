package dev.convoy.server.copy;

import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.runtime.NodeClock;
import dev.convoy.runtime.NodeResources;
import dev.convoy.runtime.QueryPriority;
import dev.convoy.runtime.QueryResources;
import dev.convoy.runtime.TaskContext;
import dev.convoy.types.SqlException;
import dev.convoy.types.format.JsonText;
import dev.convoy.types.format.ObjectNames;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one COPY FROM. Its memory is bounded by one chunk and one batch per parallel task. */
public final class CopyLoader {
  private static final int MAX_PARALLELISM = 12;
  // COPY needs no admission, so a later query may wait this long for each of a burst.
  private static final long FOREGROUND_CPU_NANOS = 10_000_000;

  private record ChunkTask(ChunkParser parser, CompletableFuture<Integer> rowCount) {}

  private final BoundStatement.CopyFrom copy;
  private final CopyOptions options;
  private final ObjectNames objectNames;
  private final EvaluationContext context;
  private final NodeResources resources;
  private final Consumer<Batch> sink;
  private final Deque<ChunkTask> tasks = new ArrayDeque<>();
  private boolean allowsDeepDocuments;
  private long lineCount;
  private long rowCount;

  /** {@code sink} borrows batches of the table's columns, and is called from several threads. */
  public CopyLoader(
      BoundStatement.CopyFrom copy,
      ObjectNames objectNames,
      EvaluationContext context,
      NodeResources resources,
      Consumer<Batch> sink) {
    this.copy = copy;
    this.objectNames = objectNames;
    this.context = context;
    this.resources = resources;
    this.sink = sink;
    options =
        CopyOptions.parse(
            copy.options(),
            copy.ordinals().stream()
                .map(ordinal -> copy.table().columns().get(ordinal).name())
                .toList());
  }

  /** Lifts the depth limit of JSON in the text formats, for a restore. */
  public void allowDeepDocuments() {
    allowsDeepDocuments = true;
  }

  /**
   * Returns the row count. Of several bad rows, the first is reported. No task outlives the call.
   */
  public long loadRows(InputStream input, int maxStoredRowBytes) throws IOException {
    try (QueryResources query = openQuery(resources)) {
      CopyMemory memory = new CopyMemory(query, maxStoredRowBytes);
      return isBinary()
          ? new BinaryCopyReader(copy, objectNames, context, input, query.createTask(), memory)
              .readRows(sink)
          : loadText(new ChunkReader(input, options, memory), query, memory);
    }
  }

  static QueryResources openQuery(NodeResources resources) {
    return resources.openQuery(
        0, new QueryPriority(NodeClock.getNanos(), 0, FOREGROUND_CPU_NANOS, FOREGROUND_CPU_NANOS));
  }

  private long loadText(ChunkReader reader, QueryResources query, CopyMemory memory)
      throws IOException {
    int maxTaskCount = Math.min(MAX_PARALLELISM, resources.getCoreCount()) + 1;
    boolean usesSequence = copy.defaults().values().stream().anyMatch(Expressions::usesSequence);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      while (!reader.isAtEnd()) {
        boolean canReuse =
            !tasks.isEmpty()
                && (tasks.size() == maxTaskCount || tasks.getFirst().rowCount().isDone());
        ChunkParser parser =
            canReuse
                ? finishOldestTask()
                : new ChunkParser(copy, options, objectNames, context, memory);
        if (!readChunk(reader, parser.getChunk())) {
          break;
        }
        if (usesSequence) {
          // The rows get their numbers in the order of the input.
          finishAllTasks();
        }
        tasks.add(
            new ChunkTask(
                parser,
                CompletableFuture.supplyAsync(
                    () ->
                        allowsDeepDocuments
                            ? JsonText.callWithoutDepthLimit(
                                () -> loadChunk(parser, query.createTask()))
                            : loadChunk(parser, query.createTask()),
                    executor)));
        if (parser.getChunk().isLarge()) {
          // The reservation covers one such chunk.
          finishAllTasks();
        }
      }
      finishAllTasks();
      return rowCount;
    } catch (CopyException exception) {
      throw exception.toSqlException(copy.table().name(), lineCount);
    }
  }

  public boolean isBinary() {
    return options.format() == CopyOptions.Format.BINARY;
  }

  private boolean readChunk(ChunkReader reader, Chunk chunk) throws IOException {
    try {
      return reader.readChunk(chunk);
    } catch (CopyException exception) {
      finishAllTasks();
      throw exception;
    }
  }

  private void finishAllTasks() {
    while (!tasks.isEmpty()) {
      finishOldestTask();
    }
  }

  private ChunkParser finishOldestTask() {
    ChunkTask task = tasks.removeFirst();
    try {
      rowCount += task.rowCount().join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof CopyException exception
          ? exception
          : SqlException.from(failure);
    }
    lineCount += task.parser().getLineCount();
    return task.parser();
  }

  private int loadChunk(ChunkParser parser, TaskContext task) {
    parser.startChunk();
    int chunkRowCount = 0;
    while (true) {
      Batch batch = task.<@Nullable Batch>callWithPermit(parser::readBatch);
      if (batch == null) {
        return chunkRowCount;
      }
      sink.accept(batch);
      chunkRowCount += batch.getRowCount();
    }
  }
}
