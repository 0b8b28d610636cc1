package dev.convoy.optimizer.feedback;

import static java.util.Objects.requireNonNull;

import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.optimizer.cost.EstimateCorrections;
import dev.convoy.optimizer.index.IndexMatcher;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.ExchangeLimit;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.With;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Traces what an exchange of a physical plan has observed back to the estimates that were wrong.
 */
public final class ErrorAttribution {
  /**
   * A relation is stopped early, so its real size is assumed to be this many times what was seen.
   */
  private static final double GROWTH_FACTOR = 16;

  private static final double MAX_FREQUENCY = 0.9;

  private final EstimateCorrections corrections;
  private final CostModel model;
  private final IndexMatcher indexes;
  private final IdentityHashMap<PlanNode, Double> rowCounts = new IdentityHashMap<>();
  private final Map<Integer, Exchange> exchanges = new HashMap<>();
  private final Map<Integer, PlanNode> producers = new HashMap<>();
  private final Map<Column, EstimateCorrections.TableColumn> tableColumns = new HashMap<>();
  private final Map<Column, Set<Column>> sourceColumns = new HashMap<>();

  public ErrorAttribution(
      OptimizedPlan plan, CostModel model, EstimateCorrections corrections, IndexMatcher indexes) {
    this.indexes = indexes;
    this.model = model;
    this.corrections = corrections;
    indexNode(plan.plan().root(), plan.estimates().iterator());
  }

  private void indexNode(PlanNode node, Iterator<OptimizedPlan.NodeEstimate> estimates) {
    rowCounts.put(node, estimates.next().rowCount());
    switch (node) {
      case Exchange exchange -> exchanges.put(exchange.exchangeId(), exchange);
      case With with -> producers.put(with.spoolId(), with.producer());
      case Scan scan -> {
        for (int index = 0; index < scan.columns().size(); index++) {
          tableColumns.put(scan.columns().get(index), indexes.getTableColumn(scan, index));
        }
      }
      case Project project ->
          addSources(
              project.getOutputColumns(),
              project.assignments().stream().map(Assignment::expression).toList());
      case SpoolScan scan -> addSources(scan.columns(), scan.producerColumns());
      case UnionAll union ->
          union.inputColumns().forEach(columns -> addSources(union.columns(), columns));
      default -> {}
    }
    node.getInputs().forEach(input -> indexNode(input, estimates));
  }

  private void addSources(List<Column> targets, List<? extends Expression> sources) {
    for (int index = 0; index < targets.size(); index++) {
      if (sources.get(index) instanceof Column source && !source.equals(targets.get(index))) {
        sourceColumns.computeIfAbsent(targets.get(index), _ -> new LinkedHashSet<>()).add(source);
      }
    }
  }

  /** Returns the table columns whose values {@code column} holds unchanged. */
  private Stream<EstimateCorrections.TableColumn> findTableColumns(Column column) {
    return findTableColumns(column, new HashSet<>());
  }

  /** The sources can form a cycle: a union can reuse the column ids of a spool below it. */
  private Stream<EstimateCorrections.TableColumn> findTableColumns(
      Column column, Set<Column> visited) {
    EstimateCorrections.TableColumn stored = tableColumns.get(column);
    return stored != null
        ? Stream.of(stored)
        : sourceColumns.getOrDefault(column, Set.of()).stream()
            .filter(visited::add)
            .flatMap(source -> findTableColumns(source, visited));
  }

  /**
   * Adds the corrections that follow from {@code observation}, which has exceeded {@code limit}.
   */
  public void addCorrections(ExchangeObservation observation, ExchangeLimit limit) {
    Exchange exchange = requireNonNull(exchanges.get(observation.exchangeId()));
    List<Column> keys = exchange.routing().getHashKeys();
    for (ExchangeObservation.FrequentKey key : observation.frequentKeys()) {
      double fraction =
          Math.min(MAX_FREQUENCY, (double) key.rowCount() / (double) observation.rowCount());
      for (int index = 0; index < keys.size(); index++) {
        Constant value = key.values().get(index);
        findTableColumns(keys.get(index))
            .forEach(column -> corrections.raiseFrequency(column, value.value(), fraction));
      }
    }
    if (observation.exceedsRowLimit(limit)) {
      attributeRows(exchange, observation, 1);
    }
  }

  /**
   * Corrects the lowest operator under {@code node} whose estimate cannot explain the observed
   * rows.
   */
  private void attributeRows(PlanNode node, ExchangeObservation observation, int senderCount) {
    double rowCount = (double) observation.rowCount();
    switch (node) {
      case Exchange exchange ->
          attributeRows(exchange.input(), observation, model.getWidth(exchange.source()));
      case With with -> attributeRows(with.body(), observation, senderCount);
      case SpoolScan scan ->
          attributeRows(requireNonNull(producers.get(scan.spoolId())), observation, senderCount);
      case Aggregate aggregate -> {
        boolean isInputExplained = requireNonNull(rowCounts.get(aggregate.input())) >= rowCount;
        if (isInputExplained || observation.hasUniqueKeys()) {
          raiseKeyCount(
              aggregate.keys(),
              observation.hasUniqueKeys()
                  ? Double.POSITIVE_INFINITY
                  : GROWTH_FACTOR * rowCount / (aggregate.isPartial() ? senderCount : 1));
        }
        if (!isInputExplained) {
          attributeRows(aggregate.input(), observation, senderCount);
        }
      }
      case TopNPerKey top when requireNonNull(rowCounts.get(top.input())) >= rowCount ->
          raiseKeyCount(top.keys(), GROWTH_FACTOR * rowCount / (double) top.count());
      default -> {
        if (node instanceof Scan || node instanceof HashJoin) {
          corrections.raiseRowCount(
              listScanColumns(node).collect(Collectors.toSet()), GROWTH_FACTOR * rowCount);
        }
        // Any input that is estimated below the output may be the cause, but the left input of a
        // join is the likely one.
        node.getInputs().stream()
            .limit(node instanceof UnionAll ? Long.MAX_VALUE : 1)
            .filter(
                input ->
                    requireNonNull(rowCounts.get(input)) < rowCount
                        && !(node instanceof HashJoin join && join.kind() == JoinKind.INNER))
            .forEach(input -> attributeRows(input, observation, senderCount));
      }
    }
  }

  private void raiseKeyCount(List<Column> keys, double groupCount) {
    double distinctCount = Math.pow(groupCount, 1.0 / keys.size());
    keys.stream()
        .flatMap(this::findTableColumns)
        .forEach(column -> corrections.raiseDistinctCount(column, distinctCount));
  }

  /** Returns one column of each scan that {@code node} reads. */
  private Stream<Column> listScanColumns(PlanNode node) {
    return switch (node) {
      case Scan scan -> scan.columns().stream().limit(1);
      case SpoolScan scan -> listScanColumns(requireNonNull(producers.get(scan.spoolId())));
      case With with -> listScanColumns(with.body());
      default -> node.getInputs().stream().flatMap(this::listScanColumns);
    };
  }
}
