package dev.convoy.optimizer.physical;

import static java.util.Objects.requireNonNull;

import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.optimizer.OptimizerSettings;
import dev.convoy.optimizer.cost.CardinalityEstimator;
import dev.convoy.optimizer.cost.JoinEstimator;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.optimizer.index.IndexMatcher;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.KeyRestrictions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.Sort;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.With;
import dev.convoy.types.Cancellation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a <em>fetch plan</em>: the coordinator runs all joins, and each {@link Routing.Fetch} reads
 * only the shards of known keys. Unlike the memo, the search passes the <em>key counts</em> of each
 * join's build side down to the scans of its probe side, so that a scan's index and cost depend on
 * them. Costs are nanoseconds on one thread.
 */
public final class FetchPlanner {
  /** A larger query gains more from parallel workers than their start costs. */
  static final double MAX_WORK = 10_000_000;

  private static final int MAX_TASK_COUNT = 1000;
  private static final double OPERATOR_WORK = 10_000;
  private static final double ROW_WORK = 30;

  private final PlanningContext context;
  private final CardinalityEstimator estimator;
  private final FetchScanPlanner scans;
  private final int taskBudget;
  private final Map<Integer, PlanNode> producers = new HashMap<>();
  private final IdentityHashMap<PlanNode, Map<Map<Column, Double>, Optional<Candidate>>> plans =
      new IdentityHashMap<>();
  private int taskCount;

  public FetchPlanner(
      PlanningContext context,
      CardinalityEstimator estimator,
      IndexMatcher indexes,
      Set<Column> filterOnlyColumns,
      OptimizerSettings settings) {
    this.context = context;
    this.estimator = estimator;
    scans = new FetchScanPlanner(estimator, indexes, filterOnlyColumns, settings.shardCount());
    taskBudget = Math.min(MAX_TASK_COUNT, settings.taskBudget());
  }

  /**
   * Returns false if {@code root} scans no sharded table, or has neither literal rows nor a filter
   * on a shard or index key.
   */
  public static boolean isPromising(PlanNode root, Catalog catalog) {
    Set<PlanNode> nodes = Collections.newSetFromMap(new IdentityHashMap<>());
    collectNodes(root, nodes);
    return nodes.stream()
            .anyMatch(
                node ->
                    node instanceof Scan scan
                        && scan.table().distribution() == TableDistribution.SHARDED)
        && nodes.stream().anyMatch(node -> node instanceof Values || restrictsKey(node, catalog));
  }

  /**
   * Returns nothing unless all scans of sharded tables have keys, and the plan is cheap. Under
   * random costs any plan will do.
   */
  public Optional<Candidate> findPlan(PlanNode root) {
    return planGathered(root, Map.of())
        .filter(best -> best.getCost() < MAX_WORK || context.model().isRandomized());
  }

  public OptimizedPlan.SearchCounters getCounters() {
    return new OptimizedPlan.SearchCounters(
        plans.size(), taskCount, taskCount, taskCount >= taskBudget);
  }

  private static void collectNodes(PlanNode node, Set<PlanNode> nodes) {
    if (nodes.add(node)) {
      node.getInputs().forEach(input -> collectNodes(input, nodes));
    }
  }

  private static boolean restrictsKey(PlanNode node, Catalog catalog) {
    return node instanceof Filter(Scan scan, Expression predicate)
        && scan.listKeyColumns(catalog).stream()
            .anyMatch(
                key ->
                    Expressions.getConjuncts(predicate).stream()
                        .anyMatch(
                            conjunct -> !KeyRestrictions.findOperands(conjunct, key).isEmpty()));
  }

  private Optional<Candidate> planGathered(PlanNode node, Map<Column, Double> keyCounts) {
    return planNode(node, keyCounts).map(this::gatherRows);
  }

  /** {@code keyCounts} has the number of values to which runtime filters restrict each column. */
  private Optional<Candidate> planNode(PlanNode node, Map<Column, Double> keyCounts) {
    Cancellation.checkCancellation();
    Map<Column, Double> ownCounts = retainKeys(keyCounts, node.getOutputColumns());
    Optional<Candidate> known = plans.getOrDefault(node, Map.of()).get(ownCounts);
    if (known != null || taskCount >= taskBudget) {
      return known == null ? Optional.empty() : known;
    }
    taskCount++;
    Optional<Candidate> best = implementNode(node, ownCounts);
    plans.computeIfAbsent(node, _ -> new HashMap<>()).put(ownCounts, best);
    return best;
  }

  /** Passes keys only where {@link RuntimeFilterEffect#findSourceColumn} passes their filters. */
  private Optional<Candidate> implementNode(PlanNode node, Map<Column, Double> keyCounts) {
    return switch (node) {
      case Scan scan when scan.table().distribution() != TableDistribution.VIRTUAL ->
          Optional.of(planScan(node, scan, Constant.TRUE, keyCounts));
      case Filter(Scan scan, Expression predicate)
          when scan.table().distribution() != TableDistribution.VIRTUAL ->
          Optional.of(planScan(node, scan, predicate, keyCounts));
      case Filter filter -> planNode(filter.input(), keyCounts).map(rows -> addRowwise(node, rows));
      case Project project ->
          planNode(project.input(), renameKeys(keyCounts, project))
              .map(rows -> addRowwise(node, rows));
      case Aggregate aggregate ->
          planNode(aggregate.input(), retainKeys(keyCounts, aggregate.keys()))
              .map(rows -> addAggregate(aggregate, rows));
      case TopNPerKey top ->
          planNode(top.input(), retainKeys(keyCounts, top.keys()))
              .map(rows -> addInTwoSteps(top, top, rows));
      case Limit limit when limit.isBarrier() -> planOnCoordinator(node, keyCounts);
      case Limit limit ->
          planNode(limit.input(), Map.of())
              .map(
                  rows ->
                      addInTwoSteps(
                          OrderPlanner.createPrefixLimit(limit, limit.input()), limit, rows));
      case Window window -> planOnCoordinator(node, retainKeys(keyCounts, window.partitionKeys()));
      case Expand _, RangeGroupJoin _, AsOfJoin _ -> planOnCoordinator(node, keyCounts);
      case Values _, Sort _, UnionAll _ -> planOnCoordinator(node, Map.of());
      case Join join ->
          Stream.of(false, true)
              .flatMap(buildsLeft -> planJoin(join, buildsLeft, keyCounts).stream())
              .min(Comparator.comparingDouble(Candidate::getCost));
      case Choice choice -> planChoice(choice, keyCounts);
      case With with -> planWith(with, keyCounts);
      case SpoolScan scan ->
          // The With node bears the cost of the producer.
          planGathered(requireNonNull(producers.get(scan.spoolId())), Map.of())
              .map(rows -> addOperator(scan, List.of(rows)).addCost(-rows.getCost()));
      default -> Optional.empty();
    };
  }

  private static Map<Column, Double> retainKeys(
      Map<Column, Double> keyCounts, List<Column> columns) {
    Map<Column, Double> retained = new LinkedHashMap<>(keyCounts);
    retained.keySet().retainAll(columns);
    return retained;
  }

  private static Map<Column, Double> renameKeys(Map<Column, Double> keyCounts, Project project) {
    Map<Column, Double> renamed = new LinkedHashMap<>();
    for (Assignment assignment : project.assignments()) {
      Double count = keyCounts.get(assignment.column());
      if (count != null && assignment.expression() instanceof Column source) {
        renamed.merge(source, count, Math::min);
      }
    }
    return renamed;
  }

  private Candidate planScan(
      PlanNode node, Scan scan, Expression predicate, Map<Column, Double> keyCounts) {
    Candidate rows =
        Collections.min(
            context.model().selectAlternatives(scans.listScans(node, scan, predicate, keyCounts)),
            Comparator.comparingDouble(Candidate::getCost));
    List<Expression> kept = FetchScanPlanner.listKeptConjuncts(predicate);
    return kept.isEmpty()
        ? rows
        : addRowwise(new Filter(scan, Expressions.createConjunction(kept)), rows);
  }

  private Optional<Candidate> planOnCoordinator(
      PlanNode node, Map<Column, Double> firstInputKeyCounts) {
    List<Candidate> inputs = new ArrayList<>();
    for (PlanNode input : node.getInputs()) {
      Optional<Candidate> rows =
          planGathered(input, inputs.isEmpty() ? firstInputKeyCounts : Map.of());
      if (rows.isEmpty()) {
        return rows;
      }
      inputs.add(rows.get());
    }
    return Optional.of(addOperator(node, inputs));
  }

  private Optional<Candidate> planWith(With with, Map<Column, Double> keyCounts) {
    producers.put(with.spoolId(), with.producer());
    context.properties().registerSpool(with.spoolId(), with.producer());
    double producerCost =
        planGathered(with.producer(), Map.of()).map(Candidate::getCost).orElse(0.0);
    return planNode(with.body(), keyCounts).map(body -> body.addCost(producerCost));
  }

  private Optional<Candidate> planChoice(Choice choice, Map<Column, Double> keyCounts) {
    List<Map.Entry<String, Candidate>> forms = new ArrayList<>();
    for (int index = choice.forms().size() - 1; index >= 0; index--) {
      String name = choice.strategies().get(index);
      planGathered(choice.forms().get(index), keyCounts)
          .ifPresent(form -> forms.add(Map.entry(name, form)));
    }
    if (forms.isEmpty()) {
      return Optional.empty();
    }
    Map.Entry<String, Candidate> chosen =
        Collections.min(
            context.model().selectAlternatives(forms),
            Comparator.comparingDouble(form -> form.getValue().getCost()));
    Candidate rows = chosen.getValue();
    return Optional.of(
        new Candidate(
            choice,
            List.of(rows),
            rows.distribution,
            estimator.estimateNode(choice, List.of(rows.estimate)),
            1,
            0,
            RuntimeFilterEffect.NONE,
            () ->
                new OptimizedPlan.SubqueryAlternatives(
                    choice.description(),
                    forms.reversed().stream()
                        .map(
                            form ->
                                new OptimizedPlan.CostedForm(
                                    form.getKey(),
                                    form.getValue().getCost() / 1e6,
                                    form.equals(chosen)))
                        .toList()),
            null));
  }

  private Optional<Candidate> planJoin(
      Join join, boolean buildsLeft, Map<Column, Double> keyCounts) {
    JoinKind kind = join.kind();
    Map<Column, Double> leftCounts = kind == JoinKind.FULL ? Map.of() : keyCounts;
    Map<Column, Double> rightCounts = kind == JoinKind.INNER ? keyCounts : Map.of();
    Candidate left = planGathered(join.left(), leftCounts).orElse(null);
    Candidate right = planGathered(join.right(), rightCounts).orElse(null);
    if (left == null || right == null) {
      return Optional.empty();
    }
    JoinCondition condition =
        JoinCondition.analyzeJoin(join, left.estimate, right.estimate, context);
    Candidate build =
        buildsLeft
            ? appendColumns(left, condition.leftAssignments())
            : appendColumns(right, condition.rightAssignments());
    Map<Column, Double> probeCounts = new LinkedHashMap<>(buildsLeft ? rightCounts : leftCounts);
    List<Column> buildKeys = new ArrayList<>();
    for (JoinKey key : condition.keys()) {
      if (!key.isNullSafe() && !JoinPlanner.preservesProbe(kind, buildsLeft)) {
        buildKeys.add(buildsLeft ? key.left() : key.right());
        probeCounts.merge(
            buildsLeft ? key.right() : key.left(),
            build.estimate.getDistinctCount(List.of(buildKeys.getLast())),
            Math::min);
      }
    }
    return planGathered(buildsLeft ? join.right() : join.left(), probeCounts)
        .map(
            probe -> {
              List<Candidate> inputs =
                  buildsLeft
                      ? List.of(build, appendColumns(probe, condition.rightAssignments()))
                      : List.of(appendColumns(probe, condition.leftAssignments()), build);
              RelationEstimate estimate =
                  estimator.estimateNode(
                      join,
                      buildsLeft
                          ? List.of(left.estimate, probe.estimate)
                          : List.of(probe.estimate, right.estimate));
              double pairCount =
                  condition.residual().equals(Constant.TRUE)
                      ? estimate.rowCount()
                      : JoinEstimator.estimatePairCount(
                          inputs.getFirst().estimate,
                              condition.keys().stream().map(JoinKey::left).toList(),
                          inputs.getLast().estimate,
                              condition.keys().stream().map(JoinKey::right).toList());
              return new Candidate(
                  new HashJoin(
                      kind,
                      join.left(),
                      join.right(),
                      condition.keys(),
                      condition.residual(),
                      condition.mark(),
                      buildsLeft,
                      false,
                      List.of(),
                      List.of()),
                  inputs,
                  Distribution.COORDINATOR,
                  estimate,
                  1,
                  context.model().getOperatorCost(Distribution.COORDINATOR.placement())
                      + ROW_WORK
                          * (2 * build.estimate.rowCount() + probe.estimate.rowCount() + pairCount),
                  new RuntimeFilterEffect(buildKeys, 1, 0),
                  null,
                  null);
            });
  }

  private Candidate appendColumns(Candidate rows, List<Assignment> added) {
    List<Assignment> assignments = new ArrayList<>(added);
    rows.estimate
        .columns()
        .keySet()
        .forEach(column -> assignments.add(new Assignment(column, column)));
    return added.isEmpty() ? rows : addOperator(new Project(rows.node, assignments), List.of(rows));
  }

  private Candidate addRowwise(PlanNode node, Candidate rows) {
    boolean isVolatile =
        NodeExpressions.getExpressions(node).stream().anyMatch(Expressions::isVolatile);
    return addOperator(node, List.of(isVolatile ? gatherRows(rows) : rows));
  }

  private Candidate addAggregate(Aggregate aggregate, Candidate rows) {
    AggregateSplit split =
        isGathered(rows) ? null : AggregateSplit.splitCalls(aggregate.aggregates(), context.ids());
    return split == null
        ? addInTwoSteps(null, aggregate, rows)
        : addInTwoSteps(
            new Aggregate(aggregate.input(), aggregate.keys(), split.partialCalls(), true),
            new Aggregate(aggregate.input(), aggregate.keys(), split.mergingCalls(), false),
            rows);
  }

  /**
   * Applies {@code partial}, if there is one, on the shards of {@code rows}, and then {@code last}
   * on the coordinator.
   */
  private Candidate addInTwoSteps(@Nullable PlanNode partial, PlanNode last, Candidate rows) {
    Candidate reduced =
        partial == null || isGathered(rows) ? rows : addOperator(partial, List.of(rows));
    return addOperator(last, List.of(gatherRows(reduced)));
  }

  /** The operator runs where its inputs do. On the shards, the cost of the scan covers the rows. */
  private Candidate addOperator(PlanNode node, List<Candidate> inputs) {
    RelationEstimate estimate =
        estimator.estimateNode(node, inputs.stream().map(input -> input.estimate).toList());
    if (!inputs.stream().allMatch(FetchPlanner::isGathered)) {
      return new Candidate(node, inputs, FetchScanPlanner.ON_SHARDS, estimate, 1, OPERATOR_WORK);
    }
    double rowCount =
        Math.max(
            estimate.rowCount(),
            inputs.stream().mapToDouble(input -> input.estimate.rowCount()).sum());
    return new Candidate(
        node, inputs, Distribution.COORDINATOR, estimate, 1, OPERATOR_WORK + ROW_WORK * rowCount);
  }

  private static boolean isGathered(Candidate rows) {
    return rows.distribution.isSingleton();
  }

  private Candidate gatherRows(Candidate rows) {
    return isGathered(rows)
        ? rows
        : new Candidate(
            new Exchange(0, rows.node, Distribution.ALL_WORKERS, scans.createRouting(rows)),
            List.of(rows),
            Distribution.COORDINATOR,
            rows.estimate,
            1,
            ROW_WORK * rows.estimate.rowCount());
  }
}
