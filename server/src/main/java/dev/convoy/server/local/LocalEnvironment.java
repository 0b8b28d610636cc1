package dev.convoy.server.local;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.vector.Batch;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What a {@link LocalPlan} needs from the statement that runs it. */
public interface LocalEnvironment {
  /**
   * Passes on at least the rows of {@code scan} with the primary keys {@code keys}, which are
   * distinct and not NULL. A row may repeat, and each batch is borrowed. {@code scan} starts with
   * the key columns. May block.
   */
  void lookUpRows(Scan scan, Batch keys, Consumer<Batch> consumer);

  /** Is called before the run reads a stored row. May block, and advance the snapshot. */
  void prepareFirstLookup(TableDescriptor table, int keyCount);

  ResidentRows getResidentRows();

  /** Calls {@code action}, which does not block. */
  <T> T callInSlices(Supplier<T> action);
}
