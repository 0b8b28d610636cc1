package dev.convoy.plan.property;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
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
import dev.convoy.plan.node.With;
import dev.convoy.plan.node.WorkTableScan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Derives the keys of a node: sets of columns on which no two rows agree. */
final class UniqueKeys {
  private static final int MAX_KEY_COUNT = 4;
  private static final List<Set<Column>> AT_MOST_ONE_ROW = List.of(Set.of());

  private UniqueKeys() {}

  static List<Set<Column>> deriveKeys(PlanNode node, PlanProperties properties) {
    List<Set<Column>> keys =
        switch (node) {
          case Scan scan -> deriveScanKeys(scan);
          case Values values -> values.rows().size() <= 1 ? AT_MOST_ONE_ROW : List.of();
          case Filter filter ->
              removeColumns(
                  properties.getKeys(filter.input()),
                  getFixedColumns(filter.predicate(), properties.getOutputColumns(filter)));
          case Project project ->
              renameKeys(
                  properties.getKeys(project.input()),
                  project.assignments().stream().map(Assignment::expression).toList(),
                  project.getOutputColumns());
          case Join join ->
              deriveJoinKeys(
                  join.kind(), join.left(), join.right(), join.condition(), false, properties);
          case Apply apply ->
              deriveJoinKeys(
                  apply.kind(), apply.left(), apply.right(), apply.condition(), true, properties);
          case Aggregate aggregate ->
              aggregate.isPartial()
                  ? List.of()
                  : addKey(properties, aggregate.input(), aggregate.keys());
          case Limit limit ->
              !limit.withTies() && limit.count() instanceof Constant(_, Long count) && count <= 1
                  ? AT_MOST_ONE_ROW
                  : properties.getKeys(limit.input());
          case TopNPerKey top when top.isPartial() -> properties.getKeys(top.input());
          case TopNPerKey top ->
              top.count() <= 1
                  ? addKey(properties, top.input(), top.keys())
                  : properties.getKeys(top.input());
          case With with -> properties.getKeys(with.body());
          case SpoolScan scan -> {
            PlanNode producer = properties.findProducer(scan.spoolId());
            yield producer == null
                ? List.of()
                : renameKeys(properties.getKeys(producer), scan.producerColumns(), scan.columns());
          }
          case Choice _, Window _, Sort _, RangeGroupJoin _ ->
              properties.getKeys(node.getInputs().getFirst());
          case AsOfJoin join -> join.count() == 1 ? properties.getKeys(join.left()) : List.of();
          case UnionAll _,
              RecursiveUnion _,
              WorkTableScan _,
              Expand _,
              RangeSelfJoin _,
              RangeCollapse _,
              RangeSlices _,
              RangeDeviations _,
              HashJoin _,
              Exchange _ ->
              List.of();
        };
    Set<Column> outputs = properties.getOutputColumns(node);
    return keys.stream()
        .filter(outputs::containsAll)
        .distinct()
        .sorted(Comparator.comparingInt(Set::size))
        .limit(MAX_KEY_COUNT)
        .toList();
  }

  /**
   * Returns the members of {@code columns} that {@code condition} equates to an expression over
   * none of them.
   */
  static Set<Column> getFixedColumns(Expression condition, Set<Column> columns) {
    Set<Column> fixed = new HashSet<>();
    for (Expression conjunct : Expressions.getConjuncts(condition)) {
      if (conjunct
              instanceof Comparison(ComparisonOperator operator, Expression left, Expression right)
          && (operator == ComparisonOperator.EQUAL || operator.isNullSafe())
          && !Expressions.isVolatile(conjunct)) {
        if (left instanceof Column column
            && Collections.disjoint(Expressions.getColumns(right), columns)) {
          fixed.add(column);
        }
        if (right instanceof Column column
            && Collections.disjoint(Expressions.getColumns(left), columns)) {
          fixed.add(column);
        }
      }
    }
    return fixed;
  }

  private static List<Set<Column>> deriveScanKeys(Scan scan) {
    List<Set<Column>> keys = new ArrayList<>();
    for (List<Integer> ordinals :
        List.of(scan.table().primaryKey(), List.of(TableDescriptor.ROW_ID_ORDINAL))) {
      if (!ordinals.isEmpty() && scan.ordinals().containsAll(ordinals)) {
        keys.add(
            ordinals.stream()
                .map(ordinal -> scan.columns().get(scan.ordinals().indexOf(ordinal)))
                .collect(Collectors.toSet()));
      }
    }
    return keys;
  }

  /** Returns the keys of {@code input} and the non-constant members of {@code groupingKeys}. */
  private static List<Set<Column>> addKey(
      PlanProperties properties, PlanNode input, List<Column> groupingKeys) {
    Set<Column> key = new HashSet<>(groupingKeys);
    if (input instanceof Project project) {
      project.assignments().stream()
          .filter(item -> item.expression() instanceof Constant)
          .forEach(item -> key.remove(item.column()));
    }
    List<Set<Column>> keys = new ArrayList<>(properties.getKeys(input));
    keys.add(key);
    return keys;
  }

  private static List<Set<Column>> deriveJoinKeys(
      JoinKind kind,
      PlanNode left,
      PlanNode right,
      Expression condition,
      boolean isDependent,
      PlanProperties properties) {
    if (kind == JoinKind.FULL) {
      return List.of();
    }
    List<Set<Column>> leftKeys = properties.getKeys(left);
    if (kind != JoinKind.INNER && kind != JoinKind.LEFT) {
      return leftKeys;
    }
    List<Set<Column>> keys = new ArrayList<>();
    if (kind == JoinKind.INNER && !isDependent && properties.hasAtMostOneMatch(left, condition)) {
      keys.addAll(properties.getKeys(right));
    }
    for (Set<Column> rightKey :
        removeColumns(
            properties.getKeys(right),
            getFixedColumns(condition, properties.getOutputColumns(right)))) {
      for (Set<Column> leftKey : leftKeys) {
        Set<Column> key = new HashSet<>(leftKey);
        key.addAll(rightKey);
        keys.add(key);
      }
    }
    return keys;
  }

  private static List<Set<Column>> removeColumns(List<Set<Column>> keys, Set<Column> removed) {
    return keys.stream()
        .map(
            key ->
                key.stream()
                    .filter(column -> !removed.contains(column))
                    .collect(Collectors.toSet()))
        .toList();
  }

  private static List<Set<Column>> renameKeys(
      List<Set<Column>> keys, List<? extends Expression> sources, List<Column> targets) {
    return keys.stream()
        .filter(sources::containsAll)
        .map(
            key ->
                key.stream()
                    .map(column -> targets.get(sources.indexOf(column)))
                    .collect(Collectors.toSet()))
        .toList();
  }
}
