package dev.convoy.server.statement;

import dev.convoy.runtime.QueryResources;
import dev.convoy.server.local.LocalResult;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import org.jspecify.annotations.Nullable;

/** The rows that a local plan has computed for a write. */
final class LocalWrite implements BatchSource {

  private final QueryResources resources;
  private final BatchSource rows;
  private final boolean isLocked;

  LocalWrite(LocalResult result, QueryResources resources) {

    this.resources = resources;
    rows = BatchSource.of(result.batches());
    isLocked = result.isLocked();
  }

  /** See {@link LocalResult#isLocked}. */
  boolean isLocked() {
    return isLocked;
  }

  @Override
  public @Nullable Batch readBatch() {
    return rows.readBatch();
  }

  @Override
  public void close() {
    resources.close();
  }
}
