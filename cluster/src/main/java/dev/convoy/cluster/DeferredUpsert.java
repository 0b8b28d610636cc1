package dev.convoy.cluster;

import com.google.common.primitives.Ints;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.UpsertAction;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;

/**
 * An upsert whose statement has computed and checked all that does not depend on stored rows.
 *
 * @param input the input columns of {@code action}, in any number of rows
 * @param maxRowBytes the limit on the size of a row that combines stored and new values
 */
public record DeferredUpsert(
    TableDescriptor table, Batch input, UpsertAction action, long maxRowBytes) {
  public int getRowCount() {
    return input.getRowCount();
  }

  public Batch selectKeys() {
    return input.selectColumns(Ints.toArray(table.primaryKey()));
  }

  /** Returns the same upsert for the rows from {@code firstRow} until before {@code endRow}. */
  public DeferredUpsert selectRange(int firstRow, int endRow) {
    BatchBuilder rows = new BatchBuilder(input.getTypes());
    rows.appendRange(input, firstRow, endRow - firstRow);
    return new DeferredUpsert(table, rows.toBatch(), action, maxRowBytes);
  }
}
