package dev.convoy.storage;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The delete marks of one segment, by ascending position. Immutable. An aborted mark counts as
 * absent.
 */
record DeleteMarks(int[] positions, WriteStamp[] stamps) {
  static final DeleteMarks NONE = new DeleteMarks(new int[0], new WriteStamp[0]);

  /** Returns the index of the first mark at or after {@code position}. */
  int findFirstIndex(int position) {
    int index = Arrays.binarySearch(positions, position);
    return index >= 0 ? index : -index - 1;
  }

  @Nullable WriteStamp findStamp(int position) {
    int index = Arrays.binarySearch(positions, position);
    return index < 0 || stamps[index].isAborted() ? null : stamps[index];
  }

  int count(Predicate<WriteStamp> isCounted) {
    int count = 0;
    for (WriteStamp stamp : stamps) {
      count += isCounted.test(stamp) ? 1 : 0;
    }
    return count;
  }

  /** Returns these marks plus marks at the ascending {@code newPositions}, which have none. */
  DeleteMarks add(int[] newPositions, WriteStamp stamp) {
    int[] mergedPositions = new int[positions.length + newPositions.length];
    WriteStamp[] mergedStamps = new WriteStamp[mergedPositions.length];
    int count = 0;
    for (int old = 0, added = 0; old < positions.length || added < newPositions.length; ) {
      if (old == positions.length
          || (added < newPositions.length && newPositions[added] < positions[old])) {
        mergedPositions[count] = newPositions[added++];
        mergedStamps[count++] = stamp;
      } else {
        mergedPositions[count] = positions[old];
        mergedStamps[count] = stamps[old];
        count += stamps[old++].isAborted() ? 0 : 1;
      }
    }
    return new DeleteMarks(
        Arrays.copyOf(mergedPositions, count), Arrays.copyOf(mergedStamps, count));
  }

  static boolean isPresent(@Nullable WriteStamp mark) {
    return mark != null && !mark.isAborted();
  }

  /** Returns the marks of an array with a stamp or null at each position. */
  static DeleteMarks collect(@Nullable WriteStamp[] stampsByPosition) {
    int[] positions =
        IntStream.range(0, stampsByPosition.length)
            .filter(position -> isPresent(stampsByPosition[position]))
            .toArray();
    return new DeleteMarks(
        positions,
        Arrays.stream(positions)
            .mapToObj(position -> requireNonNull(stampsByPosition[position]))
            .toArray(WriteStamp[]::new));
  }
}
