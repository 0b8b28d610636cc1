package dev.convoy.optimizer.physical;

import dev.convoy.optimizer.cost.CardinalityEstimator;
import dev.convoy.optimizer.cost.FilterEstimator;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.optimizer.index.IndexMatcher;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.KeyRestrictions;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Routing;
import dev.convoy.plan.node.Scan;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Costs the scans of a fetch plan: the table and each of its indexes, given the known keys. */
final class FetchScanPlanner {
  static final Distribution ON_SHARDS = Distribution.createArbitrary(Distribution.ALL_WORKERS);

  // Half of what a runtime filter lists, as a margin for wrong estimates.
  private static final int MAX_KEY_COUNT = 2048;
  private static final double SHARD_WORK = 40_000;
  private static final double BLOCK_WORK = 5_000;
  private static final double POSITION_WORK = 2_000;
  private static final double MATCHED_ROW_WORK = 5;
  private static final double SKIPPED_ROW_WORK = 1;
  private static final double SEGMENT_ROW_COUNT = 65_536;
  private static final int BLOCKS_PER_SEGMENT = 32;
  private static final double MAX_SMALL_TABLE_ROW_COUNT = 10_000;
  // The table may have grown since its statistics, so a scan with keys is preferred.
  private static final double SMALL_TABLE_PENALTY = 2_000_000;
  private static final double MAX_ROWS_PER_INDEXED_KEY = 8;

  private final CardinalityEstimator estimator;
  private final IndexMatcher indexes;
  private final Set<Column> filterOnlyColumns;
  private final int shardCount;
  private final IdentityHashMap<PlanNode, ScanEstimates> estimates = new IdentityHashMap<>();

  private record ScanEstimates(
      Scan scan,
      RelationEstimate table,
      RelationEstimate filtered,
      List<IndexMatcher.Match> matches) {}

  FetchScanPlanner(
      CardinalityEstimator estimator,
      IndexMatcher indexes,
      Set<Column> filterOnlyColumns,
      int shardCount) {
    this.estimator = estimator;
    this.indexes = indexes;
    this.filterOnlyColumns = filterOnlyColumns;
    this.shardCount = shardCount;
  }

  /** Returns the conjuncts of {@code predicate} that storage must not evaluate. */
  static List<Expression> listKeptConjuncts(Expression predicate) {
    return Expressions.getConjuncts(predicate).stream()
        .filter(conjunct -> !LeafPlanner.isPushable(conjunct))
        .toList();
  }

  /**
   * Returns the scans for {@code node}, which is {@code scan} filtered by {@code predicate},
   * without the kept conjuncts.
   */
  List<Candidate> listScans(
      PlanNode node, Scan scan, Expression predicate, Map<Column, Double> keyCounts) {
    ScanEstimates known = estimates.computeIfAbsent(node, _ -> estimateScan(scan, predicate));
    RelationEstimate rows = known.filtered();
    for (Map.Entry<Column, Double> keys : keyCounts.entrySet()) {
      rows = rows.selectKeys(keys.getKey(), keys.getValue());
    }
    List<Candidate> scans = new ArrayList<>();
    scans.add(
        new Candidate(
            known.scan(),
            List.of(),
            ON_SHARDS,
            rows,
            1,
            estimateWork(known.scan(), false, known.table(), keyCounts)));
    for (IndexMatcher.Match match : known.matches()) {
      scans.add(
          Candidate.createIndexScan(
              match,
              ON_SHARDS,
              rows,
              1,
              estimateWork(match.scan(), true, known.table(), keyCounts)));
    }
    return scans;
  }

  /** Returns the routing for the rows of {@code onShards}, a scan below unary operators. */
  Routing createRouting(Candidate onShards) {
    return onShards.node instanceof Scan scan
        ? new Routing.Fetch(List.copyOf(indexes.getSpreadKeys(scan.table())))
        : createRouting(onShards.inputs.getFirst());
  }

  private ScanEstimates estimateScan(Scan scan, Expression predicate) {
    List<Expression> kept = listKeptConjuncts(predicate);
    List<Expression> pushed = new ArrayList<>(Expressions.getConjuncts(scan.filter()));
    Expressions.getConjuncts(predicate).stream()
        .filter(LeafPlanner::isPushable)
        .forEach(pushed::add);
    Scan filtered =
        (Scan) NodeExpressions.mapExpressions(scan, _ -> Expressions.createConjunction(pushed));
    Set<Column> keptColumns = Expressions.getColumns(Expressions.createConjunction(kept));
    RelationEstimate table = estimator.estimateTable(scan);
    RelationEstimate rows =
        FilterEstimator.estimateFilter(table, pushed)
            .selectColumns(
                column -> keptColumns.contains(column) || !filterOnlyColumns.contains(column));
    return new ScanEstimates(
        filtered, table, rows, indexes.findMatches(filtered, kept, rows.columns().keySet()));
  }

  /** A scan of a large sharded table without keys costs more than a fetch plan may. */
  private double estimateWork(
      Scan scan, boolean isIndex, RelationEstimate table, Map<Column, Double> keyCounts) {
    double rangeRowCount = LeafPlanner.estimateReadRowCount(scan, table);
    if (scan.table().distribution() != TableDistribution.SHARDED) {
      return SHARD_WORK + MATCHED_ROW_WORK * rangeRowCount;
    }
    boolean isSmall =
        table.rowCount() <= MAX_SMALL_TABLE_ROW_COUNT
            && table.columns().values().stream().anyMatch(column -> column.statistics() != null);
    double fullScanWork =
        (isSmall
                ? (SHARD_WORK + BLOCK_WORK) * shardCount + SMALL_TABLE_PENALTY
                : FetchPlanner.MAX_WORK)
            + MATCHED_ROW_WORK * rangeRowCount;
    Column key = scan.findShardKey();
    if (key == null) {
      return fullScanWork;
    }
    double distinctCount = table.getColumn(key).distinctCount();
    double keyCount = keyCounts.getOrDefault(key, Double.POSITIVE_INFINITY);
    double keyFraction = Math.min(1, keyCount / distinctCount);
    boolean isSpread = false;
    for (Expression conjunct : Expressions.getConjuncts(scan.filter())) {
      List<? extends Expression> values = KeyRestrictions.findOperands(conjunct, key);
      if (!values.isEmpty() && values.size() <= keyCount) {
        keyCount = values.size();
        keyFraction = FilterEstimator.estimateSelectivity(table, List.of(conjunct));
        isSpread = values.stream().anyMatch(indexes.getSpreadKeys(scan.table())::contains);
      }
    }
    if (keyCount > MAX_KEY_COUNT) {
      return fullScanWork;
    }
    double readShardCount = isSpread ? shardCount : Math.min(shardCount, keyCount);
    double searchWork;
    if (isIndex) {
      searchWork =
          BLOCK_WORK
              * Math.max(1, rangeRowCount / shardCount / SEGMENT_ROW_COUNT)
              * Math.clamp(keyCount, readShardCount, BLOCKS_PER_SEGMENT * readShardCount);
    } else if (!scan.table().primaryKey().isEmpty()
        && table.rowCount() <= MAX_ROWS_PER_INDEXED_KEY * distinctCount) {
      searchWork = POSITION_WORK * keyCount;
    } else {
      searchWork = SKIPPED_ROW_WORK * rangeRowCount * readShardCount / shardCount;
    }
    return SHARD_WORK * readShardCount
        + searchWork
        + MATCHED_ROW_WORK * rangeRowCount * keyFraction;
  }
}
