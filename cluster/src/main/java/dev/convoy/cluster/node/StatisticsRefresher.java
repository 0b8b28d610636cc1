package dev.convoy.cluster.node;

import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.metadata.TableChanges;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.storage.statistics.StatisticsRefresh;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the statistics of changing tables current between analyses, on the metadata leader. It
 * summarizes a table's new rows each time their changes have grown by a fixed share, so the work is
 * proportional to the changes, and publishes only the summaries that differ significantly. All
 * state that a new leader needs is in the statistics. Call from one thread.
 */
final class StatisticsRefresher {
  /** The share by which the changes since the analysis must grow between two summaries. */
  private static final double MIN_CHANGE_GROWTH = 1.0 / 16;

  /** A round of summaries delays the next by this many times its duration. */
  private static final int COOLDOWN_FACTOR = 20;

  /** A round that has waited for a failed node says nothing about the cost of the next. */
  private static final long MAX_COOLDOWN_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Gateway gateway;
  private final StatisticsCollector collector;

  /** By table id, {@link TableChanges#changedRowCount} at which the next summary is due. */
  private final Map<Long, Long> dueCounts = new HashMap<>();

  private Map<Long, TableChanges> previousChanges = Map.of();
  private long nextRoundNanos = System.nanoTime();

  StatisticsRefresher(Gateway gateway, StatisticsCollector collector) {
    this.gateway = gateway;
    this.collector = collector;
  }

  /** {@code changes} has the tables that have changed, but not enough to be stale, by table id. */
  void refreshTables(Map<Long, TableChanges> changes) {
    // New statistics, also those of an ANALYZE, restart the count of changes.
    previousChanges.forEach(
        (tableId, previous) -> {
          TableChanges current = changes.get(tableId);
          if (current == null || current.changedRowCount() < previous.changedRowCount()) {
            dueCounts.remove(tableId);
          }
        });
    previousChanges = changes;
    long startNanos = System.nanoTime();
    if (startNanos - nextRoundNanos < 0) {
      return;
    }
    try {
      changes.forEach(
          (tableId, table) -> {
            if (table.changedRowCount() >= dueCounts.getOrDefault(tableId, 0L)) {
              refreshTable(tableId, table);
            }
          });
    } finally {
      long endNanos = System.nanoTime();
      nextRoundNanos =
          endNanos + Math.min(MAX_COOLDOWN_NANOS, COOLDOWN_FACTOR * (endNanos - startNanos));
    }
  }

  private void refreshTable(long tableId, TableChanges changes) {
    // A table whose summary fails must not delay the others.
    dueCounts.put(tableId, changes.changedRowCount() + TableChanges.MIN_CHANGED_ROW_COUNT);
    MetadataSnapshot snapshot = Futures.await(gateway.readMetadata());
    TableDescriptor table = snapshot.catalog().schema().findTable(tableId).orElse(null);
    TableStatistics published = snapshot.catalog().getStatistics(tableId);
    if (table == null || published.columns().isEmpty()) {
      return;
    }
    TableStatistics.Analysis analysis = published.analysis();
    if (analysis == null
        || changes.needsAnalysis(analysis.changedRowCount())
        || published.columns().size() != table.columns().size()
        || analysis.nextSegmentIds().size() != StatisticsCollector.countShards(snapshot, table)) {
      collector.analyzeTable(tableId);
      dueCounts.remove(tableId);
      return;
    }
    long changedRowCount = analysis.changedRowCount() + changes.changedRowCount();
    TableStatistics.NewRows newRows =
        collector.summarizeNewRows(snapshot, table, analysis.nextSegmentIds());
    StatisticsRefresh refresh = new StatisticsRefresh(published, newRows, changedRowCount);
    if (!newRows.columns().isEmpty() && refresh.isSignificant() && isCurrent(tableId, analysis)) {
      collector.publishStatistics(
          snapshot, table, refresh.createStatistics((double) changes.rowCount()));
      dueCounts.remove(tableId);
    } else {
      dueCounts.merge(
          tableId,
          changes.changedRowCount() + (long) (MIN_CHANGE_GROWTH * changedRowCount),
          Math::max);
    }
  }

  /** Returns false if an ANALYZE has replaced {@code analysis} meanwhile. */
  private boolean isCurrent(long tableId, TableStatistics.Analysis analysis) {
    TableStatistics.Analysis latest =
        Futures.await(gateway.readMetadata()).catalog().getStatistics(tableId).analysis();
    return latest != null
        && latest.rowCount() == analysis.rowCount()
        && latest.changedRowCount() == analysis.changedRowCount()
        && latest.nextSegmentIds().equals(analysis.nextSegmentIds());
  }
}
