package dev.convoy.execution.buffer;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.hash.SpillPartitions;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.plan.expression.Column;
import dev.convoy.runtime.SpillFile;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Presents a build input to an operator that needs all rows of a key at once. If the input fits in
 * memory it is one partition; otherwise it is split on disk by the hash of the keys, recursively,
 * and a probe input is split alike. A partition that hashing cannot make small enough goes to the
 * operator's external algorithm; without one it is held in memory even past the query's limit.
 */
public final class KeyedPartitions {
  private static final int MAX_DEPTH = 3;
  private static final double MAX_DIVISIBLE_FRACTION = 0.75;
  // Group ids, the sort, a sorted copy's indexes and prefix sums.
  private static final int WORKING_BYTES_PER_ROW = 56;

  private final Side build;
  private final Side probe;
  private final BiFunction<RowBuffer, BatchSource, BatchSource> processor;
  private final @Nullable BinaryOperator<BatchSource> externalProcessor;
  private final OperatorContext context;

  /** The layout of one input. */
  public record Side(List<Column> layout, List<Column> keys) {}

  /**
   * {@code processor} gets the build rows of a partition and its probe rows, and returns the
   * partition's result. {@code externalProcessor} does the same for build rows that do not fit in
   * memory.
   */
  public KeyedPartitions(
      Side build,
      Side probe,
      BiFunction<Batch, BatchSource, BatchSource> processor,
      @Nullable BinaryOperator<BatchSource> externalProcessor,
      OperatorContext context) {
    this.externalProcessor = externalProcessor;
    this.build = build;
    this.probe = probe;
    this.processor = (rows, probeRows) -> processor.apply(rows.removeRows(), probeRows);
    this.context = context;
  }

  /**
   * For an operator with one input, whose {@code processor} gets a partition as separate batches.
   */
  public KeyedPartitions(
      Side input,
      Function<RowBuffer, BatchSource> processor,
      @Nullable BinaryOperator<BatchSource> externalProcessor,
      OperatorContext context) {
    this.externalProcessor = externalProcessor;
    this.build = input;
    this.probe = input;
    this.processor = (rows, _) -> processor.apply(rows);
    this.context = context;
  }

  /** Returns the memory that a processor needs for {@code rows}. */
  public static long estimateBytes(RowBuffer rows) {
    return 2 * rows.getRetainedBytes() + (long) WORKING_BYTES_PER_ROW * rows.getRowCount();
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
            long byteCount = estimateBytes(rows);
            boolean isDivisible = depth < MAX_DEPTH && !build.keys().isEmpty();
            if ((rows.getRowCount() <= Batch.MAX_ROW_COUNT && byteCount <= BatchSizes.MAX_BYTES)
                || (!isDivisible && externalProcessor == null)) {
              reservation.resize(byteCount);
            } else if (!reservation.tryResize(byteCount)) {
              BatchSource allRows = Concatenation.of(List.of(rows.openReader(), buildInput));
              if (!isDivisible) {
                reservation.resize(0);
                return requireNonNull(externalProcessor).apply(allRows, probeInput);
              }
              List<SpillFile> buildFiles = split(allRows, build, depth, files);
              reservation.resize(0);
              List<SpillFile> probeFiles = split(probeInput, probe, depth, files);
              // A partition with nearly all rows is one key, so hashing it again gains nothing.
              double maxDivisibleRowCount =
                  MAX_DIVISIBLE_FRACTION
                      * (double) buildFiles.stream().mapToLong(SpillFile::getRowCount).sum();
              return Concatenation.of(
                  IntStream.range(0, buildFiles.size())
                      .mapToObj(
                          i ->
                              process(
                                  buildFiles.get(i).openReader(),
                                  probeFiles.get(i).openReader(),
                                  externalProcessor != null
                                          && (double) buildFiles.get(i).getRowCount()
                                              > maxDivisibleRowCount
                                      ? MAX_DEPTH
                                      : depth + 1))
                      .toList());
            }
          }
          return processor.apply(rows, probeInput);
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
