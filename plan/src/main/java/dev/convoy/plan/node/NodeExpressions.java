package dev.convoy.plan.node;

import static dev.convoy.plan.node.ColumnReferences.mapAll;
import static dev.convoy.plan.node.ColumnReferences.mapReferences;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads and replaces the expressions and columns of plan nodes. */
public final class NodeExpressions {
  private NodeExpressions() {}

  /**
   * Returns the expressions that {@code node} evaluates, without its keys and other plain column
   * references.
   */
  public static List<Expression> getExpressions(PlanNode node) {
    List<Expression> expressions = new ArrayList<>();
    mapExpressions(
        node,
        expression -> {
          expressions.add(expression);
          return expression;
        });
    return expressions;
  }

  /**
   * Returns the columns that {@code node} itself reads, from its inputs or from an enclosing query.
   */
  public static Set<Column> getReadColumns(PlanNode node) {
    Set<Column> columns = new LinkedHashSet<>();
    getExpressions(node).forEach(expression -> Expressions.collectColumns(expression, columns));
    mapReferences(
        node,
        column -> {
          columns.add(column);
          return column;
        },
        UnaryOperator.identity());
    if (node instanceof Scan scan) {
      scan.columns().forEach(columns::remove);
    }
    return columns;
  }

  /** Applies {@code mapper} to every column that {@code node} reads or defines. */
  public static PlanNode mapColumns(PlanNode node, UnaryOperator<Column> mapper) {
    return mapReferences(
        mapExpressions(
            node,
            expression ->
                Expressions.rewrite(
                    expression,
                    part -> part instanceof Column column ? mapper.apply(column) : part)),
        mapper,
        mapper);
  }

  /** Applies {@code mapper} to the expressions of all nodes. A shared input stays shared. */
  public static PlanNode mapAllExpressions(PlanNode root, UnaryOperator<Expression> mapper) {
    return mapAllExpressions(root, mapper, new IdentityHashMap<>());
  }

  private static PlanNode mapAllExpressions(
      PlanNode node,
      UnaryOperator<Expression> mapper,
      IdentityHashMap<PlanNode, PlanNode> results) {
    PlanNode result = results.get(node);
    if (result == null) {
      List<PlanNode> inputs = new ArrayList<>(2);
      for (PlanNode input : node.getInputs()) {
        inputs.add(mapAllExpressions(input, mapper, results));
      }
      result = mapExpressions(inputs.isEmpty() ? node : node.withInputs(inputs), mapper);
      results.put(node, result);
    }
    return result;
  }

  /** Applies {@code mapper} to the expressions of {@link #getExpressions}. */
  public static PlanNode mapExpressions(PlanNode node, UnaryOperator<Expression> mapper) {
    return switch (node) {
      case Scan scan ->
          new Scan(
              scan.table(),
              scan.columns(),
              scan.ordinals(),
              scan.outputCount(),
              mapper.apply(scan.filter()),
              scan.runtimeFilters(),
              scan.split());
      case Values values ->
          new Values(values.columns(), mapAll(values.rows(), row -> mapAll(row, mapper)));
      case Filter filter -> new Filter(filter.input(), mapper.apply(filter.predicate()));
      case Project project ->
          new Project(
              project.input(),
              mapAll(
                  project.assignments(),
                  item -> new Assignment(item.column(), mapper.apply(item.expression()))));
      case Join join ->
          new Join(
              join.kind(),
              join.left(),
              join.right(),
              mapper.apply(join.condition()),
              mapTest(join.mark(), mapper));
      case Apply apply ->
          new Apply(
              apply.kind(),
              apply.left(),
              apply.right(),
              mapper.apply(apply.condition()),
              mapTest(apply.mark(), mapper),
              mapper.apply(apply.guard()));
      case HashJoin join ->
          new HashJoin(
              join.kind(),
              join.left(),
              join.right(),
              join.keys(),
              mapper.apply(join.residual()),
              mapTest(join.mark(), mapper),
              join.buildsLeft(),
              join.isBuildShared(),
              join.runtimeFilters(),
              join.columns());
      case Limit limit ->
          new Limit(
              limit.input(),
              limit.order(),
              mapper.apply(limit.count()),
              mapper.apply(limit.offset()),
              limit.withTies());
      case Expand expand ->
          new Expand(
              expand.input(),
              mapAll(
                  expand.calls(),
                  call ->
                      new SetFunctionCall(
                          call.output(), call.name(), mapAll(call.arguments(), mapper))),
              expand.ordinality());
      case RangeSelfJoin join ->
          new RangeSelfJoin(
              join.input(),
              join.role(),
              join.keys(),
              join.order(),
              mapValue(join.lower(), mapper),
              mapValue(join.upper(), mapper),
              join.aggregates(),
              join.columns());
      case Choice _,
          Aggregate _,
          Window _,
          Sort _,
          TopNPerKey _,
          UnionAll _,
          RecursiveUnion _,
          WorkTableScan _,
          With _,
          SpoolScan _,
          RangeGroupJoin _,
          AsOfJoin _,
          RangeCollapse _,
          RangeSlices _,
          RangeDeviations _,
          Exchange _ ->
          node;
    };
  }

  private static RangeSelfJoin.@Nullable Bound mapValue(
      RangeSelfJoin.@Nullable Bound bound, UnaryOperator<Expression> mapper) {
    return bound == null
        ? null
        : new RangeSelfJoin.Bound(mapper.apply(bound.value()), bound.isInclusive());
  }

  private static @Nullable Mark mapTest(@Nullable Mark mark, UnaryOperator<Expression> mapper) {
    return mark == null ? null : new Mark(mark.output(), mapper.apply(mark.test()));
  }
}
