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

  /** Whether and why a statement locks the keys of a lookup. */
  enum Locking {
    NONE,
    /** For UPDATE, DELETE and MERGE. */
    CHANGE,
    /** For INSERT ON CONFLICT DO UPDATE. */
    UPSERT,
    /** For INSERT ON CONFLICT DO NOTHING. */
    INSERT
  }

  Locking selectLocking(Scan scan);

  /** Throws if {@code rows}, the result of an INSERT that found no row, violate a constraint. */
  void checkProposedRows(Batch rows);

  /**
   * Locks {@code keys} and returns their current rows. Returns null if those are too large. See
   * {@link dev.convoy.cluster.Transaction#lockRows}. May block, and advance the snapshot.
   */
  @Nullable LockedRows lockRows(Scan scan, Batch keys, @Nullable Supplier<Batch> neededKeys);

  ResidentRows getResidentRows();

  /** Calls {@code action}, which does not block. */
  <T> T callInSlices(Supplier<T> action);
}
