package dev.convoy.storage.table;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.segment.ValueSet;
import java.util.Map;

/**
 * What a table needs to know of a scan to capture its contents. A <em>column index</em> is an index
 * into the stored ordinals.
 */
public interface RowFilter {
  TableDescriptor getTable();

  int[] getStoredOrdinals();

  /** Returns the values that LONG columns must have, by column index. */
  Map<Integer, ValueSet> getValueSets();

  /** Returns false only if no row of the segments in {@code node} matches. */
  boolean mayMatch(SegmentIndex node);
}
