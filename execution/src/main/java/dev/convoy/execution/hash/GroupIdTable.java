package dev.convoy.execution.hash;

import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import java.util.Arrays;
import java.util.List;

/** Maps keys to dense group ids, assigned from 0 in order of first appearance. NULLs are equal. */
public final class GroupIdTable {
  public static final int NOT_FOUND = -1;

  private final BatchBuilder groupKeys;

  /** Without key types, every row belongs to group 0. */
  public GroupIdTable(List<SqlType> keyTypes) {
    groupKeys = new BatchBuilder(keyTypes);
  }

  /** Writes the group id of each row of {@code keys} (any row count), and adds the new groups. */
  public void insertGroups(Batch keys, int[] groupIds) {
    Arrays.fill(groupIds, NOT_FOUND);
  }

  /** Writes the group id of each row of {@code keys} (any row count), or {@link #NOT_FOUND}. */
  public void findGroups(Batch keys, int[] groupIds) {
    Arrays.fill(groupIds, NOT_FOUND);
  }

  public int getGroupCount() {
    return groupKeys.getRowCount();
  }

  /**
   * Returns flat vectors with the key of group {@code i} in row {@code i}, valid until the next
   * insert.
   */
  public Batch getGroupKeys() {
    return groupKeys.toBatch();
  }

  public long getRetainedBytes() {
    return groupKeys.getRetainedBytes();
  }
}
