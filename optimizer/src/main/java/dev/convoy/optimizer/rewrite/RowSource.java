package dev.convoy.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Nullability;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.types.ImmutableLists;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A chain of filters and projections as one step: {@code definitions} over the rows of {@code
 * source} that satisfy {@code conjuncts}. The conjuncts are pure, and no definition is volatile.
 */
record RowSource(PlanNode source, List<Expression> conjuncts, Map<Column, Expression> definitions) {
  /**
   * Returns the sources whose union is {@code node}.
   *
   * @param findProducer returns the producer of a spool if it may be evaluated again, otherwise
   *     null
   */
  static List<RowSource> listSources(PlanNode node, IntFunction<@Nullable PlanNode> findProducer) {
    List<RowSource> sources =
        switch (node) {
          case Filter filter ->
              listSources(filter.input(), findProducer).stream()
                  .map(
                      input ->
                          input.restrict(
                              Expressions.getConjuncts(
                                  Expressions.substitute(filter.predicate(), input.definitions))))
                  .toList();
          case Project project ->
              listSources(project.input(), findProducer).stream()
                  .map(
                      input ->
                          input.project(
                              project.getOutputColumns(),
                              project.assignments().stream().map(Assignment::expression).toList()))
                  .toList();
          case UnionAll union ->
              IntStream.range(0, union.inputs().size())
                  .boxed()
                  .flatMap(
                      index ->
                          listSources(union.inputs().get(index), findProducer).stream()
                              .map(
                                  input ->
                                      input.project(
                                          union.columns(), union.inputColumns().get(index))))
                  .toList();
          case SpoolScan scan ->
              Stream.ofNullable(findProducer.apply(scan.spoolId()))
                  .flatMap(producer -> listSources(producer, findProducer).stream())
                  .map(input -> input.project(scan.columns(), scan.producerColumns()))
                  .toList();
          default -> List.of();
        };

    boolean isValid = !sources.isEmpty() && sources.stream().allMatch(RowSource::isValid);
    return isValid
        ? sources
        : List.of(
            new RowSource(node, List.of(), Map.of())
                .project(node.getOutputColumns(), node.getOutputColumns()));
  }

  /** Returns {@code node} as one chain over a stored table, or null if it is anything else. */
  static @Nullable RowSource findScan(PlanNode node, IntFunction<@Nullable PlanNode> findProducer) {
    List<RowSource> sources = listSources(node, findProducer);
    return sources.size() == 1
            && sources.getFirst().source instanceof Scan scan
            && scan.table().distribution() != TableDistribution.VIRTUAL
        ? sources.getFirst()
        : null;
  }

  private boolean isValid() {
    return conjuncts.stream()
            .allMatch(conjunct -> Expressions.isSmall(conjunct) && Predicates.isPure(conjunct))
        && definitions.values().stream()
            .allMatch(value -> Expressions.isSmall(value) && !Expressions.isVolatile(value));
  }

  Expression getDefinition(Column column) {
    return requireNonNull(definitions.get(column), column::name);
  }

  boolean scansSameTable(RowSource other) {
    return source instanceof Scan scan
        && other.source instanceof Scan otherScan
        && scan.table().tableId() == otherScan.table().tableId();
  }

  /** Adds conjuncts over the columns of {@code source}. */
  RowSource restrict(List<Expression> added) {
    return new RowSource(source, ImmutableLists.concatenate(conjuncts, added), definitions);
  }

  private RowSource project(List<Column> columns, List<? extends Expression> values) {
    Map<Column, Expression> projected = new LinkedHashMap<>();
    for (int index = 0; index < columns.size(); index++) {
      projected.put(columns.get(index), Expressions.substitute(values.get(index), definitions));
    }
    return new RowSource(source, conjuncts, projected);
  }

  /** Returns a scan, with new column ids, of the columns that two chains over one table read. */
  static Scan createCommonScan(RowSource first, RowSource second, IdAllocator ids) {
    Map<Integer, Column> columns = new LinkedHashMap<>();
    for (Scan scan : List.of((Scan) first.source, (Scan) second.source)) {
      for (int index = 0; index < scan.columns().size(); index++) {
        Column column = scan.columns().get(index);
        columns.computeIfAbsent(
            scan.ordinals().get(index), _ -> ids.createColumn(column.name(), column.type()));
      }
    }
    return new Scan(
        ((Scan) first.source).table(),
        List.copyOf(columns.values()),
        List.copyOf(columns.keySet()));
  }

  /**
   * Returns this chain over {@code target}, which reads at least the same columns of the same
   * table.
   */
  RowSource moveTo(Scan target) {
    Scan scan = (Scan) source;
    Map<Column, Column> renames = new HashMap<>();
    for (int index = 0; index < scan.columns().size(); index++) {
      renames.put(
          scan.columns().get(index),
          target.columns().get(target.ordinals().indexOf(scan.ordinals().get(index))));
    }
    Map<Column, Expression> moved = new LinkedHashMap<>();
    definitions.forEach(
        (column, value) -> moved.put(column, Expressions.substitute(value, renames)));
    return new RowSource(
        target,
        conjuncts.stream().map(conjunct -> Expressions.substitute(conjunct, renames)).toList(),
        moved);
  }

  /**
   * Returns whether no row is in both this chain and {@code other}, which has the same source.
   * False if unknown.
   */
  boolean isDisjointFrom(RowSource other) {
    return RangeAnalysis.mergeRanges(
            ImmutableLists.concatenate(conjuncts, other.conjuncts), Map.of())
        .contains(Constant.FALSE);
  }

  /**
   * Returns whether a row of this chain is also one of {@code other}, which has the same source. It
   * is never NULL.
   */
  Expression createMembershipTest(RowSource other) {
    Map<Column, ValueRange> known = new HashMap<>();
    RangeAnalysis.addRanges(conjuncts, known);
    Expression test =
        Expressions.createConjunction(
            RangeAnalysis.mergeRanges(
                other.conjuncts.stream()
                    .filter(
                        conjunct ->
                            !conjuncts.contains(conjunct)
                                && !ExpressionFailures.isTrueUnlessRaising(conjunct))
                    .toList(),
                known));
    boolean isNonNull = Nullability.isNonNull(test, known.keySet());
    return isNonNull ? test : new Coalesce(List.of(test, Constant.FALSE));
  }

  /**
   * Returns the rows that are not in {@code other}, which has the same source; null if there are
   * certainly none.
   */
  @Nullable RowSource subtract(RowSource other) {
    Expression test = createMembershipTest(other);
    return test.equals(Constant.TRUE) ? null : restrict(List.of(new Not(test)));
  }

  PlanNode createRows() {
    return Plans.createFilter(source, conjuncts);
  }

  /** Returns the chain as a plan with the columns of {@code definitions}. */
  PlanNode createPlan() {
    return new Project(
        createRows(),
        definitions.entrySet().stream()
            .map(entry -> new Assignment(entry.getKey(), entry.getValue()))
            .toList());
  }
}
