package dev.convoy.execution.hash;

/** Maps packed keys, which are the words of a {@link KeyScratch}, to group ids. */
sealed interface PackedKeyIndex permits ClusteredKeyIndex, DenseKeyIndex, SparseKeyIndex {
  /**
   * Writes the group ids, numbering new keys from {@code groupCount}. Writes the rows that added a
   * group to {@code newRows}, and returns their count.
   */
  int insertKeys(KeyScratch scratch, int rowCount, int groupCount, int[] groupIds, int[] newRows);

  /** Fills an empty index with word {@code i} as the key of group {@code i}. */
  void addDistinctKeys(KeyScratch scratch, int groupCount);

  /**
   * Writes the group ids, or {@link GroupIdTable#NOT_FOUND}. Keys may be {@link KeyPacker#ABSENT}.
   */
  void findKeys(KeyScratch scratch, int rowCount, int[] groupIds);

  long getRetainedBytes();
}
