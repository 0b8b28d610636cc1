package dev.convoy.storage.compaction;

import dev.convoy.types.vector.LongVector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Divides the rows of a job among its outputs. The result is part of the stored format. */
final class OutputSplitter {
  // A partition with less than one part in this many of the rows shares its output.
  private static final int MIN_OUTPUT_DIVISOR = 256;

  private OutputSplitter() {}

  /** Returns the rows of each output. NULL counts as the largest of {@code orderValues}. */
  static List<int[]> splitRows(LongVector orderValues, long[] splitValues) {
    int[] partitions = new int[orderValues.getRowCount()];
    int[] rowCounts = new int[splitValues.length + 1];
    for (int row = 0; row < partitions.length; row++) {
      partitions[row] =
          orderValues.isNull(row)
              ? splitValues.length
              : Partitioning.findPartition(splitValues, orderValues.getValues()[row]);
      rowCounts[partitions[row]]++;
    }
    int minRowCount = Math.ceilDiv(partitions.length, MIN_OUTPUT_DIVISOR);
    List<IntStream.Builder> outputs = new ArrayList<>();
    int[] outputIndexes = new int[rowCounts.length];
    for (int partition = 0, outputRowCount = minRowCount;
        partition < rowCounts.length;
        partition++) {
      if (rowCounts[partition] > 0
          && Math.max(outputRowCount, rowCounts[partition]) >= minRowCount) {
        outputs.add(IntStream.builder());
        outputRowCount = 0;
      }
      outputRowCount += rowCounts[partition];
      outputIndexes[partition] = outputs.size() - 1;
    }
    for (int row = 0; row < partitions.length; row++) {
      outputs.get(outputIndexes[partitions[row]]).add(row);
    }
    return outputs.stream().map(output -> output.build().toArray()).toList();
  }
}
