package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.ExpressionFactory;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.SqlType;
import dev.convoy.types.aggregate.AggregateRegistry;
import dev.convoy.types.time.EvaluationContext;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The services that the rewrite passes of one query share. */
final class RewriteContext {
  final IdAllocator ids;
  final ExpressionFactory factory;
  final ExpressionSimplifier simplifier;
  final PlanProperties properties = new PlanProperties();
  final RangeAnalysis ranges;

  /** The spools that {@link RepeatedAggregates} has introduced. */
  final Set<Integer> repeatedSpoolIds = new HashSet<>();

  RewriteContext(IdAllocator ids, EvaluationContext evaluation) {
    this.ids = ids;
    this.factory = new ExpressionFactory(evaluation);
    this.simplifier = new ExpressionSimplifier(evaluation);
    this.ranges = new RangeAnalysis(properties, evaluation);
  }

  Column copyColumn(Column column) {
    return ids.createColumn(column.name(), column.type());
  }

  Projection createProjection(PlanNode input) {
    return new Projection(input, ids);
  }

  Expression createCall(String name, Expression... arguments) {
    return factory.createCall(name, List.of(arguments));
  }

  /** Creates a call that the caller knows not to fail on the values that reach it. */
  Expression createTotalCall(String name, Expression... arguments) {
    return factory.createTotalCall(name, List.of(arguments));
  }

  AggregateCall createAggregate(String name, Column... arguments) {
    SqlType type =
        AggregateRegistry.resolve(
                name, Arrays.stream(arguments).map(Column::type).toList(), List.of())
            .resultType();
    return new AggregateCall(ids.createColumn(name, type), name, List.of(arguments));
  }

  /** Returns the columns that {@code node} reads, including those that its subquery reads. */
  Set<Column> getReadColumns(PlanNode node) {
    Set<Column> columns = NodeExpressions.getReadColumns(node);
    if (node instanceof Apply apply) {
      columns.addAll(properties.getFreeColumns(apply.right()));
    }
    return columns;
  }

  /** Returns whether {@code expression} reads only output columns of {@code node}. */
  boolean isComputable(Expression expression, PlanNode node) {
    return properties.getOutputColumns(node).containsAll(Expressions.getColumns(expression));
  }

  /** Returns whether {@code expression} reads an output column of {@code node}. */
  boolean readsOutput(Expression expression, PlanNode node) {
    return Predicates.readsAny(expression, properties.getOutputColumns(node));
  }

  /** Returns whether {@code column} is an output of {@code node} and not of its first input. */
  boolean isAppendedBy(Column column, PlanNode node) {
    return isComputable(column, node) && !isComputable(column, node.getInputs().getFirst());
  }
}
