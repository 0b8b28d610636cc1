package dev.convoy.storage.segment;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.SqlType;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored statistics of each run of a segment's clustering key. Runs end with their block, and
 * so with their day. A block with a NULL key has none.
 *
 * @param subkeyOrdinal {@link RowLayout#NONE}, or a column by which each run of the clustering key
 *     is divided further, as if its rows were sorted by that column. Its NULL is stored as {@link
 *     ColumnHeader#getNullCode}.
 * @param blockRunCounts pages with the number of runs of each block
 * @param chunks pages with one value per run, for statistics of stored ordinals. NULL is stored as
 *     0.
 */
public record KeySummary(
    int subkeyOrdinal, int runCount, Chunk blockRunCounts, Map<Statistic, Chunk> chunks) {
  public static final KeySummary NONE = new KeySummary(RowLayout.NONE, 0, Chunk.NONE, Map.of());

  // From this mean run length on, numeric columns get counts and sums.
  private static final int MIN_RUN_LENGTH = 3;
  // From this one on, statistics take so little space that integers and extremes are included.
  static final int LONG_RUN_LENGTH = 16;

  static KeySummary write(List<FlatVector> columns, RowLayout layout, ByteWriter output) {
    if (layout.clusteringOrdinal() == RowLayout.NONE
        || !(columns.get(layout.clusteringOrdinal()) instanceof LongVector keys)) {
      return NONE;
    }
    int runLength = layout.rows().length / countRuns(keys, layout.rows());
    if (runLength < MIN_RUN_LENGTH) {
      return NONE;
    }
    boolean hasLongRuns = runLength >= LONG_RUN_LENGTH;
    List<Statistic> measures =
        chooseMeasures(columns, layout.clusteringOrdinal(), hasLongRuns, hasLongRuns);
    return writeRuns(columns, layout, layout.rows(), RowLayout.NONE, measures, output);
  }

  /**
   * {@code rows} are those of {@code layout}, with each run sorted by the subkey's codes in {@code
   * columns}.
   */
  static KeySummary writeBySubkey(
      List<FlatVector> columns,
      RowLayout layout,
      int[] rows,
      int subkeyOrdinal,
      int runLength,
      ByteWriter output) {
    List<Statistic> measures =
        runLength < LONG_RUN_LENGTH
            ? List.of()
            : chooseMeasures(columns, layout.clusteringOrdinal(), false, true);
    return writeRuns(columns, layout, rows, subkeyOrdinal, measures, output);
  }

  private static KeySummary writeRuns(
      List<FlatVector> columns,
      RowLayout layout,
      int[] rows,
      int subkeyOrdinal,
      List<Statistic> measures,
      ByteWriter output) {
    List<Statistic> statistics = new ArrayList<>();
    statistics.add(new Statistic(Statistic.Kind.KEY, layout.clusteringOrdinal()));
    if (subkeyOrdinal != RowLayout.NONE) {
      statistics.add(new Statistic(Statistic.Kind.KEY, subkeyOrdinal));
    }
    statistics.add(Statistic.ROW_COUNT);
    statistics.addAll(measures);
    long[] runCounts = new long[layout.blockEnds().length];
    BatchBuilder runs = summarizeBlocks(columns, layout, rows, statistics, runCounts);
    LongBlockCodec codec = new LongBlockCodec();
    Chunk blockRunCounts = codec.writePages(runCounts, runCounts.length, output);
    Map<Statistic, Chunk> chunks = new LinkedHashMap<>();
    for (int i = 0; i < statistics.size(); i++) {
      chunks.put(
          statistics.get(i),
          codec.writePages(
              ((LongVector) runs.getVector(i)).getValues(), runs.getRowCount(), output));
    }
    return new KeySummary(subkeyOrdinal, runs.getRowCount(), blockRunCounts, chunks);
  }

  private static int countRuns(LongVector keys, int[] rows) {
    int runCount = 1;
    for (int position = 1; position < rows.length; position++) {
      runCount += isSameKey(keys, rows[position], rows[position - 1]) ? 0 : 1;
    }
    return runCount;
  }

  static boolean isSameKey(LongVector keys, int row, int otherRow) {
    return keys.isNull(row) == keys.isNull(otherRow)
        && (keys.isNull(row) || keys.getValues()[row] == keys.getValues()[otherRow]);
  }

  private static List<Statistic> chooseMeasures(
      List<FlatVector> columns,
      int keyOrdinal,
      boolean includesIntegers,
      boolean includesExtremes) {
    List<Statistic> statistics = new ArrayList<>();
    for (int ordinal = 0; ordinal < columns.size(); ordinal++) {
      FlatVector column = columns.get(ordinal);
      if (ordinal == keyOrdinal
          || !Statistic.isMeasurable(column.getType())
          || (column.getType().isInteger() && !includesIntegers)) {
        continue;
      }
      // Not mayHaveNulls, which may differ between replicas.
      if (column.mayHaveNulls()
          && IntStream.range(0, column.getRowCount()).anyMatch(column::isNull)) {
        statistics.add(new Statistic(Statistic.Kind.VALUE_COUNT, ordinal));
      }
      statistics.add(new Statistic(Statistic.Kind.SUM, ordinal));
      if (includesExtremes) {
        statistics.add(new Statistic(Statistic.Kind.MINIMUM, ordinal));
        statistics.add(new Statistic(Statistic.Kind.MAXIMUM, ordinal));
      }
    }
    return statistics;
  }

  private static BatchBuilder summarizeBlocks(
      List<FlatVector> columns,
      RowLayout layout,
      int[] rows,
      List<Statistic> statistics,
      long[] runCounts) {
    List<SqlType> types = columns.stream().map(FlatVector::getType).toList();
    int[] ordinals =
        statistics.stream()
            .filter(statistic -> !statistic.equals(Statistic.ROW_COUNT))
            .mapToInt(Statistic::column)
            .distinct()
            .toArray();
    FlatVector[] blockColumns = types.stream().map(FlatVector::create).toArray(FlatVector[]::new);
    RunSummarizer summarizer = new RunSummarizer(statistics, types);
    BatchBuilder runs =
        new BatchBuilder(statistics.stream().map(statistic -> statistic.getType(types)).toList());
    for (int block = 0, start = 0; block < runCounts.length; start = layout.blockEnds()[block++]) {
      int rowCount = layout.blockEnds()[block] - start;
      for (int ordinal : ordinals) {
        blockColumns[ordinal].clear();
        blockColumns[ordinal].appendSelected(columns.get(ordinal), rows, start, rowCount);
      }
      FlatVector keys = blockColumns[layout.clusteringOrdinal()];
      if (!keys.mayHaveNulls() || IntStream.range(0, rowCount).noneMatch(keys::isNull)) {
        Batch blockRuns = summarizer.summarizeRuns(new Batch(rowCount, blockColumns));
        runs.appendAll(blockRuns);
        runCounts[block] = blockRuns.getRowCount();
      }
    }
    return runs;
  }

  /** Returns where {@code statistic} is stored, or null. */
  public @Nullable Chunk findChunk(Statistic statistic) {
    Chunk chunk = chunks.get(statistic);
    boolean equalsRowCount =
        chunk == null
            && statistic.kind() == Statistic.Kind.VALUE_COUNT
            && chunks.containsKey(new Statistic(Statistic.Kind.SUM, statistic.column()));
    return equalsRowCount ? chunks.get(Statistic.ROW_COUNT) : chunk;
  }

  /** Returns where the key or the subkey {@code storedOrdinal} is stored. */
  public Chunk getKeyChunk(int storedOrdinal) {
    return requireNonNull(chunks.get(new Statistic(Statistic.Kind.KEY, storedOrdinal)));
  }

  void writeHeader(ByteWriter output) {
    output.writeVarLong(runCount);
    blockRunCounts.write(output);
    output.writeVarLong(chunks.size());
    chunks.forEach(
        (statistic, chunk) -> {
          output.writeByte(statistic.kind().ordinal());
          output.writeVarLong(statistic.column());
          chunk.write(output);
        });
  }

  void writeSubkeyHeader(ByteWriter output) {
    output.writeVarLong(subkeyOrdinal);
    writeHeader(output);
  }

  static KeySummary readSubkeyHeader(ByteReader input) {
    return readHeader(input, input.readVarInt());
  }

  static KeySummary readHeader(ByteReader input, int subkeyOrdinal) {
    KeySummary summary =
        new KeySummary(subkeyOrdinal, input.readVarInt(), Chunk.read(input), new HashMap<>());
    for (int remaining = input.readLength(); remaining > 0; remaining--) {
      summary.chunks.put(
          new Statistic(Statistic.Kind.values()[input.readByte()], input.readVarInt()),
          Chunk.read(input));
    }
    return summary.runCount == 0 ? NONE : summary;
  }
}
