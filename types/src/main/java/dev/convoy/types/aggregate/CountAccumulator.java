package dev.convoy.types.aggregate;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** {@code count(*)} if the batches have no column, else {@code count(x)}. */
final class CountAccumulator implements Accumulator {
  private final StatePrefetcher prefetcher = new StatePrefetcher();
  private long[] counts = new long[0];

  @Override
  public void ensureGroupCount(int groupCount) {
    if (groupCount > counts.length) {
      counts = Arrays.copyOf(counts, GroupCapacity.grow(counts.length, groupCount));
    }
  }

  @Override
  public void addRows(Batch arguments, int[] groupIds) {
    long[] counts = this.counts;
    int rowCount = arguments.getRowCount();
    boolean[] nulls = findNulls(arguments);
    prefetcher.prefetchStates(counts, 1, groupIds, rowCount);
    if (nulls == null) {
      for (int row = 0; row < rowCount; row++) {
        counts[groupIds[row]]++;
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        counts[groupIds[row]] += nulls[row] ? 0 : 1;
      }
    }
  }

  @Override
  public void addRuns(Batch arguments, GroupRuns runs) {
    boolean[] nulls = findNulls(arguments);
    int[] starts = runs.getStarts();
    int[] groupIds = runs.getGroupIds();
    for (int run = 0; run < runs.getRunCount(); run++) {
      int count = starts[run + 1] - starts[run];
      for (int row = NullFlags.findNull(nulls, starts[run], starts[run + 1]);
          row >= 0;
          row = NullFlags.findNull(nulls, row + 1, starts[run + 1])) {
        count--;
      }
      counts[groupIds[run]] += count;
    }
  }

  private static boolean @Nullable [] findNulls(Batch arguments) {
    return arguments.getColumnCount() > 0 && arguments.getVector(0).mayHaveNulls()
        ? arguments.getVector(0).flatten().getNulls()
        : null;
  }

  @Override
  public void mergeGroup(int groupId, Accumulator source, int sourceGroupId) {
    counts[groupId] += ((CountAccumulator) source).counts[sourceGroupId];
  }

  @Override
  public void resetGroup(int groupId) {
    counts[groupId] = 0;
  }

  @Override
  public void resetGroups(int groupCount) {
    Arrays.fill(counts, 0, groupCount, 0);
  }

  @Override
  public void appendResults(int firstGroupId, int count, FlatVector output) {
    int start = output.extend(count);
    System.arraycopy(counts, firstGroupId, ((LongVector) output).getValues(), start, count);
  }

  @Override
  public long getRetainedBytes() {
    return 8L * counts.length;
  }
}
