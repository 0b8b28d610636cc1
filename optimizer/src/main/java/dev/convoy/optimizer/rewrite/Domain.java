package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Nullability;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.property.PlanProperties;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The distinct values of some expressions over the outer rows of a subquery. Every use gets its own
 * instance, with new columns, that reads the spool of the outer rows.
 */
final class Domain {
  /** A plan, and the column that holds each of the domain's expressions in it. */
  record Bound(PlanNode plan, List<Column> bindings) {}

  private final RewriteContext context;
  private final SpoolScan outerRows;
  private final Expression guard;
  private final List<Expression> expressions;

  private Domain(
      RewriteContext context, SpoolScan outerRows, Expression guard, List<Expression> expressions) {
    this.context = context;
    this.outerRows = outerRows;
    this.guard = guard;
    this.expressions = expressions;
  }

  /**
   * Returns the domain of {@code expressions} under SQL equality, over the outer rows that satisfy
   * {@code guard}.
   */
  static Domain createForKeys(
      SpoolScan outerRows, Expression guard, List<Expression> expressions, RewriteContext context) {
    return new Domain(context, outerRows, guard, expressions);
  }

  /**
   * Returns the domain of {@code columns} in which distinguishable values, such as 1.0 and 1.00,
   * stay apart.
   */
  static Domain createForBindings(
      SpoolScan outerRows, Expression guard, Collection<Column> columns, RewriteContext context) {
    List<Expression> expressions = new ArrayList<>(columns);
    columns.stream()
        .filter(column -> !column.type().isEqualityIdentity())
        .forEach(column -> expressions.add(context.createCall("representation", column)));
    return new Domain(context, outerRows, guard, List.copyOf(expressions));
  }

  List<Expression> getExpressions() {
    return expressions;
  }

  /**
   * Returns a new instance. Without expressions it has one row if there is an outer row, else none.
   */
  Bound createInstance() {
    PlanCopier.Copy copy = PlanCopier.copy(outerRows, context.ids);
    Projection projection =
        context.createProjection(
            Plans.createFilter(
                copy.plan(), List.of(Expressions.substitute(guard, copy.columns()))));
    List<Column> bindings =
        expressions.stream()
            .map(
                expression ->
                    projection.addColumn("key", Expressions.substitute(expression, copy.columns())))
            .toList();
    List<Column> keys =
        bindings.isEmpty() ? List.of(projection.addColumn("reached", Constant.TRUE)) : bindings;
    return new Bound(Plans.createAggregate(projection.build(), keys, List.of()), bindings);
  }

  /** Returns the conjuncts that hold if both lists denote the same element of the domain. */
  List<Expression> createMatch(List<? extends Expression> first, List<Column> second) {
    Set<Column> nonNullColumns = context.properties.getNonNullColumns(outerRows);
    return IntStream.range(0, expressions.size())
        .<Expression>mapToObj(
            index ->
                new Comparison(
                    Nullability.isNonNull(expressions.get(index), nonNullColumns)
                        ? ComparisonOperator.EQUAL
                        : ComparisonOperator.NOT_DISTINCT,
                    first.get(index),
                    second.get(index)))
        .toList();
  }

  /**
   * Restricts the inner plan of {@code range} to the keys of the outer rows, and suppresses its
   * unreached errors.
   */
  RangeCorrelation reduceInner(RangeCorrelation range) {
    PlanNode inner = suppressUnreachedErrors(range.inner());
    return range.withInner(
        range.equalities().isEmpty()
            ? inner
            : new KeyReduction(
                    context,
                    outerRows,
                    Expressions.createConjunction(List.of(guard, range.guard())))
                .reduce(inner, range.equalities()));
  }

  /** Maps each outer column of the domain to its member of {@code bindings}. */
  Map<Column, Column> getReplacements(List<Column> bindings) {
    Map<Column, Column> replacements = new HashMap<>();
    for (int index = 0; index < expressions.size(); index++) {
      if (expressions.get(index) instanceof Column column) {
        replacements.put(column, bindings.get(index));
      }
    }
    return replacements;
  }

  /**
   * Returns the uncorrelated {@code node}, changed so that it raises no error if no outer row
   * reaches the subquery. Its result is then arbitrary.
   */
  PlanNode suppressUnreachedErrors(PlanNode node) {
    if (!context.properties.canFail(node)) {
      return node;
    }
    if (node instanceof Values values) {
      return suppressUnreachedErrors(DomainPushdown.toProjections(values, context));
    }
    if (node instanceof Limit limit && PlanProperties.canNodeFail(limit)) {
      return suppressUnreachedErrors(Limits.lowerVariableLimit(limit, context));
    }
    // The right input of a nested Apply is treated when that Apply is unnested.
    PlanNode rewritten =
        node instanceof Apply apply
            ? Plans.replaceFirstInput(node, suppressUnreachedErrors(apply.left()))
            : Plans.mapInputs(node, this::suppressUnreachedErrors);
    if (!PlanProperties.canNodeFail(node)
        && !(node instanceof Apply apply && context.properties.canFail(apply.right()))) {
      return rewritten;
    }
    PlanNode reached = new Domain(context, outerRows, guard, List.of()).createInstance().plan();
    return Plans.replaceFirstInput(
        rewritten,
        Plans.createJoin(JoinKind.SEMI, rewritten.getInputs().getFirst(), reached, List.of()));
  }
}
