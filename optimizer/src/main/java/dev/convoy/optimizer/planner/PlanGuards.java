package dev.convoy.optimizer.planner;

import com.google.common.collect.Sets;
import dev.convoy.optimizer.cost.CardinalityEstimator;
import dev.convoy.optimizer.cost.EstimateCorrections;
import dev.convoy.optimizer.cost.FilterEstimator;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.optimizer.index.IndexAssumption;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.template.ParameterValues;
import dev.convoy.types.time.EvaluationContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Decides for which values of its parameters a plan may run. The same partial indexes must apply as
 * in its search, or the plan could be wrong. Each filter with sampled parameters must select about
 * as many rows, or the plan could be slow.
 */
public record PlanGuards(
    List<IndexAssumption> indexes, List<RowCountGuard> rowCounts, double maxRowCountRatio) {
  public static final PlanGuards NONE = new PlanGuards(List.of(), List.of(), 1);

  private static final double MAX_ROW_COUNT_RATIO = 2;
  // A fetch plan reads only the rows of its keys, and its row limits catch a wrong estimate.
  private static final double MAX_FETCH_ROW_COUNT_RATIO = 16;
  // The difference between smaller counts changes no choice.
  private static final double MIN_ROW_COUNT = 100;

  /** The search has estimated that {@code conjuncts} select {@code rowCount} rows of a table. */
  public record RowCountGuard(Scan scan, List<Expression> conjuncts, double rowCount) {
    private boolean holdsFor(
        double maxRatio, List<Constant> values, Catalog catalog, EvaluationContext context) {
      double actual = estimateRowCount(scan, conjuncts, values, catalog, context);
      return Math.max(actual, rowCount) <= maxRatio * Math.min(actual, rowCount);
    }
  }

  static PlanGuards create(
      PlanNode logicalPlan,
      boolean isFetchPlan,
      List<IndexAssumption> indexes,
      List<Constant> values,
      Catalog catalog,
      EvaluationContext context) {
    Map<List<Object>, RowCountGuard> guards = new LinkedHashMap<>();
    collectGuards(
        logicalPlan,
        (scan, conjuncts) ->
            new RowCountGuard(
                scan, conjuncts, estimateRowCount(scan, conjuncts, values, catalog, context)),
        Sets.newIdentityHashSet(),
        guards);
    return new PlanGuards(
        indexes,
        List.copyOf(guards.values()),
        isFetchPlan ? MAX_FETCH_ROW_COUNT_RATIO : MAX_ROW_COUNT_RATIO);
  }

  /** Returns the indexes of the parameters on which {@link #holdFor} depends. */
  public int[] listParameterIndexes() {
    return Stream.concat(
            indexes.stream().map(IndexAssumption::conjuncts),
            rowCounts.stream().map(RowCountGuard::conjuncts))
        .flatMap(List::stream)
        .flatMapToInt(ParameterValues::listIndexes)
        .distinct()
        .toArray();
  }

  /** {@code catalog} must have the statistics of the search. */
  public boolean holdFor(List<Constant> values, Catalog catalog, EvaluationContext context) {
    return indexes.stream().allMatch(index -> index.holdsFor(values, context))
        && rowCounts.stream()
            .allMatch(guard -> guard.holdsFor(maxRowCountRatio, values, catalog, context));
  }

  private static void collectGuards(
      PlanNode node,
      BiFunction<Scan, List<Expression>, RowCountGuard> factory,
      Set<PlanNode> visited,
      Map<List<Object>, RowCountGuard> guards) {
    if (!visited.add(node)) {
      return;
    }
    if (node instanceof Filter(Scan scan, Expression predicate)
        && ParameterValues.hasSample(predicate)) {
      List<Expression> conjuncts = listSampledConjuncts(scan, predicate);
      // The forms of a subquery repeat its filters with other column ids.
      Map<Column, Column> ordinals = new HashMap<>();
      for (int index = 0; index < scan.columns().size(); index++) {
        Column column = scan.columns().get(index);
        ordinals.put(column, new Column(scan.ordinals().get(index), "", column.type()));
      }
      guards.computeIfAbsent(
          List.of(scan.table().tableId(), Expressions.substitute(new And(conjuncts), ordinals)),
          _ -> factory.apply(scan, conjuncts));
    }
    node.getInputs().forEach(input -> collectGuards(input, factory, visited, guards));
  }

  /** Includes the other conjuncts on their columns, such as the constant end of a range. */
  private static List<Expression> listSampledConjuncts(Scan scan, Expression predicate) {
    List<Expression> conjuncts = Expressions.getConjuncts(predicate);
    Set<Column> columns = new HashSet<>();
    conjuncts.stream()
        .filter(ParameterValues::hasSample)
        .forEach(conjunct -> Expressions.collectColumns(conjunct, columns));
    columns.retainAll(scan.columns());
    return conjuncts.stream()
        .filter(conjunct -> columns.containsAll(Expressions.getColumns(conjunct)))
        .toList();
  }

  private static double estimateRowCount(
      Scan scan,
      List<Expression> conjuncts,
      List<Constant> values,
      Catalog catalog,
      EvaluationContext context) {
    List<Expression> bound =
        Expressions.getConjuncts(ParameterValues.bindValues(new And(conjuncts), values, context));
    RelationEstimate table =
        new CardinalityEstimator(catalog, new EstimateCorrections(), 1)
            .estimateNode(scan, List.of());
    return Math.max(MIN_ROW_COUNT, FilterEstimator.estimateFilter(table, bound).rowCount());
  }
}
