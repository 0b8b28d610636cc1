package dev.convoy.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeCollapse;
import dev.convoy.plan.node.RangeDeviations;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.RangeSlices;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.Sort;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.WindowCall;
import dev.convoy.plan.node.With;
import dev.convoy.plan.node.WorkTableScan;
import dev.convoy.plan.property.PlanProperties;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Removes unused columns, and the joins and subqueries that only supply such columns. It also
 * merges adjacent projections.
 */
final class ColumnPruning {
  private final RewriteContext context;
  private final PlanProperties properties;
  private final Map<Integer, Set<Column>> spoolColumns = new HashMap<>();

  private ColumnPruning(RewriteContext context) {
    this.context = context;
    this.properties = context.properties;
  }

  /**
   * Returns an equivalent plan that produces at least those of {@code required} that {@code plan}
   * does.
   */
  static PlanNode pruneColumns(PlanNode plan, Collection<Column> required, RewriteContext context) {
    return new ColumnPruning(context).prune(plan, new HashSet<>(required));
  }

  private PlanNode prune(PlanNode node, Set<Column> required) {
    return switch (node) {
      case Scan scan -> {
        List<Integer> indexes = getRequiredIndexes(scan.columns(), required);
        yield new Scan(
            scan.table(), select(scan.columns(), indexes), select(scan.ordinals(), indexes));
      }
      case Values values -> {
        List<Integer> indexes = getRequiredIndexes(values.columns(), required);
        yield new Values(
            select(values.columns(), indexes),
            values.rows().stream().map(row -> select(row, indexes)).toList());
      }
      case SpoolScan scan -> {
        List<Integer> indexes = getRequiredIndexes(scan.columns(), required);
        spoolColumns
            .computeIfAbsent(scan.spoolId(), _ -> new HashSet<>())
            .addAll(select(scan.producerColumns(), indexes));
        yield new SpoolScan(
            scan.spoolId(),
            select(scan.columns(), indexes),
            select(scan.producerColumns(), indexes));
      }
      case With with -> {
        PlanNode body = prune(with.body(), required);
        Set<Column> produced = spoolColumns.get(with.spoolId());
        yield produced == null
            ? body
            : new With(with.spoolId(), prune(with.producer(), produced), body);
      }
      case Project project -> pruneProject(project, required);
      case Aggregate aggregate -> {
        List<AggregateCall> calls = getRequiredCalls(aggregate.aggregates(), required);
        yield calls.isEmpty() && aggregate.keys().isEmpty()
            ? Plans.createSingleRow()
            : pruneInputs(
                new Aggregate(
                    aggregate.input(),
                    removeConstantKeys(aggregate, required).stream().distinct().toList(),
                    calls,
                    aggregate.isPartial()),
                Set.of());
      }
      case Window window -> {
        List<WindowCall> calls =
            window.calls().stream().filter(call -> required.contains(call.output())).toList();
        yield calls.isEmpty()
            ? prune(window.input(), required)
            : pruneInputs(
                new Window(window.input(), window.partitionKeys(), window.order(), calls),
                required);
      }
      case UnionAll union -> {
        List<Integer> indexes = getRequiredIndexes(union.columns(), required);
        yield pruneInputs(
            new UnionAll(
                union.inputs(),
                select(union.columns(), indexes),
                union.inputColumns().stream().map(columns -> select(columns, indexes)).toList()),
            Set.of());
      }
      case RangeGroupJoin join -> {
        List<AggregateCall> calls = getRequiredCalls(join.aggregates(), required);
        yield calls.isEmpty()
            ? prune(join.left(), required)
            : pruneInputs(
                new RangeGroupJoin(
                    join.left(),
                    join.right(),
                    join.keys(),
                    join.position(),
                    join.lower(),
                    join.upper(),
                    join.secondRange(),
                    calls),
                required);
      }
      case Join join ->
          isRightUnused(join, required)
              ? prune(join.left(), required)
              : pruneInputs(node, required);
      case Apply apply ->
          isRightUnused(Plans.toJoin(apply), required)
              ? prune(apply.left(), required)
              : pruneInputs(node, required);
      case Filter _, Sort _, Limit _, TopNPerKey _, Expand _, AsOfJoin _ ->
          pruneInputs(node, required);
      case WorkTableScan _ -> node;
      case RangeDeviations _, RecursiveUnion _ -> pruneInputs(node, Set.of());
      case Choice _, RangeSelfJoin _, RangeCollapse _, RangeSlices _, HashJoin _, Exchange _ ->
          throw new IllegalArgumentException("unexpected node: " + node.getClass().getSimpleName());
    };
  }

  private PlanNode pruneInputs(PlanNode node, Set<Column> passedThrough) {
    Set<Column> required = NodeExpressions.getReadColumns(node);
    required.addAll(passedThrough);
    if (node instanceof Apply apply) {
      PlanNode right = prune(apply.right(), required);
      required.addAll(properties.getFreeColumns(right));
      return node.withInputs(List.of(prune(apply.left(), required), right));
    }
    return Plans.mapInputs(node, input -> prune(input, required));
  }

  private boolean isRightUnused(Join join, Set<Column> required) {
    if (!Collections.disjoint(properties.getOutputColumns(join.right()), required)) {
      return false;
    }
    return switch (join.kind()) {
      case MARK -> !required.contains(requireNonNull(join.mark()).output());
      case SINGLE -> true;
      case LEFT -> properties.hasAtMostOneMatch(join.right(), join.condition());
      case INNER, SEMI ->
          join.condition().equals(Constant.TRUE) && Plans.hasExactlyOneRow(join.right());
      case ANTI, FULL -> false;
    };
  }

  private PlanNode pruneProject(Project project, Set<Column> required) {
    List<Assignment> assignments =
        project.assignments().stream().filter(item -> required.contains(item.column())).toList();
    PlanNode input =
        prune(
            project.input(),
            Predicates.getColumns(assignments.stream().map(Assignment::expression).toList()));
    if (assignments.stream().allMatch(item -> item.column().equals(item.expression()))) {
      return input;
    }
    if (input instanceof Project lower && canInline(lower, assignments)) {
      Map<Column, Expression> definitions = Plans.getDefinitions(lower);
      return new Project(
          lower.input(),
          assignments.stream()
              .map(
                  item ->
                      new Assignment(
                          item.column(),
                          context.simplifier.simplify(
                              Expressions.substitute(item.expression(), definitions))))
              .toList());
    }
    return new Project(input, assignments);
  }

  /** Returns whether {@code assignments} read each column that {@code lower} computes only once. */
  private static boolean canInline(Project lower, List<Assignment> assignments) {
    Map<Column, Expression> definitions = Plans.getDefinitions(lower);
    definitions.values().removeIf(Predicates::isLeaf);
    Set<Column> read = new HashSet<>();
    return definitions.values().stream()
            .allMatch(
                definition ->
                    Expressions.isSmall(definition) && !Expressions.isVolatile(definition))
        && assignments.stream()
            .noneMatch(
                item ->
                    Expressions.containsMatch(
                        item.expression(),
                        node ->
                            node instanceof Column column
                                && definitions.containsKey(column)
                                && !read.add(column)));
  }

  private static List<AggregateCall> getRequiredCalls(
      List<AggregateCall> calls, Set<Column> required) {
    return calls.stream().filter(call -> required.contains(call.output())).toList();
  }

  private static List<Integer> getRequiredIndexes(List<Column> columns, Set<Column> required) {
    return IntStream.range(0, columns.size())
        .filter(index -> required.contains(columns.get(index)))
        .boxed()
        .toList();
  }

  private static <T> List<T> select(List<T> elements, List<Integer> indexes) {
    return indexes.stream().map(elements::get).toList();
  }

  /** Drops unused constant keys, but never all keys: that would add a row for an empty input. */
  private List<Column> removeConstantKeys(Aggregate aggregate, Set<Column> required) {
    Map<Column, ValueRange> ranges = context.ranges.getRanges(aggregate.input());
    List<Column> keys =
        aggregate.keys().stream()
            .filter(
                key ->
                    required.contains(key)
                        || !ranges.containsKey(key)
                        || ranges.get(key).findSingleValue() == null)
            .toList();
    return keys.isEmpty() ? aggregate.keys() : keys;
  }
}
