package dev.convoy.optimizer.physical;

import static java.util.Objects.requireNonNull;

import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.optimizer.cost.JoinEstimator;
import dev.convoy.plan.evaluation.ConstantEvaluator;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.RuntimeFilter;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.With;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the physical plan of a candidate. It drops unused columns, allocates the ids of exchanges
 * and runtime filters, and places each spool's producer at its first reader.
 */
public final class PlanExtractor {
  private final IdentityHashMap<PlanNode, Double> rowCounts = new IdentityHashMap<>();
  private final IdentityHashMap<PlanNode, Double> pairCounts = new IdentityHashMap<>();
  private final Set<OptimizedPlan.SubqueryAlternatives> subqueries = new LinkedHashSet<>();
  private final Map<Integer, Integer> readerCounts = new HashMap<>();
  private final Map<Integer, Set<Column>> spooledColumns = new HashMap<>();
  private final Set<Integer> placedSpoolIds = new HashSet<>();
  private final EvaluationContext context;
  private final List<Double> keyFrequencies = new ArrayList<>();
  private int filterCount;

  private PlanExtractor(EvaluationContext context) {
    this.context = context;
  }

  /**
   * Returns the plan of {@code root}, which must deliver on the coordinator, with the result {@code
   * columns}.
   */
  public static OptimizedPlan extractPlan(
      Candidate root,
      List<Column> columns,
      Function<PlanNode, @Nullable List<Integer>> shardFinder,
      OptimizedPlan.SearchCounters counters,
      EvaluationContext context) {
    PlanExtractor extractor = new PlanExtractor(context);
    extractor.countReaders(root);
    PlanNode plan = extractor.extractNode(root, new LinkedHashSet<>(columns), List.of());
    if (!plan.getOutputColumns().equals(columns)) {
      plan = extractor.selectColumns(plan, columns, root);
    }
    List<OptimizedPlan.NodeEstimate> estimates = new ArrayList<>();
    extractor.collectEstimates(plan, estimates);
    return new OptimizedPlan(
        new PhysicalPlan(plan, shardFinder.apply(plan)),
        estimates,
        root.getCost() / 1e6,
        List.copyOf(extractor.subqueries),
        counters);
  }

  private void countReaders(Candidate candidate) {
    if (candidate.node instanceof SpoolScan scan) {
      spooledColumns
          .computeIfAbsent(scan.spoolId(), _ -> new LinkedHashSet<>())
          .addAll(scan.producerColumns());
      if (readerCounts.merge(scan.spoolId(), 1, Integer::sum) > 1) {
        return;
      }
    }
    candidate.inputs.forEach(this::countReaders);
  }

  private void collectEstimates(PlanNode node, List<OptimizedPlan.NodeEstimate> result) {
    result.add(
        new OptimizedPlan.NodeEstimate(
            requireNonNull(rowCounts.get(node)),
            pairCounts.getOrDefault(node, 0.0),
            node instanceof Exchange exchange ? keyFrequencies.get(exchange.exchangeId()) : 0));
    node.getInputs().forEach(input -> collectEstimates(input, result));
  }

  /**
   * Returns a plan for at least the {@code required} columns, whose scans apply {@code filters}
   * where they can.
   */
  private PlanNode extractNode(
      Candidate candidate, Set<Column> required, List<RuntimeFilter> filters) {
    if (candidate.alternatives != null) {
      subqueries.add(candidate.alternatives.get());
      return extractNode(candidate.inputs.getFirst(), required, filters);
    }
    PlanNode node =
        switch (candidate.node) {
          case Scan scan -> narrowScan(scan, required, filters);
          case SpoolScan scan -> extractReader(candidate, scan, required);
          case Exchange exchange -> extractExchange(candidate, exchange, required, filters);
          case HashJoin join ->
              extractJoin(
                  candidate,
                  candidate.readsWorkTable()
                      ? RecursionPlanner.shareInvariantBuild(candidate, join)
                      : join,
                  required,
                  filters);
          case UnionAll union -> extractUnion(candidate, union, required);
          default -> extractOperator(candidate, required, filters);
        };
    rowCounts.putIfAbsent(node, candidate.estimate.rowCount());
    return node;
  }

  private PlanNode extractOperator(
      Candidate candidate, Set<Column> required, List<RuntimeFilter> filters) {
    PlanNode template =
        switch (candidate.node) {
          case Project project ->
              new Project(
                  project.input(),
                  project.assignments().stream()
                      .filter(item -> required.contains(item.column()))
                      .toList());
          case Limit limit ->
              NodeExpressions.mapExpressions(
                  limit,
                  value -> new Constant(value.type(), ConstantEvaluator.evaluate(value, context)));
          case RangeSelfJoin join -> join.retainColumns(required);
          default -> candidate.node;
        };
    Set<Column> used = NodeExpressions.getReadColumns(template);
    if (!(template instanceof Project || template instanceof Aggregate)) {
      used.addAll(required);
    }
    List<PlanNode> inputs = new ArrayList<>();
    for (int index = 0; index < candidate.inputs.size(); index++) {
      boolean copiesRows =
          !(template instanceof Project
              || template instanceof Aggregate
              || template instanceof Filter);
      inputs.add(
          extractInput(candidate, index, used, passFilters(candidate, index, filters), copiesRows));
    }
    if (template instanceof Project project && project.isColumnSelection()) {
      return inputs.getFirst();
    }
    return template.withInputs(inputs);
  }

  /**
   * Extracts input {@code index} for its columns among {@code used}; for no others if {@code
   * isExact}.
   */
  private PlanNode extractInput(
      Candidate candidate,
      int index,
      Set<Column> used,
      List<RuntimeFilter> filters,
      boolean isExact) {
    Candidate input = candidate.inputs.get(index);
    Set<Column> required = new LinkedHashSet<>(input.estimate.columns().keySet());
    required.retainAll(used);
    PlanNode node = extractNode(input, required, filters);
    return isExact && !required.containsAll(node.getOutputColumns())
        ? selectColumns(node, List.copyOf(required), input)
        : node;
  }

  private PlanNode selectColumns(PlanNode node, List<Column> columns, Candidate candidate) {
    PlanNode project =
        new Project(node, columns.stream().map(column -> new Assignment(column, column)).toList());
    rowCounts.put(project, candidate.estimate.rowCount());
    return project;
  }

  private static List<RuntimeFilter> passFilters(
      Candidate candidate, int index, List<RuntimeFilter> filters) {
    List<RuntimeFilter> passed = new ArrayList<>();
    for (RuntimeFilter filter : filters) {
      Column source = RuntimeFilterEffect.findSourceColumn(candidate, index, filter.column());
      if (source != null) {
        passed.add(new RuntimeFilter(filter.filterId(), source));
      }
    }
    return passed;
  }

  private static Scan narrowScan(Scan scan, Set<Column> required, List<RuntimeFilter> filters) {
    Set<Column> columns = new LinkedHashSet<>(scan.columns());
    columns.retainAll(required);
    int outputCount = columns.size();
    Expressions.collectColumns(scan.filter(), columns);
    List<Integer> ordinals =
        columns.stream()
            .map(column -> scan.ordinals().get(scan.columns().indexOf(column)))
            .toList();
    return new Scan(
        scan.table(),
        List.copyOf(columns),
        ordinals,
        outputCount,
        scan.filter(),
        filters,
        scan.split());
  }

  private PlanNode extractReader(Candidate candidate, SpoolScan scan, Set<Column> required) {
    int spoolId = scan.spoolId();
    if (readerCounts.getOrDefault(spoolId, 0) == 1) {
      return extractNode(
          new Candidate(
              SpoolPlanner.createInlinedReader(scan),
              candidate.inputs,
              candidate.distribution,
              candidate.estimate,
              1,
              0),
          required,
          List.of());
    }
    List<Integer> indexes = findRequiredIndexes(scan.columns(), required);
    SpoolScan reader =
        new SpoolScan(
            spoolId,
            selectElements(scan.columns(), indexes),
            selectElements(scan.producerColumns(), indexes));
    if (!placedSpoolIds.add(spoolId)) {
      return reader;
    }
    rowCounts.put(reader, candidate.estimate.rowCount());
    return new With(
        spoolId,
        extractInput(candidate, 0, requireNonNull(spooledColumns.get(spoolId)), List.of(), true),
        reader);
  }

  private PlanNode extractExchange(
      Candidate candidate, Exchange exchange, Set<Column> required, List<RuntimeFilter> filters) {
    if (candidate.readsWorkTable()) {
      throw new IllegalStateException("an exchange reads the work table of a recursive query");
    }
    int exchangeId = keyFrequencies.size();
    keyFrequencies.add(candidate.estimate.getMaxFrequency(exchange.routing().getHashKeys()));
    Set<Column> used = NodeExpressions.getReadColumns(exchange);
    used.addAll(required);
    return new Exchange(
        exchangeId,
        extractInput(candidate, 0, used, passFilters(candidate, 0, filters), true),
        exchange.source(),
        exchange.routing());
  }

  private PlanNode extractJoin(
      Candidate candidate, HashJoin join, Set<Column> required, List<RuntimeFilter> filters) {
    List<RuntimeFilter> leftFilters = passFilters(candidate, 0, filters);
    List<RuntimeFilter> rightFilters = passFilters(candidate, 1, filters);
    List<RuntimeFilter> published = new ArrayList<>();
    // A scan in a recursive step runs once, so the filter of one iteration must not apply to it.
    for (JoinKey key : candidate.readsWorkTable() ? List.<JoinKey>of() : join.keys()) {
      Column buildKey = join.buildsLeft() ? key.left() : key.right();
      if (!key.isNullSafe() && candidate.filterEffect.buildKeys().contains(buildKey)) {
        boolean isExclusion = join.kind() == JoinKind.ANTI && !join.buildsLeft();
        published.add(
            new RuntimeFilter(
                filterCount,
                buildKey,
                isExclusion ? ComparisonOperator.NOT_EQUAL : ComparisonOperator.EQUAL));
        (join.buildsLeft() ? rightFilters : leftFilters)
            .add(new RuntimeFilter(filterCount++, join.buildsLeft() ? key.right() : key.left()));
      }
    }
    for (Comparison bound : findProbeBounds(candidate, join)) {
      published.add(new RuntimeFilter(filterCount, (Column) bound.right(), bound.operator()));
      leftFilters.add(new RuntimeFilter(filterCount++, (Column) bound.left()));
    }
    Set<Column> used = NodeExpressions.getReadColumns(join);
    used.addAll(required);
    PlanNode left = extractInput(candidate, 0, used, leftFilters, join.buildsLeft());
    PlanNode right = extractInput(candidate, 1, used, rightFilters, !join.buildsLeft());
    HashJoin result =
        new HashJoin(
            join.kind(),
            left,
            right,
            join.keys(),
            join.residual(),
            join.mark(),
            join.buildsLeft(),
            join.isBuildShared(),
            published,
            List.copyOf(required));
    if (!join.residual().equals(Constant.TRUE)) {
      pairCounts.put(
          result,
          JoinEstimator.estimatePairCount(
              candidate.inputs.get(0).estimate,
              join.keys().stream().map(JoinKey::left).toList(),
              candidate.inputs.get(1).estimate,
              join.keys().stream().map(JoinKey::right).toList()));
    }
    return result;
  }

  /**
   * Returns the inequalities "probe column operator build column" of a nested-loop join by which a
   * scan can prune blocks.
   */
  private static List<Comparison> findProbeBounds(Candidate candidate, HashJoin join) {
    if (!join.keys().isEmpty()
        || candidate.readsWorkTable()
        || join.buildsLeft()
        || (join.kind() != JoinKind.SEMI && join.kind() != JoinKind.INNER)) {
      return List.of();
    }
    List<Comparison> bounds = new ArrayList<>();
    for (Expression conjunct : Expressions.getConjuncts(join.residual())) {
      if (conjunct instanceof Comparison(ComparisonOperator operator, Column probe, Column build)
          && (operator.isLowerBound() || operator.isUpperBound())
          && probe.type().getPhysicalType() == PhysicalType.LONG
          && candidate.inputs.getFirst().estimate.containsColumn(probe)
          && candidate.inputs.getLast().estimate.containsColumn(build)) {
        bounds.add((Comparison) conjunct);
      }
    }
    return bounds;
  }

  private PlanNode extractUnion(Candidate candidate, UnionAll union, Set<Column> required) {
    List<Integer> indexes = findRequiredIndexes(union.columns(), required);
    List<List<Column>> inputColumns =
        union.inputColumns().stream().map(columns -> selectElements(columns, indexes)).toList();
    List<PlanNode> inputs = new ArrayList<>();
    for (int index = 0; index < inputColumns.size(); index++) {
      inputs.add(
          extractInput(candidate, index, new HashSet<>(inputColumns.get(index)), List.of(), false));
    }
    return new UnionAll(inputs, selectElements(union.columns(), indexes), inputColumns);
  }

  private static List<Integer> findRequiredIndexes(List<Column> columns, Set<Column> required) {
    return IntStream.range(0, columns.size())
        .filter(index -> required.contains(columns.get(index)))
        .boxed()
        .toList();
  }

  private static List<Column> selectElements(List<Column> columns, List<Integer> indexes) {
    return indexes.stream().map(columns::get).toList();
  }
}
