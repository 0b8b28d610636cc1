package dev.convoy.cluster.metadata;

import dev.convoy.cluster.migration.catalog.LegacyCatalog;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Allocates table ids, and holds the {@link TableState} of each table and index. A parameter {@code
 * index} is that of the metadata entry being applied.
 */
final class TableStates implements LegacyCatalog.Tables {
  /** Every node holds the statistics of all tables, and receives them in one message. */
  private static final long MAX_STATISTICS_BYTES = 32 << 20;

  private final Map<Long, TableState> tables = new TreeMap<>();
  private final Set<Long> changedTableIds = new HashSet<>();
  private final RecentChanges<Long> recentChanges = new RecentChanges<>();
  private long statisticsBytes;
  private long statisticsIndex;
  private long lastTableId;

  @Override
  public long allocateTableId() {
    return ++lastTableId;
  }

  @Override
  public long getVersion(long tableId) {
    return getState(tableId).version();
  }

  @Override
  public boolean isReplacedAfter(long tableId, long version) {
    return getState(tableId).isReplacedAfter(version);
  }

  @Override
  public void recordReplacement(long tableId, long version) {
    tables.computeIfPresent(tableId, (_, table) -> table.withReplacement(version));
  }

  @Override
  public boolean containsTable(long tableId) {
    return tables.containsKey(tableId);
  }

  @Override
  public void addTable(long tableId, long index) {
    setState(tableId, TableState.EMPTY, index);
  }

  @Override
  public void recordWrite(
      long tableId, long insertedRowCount, long deletedRowCount, long version, long index) {
    setState(
        tableId,
        getState(tableId).withChange(insertedRowCount, deletedRowCount, version, index),
        index);
  }

  @Override
  public void removeTable(long tableId, long index) {
    setState(tableId, null, index);
  }

  void skipTableIds(long count) {
    lastTableId += count;
  }

  long getLastTableId() {
    return lastTableId;
  }

  /** Returns the metadata entry that last changed any statistics. */
  long getStatisticsIndex() {
    return statisticsIndex;
  }

  /** Returns an unmodifiable live map, ordered by table id. */
  Map<Long, TableState> getStates() {
    return Collections.unmodifiableMap(tables);
  }

  /** Returns the tables whose statistics need an analysis or a refresh. */
  Set<Long> getChangedTableIds() {
    return Collections.unmodifiableSet(changedTableIds);
  }

  RecentChanges<Long> getRecentChanges() {
    return recentChanges;
  }

  void setStatistics(MetadataCommand.SetStatistics command, long index) {
    TableState table = tables.get(command.tableId());
    if (table != null) {
      setState(
          command.tableId(),
          table.withStatistics(command.statistics(), command.version(), index),
          index);
    }
    limitStatistics(index);
  }

  /** {@code image} is the state after the entry {@code index}. */
  void restoreImage(CatalogState.Image image, long index) {
    tables.clear();
    changedTableIds.clear();
    statisticsBytes = 0;
    statisticsIndex = 0;
    lastTableId = image.lastTableId();
    image.tables().forEach((tableId, table) -> setState(tableId, table, index));
    limitStatistics(image.catalogIndex());
    recentChanges.discardChanges(index);
  }

  private void limitStatistics(long index) {
    while (statisticsBytes > MAX_STATISTICS_BYTES) {
      long largestId =
          Collections.max(
              tables.keySet(),
              Comparator.comparingInt(tableId -> getState(tableId).statistics().getByteCount()));
      setState(largestId, getState(largestId).withReducedStatistics(index), index);
    }
  }

  TableState getState(long tableId) {
    return tables.getOrDefault(tableId, TableState.EMPTY);
  }

  /** A null {@code state} removes the table. */
  private void setState(long tableId, @Nullable TableState state, long index) {
    statisticsBytes -= getState(tableId).statistics().getByteCount();
    tables.compute(tableId, (_, _) -> state);
    TableState table = getState(tableId);
    statisticsBytes += table.statistics().getByteCount();
    statisticsIndex = Math.max(statisticsIndex, table.statisticsIndex());
    if (table.hasStaleStatistics()
        || table.changedRowCount() >= TableChanges.MIN_CHANGED_ROW_COUNT) {
      changedTableIds.add(tableId);
    } else {
      changedTableIds.remove(tableId);
    }
    recentChanges.recordChange(tableId, index);
  }
}
