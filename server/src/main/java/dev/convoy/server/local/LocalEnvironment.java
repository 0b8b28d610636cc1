package dev.convoy.server.local;

import dev.convoy.cluster.LockedRows;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.vector.Batch;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a {@link LocalPlan} needs from the statement that runs it. */
public interface LocalEnvironment {
  /**
   * Passes on at least the rows of {@code scan} with the primary keys {@code keys}, which are
   * distinct and not NULL. A row may repeat, and each batch is borrowed. {@code scan} starts with
   * the key columns. May block.
   */
  void lookUpRows(Scan scan, Batch keys, Consumer<Batch> consumer);

  /** Returns whether the statement locks the rows that it looks up with {@code scan}. */
  boolean locksRows(Scan scan);

  /**
   * Locks {@code keys} and returns their current rows. Returns null if those are too large. See
   * {@link dev.convoy.cluster.Transaction#lockRows}. May block, and advance the snapshot.
   */
  @Nullable LockedRows lockRows(Scan scan, Batch keys, @Nullable Supplier<Batch> neededKeys);

  ResidentRows getResidentRows();

  /** Calls {@code action}, which does not block. */
  <T> T callInSlices(Supplier<T> action);
}
