package dev.convoy.execution.aggregate;

import dev.convoy.types.Cancellation;
import dev.convoy.types.kernel.LongPaths;
import dev.convoy.types.vector.Batch;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Finds the key of a rank without changing the input. Each step counts the keys below a pivot and
 * copies one side, in loops without a branch on a key.
 */
final class Quickselect {
  private static final int MIN_SAMPLED_COUNT = 256;
  private static final int SAMPLE_COUNT = 15;

  private final SplittableRandom random = new SplittableRandom(0);
  private final long[] sample = new long[SAMPLE_COUNT];
  private long[] candidateKeys = new long[0];
  private long[] candidateWeights = new long[0];

  /**
   * Returns the key at {@code keyRank}, from 0, in {@code [first, last)}. Each counts {@code
   * weights} times, or once.
   */
  long selectKey(long[] keys, long @Nullable [] weights, int first, int last, long keyRank) {
    if (candidateKeys.length < last - first) {
      candidateKeys = new long[last - first];
    }
    if (weights != null && candidateWeights.length < last - first) {
      candidateWeights = new long[last - first];
    }
    long[] source = keys;
    long[] sourceWeights = weights;
    long rank = keyRank;
    for (int start = first, end = last; ; start = 0) {
      long pivot =
          selectPivot(source, start, end, weights == null ? (double) rank / (end - start) : 0.5);
      long flip = 0;
      if (rank >= countLess(source, sourceWeights, start, end, pivot)) {
        if (pivot == Long.MAX_VALUE) {
          return pivot;
        }
        rank -= countLess(source, sourceWeights, start, end, pivot + 1);
        if (rank < 0) {
          return pivot;
        }
        flip = -1;
      }
      if (sourceWeights != null) {
        copySide(source, sourceWeights, start, end, pivot, flip, candidateWeights);
        sourceWeights = candidateWeights;
      }
      end = copySide(source, source, start, end, pivot, flip, candidateKeys);
      source = candidateKeys;
      if (end > Batch.MAX_ROW_COUNT) {
        Cancellation.checkCancellation();
      }
    }
  }

  /** Aims between {@code fraction} and the median, so that the smaller side probably remains. */
  private long selectPivot(long[] keys, int start, int end, double fraction) {
    if (end - start < MIN_SAMPLED_COUNT) {
      return keys[random.nextInt(start, end)];
    }
    for (int i = 0; i < SAMPLE_COUNT; i++) {
      sample[i] = keys[random.nextInt(start, end)];
    }
    Arrays.sort(sample);
    return sample[(int) ((0.125 + 0.75 * fraction) * SAMPLE_COUNT)];
  }

  private static long countLess(
      long[] keys, long @Nullable [] weights, int start, int end, long limit) {
    long count = 0;
    if (weights == null) {
      for (int i = start; i < end; i++) {
        count += LongPaths.isLess(keys[i], limit);
      }
      return count;
    }
    for (int i = start; i < end; i++) {
      count += weights[i] & -LongPaths.isLess(keys[i], limit);
    }
    return count;
  }

  /** Copies the values whose key is less than {@code pivot}, or greater if {@code flip} is -1. */
  private static int copySide(
      long[] keys, long[] values, int start, int end, long pivot, long flip, long[] target) {
    int count = 0;
    for (int i = start; i < end; i++) {
      long key = keys[i];
      target[count] = values[i];
      count += (int) LongPaths.isLess(key ^ flip, pivot ^ flip);
    }
    return count;
  }
}
