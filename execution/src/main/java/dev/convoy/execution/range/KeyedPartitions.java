package dev.convoy.execution.range;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.hash.SpillPartitions;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.plan.expression.Column;
import dev.convoy.runtime.SpillFile;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * Presents a build input to an operator that needs all rows of a key at once. If the input fits in
 * memory it is one partition; otherwise it is split on disk by the hash of the keys, recursively,
 * and a probe input is split alike. The rows of a single key are held in memory even past the
 * query's limit.
 */
public final class KeyedPartitions {
  private static final int MAX_DEPTH = 3;
  // Group ids, the sort, a sorted copy's indexes and prefix sums.
  private static final int WORKING_BYTES_PER_ROW = 56;

  private final Side build;
  private final Side probe;
  private final BiFunction<Batch, BatchSource, BatchSource> processor;
  private final OperatorContext context;

  /** The layout of one input. */
  public record Side(List<Column> layout, List<Column> keys) {}

  /**
   * {@code processor} gets the build rows of a partition and its probe rows, and returns the
   * partition's result.
   */
  public KeyedPartitions(
      Side build,
      Side probe,
      BiFunction<Batch, BatchSource, BatchSource> processor,
      OperatorContext context) {
    this.build = build;
    this.probe = probe;
    this.processor = processor;
    this.context = context;
  }

  /** Returns the concatenated results of all partitions. */
  public BatchSource process(BatchSource buildInput, BatchSource probeInput) {
    return process(buildInput, probeInput, 0);
  }

  private BatchSource process(BatchSource buildInput, BatchSource probeInput, int depth) {
    MemoryReservation reservation = context.createReservation();
    List<SpillFile> files = new ArrayList<>();
    return Concatenation.defer(
        () -> {
          RowBuffer rows = new RowBuffer(ColumnLayout.getTypes(build.layout()));
          for (Batch batch = buildInput.readBatch();
              batch != null;
              batch = buildInput.readBatch()) {
            rows.addBatch(batch);
            long byteCount =
                2 * rows.getRetainedBytes() + (long) WORKING_BYTES_PER_ROW * rows.getRowCount();
            if (depth == MAX_DEPTH
                || build.keys().isEmpty()
                || rows.getRowCount() <= Batch.MAX_ROW_COUNT) {
              reservation.resize(byteCount);
            } else if (!reservation.tryResize(byteCount)) {
              List<SpillFile> buildFiles =
                  split(
                      Concatenation.of(List.of(rows.openReader(), buildInput)),
                      build,
                      depth,
                      files);
              reservation.resize(0);
              List<SpillFile> probeFiles = split(probeInput, probe, depth, files);
              return Concatenation.of(
                  IntStream.range(0, buildFiles.size())
                      .mapToObj(
                          i ->
                              process(
                                  buildFiles.get(i).openReader(),
                                  probeFiles.get(i).openReader(),
                                  depth + 1))
                      .toList());
            }
          }
          return processor.apply(rows.removeRows(), probeInput);
        },
        () -> {
          buildInput.close();
          probeInput.close();
          files.forEach(SpillFile::close);
          reservation.close();
        });
  }

  private List<SpillFile> split(BatchSource input, Side side, int depth, List<SpillFile> allFiles) {
    SpillPartitions partitions =
        new SpillPartitions(
            ColumnLayout.getTypes(side.layout()),
            ColumnLayout.getIndexes(side.layout(), side.keys()),
            depth,
            context);
    for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
      context.checkpoint();
      partitions.writeBatch(batch);
    }
    List<SpillFile> files = partitions.finishFiles();
    allFiles.addAll(files);
    return files;
  }
}
