package dev.convoy.execution.range;

import dev.convoy.types.aggregate.Accumulator;

/**
 * A segment tree of aggregate states. Node {@code n + i} is leaf i, and node {@code k} covers the
 * nodes {@code 2k} and {@code 2k + 1}.
 */
final class StateTree {
  // Ranges are merged node by node, rather than through their parents, up to this length.
  private static final int MAX_STEP_COUNT = 16;

  private final Accumulator nodes;
  private final int leafCount;
  private final int[] deferredNodes = new int[Integer.SIZE];

  /** {@code nodes} has {@code 2 * leafCount} groups, of which the leaves are filled. */
  StateTree(Accumulator nodes, int leafCount) {
    this.nodes = nodes;
    this.leafCount = leafCount;
    for (int node = leafCount - 1; node >= MAX_STEP_COUNT / 2; node--) {
      nodes.mergeGroup(node, nodes, 2 * node);
      nodes.mergeGroup(node, nodes, 2 * node + 1);
    }
  }

  /** Adds the leaves {@code [start, end)}, in order, to group 0 of {@code result}. */
  void mergeLeaves(int start, int end, Accumulator result) {
    int left = start + leafCount;
    int right = end + leafCount;
    int deferredCount = 0;
    for (; right - left > MAX_STEP_COUNT; left >>= 1, right >>= 1) {
      if ((left & 1) == 1) {
        result.mergeGroup(0, nodes, left++);
      }
      if ((right & 1) == 1) {
        deferredNodes[deferredCount++] = --right;
      }
    }
    result.mergeGroups(0, nodes, left, right);
    while (deferredCount > 0) {
      result.mergeGroup(0, nodes, deferredNodes[--deferredCount]);
    }
  }
}
