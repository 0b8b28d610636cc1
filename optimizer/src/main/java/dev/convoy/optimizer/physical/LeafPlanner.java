package dev.convoy.optimizer.physical;

import dev.convoy.optimizer.cost.CardinalityEstimator;
import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.optimizer.cost.FilterEstimator;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.optimizer.index.IndexMatcher;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.ScanSplit;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.property.Determinism;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Plans scans of tables and literal rows. */
public final class LeafPlanner {
  /**
   * The load of one value of a shard key, relative to a worker's mean load, from which a split of
   * its shard is costed.
   */
  private static final double MIN_SPLIT_KEY_LOAD = 0.5;

  /** A prime, so that no stride of row ids favors one reader. */
  private static final long SPLIT_RANGE_WIDTH = 16_381;

  private static final long RANDOMIZED_SPLIT_RANGE_WIDTH = 3;
  private static final double SPLIT_WORK_PER_ROW = 1;

  /**
   * How many workers can read one shard, and the sources of the columns and estimates with which
   * that is planned.
   */
  public record Storage(
      int shardReaderCount,
      IdAllocator ids,
      CardinalityEstimator estimator,
      IndexMatcher indexes) {}

  private LeafPlanner() {}

  /**
   * Plans {@code scan} with the filter {@code predicate}; {@code table} estimates the whole table.
   */
  public static void planScan(
      Scan scan,
      Expression predicate,
      RelationEstimate table,
      RelationEstimate estimate,
      Storage storage,
      PlanSet output) {
    List<Expression> pushed = new ArrayList<>(Expressions.getConjuncts(scan.filter()));
    List<Expression> kept = new ArrayList<>();
    for (Expression conjunct : Expressions.getConjuncts(predicate)) {
      (isPushable(conjunct) ? pushed : kept).add(conjunct);
    }
    Scan filtered =
        new Scan(
            scan.table(),
            scan.columns(),
            scan.ordinals(),
            scan.outputCount(),
            Expressions.createConjunction(pushed),
            List.of());
    RelationEstimate scanned =
        kept.isEmpty() ? estimate : FilterEstimator.estimateFilter(table, pushed);
    double work = getScanWork(filtered, table, scanned);
    PlanSet scans = kept.isEmpty() ? output : new PlanSet(output.model);
    switch (scan.table().distribution()) {
      case SHARDED -> addShardedScans(filtered, scanned, work, storage, scans);
      case REPLICATED -> addWorkerCopies(filtered, scanned, work, scans);
      case VIRTUAL -> addLeaf(filtered, Distribution.COORDINATOR, scanned, 1, work, scans);
    }
    for (IndexMatcher.Match match :
        storage.indexes().findMatches(filtered, kept, scanned.columns().keySet())) {
      scans.addCandidate(
          IndexScanPlanner.createCandidate(
              match,
              storage.indexes().getSpreadKeys(match.scan().table()),
              table,
              scanned,
              output.model));
    }
    if (!kept.isEmpty()) {
      RowwisePlanner.planOperator(
          new Filter(filtered, Expressions.createConjunction(kept)), scans, estimate, output);
    }
  }

  /**
   * Adds the scan of each shard by its own worker, and one that spreads the shards of frequent keys
   * over their replicas.
   */
  private static void addShardedScans(
      Scan scan, RelationEstimate scanned, double work, Storage storage, PlanSet output) {
    int workerCount = output.model.getWorkerCount();
    int shardKey = scan.table().shardKey();
    if (shardKey < 0) {
      // The contents of an index, read by name.
      addLeaf(
          scan,
          Distribution.createArbitrary(Distribution.ALL_WORKERS),
          scanned,
          1.0 / workerCount,
          work,
          output);
      return;
    }
    int keyIndex = scan.ordinals().indexOf(shardKey);
    Column key =
        keyIndex >= 0
            ? scan.columns().get(keyIndex)
            : storage.ids().createColumn("shard_key", scan.table().columns().get(shardKey).type());
    RelationEstimate keys =
        scanned.containsColumn(key)
            ? scanned
            : storage
                .estimator()
                .estimateTable(new Scan(scan.table(), List.of(key), List.of(shardKey)));
    double frequency = keys.getMaxFrequency(List.of(key));
    double otherFraction = (1 - frequency) / workerCount;
    int readerCount = Math.min(workerCount, storage.shardReaderCount());
    List<Constant> frequentKeys =
        readerCount == 1 || scan.ordinals().contains(TableDescriptor.ROW_ID_ORDINAL)
            ? List.of()
            : keys.getFrequentKeys(key, MIN_SPLIT_KEY_LOAD / workerCount);
    if (!frequentKeys.isEmpty()) {
      ScanSplit split =
          new ScanSplit.OverReplicas(
              output.model.isRandomized() ? RANDOMIZED_SPLIT_RANGE_WIDTH : SPLIT_RANGE_WIDTH,
              frequentKeys);
      addLeaf(
          scan.withSplit(split),
          Distribution.createArbitrary(Distribution.ALL_WORKERS),
          scanned,
          frequency / readerCount + otherFraction,
          work + SPLIT_WORK_PER_ROW * frequency * scanned.rowCount(),
          output);
    }
    addLeaf(
        scan,
        Distribution.createHashed(
            Distribution.ALL_WORKERS, keyIndex < 0 ? List.of() : List.of(key)),
        scanned,
        frequency + otherFraction,
        work,
        output);
  }

  public static void planValues(Values values, RelationEstimate estimate, PlanSet output) {
    double work = 20 * CostModel.getCopyWork(estimate);
    addLeaf(values, Distribution.COORDINATOR, estimate, 1, work, output);
    if (Determinism.isDeterministic(values)) {
      addWorkerCopies(values, estimate, work, output);
    }
  }

  private static void addWorkerCopies(
      PlanNode node, RelationEstimate estimate, double work, PlanSet output) {
    for (Placement placement : PlanSet.getTargetPlacements(output.model)) {
      if (!(placement instanceof Placement.Coordinator)) {
        addLeaf(node, Distribution.createReplicated(placement), estimate, 1, work, output);
      }
    }
  }

  private static void addLeaf(
      PlanNode node,
      Distribution distribution,
      RelationEstimate estimate,
      double busiestFraction,
      double work,
      PlanSet output) {
    CostModel model = output.model;
    int copyCount = distribution.isReplicated() ? model.getWidth(distribution.placement()) : 1;
    double cost =
        model.getCost(work, busiestFraction, copyCount)
            + model.getOperatorCost(distribution.placement());
    output.addCandidate(
        new Candidate(node, List.of(), distribution, estimate, busiestFraction, cost));
  }

  /**
   * Conjuncts on clustered columns skip blocks. The filter's columns are decoded for the remaining
   * rows.
   */
  private static double getScanWork(Scan scan, RelationEstimate table, RelationEstimate scanned) {
    List<Expression> evaluated =
        Expressions.getConjuncts(scan.filter()).stream()
            .filter(conjunct -> !skipsBlocks(conjunct, table))
            .toList();
    return getScanWork(evaluated, estimateReadRowCount(scan, table), table, scanned);
  }

  /**
   * Returns the work of testing {@code readRowCount} rows with the conjuncts {@code evaluated}, and
   * of decoding {@code scanned}.
   */
  static double getScanWork(
      List<Expression> evaluated,
      double readRowCount,
      RelationEstimate table,
      RelationEstimate scanned) {
    double work = CostModel.getDecodeWork(scanned.rowCount(), scanned.getRowByteCount());
    for (Expression conjunct : evaluated) {
      work += CostModel.getExpressionWork(conjunct, readRowCount);
      for (Column column : Expressions.getColumns(conjunct)) {
        work += CostModel.getDecodeWork(readRowCount, table.getColumn(column).byteCount());
      }
    }
    return work;
  }

  /**
   * Returns the rows in the blocks that {@code scan} cannot skip; {@code table} estimates the whole
   * table.
   */
  static double estimateReadRowCount(Scan scan, RelationEstimate table) {
    return table.rowCount()
        * FilterEstimator.estimateSelectivity(
            table,
            Expressions.getConjuncts(scan.filter()).stream()
                .filter(conjunct -> skipsBlocks(conjunct, table))
                .toList());
  }

  static boolean skipsBlocks(Expression conjunct, RelationEstimate table) {
    Set<Column> columns = Expressions.getColumns(conjunct);
    return columns.size() == 1 && table.getColumn(columns.iterator().next()).isClustered();
  }

  /** Storage may evaluate a filter on deleted rows, and once per dictionary entry. */
  static boolean isPushable(Expression conjunct) {
    return !ExpressionFailures.canFail(conjunct) && !Expressions.isVolatile(conjunct);
  }
}
