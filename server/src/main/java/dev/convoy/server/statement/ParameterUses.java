package dev.convoy.server.statement;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Placeholders;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.Cancellation;
import dev.convoy.types.TypeKind;
import dev.convoy.types.vector.VectorHasher;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** How a query uses each of its parameters. It decides which values a fetch plan need not know. */
final class ParameterUses {
  /** In ascending order of the value's influence on the plan. */
  enum Use {
    NONE,
    /** An operand of numeric arithmetic. */
    OPERAND,
    /** Equated with a shard key or an index key. */
    KEY,
    /** Any other part of a comparison, such as the bound of a range. */
    BOUND,
    OTHER
  }

  private final Catalog catalog;
  private final Set<PlanNode> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Map<Column, Set<Long>> frequentHashesByKey = new HashMap<>();
  private final Map<Integer, Parameter> parameters = new HashMap<>();
  private boolean hasKey;

  /**
   * {@code frequentHashes} are those of the frequent values of the keys with which the parameter is
   * equated.
   */
  record Parameter(Use use, Set<Long> frequentHashes) {
    boolean canHide(Constant value, Use maxUse) {
      return use.compareTo(maxUse) <= 0
          && value.value() != null
          && value.type().kind() != TypeKind.UNKNOWN
          && (frequentHashes.isEmpty()
              || !frequentHashes.contains(VectorHasher.hashValue(value.type(), value.value())));
    }

    private Parameter combine(Parameter other) {
      return new Parameter(
          Comparators.max(use, other.use),
          Set.copyOf(Sets.union(frequentHashes, other.frequentHashes)));
    }
  }

  private ParameterUses(Catalog catalog) {
    this.catalog = catalog;
  }

  /**
   * Returns the uses of the placeholders in {@code boundPlan} by index, or an empty list if none is
   * a key.
   */
  static List<Parameter> analyzePlan(PlanNode boundPlan, int parameterCount, Catalog catalog) {
    ParameterUses uses = new ParameterUses(catalog);
    uses.visitNode(boundPlan);
    return !uses.hasKey
        ? List.of()
        : IntStream.range(0, parameterCount)
            .mapToObj(
                index -> uses.parameters.getOrDefault(index, new Parameter(Use.NONE, Set.of())))
            .toList();
  }

  private void visitNode(PlanNode node) {
    if (!visited.add(node)) {
      return;
    }
    node.getInputs().forEach(this::visitNode);
    if (node instanceof Scan scan) {
      scan.listKeyColumns(catalog)
          .forEach(key -> frequentHashesByKey.put(key, hashFrequentValues(scan, key)));
    } else if (node instanceof Project project) {
      for (Assignment assignment : project.assignments()) {
        if (assignment.expression() instanceof Column source
            && frequentHashesByKey.containsKey(source)) {
          frequentHashesByKey.put(assignment.column(), frequentHashesByKey.get(source));
        }
      }
    }
    NodeExpressions.getExpressions(node)
        .forEach(expression -> visitExpression(expression, Use.OTHER));
  }

  private Set<Long> hashFrequentValues(Scan scan, Column key) {
    List<ColumnStatistics> columns = catalog.getStatistics(scan.table().tableId()).columns();
    int ordinal = scan.ordinals().get(scan.columns().indexOf(key));
    return ordinal >= columns.size()
        ? Set.of()
        : columns.get(ordinal).frequentValues().stream()
            .map(frequent -> VectorHasher.hashValue(key.type(), frequent.value()))
            .collect(Collectors.toUnmodifiableSet());
  }

  private void visitExpression(Expression expression, Use enclosingUse) {
    Cancellation.checkCancellation();
    addUse(expression, enclosingUse, Set.of());
    Set<Long> frequentHashes = findFrequentHashes(expression);
    for (Expression operand : expression.getOperands()) {
      if (Placeholders.isPlaceholder(operand) && frequentHashes != null) {
        addUse(operand, Use.KEY, frequentHashes);
        hasKey = true;
      } else if (Placeholders.isPlaceholder(operand) && PlanTemplate.isArithmetic(expression)) {
        addUse(operand, Use.OPERAND, Set.of());
      } else {
        visitExpression(operand, expression instanceof Comparison ? Use.BOUND : enclosingUse);
      }
    }
  }

  /** Returns null unless {@code expression} is an equality with a key. */
  private @Nullable Set<Long> findFrequentHashes(Expression expression) {
    return expression instanceof Comparison(var operator, Expression left, Expression right)
            && operator == ComparisonOperator.EQUAL
            && (left instanceof Column ? left : right) instanceof Column key
        ? frequentHashesByKey.get(key)
        : null;
  }

  private void addUse(Expression expression, Use use, Set<Long> frequentHashes) {
    if (Placeholders.isPlaceholder(expression)) {
      parameters.merge(
          Placeholders.getIndex((Call) expression),
          new Parameter(use, frequentHashes),
          Parameter::combine);
    }
  }
}
