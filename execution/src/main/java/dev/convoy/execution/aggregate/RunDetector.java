package dev.convoy.execution.aggregate;

import dev.convoy.types.aggregate.GroupRuns;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.Vector;

/** Finds the runs of equal keys in batches that are clustered by the grouping key. */
final class RunDetector {
  private static final int MIN_MEAN_RUN_LENGTH = 4;
  private static final int MAX_SKIPPED_BATCH_COUNT = 64;

  private int skipLength;
  private int remainingSkipCount;

  /** Sets {@code runs} and returns true if at most one key varies, and it has long enough runs. */
  boolean findRuns(Batch keys, GroupRuns runs) {
    LongVector varyingKey = null;
    for (int key = 0; key < keys.getColumnCount(); key++) {
      Vector vector = keys.getVector(key);
      if (varyingKey == null && vector instanceof LongVector longs && !longs.mayHaveNulls()) {
        varyingKey = longs;
      } else if (!(vector instanceof ConstantVector)) {
        return false;
      }
    }
    if (varyingKey == null) {
      runs.setSingleRun(keys.getRowCount());
      remainingSkipCount = 0;
      return true;
    }
    // Equal keys at both ends announce a long run, in which updating one state row by row is
    // slowest.
    long[] values = varyingKey.getValues();
    if (remainingSkipCount > 0 && values[0] != values[keys.getRowCount() - 1]) {
      remainingSkipCount--;
      return false;
    }
    runs.findRuns(values, keys.getRowCount());
    boolean isClustered = runs.getRunCount() * MIN_MEAN_RUN_LENGTH <= keys.getRowCount();
    skipLength = isClustered ? 0 : Math.min(MAX_SKIPPED_BATCH_COUNT, 2 * skipLength + 1);
    remainingSkipCount = skipLength;
    return isClustered;
  }
}
