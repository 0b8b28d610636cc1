package dev.convoy.storage.compaction;

import com.google.common.math.IntMath;
import com.google.common.math.LongMath;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.segment.RowLayout;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Divides a table's order column into <em>partitions</em>, each starting at one of its disjoint
 * large segments. It is not stored: the leader derives it for each search.
 */
final class Partitioning {
  private static final int MIN_PARTITION_COUNT = 4;
  // A load leaves segments that share their first and last days with their neighbours.
  private static final int MAX_LOCAL_SPAN = 2;
  private static final int BITS_PER_LEVEL = 3;
  private static final int MAX_SPLIT_COUNT = 2048;

  private final long[] firstDays;
  private final long unitsPerDay;

  /**
   * Segments that may be merged with each other. Level 0 is one partition. The segments of a higher
   * level are <em>mixed</em>: they span a similar range of many partitions.
   */
  record Group(int level, int index) {
    boolean isMixed() {
      return level > 0;
    }
  }

  Partitioning(TableDescriptor table, List<MergeCandidate> candidates) {
    List<MergeCandidate> disjoint = new ArrayList<>();
    int ordinal = findOrdinal(table);
    candidates.stream()
        .filter(large -> !large.isSmall() && large.firstDay() <= large.lastDay())
        .sorted(
            Comparator.comparingLong(MergeCandidate::lastDay)
                .thenComparingLong(MergeCandidate::firstDay))
        .forEachOrdered(
            large -> {
              if (disjoint.isEmpty()
                  || (large.firstDay() >= disjoint.getLast().lastDay()
                      && large.firstDay() > disjoint.getLast().firstDay())) {
                disjoint.add(large);
              }
            });
    if (ordinal == RowLayout.NONE || disjoint.size() < MIN_PARTITION_COUNT) {
      firstDays = new long[0];
      unitsPerDay = 1;
    } else {
      firstDays =
          LongStream.concat(
                  disjoint.stream().mapToLong(MergeCandidate::firstDay),
                  LongStream.of(LongMath.saturatedAdd(disjoint.getLast().lastDay(), 1)))
              .distinct()
              .toArray();
      unitsPerDay = getUnitsPerDay(table.columns().get(ordinal).type());
    }
  }

  /** Returns the integer or time column that orders every segment, or {@link RowLayout#NONE}. */
  static int findOrdinal(TableDescriptor table) {
    boolean mayInferSortKey = table.getColumnTypes().stream().anyMatch(RowLayout::isTemporal);
    List<Integer> key =
        table.sortKey().isEmpty() && !mayInferSortKey ? table.primaryKey() : table.sortKey();
    if (key.isEmpty()) {
      return RowLayout.NONE;
    }
    SqlType type = table.columns().get(key.getFirst()).type();
    return type.isInteger() || RowLayout.isTemporal(type) ? key.getFirst() : RowLayout.NONE;
  }

  static long getUnitsPerDay(SqlType type) {
    return type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ
        ? Interval.MICROSECONDS_PER_DAY
        : 1;
  }

  /** Returns how many of the ascending, distinct {@code starts} are at most {@code value}. */
  static int findPartition(long[] starts, long value) {
    int index = Arrays.binarySearch(starts, value);
    return index < 0 ? ~index : index + 1;
  }

  boolean hasPartitions() {
    return firstDays.length > 0;
  }

  Group findGroup(MergeCandidate candidate) {
    int first = findPartition(firstDays, candidate.firstDay());
    int last = findPartition(firstDays, candidate.lastDay());
    if (last - first <= MAX_LOCAL_SPAN) {
      return new Group(0, first);
    }
    int level = 1 + IntMath.log2(last - first, RoundingMode.FLOOR) / BITS_PER_LEVEL;
    // Counted from the newest partition, which most flushes reach.
    return new Group(level, (firstDays.length - last) >> (level * BITS_PER_LEVEL));
  }

  /** Returns the column values at which partitions start in {@code (afterDay, lastDay]}. */
  long[] listSplitValues(long afterDay, long lastDay) {
    int start = findPartition(firstDays, afterDay);
    int end = findPartition(firstDays, lastDay);
    int stride = 1 + (end - start) / MAX_SPLIT_COUNT;
    return IntStream.range(start, end)
        .filter(index -> index % stride == 0)
        .mapToLong(index -> LongMath.saturatedMultiply(firstDays[index], unitsPerDay))
        .distinct()
        .toArray();
  }
}
