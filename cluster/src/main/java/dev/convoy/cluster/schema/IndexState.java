package dev.convoy.cluster.schema;

import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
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

  /** Keeps the units of a running build on their column, whose ordinal DROP COLUMN may change. */
  IndexState withAlteredTable(TableDescriptor previous, TableDescriptor table) {
    if (build == null
        || !isCopying()
        || !(build.units() instanceof IndexBuild.RangeUnits(int ordinal, long[] bounds))
        || bounds.length == 0) {
      return this;
    }
    int newOrdinal = table.findOrdinal(previous, ordinal);
    if (newOrdinal < 0) {
      throw SqlException.createUnsupported(
          "dropping column \"%s\" during the build of index \"%s\""
              .formatted(previous.columns().get(ordinal).name(), descriptor.storage().name()));
    }
    return new IndexState(
        descriptor,
        new IndexBuild(
            build.startVersion(),
            new IndexBuild.RangeUnits(newOrdinal, bounds),
            build.copiedUnitWords()));
  }
}
