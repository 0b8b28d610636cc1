package dev.convoy.types.aggregate;

/** The growth policy of per-group state arrays. */
final class GroupCapacity {
  private GroupCapacity() {}

  /**
   * Returns the new capacity of an array that has {@code capacity} and needs {@code groupCount}.
   */
  static int grow(int capacity, int groupCount) {
    return Math.max(groupCount, capacity + (capacity >> 1));
  }
}
