package dev.convoy.cluster;

import dev.convoy.types.vector.Batch;

/**
 * Collects the rows of one table that a statement will write, and locks them until it ends. Its
 * next attempt then meets no conflict on them.
 */
public interface RowLockCollector {
  /** {@code addresses} starts with the {@link dev.convoy.plan.catalog.RowAddress} of each row. */
  void addAddresses(Batch addresses);

  /** Adds the primary keys of {@code rows}, which have the table's columns. */
  void addRows(Batch rows);

  /** Waits for all locks. Returns false, and locks nothing, if they would take too much memory. */
  boolean tryLockRows();
}
