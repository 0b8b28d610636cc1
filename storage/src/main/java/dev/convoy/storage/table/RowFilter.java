package dev.convoy.storage.table;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.segment.ValueSet;
import dev.convoy.types.vector.VectorHasher;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a table needs to know of a scan to capture its contents. A <em>column index</em> is an index
 * into the stored ordinals.
 */
public interface RowFilter {
  TableDescriptor getTable();

  int[] getStoredOrdinals();

  /** Returns the values that LONG columns must have, by column index. */
  Map<Integer, ValueSet> getValueSets();

  /** The {@link VectorHasher} hashes of the only values of a column that the scan needs. */
  record ColumnKeys(int storedOrdinal, long[] hashes) {}

  /** Returns the key columns of which the scan needs at most {@code maxKeyCount} values. */
  List<ColumnKeys> listKeyHashes(int maxKeyCount);

  /**
   * The {@link VectorHasher#hashRows} hashes of the only values of a composite key that it needs.
   */
  record WholeKeys(List<Integer> storedOrdinals, long[] hashes) {}

  /** Returns null unless the scan needs at most {@code maxKeyCount} values of a composite key. */
  @Nullable WholeKeys findWholeKeyHashes(int maxKeyCount);

  /** Returns false only if no row of the segments in {@code node} matches. */
  boolean mayMatch(SegmentIndex node);
}
