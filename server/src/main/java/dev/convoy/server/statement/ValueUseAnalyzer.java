package dev.convoy.server.statement;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.template.ParameterValues;
import dev.convoy.plan.template.ValueHider;
import dev.convoy.server.statement.ValueUse.Level;
import dev.convoy.types.Cancellation;
import dev.convoy.types.vector.VectorHasher;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the {@link ValueUse} of each parameter in a bound plan. */
final class ValueUseAnalyzer {
  private final Catalog catalog;
  private final Set<PlanNode> visited = Sets.newIdentityHashSet();
  private final Map<Column, Supplier<long[]>> frequentHashesByKey = new HashMap<>();
  private final List<ValueUse> uses;

  private ValueUseAnalyzer(int parameterCount, Catalog catalog) {
    this.catalog = catalog;
    uses = new ArrayList<>(Collections.nCopies(parameterCount, ValueUse.NONE));
  }

  static List<ValueUse> analyzePlan(PlanNode template, int parameterCount, Catalog catalog) {
    ValueUseAnalyzer analyzer = new ValueUseAnalyzer(parameterCount, catalog);
    analyzer.visitNode(template);
    return List.copyOf(analyzer.uses);
  }

  private void visitNode(PlanNode node) {
    if (!visited.add(node)) {
      return;
    }
    node.getInputs().forEach(this::visitNode);
    if (node instanceof Scan scan) {
      scan.listKeyColumns(catalog)
          .forEach(
              key ->
                  frequentHashesByKey.put(
                      key, Suppliers.memoize(() -> hashFrequentValues(scan, key))));
    } else if (node instanceof Project project) {
      for (Assignment assignment : project.assignments()) {
        if (assignment.expression() instanceof Column source
            && frequentHashesByKey.containsKey(source)) {
          frequentHashesByKey.put(assignment.column(), frequentHashesByKey.get(source));
        }
      }
    }
    NodeExpressions.getExpressions(node).stream()
        .filter(ParameterValues::hasParameter)
        .forEach(expression -> visitExpression(expression, Level.OTHER));
  }

  private long[] hashFrequentValues(Scan scan, Column key) {
    List<ColumnStatistics> columns = catalog.getStatistics(scan.table().tableId()).columns();
    int ordinal = scan.ordinals().get(scan.columns().indexOf(key));
    return ordinal >= columns.size()
        ? new long[0]
        : columns.get(ordinal).frequentValues().stream()
            .mapToLong(frequent -> VectorHasher.hashValue(key.type(), frequent.value()))
            .sorted()
            .toArray();
  }

  private void visitExpression(Expression expression, Level enclosingLevel) {
    Cancellation.checkCancellation();
    if (ValueHider.isComputedValue(expression)) {
      addUse(expression, new ValueUse(enclosingLevel, List.of()));
      return;
    }
    Supplier<long[]> frequentHashes = findFrequentHashes(expression);
    for (Expression operand : expression.getOperands()) {
      if (frequentHashes != null && ValueHider.isComputedValue(operand)) {
        addUse(
            operand,
            new ValueUse(Level.KEY, List.of(new ValueUse.Key(operand, frequentHashes.get()))));
      } else if (ValueHider.isArithmetic(expression) && ValueHider.isComputedValue(operand)) {
        addUse(operand, new ValueUse(Level.OPERAND, List.of()));
      } else {
        visitExpression(operand, expression instanceof Comparison ? Level.BOUND : enclosingLevel);
      }
    }
  }

  /** Returns null unless {@code expression} is an equality with a key. */
  private @Nullable Supplier<long[]> findFrequentHashes(Expression expression) {
    return expression instanceof Comparison(var operator, Expression left, Expression right)
            && operator == ComparisonOperator.EQUAL
            && (left instanceof Column ? left : right) instanceof Column key
        ? frequentHashesByKey.get(key)
        : null;
  }

  private void addUse(Expression value, ValueUse use) {
    ParameterValues.listIndexes(value)
        .forEach(index -> uses.set(index, uses.get(index).combine(use)));
  }
}
