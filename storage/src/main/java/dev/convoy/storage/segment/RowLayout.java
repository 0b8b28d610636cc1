package dev.convoy.storage.segment;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.VectorHasher;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * The order of a segment's rows, and its blocks.
 *
 * <p>Rows are sorted by the sort key, then by the first primary-key column. If the sort key is one
 * date or timestamp, each day with enough rows gets blocks of its own, and is <em>clustered</em>:
 * sorted by an integer key first. Days then prune exactly, and an aggregation by that key sees
 * runs. A table with no sort key is treated as if its most concentrated date or timestamp column
 * were one. The storage of an index is always clustered by its key, whatever the size of a day.
 *
 * @param rows the input row at each position of the segment
 * @param orderOrdinal the column that rows are sorted by first, or {@link #NONE}
 * @param clusteringOrdinal the column that days are clustered by, or {@link #NONE}
 */
public record RowLayout(
    int[] rows, int[] blockEnds, int orderOrdinal, int clusteringOrdinal, boolean isIndex) {
  public static final int NONE = -1;
  private static final int MIN_DAY_ROW_COUNT = 1024;
  // Ordering each key's rows by the next best key speeds up grouping by both by about 20%. It is
  // off because range joins then have to sort by time, which costs them 25-50%. Turn it on for a
  // workload without range joins. See "A second clustering key" in
  // journal/decisions/storage/storage.md.
  private static final boolean CLUSTERS_BY_SECOND_KEY = false;
  private static final int SAMPLE_SIZE = 8192;
  private static final double MIN_SAMPLE_RUN_LENGTH = 2.5;

  /**
   * Lays out {@code batch}, which starts with the columns of {@code table}. {@code clusteringHint}
   * may be {@link #NONE}.
   */
  public static RowLayout compute(TableDescriptor table, Batch batch, int clusteringHint) {
    int[] rows = IntStream.range(0, batch.getRowCount()).toArray();
    List<Integer> keys =
        new ArrayList<>(table.sortKey().isEmpty() ? inferSortKey(table, batch) : table.sortKey());
    boolean hasDays = keys.size() == 1 && isTemporal(batch.getVector(keys.getFirst()).getType());
    if (table.isIndexStorage()) {
      return computeForIndex(batch, rows, keys.getFirst());
    }
    if (!table.primaryKey().isEmpty()) {
      keys.add(table.primaryKey().getFirst());
    }
    RowSorter.sortRows(
        keys.stream().map(ordinal -> batch.getVector(ordinal).flatten()).toList(),
        rows,
        0,
        rows.length);
    IntStream.Builder blockEnds = IntStream.builder();
    int blockRowCount = computeBlockRowCount(batch);
    List<int[]> days =
        hasDays
            ? findDays(
                (LongVector) batch.getVector(keys.getFirst()).flatten(), rows, MIN_DAY_ROW_COUNT)
            : List.of();
    int clusteringOrdinal =
        days.isEmpty()
            ? NONE
            : clusteringHint != NONE
                ? clusteringHint
                : chooseClusteringKey(table, batch, rows, NONE);
    int secondOrdinal =
        clusteringOrdinal == NONE || !CLUSTERS_BY_SECOND_KEY
            ? NONE
            : chooseClusteringKey(table, batch, rows, clusteringOrdinal);
    int position = 0;
    for (int[] day : days) {
      if (secondOrdinal != NONE) {
        RowSorter.sortRows(batch.getVector(secondOrdinal).flatten(), rows, day[0], day[1]);
      }
      if (clusteringOrdinal != NONE) {
        RowSorter.sortRows(batch.getVector(clusteringOrdinal).flatten(), rows, day[0], day[1]);
      }
      addBlocks(position, day[0], blockRowCount, blockEnds);
      addBlocks(day[0], day[1], blockRowCount, blockEnds);
      position = day[1];
    }
    addBlocks(position, rows.length, blockRowCount, blockEnds);
    return new RowLayout(
        rows,
        blockEnds.build().toArray(),
        keys.isEmpty() ? NONE : keys.getFirst(),
        clusteringOrdinal,
        false);
  }

  /** {@code sortOrdinal} is a date or timestamp column, or else the key, which is column 0. */
  private static RowLayout computeForIndex(Batch batch, int[] rows, int sortOrdinal) {
    FlatVector sortValues = batch.getVector(sortOrdinal).flatten();
    RowSorter.sortRows(sortValues, rows, 0, rows.length);
    IntStream.Builder blockEnds = IntStream.builder();
    int blockRowCount = computeBlockRowCount(batch);
    int position = 0;
    if (sortOrdinal != 0) {
      FlatVector keys = batch.getVector(0).flatten();
      for (int[] day : findDays((LongVector) sortValues, rows, 1)) {
        RowSorter.sortRows(keys, rows, day[0], day[1]);
        if (day[1] - day[0] >= MIN_DAY_ROW_COUNT) {
          addBlocks(position, day[0], blockRowCount, blockEnds);
          addBlocks(day[0], day[1], blockRowCount, blockEnds);
          position = day[1];
        }
      }
    }
    addBlocks(position, rows.length, blockRowCount, blockEnds);
    return new RowLayout(
        rows, blockEnds.build().toArray(), sortOrdinal, sortOrdinal == 0 ? NONE : 0, true);
  }

  /** A scan decodes whole blocks, so wide rows get smaller ones. */
  private static int computeBlockRowCount(Batch batch) {
    return BatchSizes.getTargetRowCount(
        BatchSizes.measureRows(batch, 0, batch.getRowCount()) / Math.max(1, batch.getRowCount()));
  }

  private static void addBlocks(
      int start, int end, int blockRowCount, IntStream.Builder blockEnds) {
    for (int position = start; position < end; position += blockRowCount) {
      blockEnds.add(Math.min(end, position + blockRowCount));
    }
  }

  public static boolean isTemporal(SqlType type) {
    return type.kind() == TypeKind.DATE
        || type.kind() == TypeKind.TIMESTAMP
        || type.kind() == TypeKind.TIMESTAMPTZ;
  }

  private static long getDay(LongVector times, int row) {
    long value = times.getValues()[row];
    return times.isNull(row)
        ? Long.MAX_VALUE
        : times.getType().kind() == TypeKind.DATE
            ? value
            : Math.floorDiv(value, Interval.MICROSECONDS_PER_DAY);
  }

  /** Returns the start and end in the sorted {@code rows} of each day with enough rows. */
  private static List<int[]> findDays(LongVector times, int[] rows, int minRowCount) {
    List<int[]> days = new ArrayList<>();
    for (int start = 0, end; start < rows.length; start = end) {
      long day = getDay(times, rows[start]);
      end = start + 1;
      while (end < rows.length && getDay(times, rows[end]) == day) {
        end++;
      }
      if (end - start >= minRowCount) {
        days.add(new int[] {start, end});
      }
    }
    return days;
  }

  /**
   * Returns the temporal column without NULLs that has the fewest days, if those days are large.
   */
  private static List<Integer> inferSortKey(TableDescriptor table, Batch batch) {
    List<Integer> key = List.of();
    int fewestDays = batch.getRowCount() / MIN_DAY_ROW_COUNT + 1;
    for (int ordinal = 0; ordinal < table.columns().size(); ordinal++) {
      if (batch.getVector(ordinal).flatten() instanceof LongVector times
          && isTemporal(times.getType())
          && IntStream.range(0, batch.getRowCount()).noneMatch(times::isNull)) {
        int dayCount = countDistinctInSample(batch.getRowCount(), row -> getDay(times, row));
        if (dayCount < fewestDays) {
          fewestDays = dayCount;
          key = List.of(ordinal);
        }
      }
    }
    return key;
  }

  /**
   * Returns the integer column with the most distinct values among those that still form runs. The
   * more groups a key has, the less of its aggregation state fits the cache, so the more its order
   * gains.
   */
  private static int chooseClusteringKey(
      TableDescriptor table, Batch batch, int[] rows, int excludedOrdinal) {
    int bestOrdinal = NONE;
    int bestDistinctCount = 1;
    for (int ordinal = 0; ordinal < table.columns().size(); ordinal++) {
      if (batch.getVector(ordinal).flatten() instanceof LongVector keys
          && keys.getType().isInteger()
          && ordinal != excludedOrdinal) {
        int distinctCount =
            countDistinctInSample(
                rows.length,
                i -> keys.isNull(rows[i]) ? Long.MIN_VALUE : keys.getValues()[rows[i]]);
        if (distinctCount > bestDistinctCount
            && distinctCount * MIN_SAMPLE_RUN_LENGTH <= Math.min(rows.length, SAMPLE_SIZE)) {
          bestOrdinal = ordinal;
          bestDistinctCount = distinctCount;
        }
      }
    }
    return bestOrdinal;
  }

  private static int countDistinctInSample(int rowCount, IntToLongFunction values) {
    int sampleSize = Math.min(rowCount, SAMPLE_SIZE);
    // Linear counting: with 32 bits per sampled row, collisions lose under 2%.
    BitSet seen = new BitSet(32 * SAMPLE_SIZE);
    for (int i = 0; i < sampleSize; i++) {
      seen.set(
          (int) VectorHasher.hashLong(values.applyAsLong((int) ((long) i * rowCount / sampleSize)))
              & (32 * SAMPLE_SIZE - 1));
    }
    return seen.cardinality();
  }
}
