package dev.convoy.execution.hash;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maps keys to dense group ids, assigned from 0 in order of first appearance. NULLs are equal.
 *
 * <p>The index adapts to the data. While all key columns together fit 63 bits, a {@link KeyPacker}
 * turns each key into one long, which addresses an array if the range is dense and a hash table
 * otherwise, or a {@link ClusteredKeyIndex} if the keys arrive in order. Wider keys are hashed and
 * compared with the stored keys.
 */
public final class GroupIdTable {
  public static final int NOT_FOUND = -1;

  private static final int ALWAYS_DENSE_BITS = 16;
  private static final int MAX_DENSE_BITS = 26;
  // At this many array elements per group, the array is as large as a sparsely filled hash table.
  private static final int MAX_DENSE_ELEMENTS_PER_GROUP = 32;
  // With fewer, the chains of a clustered index become long.
  private static final int MAX_ELEMENTS_PER_CLUSTERED_GROUP = 8;

  // Smaller tables are in the cache anyway. The states of a direct range take at most this many
  // times the memory.
  private static final int MIN_DIRECT_GROUP_COUNT = 1 << 11;
  private static final int MAX_SLOTS_PER_GROUP = 16;
  private static final int MAX_DIRECT_BITS = 20;

  private final BatchBuilder groupKeys;
  private final Finder defaultFinder = new Finder();
  private @Nullable KeyPacker packer;
  private PackedKeyIndex packedIndex = new DenseKeyIndex(0);
  private @Nullable WideKeyIndex wideIndex;
  private boolean hasAscendingKeys;
  private int[] newRows = new int[0];

  /** Without key types, every row belongs to group 0. */
  public GroupIdTable(List<SqlType> keyTypes) {
    groupKeys = new BatchBuilder(keyTypes);
    packer = new KeyPacker(keyTypes);
  }

  /** Writes the group id of each row of {@code keys} (any row count), and adds the new groups. */
  public void insertGroups(Batch keys, int[] groupIds) {
    int rowCount = keys.getRowCount();
    if (newRows.length < rowCount) {
      newRows = new int[rowCount];
    }
    KeyScratch scratch = defaultFinder.scratch;
    if (packer != null && !packer.packKeys(keys, scratch, true)) {
      adaptLayout(packer, keys);
    }
    if (packer == null) {
      requireNonNull(wideIndex).insertKeys(keys, scratch, groupIds, newRows);
      return;
    }
    if (packedIndex instanceof SparseKeyIndex sparse
        && sparse.lacksIds((long) getGroupCount() + rowCount)) {
      rebuildPackedIndex(packer, rowCount);
    }
    long[] words = scratch.getWords(rowCount);
    int newCount =
        KeyRuns.isWorthwhile(packedIndex, words, rowCount)
            ? scratch
                .getRuns()
                .insertKeys(packedIndex, words, rowCount, getGroupCount(), groupIds, newRows)
            : packedIndex.insertKeys(scratch, rowCount, getGroupCount(), groupIds, newRows);
    if (newCount > 0) {
      groupKeys.appendSelected(keys, newRows, 0, newCount);
      boolean becomesClustered =
          packedIndex instanceof SparseKeyIndex
              && ClusteredKeyIndex.isApplicable(packer.getBitCount(), getGroupCount())
              && ClusteredKeyIndex.isAscending(words, rowCount);
      hasAscendingKeys |= becomesClustered;
      if (becomesClustered
          || (!(packedIndex instanceof DenseKeyIndex)
              && isDense(packer.getBitCount(), getGroupCount()))) {
        rebuildPackedIndex(packer, 0);
      }
    }
  }

  /**
   * Widens the packed layout to cover {@code keys} and packs them, or changes to the wide index.
   */
  private void adaptLayout(KeyPacker currentPacker, Batch keys) {
    KeyScratch scratch = defaultFinder.scratch;
    if (!currentPacker.widenLayout(keys, scratch, packedIndex instanceof SparseKeyIndex)) {
      packer = null;
      packedIndex = new DenseKeyIndex(0);
      wideIndex = new WideKeyIndex(groupKeys);
      return;
    }
    rebuildPackedIndex(currentPacker, keys.getRowCount());
    currentPacker.packKeys(keys, scratch, true);
  }

  private void rebuildPackedIndex(KeyPacker currentPacker, int pendingRowCount) {
    int bitCount = currentPacker.getBitCount();
    int groupCount = getGroupCount();
    // The array is then no larger than the group ids of the pending rows.
    boolean isFilledByBatch = bitCount <= MAX_DENSE_BITS && 1 << bitCount <= pendingRowCount;
    if (isFilledByBatch || isDense(bitCount, groupCount)) {
      packedIndex = new DenseKeyIndex(bitCount);
    } else if (hasAscendingKeys && ClusteredKeyIndex.isApplicable(bitCount, groupCount)) {
      packedIndex = new ClusteredKeyIndex(bitCount);
    } else {
      packedIndex = new SparseKeyIndex(bitCount, groupCount, pendingRowCount);
    }
    if (groupCount > 0) {
      KeyScratch stored = new KeyScratch();
      currentPacker.packKeys(groupKeys.toBatch(), stored, false);
      packedIndex.addDistinctKeys(stored, groupCount);
    }
  }

  private boolean isDense(int bitCount, int groupCount) {
    long elementsPerGroup =
        packedIndex instanceof ClusteredKeyIndex
            ? MAX_ELEMENTS_PER_CLUSTERED_GROUP
            : MAX_DENSE_ELEMENTS_PER_GROUP;
    return bitCount <= ALWAYS_DENSE_BITS
        || (bitCount <= MAX_DENSE_BITS && (1L << bitCount) <= elementsPerGroup * groupCount);
  }

  /** Writes the group id of each row of {@code keys} (any row count), or {@link #NOT_FOUND}. */
  public void findGroups(Batch keys, int[] groupIds) {
    defaultFinder.findGroups(keys, groupIds);
  }

  /** Returns a reader for one more thread. Nothing may be inserted once it exists. */
  public Finder createFinder() {
    return new Finder();
  }

  /**
   * Returns the range of the keys if they fill enough of it, else null. Afterwards only the stored
   * keys may be read.
   */
  public @Nullable DirectKeyRange tryDetachRange() {
    return packer != null
            && getGroupCount() >= MIN_DIRECT_GROUP_COUNT
            && packer.getBitCount() <= MAX_DIRECT_BITS
            && (1L << packer.getBitCount()) <= (long) MAX_SLOTS_PER_GROUP * getGroupCount()
        ? new DirectKeyRange(packer)
        : null;
  }

  public int getGroupCount() {
    return groupKeys.getRowCount();
  }

  /**
   * Returns the ascending rows of the last inserted batch that added a group; the array may be
   * longer.
   */
  public int[] getNewRows() {
    return newRows;
  }

  /**
   * Returns flat vectors with the key of group {@code i} in row {@code i}, valid until the next
   * insert.
   */
  public Batch getGroupKeys() {
    return groupKeys.toBatch();
  }

  public long getRetainedBytes() {
    return groupKeys.getRetainedBytes()
        + packedIndex.getRetainedBytes()
        + (wideIndex == null ? 0 : wideIndex.getRetainedBytes())
        + (packer == null ? 0 : packer.getRetainedBytes());
  }

  private static boolean isConstant(Batch keys) {
    for (int key = 0; key < keys.getColumnCount(); key++) {
      if (!(keys.getVector(key) instanceof ConstantVector)) {
        return false;
      }
    }
    return true;
  }

  private static Batch getFirstRow(Batch constantKeys) {
    Vector[] singleRows = new Vector[constantKeys.getColumnCount()];
    Arrays.setAll(
        singleRows,
        key ->
            new ConstantVector(((ConstantVector) constantKeys.getVector(key)).getSingleRow(), 1));
    return new Batch(1, singleRows);
  }

  /** Looks up keys with its own scratch memory. */
  public final class Finder {
    private final KeyScratch scratch = new KeyScratch();

    private Finder() {}

    /** As {@link GroupIdTable#findGroups}. */
    public void findGroups(Batch keys, int[] groupIds) {
      int rowCount = keys.getRowCount();
      if (getGroupCount() == 0) {
        Arrays.fill(groupIds, 0, rowCount, NOT_FOUND);
      } else if (rowCount > 1 && isConstant(keys)) {
        findGroups(getFirstRow(keys), groupIds);
        Arrays.fill(groupIds, 1, rowCount, groupIds[0]);
      } else if (packer == null) {
        requireNonNull(wideIndex).findKeys(keys, scratch, groupIds);
      } else {
        packer.packKeys(keys, scratch, false);
        long[] words = scratch.getWords(rowCount);
        if (KeyRuns.isWorthwhile(packedIndex, words, rowCount)) {
          scratch.getRuns().findKeys(packedIndex, words, rowCount, groupIds);
        } else {
          packedIndex.findKeys(scratch, rowCount, groupIds);
        }
      }
    }
  }
}
