package dev.convoy.cluster.metadata;

import dev.convoy.cluster.schema.IndexBuild;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings some tables and indexes of a resharding's target map to {@code version}. Each of its
 * {@code units} is one transaction.
 *
 * @param number greater than that of every earlier pass of the resharding
 */
@Tag("CopyPass")
public record CopyPass(long number, long version, List<Item> items, IndexBuild.Units units) {
  /**
   * The rows of {@code table}, or of its {@code index}, with their definitions at the version of
   * the pass.
   *
   * @param baseVersion the version that the target map already has, or 0 if it has no rows
   */
  @Tag("CopyItem")
  public record Item(TableDescriptor table, @Nullable IndexDescriptor index, long baseVersion) {
    public long getStorageId() {
      return getStorage().tableId();
    }

    public TableDescriptor getStorage() {
      return index == null ? table : index.storage();
    }
  }

  public List<Long> listStorageIds() {
    return items.stream().map(Item::getStorageId).toList();
  }

  /** Returns whether the pass copies only changes. */
  public boolean isIncremental() {
    return items.stream().allMatch(item -> item.baseVersion() > 0);
  }
}
