package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.IndexDescriptor;
import org.jspecify.annotations.Nullable;

/** An index, and the progress of its build, which is null once the index is ready. */
public record IndexState(IndexDescriptor descriptor, @Nullable IndexBuild build) {
  /** Returns whether some rows of the table may not be in the index yet. */
  public boolean isCopying() {
    return build != null && !build.isCopied();
  }

  public IndexState withDescriptor(IndexDescriptor newDescriptor) {
    return new IndexState(newDescriptor, build);
  }
}
