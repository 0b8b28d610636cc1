package dev.convoy.storage;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.vector.Batch;

/** Encodes inserted rows once, on the gateway. */
@SuppressWarnings("DoNotCallSuggester")
public final class PayloadEncoder {
  /** The most rows in a payload. Larger payloads scan faster and need less compaction. */
  public static final int MAX_ROW_COUNT = 1 << 18;

  private PayloadEncoder() {}

  /**
   * Encodes {@code rows}, which have all columns of {@code table}. They get the cluster-unique ids
   * from {@code firstRowId} to {@code firstRowId + rowCount - 1}. Raises 23505 if two have the same
   * primary key.
   */
  public static byte[] encodeRows(TableDescriptor table, Batch rows, long firstRowId) {
    throw new UnsupportedOperationException();
  }
}
