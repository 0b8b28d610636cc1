package dev.convoy.distributed.cache;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.Values;
import dev.convoy.storage.segment.Statistic;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.PhysicalType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation, rewritten to read runs of rows from stored summaries instead of rows. Between it
 * and its scan may be projections, filters and the left sides of hash joins: whatever they read is
 * a key of the runs, so they treat all rows of a run alike.
 *
 * @param aggregate merges the statistics
 * @param runs the leaf of {@code aggregate} that stands for {@code statistics} of {@code scan}
 * @param originals the node that each rewritten node replaces, by identity
 */
public record SummarizedAggregation(
    Aggregate aggregate,
    Values runs,
    Scan scan,
    List<Statistic> statistics,
    Map<PlanNode, PlanNode> originals) {
  /** With shorter runs, aggregating rows is as fast. */
  public static final double MIN_ROWS_PER_RUN = 2;

  /** With longer runs, cached partial results save too little. */
  public static final double MIN_ROWS_PER_UNCACHED_RUN = 12;

  private static final Map<String, Statistic.Kind> KINDS =
      Map.of(
          "count",
          Statistic.Kind.VALUE_COUNT,
          "sum",
          Statistic.Kind.SUM,
          "min",
          Statistic.Kind.MINIMUM,
          "max",
          Statistic.Kind.MAXIMUM);
  private static final Set<PhysicalType> KEY_TYPES = Set.of(PhysicalType.LONG, PhysicalType.TEXT);
  private static final Set<JoinKind> JOIN_KINDS =
      Set.of(JoinKind.INNER, JoinKind.LEFT, JoinKind.SEMI, JoinKind.ANTI);

  /**
   * Returns null if {@code aggregate} needs single rows, or a node in between fails {@code
   * isRewritable}.
   */
  public static @Nullable SummarizedAggregation tryRewrite(
      Aggregate aggregate, Predicate<PlanNode> isRewritable) {
    if (!aggregate.aggregates().stream().allMatch(SummarizedAggregation::isSummarizable)) {
      return null;
    }
    // The columns that must be equal in a run, and the argument of each call, at the current node.
    Set<Column> keys = new HashSet<>(aggregate.keys());
    List<List<Column>> arguments =
        aggregate.aggregates().stream().map(AggregateCall::arguments).toList();
    List<PlanNode> operators = new ArrayList<>();
    for (PlanNode node = aggregate.input();
        isRewritable.test(node);
        node = node.getInputs().getFirst()) {
      switch (node) {
        case Scan scan -> {
          return rewrite(aggregate, operators.reversed(), scan, keys, arguments);
        }
        case Project project -> {
          Map<Column, Column> sources = new HashMap<>();
          for (Assignment assignment : project.assignments()) {
            if (assignment.expression() instanceof Column source) {
              sources.put(assignment.column(), source);
            }
            if (!sources.containsKey(assignment.column()) || keys.contains(assignment.column())) {
              Expressions.collectColumns(assignment.expression(), keys);
            }
          }
          arguments =
              arguments.stream()
                  .map(
                      columns ->
                          columns.stream()
                              .map(column -> sources.getOrDefault(column, column))
                              .toList())
                  .toList();
        }
        case Filter filter -> Expressions.collectColumns(filter.predicate(), keys);
        case HashJoin join when JOIN_KINDS.contains(join.kind()) -> {
          join.keys().forEach(key -> keys.add(key.left()));
          Expressions.collectColumns(join.residual(), keys);
        }
        default -> {
          return null;
        }
      }
      if (NodeExpressions.getExpressions(node).stream().anyMatch(Expressions::isVolatile)) {
        return null;
      }
      operators.add(node);
    }
    return null;
  }

  private static boolean isSummarizable(AggregateCall call) {
    return KINDS.containsKey(call.name())
        && !call.isDistinct()
        && call.filter() == null
        && call.order().isEmpty()
        && call.arguments().stream().allMatch(column -> Statistic.isMeasurable(column.type()));
  }

  private static @Nullable SummarizedAggregation rewrite(
      Aggregate aggregate,
      List<PlanNode> operators,
      Scan scan,
      Set<Column> keys,
      List<List<Column>> arguments) {
    List<Column> scanned = scan.getOutputColumns();
    List<Column> keyColumns = scanned.stream().filter(keys::contains).toList();
    if (scan.table().distribution() == TableDistribution.VIRTUAL
        || scanned.isEmpty()
        || !keyColumns.stream()
            .allMatch(column -> KEY_TYPES.contains(column.type().getPhysicalType()))
        || !arguments.stream().allMatch(scanned::containsAll)) {
      return null;
    }
    List<Statistic> statistics = new ArrayList<>();
    keyColumns.forEach(
        column -> statistics.add(new Statistic(Statistic.Kind.KEY, scanned.indexOf(column))));
    List<Column> measures = new ArrayList<>();
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : aggregate.aggregates()) {
      List<Column> argument = arguments.get(calls.size());
      statistics.add(
          argument.isEmpty()
              ? Statistic.ROW_COUNT
              : new Statistic(
                  requireNonNull(KINDS.get(call.name())), scanned.indexOf(argument.getFirst())));
      // A plan's own columns have no negative ids.
      measures.add(
          new Column(
              Integer.MIN_VALUE + calls.size(),
              call.name(),
              statistics.getLast().getType(ColumnLayout.getTypes(scanned))));
      calls.add(
          new AggregateCall(
              call.output(), requireNonNull(call.findMergingName()), List.of(measures.getLast())));
    }
    Values runs = new Values(ImmutableLists.concatenate(keyColumns, measures), List.of());
    IdentityHashMap<PlanNode, PlanNode> originals = new IdentityHashMap<>();
    originals.put(runs, scan);
    PlanNode input = runs;
    for (PlanNode operator : operators) {
      input = replaceInput(operator, input, measures);
      originals.put(input, operator);
    }
    return new SummarizedAggregation(
        new Aggregate(input, aggregate.keys(), calls, aggregate.isPartial()),
        runs,
        scan,
        statistics,
        originals);
  }

  /**
   * Returns {@code operator} over {@code input}. It passes {@code measures} through instead of the
   * aggregated columns.
   */
  private static PlanNode replaceInput(PlanNode operator, PlanNode input, List<Column> measures) {
    Set<Column> removed = new HashSet<>(operator.getInputs().getFirst().getOutputColumns());
    input.getOutputColumns().forEach(removed::remove);
    return switch (operator) {
      case Project project ->
          new Project(
              input,
              Stream.concat(
                      project.assignments().stream()
                          .filter(
                              assignment ->
                                  !(assignment.expression() instanceof Column source
                                      && removed.contains(source))),
                      measures.stream().map(column -> new Assignment(column, column)))
                  .toList());
      case HashJoin join ->
          new HashJoin(
              join.kind(),
              input,
              join.right(),
              join.keys(),
              join.residual(),
              join.mark(),
              join.buildsLeft(),
              join.isBuildShared(),
              join.runtimeFilters(),
              ImmutableLists.concatenate(
                  join.columns().stream().filter(column -> !removed.contains(column)).toList(),
                  measures));
      default -> operator.withInputs(List.of(input));
    };
  }
}
