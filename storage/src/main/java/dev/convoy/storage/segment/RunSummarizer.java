package dev.convoy.storage.segment;

import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.RowFlags;
import dev.convoy.types.vector.RowSelector;
import dev.convoy.types.vector.ScratchArrays;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * Reduces each run of rows with equal keys to one row of {@link Statistic statistics}. No branch
 * depends on the length of a run. Not thread-safe.
 */
public final class RunSummarizer {
  private final List<Statistic> statistics;
  // By statistic: the selector of a key, or the vector of another result.
  private final RowSelector[] keySelectors;
  private final LongVector[] results;
  private final LongVector valueCounts = new LongVector(SqlType.BIGINT);
  // For each row, 1 if it starts a run.
  private byte[] startFlags = new byte[0];
  private int[] starts = new int[1];
  private long[] prefixes = new long[1];
  private int runCount;

  /** The columns of {@code statistics} are LONG columns, except for keys. */
  public RunSummarizer(List<Statistic> statistics, List<SqlType> columnTypes) {
    this.statistics = statistics;
    keySelectors = new RowSelector[statistics.size()];
    results = new LongVector[statistics.size()];
    for (int i = 0; i < results.length; i++) {
      SqlType type = statistics.get(i).getType(columnTypes);
      if (statistics.get(i).kind() == Statistic.Kind.KEY) {
        keySelectors[i] = new RowSelector(List.of(type));
      } else {
        results[i] = new LongVector(type);
      }
    }
  }

  /** Returns the statistics of at most one batch of {@code rows}, valid until the next call. */
  public Batch summarizeRuns(Batch rows) {
    findRuns(rows);
    Vector[] vectors = Arrays.copyOf(results, results.length, Vector[].class);
    for (int i = 0; i < results.length; i++) {
      Statistic statistic = statistics.get(i);
      if (statistic.kind() == Statistic.Kind.KEY) {
        Batch keys = new Batch(rows.getRowCount(), rows.getVector(statistic.column()));
        vectors[i] = keySelectors[i].selectRows(keys, starts, runCount).getVector(0);
        continue;
      }
      results[i].reset(runCount);
      if (statistic.kind() == Statistic.Kind.ROW_COUNT) {
        countRows(results[i].getValues());
      } else {
        computeStatistic(
            statistic, (LongVector) rows.getVector(statistic.column()).flatten(), results[i]);
      }
    }
    return new Batch(runCount, vectors);
  }

  private void findRuns(Batch rows) {
    if (startFlags.length < rows.getRowCount()) {
      startFlags = new byte[ScratchArrays.getCapacity(rows.getRowCount())];
      starts = new int[startFlags.length + 1];
      prefixes = new long[starts.length];
    }
    Arrays.fill(startFlags, 0, rows.getRowCount(), (byte) 0);
    startFlags[0] = 1;
    for (Statistic statistic : statistics) {
      if (statistic.kind() == Statistic.Kind.KEY) {
        switch (rows.getVector(statistic.column())) {
          case ConstantVector _ -> {}
          case LongVector keys -> flagChanges(keys);
          // Only LONG columns are clustered.
          case Vector _ -> Arrays.fill(startFlags, 0, rows.getRowCount(), (byte) 1);
        }
      }
    }
    runCount = RowFlags.collectRows(startFlags, rows.getRowCount(), starts);
    starts[runCount] = rows.getRowCount();
  }

  private void flagChanges(LongVector keys) {
    long[] values = keys.getValues();
    for (int row = 1; row < keys.getRowCount(); row++) {
      long difference = values[row] ^ values[row - 1];
      startFlags[row] |= (byte) ((difference | -difference) >>> 63);
    }
    boolean[] nulls = keys.getNulls();
    for (int row = 1; nulls != null && row < keys.getRowCount(); row++) {
      startFlags[row] |= (byte) (nulls[row] == nulls[row - 1] ? 0 : 1);
    }
  }

  private void computeStatistic(Statistic statistic, LongVector column, LongVector result) {
    long[] output = result.getValues();
    switch (statistic.kind()) {
      case KEY, ROW_COUNT ->
          throw new IllegalArgumentException(statistic + " has no measured column");
      case VALUE_COUNT -> countValues(column, output);
      case SUM -> sumValues(column, output);
      case MINIMUM -> findExtremes(column, -1, output);
      case MAXIMUM -> findExtremes(column, 1, output);
    }
    if (statistic.isNullWithoutValues() && column.mayHaveNulls()) {
      valueCounts.reset(runCount);
      countValues(column, valueCounts.getValues());
      Statistic.setNulls(valueCounts, result);
    }
  }

  private void countRows(long[] output) {
    for (int run = 0; run < runCount; run++) {
      output[run] = (long) starts[run + 1] - starts[run];
    }
  }

  private void countValues(LongVector column, long[] output) {
    boolean[] nulls = column.getNulls();
    if (nulls == null) {
      countRows(output);
      return;
    }
    long count = 0;
    for (int row = 0; row < column.getRowCount(); row++) {
      count += nulls[row] ? 0 : 1;
      prefixes[row + 1] = count;
    }
    subtractPrefixes(output);
  }

  private void sumValues(LongVector column, long[] output) {
    long[] values = column.getValues();
    boolean[] nulls = column.getNulls();
    long sum = 0;
    for (int row = 0; row < column.getRowCount(); row++) {
      sum += nulls != null && nulls[row] ? 0 : values[row];
      prefixes[row + 1] = sum;
    }
    subtractPrefixes(output);
  }

  private void subtractPrefixes(long[] output) {
    for (int run = 0; run < runCount; run++) {
      output[run] = prefixes[starts[run + 1]] - prefixes[starts[run]];
    }
  }

  /** {@code sign} is 1 for maximums and -1 for minimums. A run without values gets 0. */
  private void findExtremes(LongVector column, int sign, long[] output) {
    long[] values = column.getValues();
    boolean[] nulls = column.getNulls();
    // The offset makes all values positive, so that a mask resets the running maximum.
    long offset = 1L << 62;
    long maximum = 0;
    for (int row = 0; row < column.getRowCount(); row++) {
      maximum =
          Math.max(
              maximum & (startFlags[row] - 1L),
              nulls != null && nulls[row] ? 0 : offset + sign * values[row]);
      prefixes[row + 1] = maximum;
    }
    for (int run = 0; run < runCount; run++) {
      long runMaximum = prefixes[starts[run + 1]];
      output[run] = runMaximum == 0 ? 0 : sign * (runMaximum - offset);
    }
  }
}
