package dev.convoy.types.aggregate;

import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;

/**
 * The states of one aggregate function for groups numbered from 0. A new group has the state of an
 * empty input. Used by one thread at a time.
 */
public interface Accumulator {
  /** Makes the ids below {@code groupCount} valid. Never removes a group. */
  void ensureGroupCount(int groupCount);

  /**
   * Adds each row {@code i} of {@code arguments} to the group {@code groupIds[i]}, in row order.
   */
  void addRows(Batch arguments, int[] groupIds);

  /** As {@link #addRows}, for at most {@link Batch#MAX_ROW_COUNT} rows whose groups form runs. */
  default void addRuns(Batch arguments, GroupRuns runs) {
    addRows(arguments, runs.getRowGroupIds());
  }

  /**
   * Adds the state of {@code sourceGroupId} in {@code source} to {@code groupId}, as if its rows
   * came after those of {@code groupId}. {@code source} is this accumulator or one of the same
   * signature; its state is unchanged.
   */
  void mergeGroup(int groupId, Accumulator source, int sourceGroupId);

  /** As {@link #mergeGroup}, for each of the groups {@code [start, end)} of {@code source}. */
  default void mergeGroups(int groupId, Accumulator source, int start, int end) {
    for (int sourceGroupId = start; sourceGroupId < end; sourceGroupId++) {
      mergeGroup(groupId, source, sourceGroupId);
    }
  }

  /** Restores the state of an empty input. */
  void resetGroup(int groupId);

  /** Resets the groups below {@code groupCount}. */
  default void resetGroups(int groupCount) {
    for (int groupId = 0; groupId < groupCount; groupId++) {
      resetGroup(groupId);
    }
  }

  /**
   * Appends the results of {@code count} groups, starting at {@code firstGroupId}. Keeps the
   * states.
   */
  void appendResults(int firstGroupId, int count, FlatVector output);

  long getRetainedBytes();
}
