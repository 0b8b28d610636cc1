package dev.convoy.execution.join;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.ScratchArrays;

/** Enumerates the candidate pairs of a probe batch, by probe row and then by build row. */
final class PairScanner {
  private int[] matchedRows = new int[0];
  private RowChains chains = RowChains.IDENTITY;
  private int[] groupIds = new int[0];
  private int matchedCount;
  private int position;
  private int probeRow;
  private int previousBuildRow;
  private int buildRow = RowChains.END;

  void startBatch(RowChains newChains, int[] newGroupIds, int rowCount) {
    matchedRows = ScratchArrays.reserveRows(matchedRows, rowCount);
    chains = newChains;
    groupIds = newGroupIds;
    position = 0;
    buildRow = RowChains.END;
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      matchedRows[count] = row;
      count += ~newChains.getFirstRow(newGroupIds[row]) >>> 31;
    }
    matchedCount = count;
  }

  /** Writes the next pairs, at most {@code maxCount}. Returns false after the last. */
  boolean readPairs(RowPairs pairs, int maxCount) {
    int count = 0;
    if (chains.isIdentity()) {
      count = Math.min(maxCount, matchedCount - position);
      System.arraycopy(matchedRows, position, pairs.probeRows, 0, count);
      position += count;
      for (int i = 0; i < count; i++) {
        pairs.buildRows[i] = groupIds[pairs.probeRows[i]];
      }
    }
    while (count < maxCount && advanceProbeRow()) {
      pairs.probeRows[count] = probeRow;
      pairs.buildRows[count++] = buildRow;
      buildRow = chains.getNextRow(buildRow);
    }
    pairs.count = count;
    return count > 0;
  }

  /**
   * As {@link #readPairs}, but unlinks the build rows whose state has reached {@code finalState}.
   * So a frequent key costs time only for its undecided rows.
   */
  boolean readUndecidedPairs(RowPairs pairs, byte[] buildStates, byte finalState) {
    int count = 0;
    while (count < Batch.MAX_ROW_COUNT && advanceProbeRow()) {
      if (buildStates[buildRow] >= finalState) {
        chains.removeRow(groupIds[probeRow], previousBuildRow, buildRow);
      } else {
        pairs.probeRows[count] = probeRow;
        pairs.buildRows[count++] = buildRow;
        previousBuildRow = buildRow;
      }
      buildRow = chains.getNextRow(buildRow);
    }
    pairs.count = count;
    return count > 0;
  }

  /** Moves on to the next probe row with a candidate if the current one has none left. */
  private boolean advanceProbeRow() {
    while (buildRow == RowChains.END) {
      if (position == matchedCount) {
        return false;
      }
      probeRow = matchedRows[position++];
      previousBuildRow = RowChains.END;
      buildRow = chains.getFirstRow(groupIds[probeRow]);
    }
    return true;
  }
}
