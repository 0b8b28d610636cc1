package dev.convoy.execution.join;

import dev.convoy.execution.hash.GroupIdTable;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.ScratchArrays;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.List;

/** Finds the build groups of probe rows. A NULL finds nothing, except in a null-safe key. */
final class ProbeLookup {
  private final GroupIdTable.Finder finder;
  private final int[] columnIndexes;
  private final int[] strictIndexes;
  private int[] groupIds = new int[0];

  /** Looks up the leading probe columns {@code columnIndexes} in {@code table}. */
  ProbeLookup(JoinLayout layout, GroupIdTable table, int[] columnIndexes) {
    List<JoinKey> keys = layout.node().keys();
    Batch groupKeys = table.getGroupKeys();
    this.finder = table.createFinder();
    this.columnIndexes = columnIndexes;
    this.strictIndexes =
        Arrays.stream(columnIndexes)
            .filter(
                index ->
                    groupKeys.getVector(index).mayHaveNulls()
                        && (index >= keys.size() || !keys.get(index).isNullSafe()))
            .toArray();
  }

  /**
   * Returns the group id of each row or {@link GroupIdTable#NOT_FOUND}, borrowed until the next
   * call.
   */
  int[] findGroups(Batch probe) {
    groupIds = ScratchArrays.reserveRows(groupIds, probe.getRowCount());
    finder.findGroups(probe.selectColumns(columnIndexes), groupIds);
    for (int index : strictIndexes) {
      clearNullRows(probe.getVector(index), groupIds);
    }
    return groupIds;
  }

  /** Sets the group id of the NULL rows of {@code vector} to NOT_FOUND. */
  static void clearNullRows(Vector vector, int[] groupIds) {
    boolean[] nulls = vector.mayHaveNulls() ? vector.flatten().getNulls() : null;
    int rowCount = vector.getRowCount();
    for (int row = 0; nulls != null && row < rowCount; row++) {
      groupIds[row] |= nulls[row] ? GroupIdTable.NOT_FOUND : 0;
    }
  }
}
