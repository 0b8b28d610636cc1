package dev.convoy.execution.join;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The build rows of each group as a linked list, in ascending order. */
final class RowChains {
  static final int END = -1;

  /** Group {@code i} holds only row {@code i}. */
  static final RowChains IDENTITY = new RowChains(null, null);

  // Indexed by group id + 1, so that a missing group needs no branch.
  private final int @Nullable [] firstRows;
  private final int @Nullable [] nextRows;

  private RowChains(int @Nullable [] firstRows, int @Nullable [] nextRows) {
    this.firstRows = firstRows;
    this.nextRows = nextRows;
  }

  /**
   * Links the rows that {@code isIncluded} accepts; row {@code i} is in group {@code groupIds[i]}.
   */
  static RowChains create(int[] groupIds, int rowCount, int groupCount, IntPredicate isIncluded) {
    int[] firstRows = new int[groupCount + 1];
    int[] nextRows = new int[rowCount];
    Arrays.fill(firstRows, END);
    for (int row = rowCount - 1; row >= 0; row--) {
      if (isIncluded.test(row)) {
        nextRows[row] = firstRows[groupIds[row] + 1];
        firstRows[groupIds[row] + 1] = row;
      }
    }
    return new RowChains(firstRows, nextRows);
  }

  boolean isIdentity() {
    return firstRows == null;
  }

  /** Returns END for an empty group and for {@link GroupIdTable#NOT_FOUND}. */
  int getFirstRow(int groupId) {
    return firstRows == null ? groupId : firstRows[groupId + 1];
  }

  int getNextRow(int row) {
    return nextRows == null ? END : nextRows[row];
  }

  /** Unlinks {@code row}, which follows {@code previousRow}, or is first if that is END. */
  void removeRow(int groupId, int previousRow, int row) {
    if (firstRows == null || nextRows == null) {
      return;
    }
    if (previousRow == END) {
      firstRows[groupId + 1] = nextRows[row];
    } else {
      nextRows[previousRow] = nextRows[row];
    }
  }
}
