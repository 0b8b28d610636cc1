package dev.convoy.optimizer.physical;

import static java.util.Objects.requireNonNull;

import dev.convoy.optimizer.cost.ColumnEstimate;
import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.optimizer.cost.FilterEstimator;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.optimizer.index.IndexMatcher;
import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.KeyRestrictions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Costs the scan of an index, from the statistics of its table. */
final class IndexScanPlanner {
  /** At equal work the table is read, because more queries share its cached blocks. */
  private static final double WORK_FACTOR = 1.05;

  /** The rows of a shard that are clustered by key together, so that only the key can skip some. */
  private static final double CLUSTER_ROW_COUNT = 65_536;

  /** The fraction of such a cluster that is read for one key: a block. */
  private static final double MIN_KEY_FRACTION = 1.0 / 32;

  /** The work of aggregating the stored summaries of an index, relative to that for its rows. */
  private static final double SUMMARY_FRACTION = 0.1;

  /** The rows per key, second column and day from which segments store all summaries by both. */
  private static final double MIN_SUBKEY_RUN_LENGTH = 16;

  private IndexScanPlanner() {}

  /**
   * Returns the work of {@code aggregate} and of the scan {@code rows}, relative to reading single
   * rows: less than 1 if the summaries of an index answer it.
   */
  static double estimateSummaryFraction(
      Aggregate aggregate, Candidate rows, double groupCount, CostModel model) {
    IndexMatcher.Match match = rows.index;
    if (match == null
        || !aggregate.aggregates().stream().allMatch(IndexScanPlanner::isSummarized)) {
      return 1;
    }
    List<Column> subkeys =
        Stream.concat(
                aggregate.keys().stream(),
                Expressions.getColumns(match.scan().filter()).stream()
                    .filter(column -> !column.equals(match.findSortColumn())))
            .filter(
                column ->
                    !column.equals(match.findKeyColumn()) && column.type().kind() != TypeKind.DATE)
            .distinct()
            .toList();
    if (subkeys.isEmpty()) {
      return SUMMARY_FRACTION;
    }
    if (subkeys.size() > 1
        || !aggregate.keys().containsAll(subkeys)
        || aggregate.keys().stream().noneMatch(key -> key.equals(match.findKeyColumn()))
        || !maySummarizeBy(subkeys.getFirst().type())) {
      return 1;
    }
    double runLength =
        Math.min(rows.estimate.rowCount(), CLUSTER_ROW_COUNT * model.getWorkerCount()) / groupCount;
    return runLength >= MIN_SUBKEY_RUN_LENGTH ? SUMMARY_FRACTION : 1;
  }

  private static boolean isSummarized(AggregateCall call) {
    return Set.of("count", "sum", "min", "max").contains(call.name())
        && !call.isDistinct()
        && call.filter() == null;
  }

  private static boolean maySummarizeBy(SqlType subkeyType) {
    return subkeyType.isInteger()
        || subkeyType.kind() == TypeKind.BOOLEAN
        || subkeyType.getPhysicalType() == PhysicalType.TEXT;
  }

  /** Returns the index scan {@code rows} at {@code fraction} of its cost. */
  static Candidate scaleCost(Candidate rows, double fraction) {
    return Candidate.createIndexScan(
        requireNonNull(rows.index),
        rows.distribution,
        rows.estimate,
        rows.busiestFraction,
        fraction * rows.ownCost);
  }

  /**
   * {@code table} estimates the whole table, and {@code scanned} the rows that the scan returns.
   */
  static Candidate createCandidate(
      IndexMatcher.Match match,
      Set<Constant> spreadKeys,
      RelationEstimate table,
      RelationEstimate scanned,
      CostModel model) {
    Column key = match.findKeyColumn();
    List<Expression> keyConjuncts = new ArrayList<>();
    List<Expression> clusteredConjuncts = new ArrayList<>();
    List<Expression> evaluated = new ArrayList<>();
    for (Expression conjunct : Expressions.getConjuncts(match.scan().filter())) {
      boolean restrictsKey =
          key != null
              && (conjunct instanceof Comparison
                  || conjunct instanceof InList
                  || conjunct instanceof IsNull)
              && conjunct.getOperands().stream()
                  .allMatch(operand -> operand.equals(key) || operand instanceof Constant);
      if (restrictsKey) {
        keyConjuncts.add(conjunct);
      }
      (!restrictsKey && LeafPlanner.skipsBlocks(conjunct, table) ? clusteredConjuncts : evaluated)
          .add(conjunct);
    }
    int workerCount = model.getWorkerCount();
    double readRowCount =
        Math.max(
                table.rowCount() * FilterEstimator.estimateSelectivity(table, clusteredConjuncts),
                Math.min(table.rowCount(), CLUSTER_ROW_COUNT * workerCount))
            * Math.max(MIN_KEY_FRACTION, FilterEstimator.estimateSelectivity(table, keyConjuncts));
    double work = WORK_FACTOR * LeafPlanner.getScanWork(evaluated, readRowCount, table, scanned);
    double frequency =
        key == null ? 0 : estimateMaxFrequency(key, keyConjuncts, spreadKeys, scanned);
    double readFrequency = frequency * Math.min(1, scanned.rowCount() / readRowCount);
    Distribution distribution =
        key == null
            ? Distribution.createArbitrary(Distribution.ALL_WORKERS)
            : Distribution.createHashed(Distribution.ALL_WORKERS, List.of(key))
                .withSpread(
                    spreadKeys.isEmpty() || excludesKeys(match, key, spreadKeys)
                        ? null
                        : new Spread(spreadKeys, false));
    return Candidate.createIndexScan(
        match,
        distribution,
        scanned,
        frequency + (1 - frequency) / workerCount,
        model.favorsIndexes()
            ? 0
            : model.getCost(work, readFrequency + (1 - readFrequency) / workerCount, 1)
                + model.getOperatorCost(Distribution.ALL_WORKERS));
  }

  private static boolean excludesKeys(IndexMatcher.Match match, Column key, Set<Constant> values) {
    return Expressions.getConjuncts(match.scan().filter())
        .contains(Expressions.createNonMembership(key, List.copyOf(values)));
  }

  /**
   * Returns the fraction of {@code scanned} that holds the most frequent key that is not spread.
   */
  private static double estimateMaxFrequency(
      Column key,
      List<Expression> keyConjuncts,
      Set<Constant> spreadKeys,
      RelationEstimate scanned) {
    if (keyConjuncts.stream()
        .map(conjunct -> KeyRestrictions.findValues(conjunct, key))
        .anyMatch(values -> values.stream().anyMatch(spreadKeys::contains))) {
      return 0;
    }
    ColumnEstimate column = scanned.getColumn(key);
    double frequency =
        spreadKeys.contains(new Constant(key.type(), null)) ? 0 : column.nullFraction();
    for (ColumnStatistics.FrequentValue frequent : column.getFrequentValues(0)) {
      if (!spreadKeys.contains(new Constant(key.type(), frequent.value()))) {
        frequency = Math.max(frequency, frequent.fraction());
      }
    }
    return Math.max(frequency, 1 / column.distinctCount());
  }
}
