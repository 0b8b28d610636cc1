package dev.convoy.cluster.reshard;

import dev.convoy.cluster.ReshardStatus;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.index.BuildPlanner;
import dev.convoy.cluster.metadata.CopyPass;
import dev.convoy.cluster.metadata.ReshardProgress;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.IndexBuild;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.runtime.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares the tables of {@code snapshot} with what the target map has of them. */
record PassPlanner(Snapshot snapshot, ReshardProgress progress) {
  /** The first copy of a table with more rows is a pass of its own. */
  private static final long MAX_SMALL_ROW_COUNT = 100_000;

  /**
   * Returns the tables and ready indexes that have had no pass, or have changed since their last. A
   * table without a logged write can have the rows of commits that the metadata group has lost.
   */
  List<CopyPass.Item> listStaleItems() {
    return listItems().stream()
        .filter(
            item ->
                item.baseVersion() == 0
                    || snapshot.getTableVersion(item.table().tableId()) > item.baseVersion())
        .toList();
  }

  private List<CopyPass.Item> listItems() {
    List<CopyPass.Item> items = new ArrayList<>();
    for (TableDescriptor table : snapshot.getContents().listTables()) {
      items.add(new CopyPass.Item(table, null, getCopiedVersion(table.tableId())));
      for (IndexDescriptor index : snapshot.getCatalog().getIndexes(table.tableId())) {
        if (index.isReady()) {
          items.add(new CopyPass.Item(table, index, getCopiedVersion(index.getIndexId())));
        }
      }
    }
    return items;
  }

  private long getCopiedVersion(long storageId) {
    return progress.copiedVersions().getOrDefault(storageId, 0L);
  }

  boolean isIndexBuilding() {
    return snapshot.getContents().getMap(CatalogMap.INDEXES).values().stream()
        .anyMatch(IndexState::hasPlannedBuild);
  }

  boolean isLargeCopy(CopyPass.Item item) {
    return item.baseVersion() == 0
        && estimateRowCount(item) > Limits.getLimit("small resharded rows", 1, MAX_SMALL_ROW_COUNT);
  }

  private long estimateRowCount(CopyPass.Item item) {
    return (long) snapshot.getCatalog().getStatistics(item.table().tableId()).rowCount();
  }

  /**
   * Returns the next pass. Unless it is a large copy, each of {@code workerCount} nodes gets one
   * unit.
   */
  CopyPass planPass(List<CopyPass.Item> items, int workerCount) {
    CopyPass.Item first = items.getFirst();
    int sourceCount = progress.source().shardCount();
    IndexBuild.Units units =
        items.size() == 1 && isLargeCopy(first)
            ? BuildPlanner.planUnits(
                first.table(),
                first.index(),
                snapshot.getCatalog().getStatistics(first.table().tableId()),
                sourceCount,
                progress.target().shardCount())
            : new IndexBuild.ShardUnits(Math.min(sourceCount, workerCount));
    return new CopyPass(progress.passCount() + 1, snapshot.getVersion(), items, units);
  }

  /** Describes the resharding, which is running. */
  ReshardStatus describeProgress(@Nullable String lastError) {
    CopyPass pass = progress.pass();
    long totalRowCount = 0;
    long copiedRowCount = 0;
    for (CopyPass.Item item : listItems()) {
      long rowCount = estimateRowCount(item);
      totalRowCount += rowCount;
      if (item.baseVersion() > 0) {
        copiedRowCount += rowCount;
      } else if (pass != null && pass.listStorageIds().contains(item.getStorageId())) {
        copiedRowCount += rowCount * progress.copiedUnits().size() / pass.units().getUnitCount();
      }
    }
    ReshardStatus.State state = ReshardStatus.State.CATCHING_UP;
    if (copiedRowCount < totalRowCount) {
      state = ReshardStatus.State.COPYING;
    } else if (isIndexBuilding()) {
      state = ReshardStatus.State.WAITING_FOR_INDEX;
    }
    return new ReshardStatus(
        progress.source(),
        progress.target(),
        state,
        copiedRowCount,
        totalRowCount,
        progress.passCount(),
        lastError);
  }
}
