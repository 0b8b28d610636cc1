package dev.convoy.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Nullability;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.CoercionContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Splits a scalar aggregate whose correlation no hash or range join supports into several whose
 * correlations they do. With f a count or an exact sum, and P the other conjuncts:
 *
 * <pre>
 * f(P and a &lt;&gt; x)             = f(P and a, x not NULL) - f(P and a = x)
 * f(P and (A or B))           = f(P and A) + f(P and B) - f(P and A and B)
 * f(P and s &lt;= x and e &gt; x)   = f(P and s &lt; e and s &lt;= x) - f(P and s &lt; e and e &lt;= x)
 * </pre>
 *
 * <p>A minimum or maximum is split into the operands of OR, with {@code <>} read as "less or
 * greater". A FILTER clause that reads outer columns becomes part of the correlation.
 */
final class CorrelationSplitting {
  private static final int MAX_TERM_COUNT = 8;

  private record Term(boolean isNegative, List<Expression> conjuncts) {
    Term replace(List<? extends Expression> removed, boolean negates, Expression... added) {
      List<Expression> remaining = new ArrayList<>(conjuncts);
      remaining.removeAll(removed);
      Arrays.stream(added).map(Expressions::getConjuncts).forEach(remaining::addAll);
      return new Term(isNegative != negates, remaining);
    }
  }

  private final RewriteContext context;

  CorrelationSplitting(RewriteContext context) {
    this.context = context;
  }

  /** {@code apply} returns {@code aggregate}, which has no keys, for each outer row. */
  PlanNode split(Apply apply, Aggregate aggregate) {
    if (!context.properties.isCorrelated(aggregate)
        || hasFailingProjection(aggregate)
        || !RangeJoins.isRepeatable(aggregate.input())) {
      return apply;
    }
    return splitByFilter(apply, aggregate)
        .or(
            () ->
                CorrelationLifter.liftCorrelation(aggregate.input(), context)
                    .flatMap(lifted -> splitByTerms(apply, aggregate, lifted)))
        .orElse(apply);
  }

  /** Returns whether {@code lifted} splits into supported terms for sums, but not for extremes. */
  boolean supportsOnlySums(CorrelationLifter.Lifted lifted) {
    Term whole = new Term(false, lifted.conjuncts());
    Set<Column> innerColumns = context.properties.getOutputColumns(lifted.plan());
    return expand(whole, innerColumns, true, new ArrayList<>())
        && !expand(whole, innerColumns, false, new ArrayList<>());
  }

  /** Returns whether a projection can fail, which the additional rows of a term must not reach. */
  private static boolean hasFailingProjection(Aggregate aggregate) {
    return Plans.containsMatch(
        aggregate, node -> node instanceof Project && PlanProperties.canNodeFail(node));
  }

  private Optional<PlanNode> splitByFilter(Apply apply, Aggregate aggregate) {
    if (!(aggregate.input() instanceof Project project)) {
      return Optional.empty();
    }
    Map<Column, Expression> correlated = Plans.getDefinitions(project);
    correlated.values().removeIf(definition -> context.isComputable(definition, project.input()));
    if (correlated.isEmpty()
        || !aggregate.aggregates().stream()
            .allMatch(
                call ->
                    call.order().isEmpty()
                        && Collections.disjoint(call.arguments(), correlated.keySet()))) {
      return Optional.empty();
    }
    Map<Expression, List<AggregateCall>> callsByFilter = new LinkedHashMap<>();
    for (AggregateCall call : aggregate.aggregates()) {
      Expression filter = call.filter() == null ? null : correlated.get(call.filter());
      callsByFilter
          .computeIfAbsent(
              Objects.requireNonNullElse(filter, Constant.TRUE), _ -> new ArrayList<>())
          .add(
              filter == null
                  ? call
                  : new AggregateCall(
                      call.output(),
                      call.name(),
                      call.arguments(),
                      call.isDistinct(),
                      null,
                      List.of()));
    }
    List<Assignment> assignments =
        project.assignments().stream()
            .filter(item -> !correlated.containsKey(item.column()))
            .toList();
    PlanNode result = apply.left();
    for (Map.Entry<Expression, List<AggregateCall>> group : callsByFilter.entrySet()) {
      Aggregate part =
          copyKeepingOutputs(
              Plans.createAggregate(
                  new Project(
                      Plans.createFilter(project.input(), List.of(group.getKey())), assignments),
                  List.of(),
                  group.getValue()));
      result =
          split(new Apply(JoinKind.LEFT, result, part, Constant.TRUE, null, apply.guard()), part);
    }
    return Optional.of(result);
  }

  private Aggregate copyKeepingOutputs(Aggregate aggregate) {
    PlanCopier.Copy input = PlanCopier.copy(aggregate.input(), context.ids);
    return (Aggregate)
        NodeExpressions.mapColumns(aggregate.withInputs(List.of(input.plan())), input::getColumn);
  }

  private Optional<PlanNode> splitByTerms(
      Apply apply, Aggregate aggregate, CorrelationLifter.Lifted lifted) {
    List<AggregateCall> sums =
        aggregate.aggregates().stream().filter(PartialAggregates::isInvertible).toList();
    List<AggregateCall> extremes =
        aggregate.aggregates().stream().filter(PartialAggregates::isIdempotent).toList();
    if (sums.size() + extremes.size() < aggregate.aggregates().size()) {
      return Optional.empty();
    }
    boolean isInvertible = !sums.isEmpty();
    if (isInvertible && !extremes.isEmpty()) {
      // Sums and extremes split into different terms.
      Aggregate rest =
          copyKeepingOutputs(Plans.createAggregate(aggregate.input(), List.of(), extremes));
      return splitByTerms(apply, Plans.createAggregate(aggregate.input(), List.of(), sums), lifted)
          .map(
              left ->
                  split(
                      new Apply(JoinKind.LEFT, left, rest, Constant.TRUE, null, apply.guard()),
                      rest));
    }
    List<Term> terms = new ArrayList<>();
    if (!expand(
            new Term(false, lifted.conjuncts()),
            context.properties.getOutputColumns(lifted.plan()),
            isInvertible,
            terms)
        || terms.size() == 1) {
      return Optional.empty();
    }
    // A sum is NULL if it has no operand, so each sum is accompanied by a count.
    List<AggregateCall> calls = new ArrayList<>(aggregate.aggregates());
    Map<Column, Column> operandCounts = new HashMap<>();
    for (AggregateCall call : aggregate.aggregates()) {
      if (isInvertible && !PartialAggregates.isCount(call)) {
        AggregateCall count =
            calls.stream()
                .filter(
                    other ->
                        PartialAggregates.isCount(other)
                            && other.arguments().equals(call.arguments())
                            && Objects.equals(other.filter(), call.filter()))
                .findFirst()
                .orElseGet(
                    () ->
                        new AggregateCall(
                            context.ids.createColumn("count", SqlType.BIGINT),
                            "count",
                            call.arguments(),
                            false,
                            call.filter(),
                            List.of()));
        operandCounts.put(call.output(), count.output());
        if (!calls.contains(count)) {
          calls.add(count);
        }
      }
    }
    PlanNode result = apply.left();
    Map<Column, Expression> totals = new HashMap<>();
    for (Term term : terms) {
      PlanCopier.Copy part =
          PlanCopier.copy(
              Plans.createAggregate(
                  Plans.createFilter(lifted.plan(), term.conjuncts()), List.of(), calls),
              context.ids);
      result = new Apply(JoinKind.LEFT, result, part.plan(), Constant.TRUE, null, apply.guard());
      calls.forEach(
          call ->
              totals.compute(
                  call.output(),
                  (_, total) ->
                      addTerm(call, total, part.getColumn(call.output()), term.isNegative())));
    }
    return Optional.of(
        Plans.appendColumns(
            result,
            aggregate.aggregates().stream()
                .map(
                    call -> {
                      Column count = operandCounts.get(call.output());
                      Expression hasOperand =
                          count == null
                              ? Constant.TRUE
                              : new Comparison(
                                  ComparisonOperator.GREATER,
                                  requireNonNull(totals.get(count)),
                                  Predicates.ZERO);
                      return new Assignment(
                          call.output(),
                          Predicates.createGuarded(
                              hasOperand, requireNonNull(totals.get(call.output()))));
                    })
                .toList()));
  }

  /** The first term is positive. */
  private Expression addTerm(
      AggregateCall call, @Nullable Expression total, Column result, boolean isNegative) {
    if (PartialAggregates.isIdempotent(call)) {
      return total == null ? result : PartialAggregates.combine(call, total, result, context);
    }
    Expression value =
        PartialAggregates.isCount(call)
            ? result
            : new Coalesce(
                List.of(
                    result,
                    context.factory.coerce(
                        Predicates.ZERO, result.type(), CoercionContext.IMPLICIT)));
    return total == null ? value : context.createTotalCall(isNegative ? "-" : "+", total, value);
  }

  /**
   * Adds the supported terms whose sum is {@code term}; returns false if there are none or too
   * many.
   */
  private boolean expand(
      Term term, Set<Column> innerColumns, boolean isInvertible, List<Term> terms) {
    Correlation correlation = Correlation.classify(term.conjuncts(), innerColumns);
    Term oriented = new Term(term.isNegative(), correlation.getConjuncts());
    List<Term> parts = splitOnce(oriented, correlation, isInvertible);
    if (parts.isEmpty()) {
      terms.add(oriented);
      return terms.size() <= MAX_TERM_COUNT
          && correlation.residual().stream()
              .allMatch(
                  conjunct ->
                      Predicates.isPure(conjunct)
                          && innerColumns.containsAll(Expressions.getColumns(conjunct)))
          && RangeCorrelation.countDimensions(correlation.inequalities())
              <= RangeCorrelation.MAX_DIMENSION_COUNT;
    }
    return parts.stream().allMatch(part -> expand(part, innerColumns, isInvertible, terms));
  }

  private static List<Term> splitOnce(Term term, Correlation correlation, boolean isInvertible) {
    for (Expression conjunct : correlation.residual()) {
      if (conjunct instanceof Or(List<Expression> operands) && Predicates.isPure(conjunct)) {
        Expression first = operands.getFirst();
        Expression rest =
            operands.size() == 2
                ? operands.getLast()
                : new Or(operands.subList(1, operands.size()));
        List<Term> parts =
            List.of(
                term.replace(List.of(conjunct), false, first),
                term.replace(List.of(conjunct), false, rest));
        return isInvertible && !excludesByNull(first, rest) && !excludesByNull(rest, first)
            ? ImmutableLists.concatenate(
                parts, List.of(term.replace(List.of(conjunct), true, first, rest)))
            : parts;
      }
    }
    for (Comparison bound : correlation.inequalities()) {
      if (bound.operator() == ComparisonOperator.NOT_EQUAL && Predicates.isPure(bound)) {
        List<Comparison> removed = List.of(bound);
        return isInvertible
            ? List.of(
                term.replace(
                    removed,
                    false,
                    Predicates.createIsNotNull(bound.left()),
                    Predicates.createIsNotNull(bound.right())),
                term.replace(removed, true, withOperator(bound, ComparisonOperator.EQUAL)))
            : List.of(
                term.replace(removed, false, withOperator(bound, ComparisonOperator.LESS)),
                term.replace(removed, false, withOperator(bound, ComparisonOperator.GREATER)));
      }
    }
    return isInvertible ? splitInterval(term, correlation.inequalities()) : List.of();
  }

  /**
   * Returns whether {@code test} is {@code x IS NULL} and {@code other} is not true for such a row.
   */
  private static boolean excludesByNull(Expression test, Expression other) {
    return test instanceof IsNull(Column column) && Nullability.rejectsNull(other, Set.of(column));
  }

  private static List<Term> splitInterval(Term term, List<Comparison> bounds) {
    for (Comparison start : bounds) {
      for (Comparison end : bounds) {
        if (start.operator().isUpperBound()
            && end.operator().isLowerBound()
            && start.right().equals(end.right())
            && !start.left().equals(end.left())) {
          boolean isClosed =
              Predicates.isInclusive(start.operator()) && Predicates.isInclusive(end.operator());
          Expression isNonEmpty =
              new Comparison(
                  isClosed ? ComparisonOperator.LESS_OR_EQUAL : ComparisonOperator.LESS,
                  start.left(),
                  end.left());
          return List.of(
              term.replace(List.of(end), false, isNonEmpty),
              term.replace(
                  List.of(start, end),
                  true,
                  isNonEmpty,
                  withOperator(end, Predicates.negate(end.operator()))));
        }
      }
    }
    return List.of();
  }

  private static Comparison withOperator(Comparison comparison, ComparisonOperator operator) {
    return new Comparison(operator, comparison.left(), comparison.right());
  }
}
