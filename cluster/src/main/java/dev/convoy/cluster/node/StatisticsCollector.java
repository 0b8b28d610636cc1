package dev.convoy.cluster.node;

import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.index.IndexProjection;
import dev.convoy.cluster.index.KeySample;
import dev.convoy.cluster.metadata.EncodedStatistics;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.shard.Resolution;
import dev.convoy.cluster.shard.ShardClient;
import dev.convoy.cluster.shard.ShardEntry;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.storage.statistics.SummaryScope;
import dev.convoy.storage.statistics.TableSummary;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects table statistics from the shards: on request, and on the metadata leader when stale. */
final class StatisticsCollector {
  /** A table that keeps changing is analyzed this often; otherwise once it is left alone. */
  private static final long MAX_DEFERRAL_NANOS = TimeUnit.SECONDS.toNanos(20);

  /**
   * An analysis that takes longer delays the next by {@link #COOLDOWN_FACTOR} times its duration.
   */
  private static final long MAX_CHEAP_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int COOLDOWN_FACTOR = 10;

  /** Limits the samples of all shards together. Merging them makes several copies. */
  private static final long MAX_SAMPLE_BYTES = Runtime.getRuntime().maxMemory() / 32;

  private final Gateway gateway;
  private final MetadataClient metadata;
  private final ShardClient shards;
  private final Executor executor;
  private final Map<Long, StaleTable> staleTables = new HashMap<>();

  private long nextAnalysisNanos = System.nanoTime();

  private record StaleTable(long version, long sinceNanos) {}

  StatisticsCollector(
      Gateway gateway, MetadataClient metadata, ShardClient shards, Executor executor) {
    this.executor = executor;
    this.gateway = gateway;
    this.metadata = metadata;
    this.shards = shards;
  }

  /** Does nothing for a table that is not committed. */
  void analyzeTable(long tableId) {
    analyzeTable(tableId, _ -> true, 1);
  }

  /**
   * Analyzes the table of {@code index}, and spreads its keys as for at least {@code minShardCount}
   * shards.
   */
  void spreadFrequentKeys(IndexDescriptor index, int minShardCount) {
    analyzeTable(index.tableId(), other -> other.getIndexId() == index.getIndexId(), minShardCount);
  }

  private void analyzeTable(
      long tableId, Predicate<IndexDescriptor> indexFilter, int minShardCount) {
    MetadataSnapshot snapshot = Futures.await(gateway.readMetadata());
    TableDescriptor table = snapshot.catalog().schema().findTable(tableId).orElse(null);
    if (table == null) {
      return;
    }
    int shardCount = countShards(snapshot, table);
    List<TableSummary> results =
        collectSummaries(
            table,
            shardCount,
            shardIndex ->
                summarizeTable(
                    snapshot,
                    snapshot.shardMap().getGroupId(shardIndex),
                    table,
                    SummaryScope.WHOLE_TABLE));
    for (IndexDescriptor index :
        snapshot.catalog().getIndexes(tableId).stream().filter(indexFilter).toList()) {
      List<@Nullable Object> keys =
          callOnExecutor(
              () ->
                  KeySample.findFrequentKeys(
                      new IndexProjection(table, index, gateway.getPredicateBinder()),
                      results,
                      Math.max(minShardCount, shardCount)));
      if (!keys.isEmpty()) {
        var _ = gateway.spreadKeys(index, keys);
      }
    }
    TableStatistics merged = callOnExecutor(() -> TableSummary.merge(table, results));
    TableStatistics.Analysis analysis =
        new TableStatistics.Analysis(
            merged.rowCount(),
            results.stream().map(TableSummary::nextSegmentId).toList(),
            0,
            TableStatistics.NewRows.NONE);
    publishStatistics(
        snapshot, table, new TableStatistics(merged.rowCount(), merged.columns(), analysis));
  }

  /** Returns the number of shards that hold different rows of {@code table}. */
  static int countShards(MetadataSnapshot snapshot, TableDescriptor table) {
    return table.distribution() == TableDistribution.REPLICATED
        ? 1
        : snapshot.shardMap().shardCount();
  }

  /** {@code firstSegmentIds} has an element for each of the table's shards. */
  TableStatistics.NewRows summarizeNewRows(
      MetadataSnapshot snapshot, TableDescriptor table, List<Long> firstSegmentIds) {
    int shardCount = firstSegmentIds.size();
    List<TableSummary> summaries =
        collectSummaries(
            table,
            shardCount,
            shardIndex ->
                summarizeTable(
                    snapshot,
                    snapshot.shardMap().getGroupId(shardIndex),
                    table,
                    SummaryScope.selectNewRows(firstSegmentIds.get(shardIndex), shardCount)));
    TableStatistics merged = callOnExecutor(() -> TableSummary.merge(table, summaries));
    return new TableStatistics.NewRows(merged.rowCount(), merged.columns());
  }

  /** {@code statistics} describe the current columns of {@code table} at {@code snapshot}. */
  void publishStatistics(
      MetadataSnapshot snapshot, TableDescriptor table, TableStatistics statistics) {
    Futures.await(
        metadata.execute(
            new MetadataCommand.SetStatistics(
                table.tableId(),
                snapshot.version(),
                EncodedStatistics.encode(statistics.expandToStoredColumns(table.getHistory())))));
  }

  private static List<TableSummary> collectSummaries(
      TableDescriptor table,
      int shardCount,
      IntFunction<CompletableFuture<TableSummary>> summarizeShard) {
    return Futures.await(
        Futures.collectAll(
            IntStream.range(0, shardCount)
                .mapToObj(summarizeShard)
                .map(
                    future ->
                        future.thenApply(
                            summary -> summary.limitSample(table, MAX_SAMPLE_BYTES / shardCount)))
                .toList()));
  }

  /** Concurrent analyses on virtual threads would occupy every carrier thread. */
  private <T> T callOnExecutor(Supplier<T> computation) {
    return Futures.await(CompletableFuture.supplyAsync(computation, executor));
  }

  /** Call from one thread. {@code versions} has the version of each stale table, by table id. */
  void analyzeStaleTables(Map<Long, Long> versions) {
    staleTables.keySet().retainAll(versions.keySet());
    long now = System.nanoTime();
    versions.forEach(
        (tableId, version) -> {
          StaleTable previous = staleTables.get(tableId);
          if (previous != null
              && (previous.version() == version
                  || now - previous.sinceNanos() > MAX_DEFERRAL_NANOS)) {
            analyzeAfterCooldown(tableId);
          } else {
            staleTables.put(
                tableId, new StaleTable(version, previous == null ? now : previous.sinceNanos()));
          }
        });
  }

  /** Keeps the automatic analyses, failed ones too, to a small share of the time. */
  private void analyzeAfterCooldown(long tableId) {
    long startNanos = System.nanoTime();
    if (startNanos - nextAnalysisNanos < 0) {
      return;
    }
    staleTables.remove(tableId);
    try {
      analyzeTable(tableId);
    } finally {
      long durationNanos = System.nanoTime() - startNanos;
      nextAnalysisNanos =
          startNanos + (durationNanos > MAX_CHEAP_NANOS ? COOLDOWN_FACTOR * durationNanos : 0);
    }
  }

  /**
   * A shard omits the pending segments of an altered table, so it first gets the outcomes that it
   * may lack.
   */
  private CompletableFuture<TableSummary> summarizeTable(
      MetadataSnapshot snapshot, int groupId, TableDescriptor table, SummaryScope scope) {
    Resolution resolution = snapshot.getResolution(groupId);
    CompletableFuture<?> resolved =
        resolution.outcomes().isEmpty()
            ? CompletableFuture.allOf()
            : shards.append(groupId, new ShardEntry(resolution, List.of(), List.of()));
    return resolved.thenCompose(_ -> shards.summarizeTable(groupId, table, scope));
  }
}
