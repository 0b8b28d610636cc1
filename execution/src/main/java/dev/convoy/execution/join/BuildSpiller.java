package dev.convoy.execution.join;

import dev.convoy.execution.hash.SpillPartitions;
import dev.convoy.plan.node.RuntimeFilter;
import dev.convoy.runtime.SpillFile;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.KeyFilter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Partitions the build side on disk, and collects the ranges of its keys for the runtime filters.
 */
final class BuildSpiller {
  private final JoinLayout layout;
  private final SpillPartitions partitions;
  private final Map<RuntimeFilter, KeyRange> ranges = new LinkedHashMap<>();

  BuildSpiller(JoinLayout layout, SpillPartitions partitions, List<RuntimeFilter> filters) {
    this.layout = layout;
    this.partitions = partitions;
    for (RuntimeFilter filter : filters) {
      if (filter.column().type().getPhysicalType() == PhysicalType.LONG) {
        ranges.put(filter, new KeyRange());
      }
    }
  }

  void writeBatch(Batch batch) {
    ranges.forEach(
        (filter, range) -> range.includeKeys(batch.getVector(layout.getKeyIndex(filter))));
    partitions.writeBatch(batch);
  }

  List<SpillFile> finishFiles() {
    return partitions.finishFiles();
  }

  Map<Integer, KeyFilter> getRuntimeFilters() {
    Map<Integer, KeyFilter> filters = new HashMap<>();
    ranges.forEach(
        (filter, range) -> {
          if (!(range.hasNull() && layout.isNullSafe(filter))) {
            filters.put(filter.filterId(), range);
          }
        });
    return filters;
  }
}
