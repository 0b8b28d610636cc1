package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Nullability;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SpoolScan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Rewrites "no candidate is later than this row" as an equality with the latest candidate, which
 * {@link SubqueryPlacement} makes a join key:
 *
 * <pre>
 * NOT EXISTS (SELECT FROM T q WHERE P(q) AND q.t &gt; r.t)  =  r.t = (SELECT max(q.t) FROM T q WHERE P(q))
 * </pre>
 *
 * {@code r.t >= ALL (...)} without NULLs is the same anti join. Requires that r is itself a
 * candidate: a row of T for which P(r) holds and r.t is not NULL. Otherwise r.t may exceed the
 * maximum.
 */
final class ExtremeRows {
  private final RewriteContext context;

  ExtremeRows(RewriteContext context) {
    this.context = context;
  }

  /** Returns the equivalent of {@code node} with a maximum or minimum, if it has one. */
  Optional<PlanNode> findEquivalent(PlanNode node) {
    if (!(node instanceof Apply apply)
        || apply.kind() != JoinKind.ANTI
        || !Predicates.isPure(apply.condition())
        || !(apply.right() instanceof Filter(PlanNode scan, Expression predicate))
        || !(scan instanceof Scan || scan instanceof SpoolScan)
        || !Predicates.isPure(predicate)) {
      return Optional.empty();
    }
    Correlation correlation =
        Correlation.classify(
            Expressions.getConjuncts(new And(List.of(predicate, apply.condition()))),
            context.properties.getOutputColumns(scan));
    List<Expression> facts = new ArrayList<>();
    List<PlanNode> outerScans = new ArrayList<>();
    collectFacts(apply.left(), facts, outerScans);
    Set<Column> nonNullColumns = context.properties.getNonNullColumns(apply.left());
    // "No row lies between two rows" has two readings. The lookup starts from the more restricted
    // row.
    List<Comparison> bounds = new ArrayList<>(correlation.inequalities());
    bounds.sort(
        Comparator.comparingLong(bound -> countRestrictions(bound.right(), outerScans, facts)));
    for (Comparison bound : bounds) {
      List<Expression> others =
          correlation.getConjuncts().stream().filter(conjunct -> !conjunct.equals(bound)).toList();
      boolean isCandidate =
          outerScans.stream()
              .map(outer -> mapColumns(scan, outer))
              .anyMatch(
                  columns ->
                      bound.left() instanceof Column position
                          && bound.right() instanceof Column own
                          && own.equals(columns.get(position))
                          && nonNullColumns.contains(own)
                          && others.stream()
                              .allMatch(
                                  conjunct ->
                                      isKnown(
                                          Expressions.substitute(conjunct, columns),
                                          facts,
                                          nonNullColumns)));
      if (isCandidate
          && (bound.operator() == ComparisonOperator.GREATER
              || bound.operator() == ComparisonOperator.LESS)) {
        AggregateCall extreme =
            context.createAggregate(
                bound.operator().isLowerBound() ? "max" : "min", (Column) bound.left());
        return Optional.of(
            new Filter(
                new Apply(
                    JoinKind.INNER,
                    apply.left(),
                    Plans.createAggregate(
                        Plans.createFilter(scan, others), List.of(), List.of(extreme)),
                    Constant.TRUE,
                    null,
                    Constant.TRUE),
                new Comparison(ComparisonOperator.EQUAL, bound.right(), extreme.output())));
      }
    }
    return Optional.empty();
  }

  /**
   * Collects the conjuncts that hold for each row of {@code node}, and the scans of which each row
   * has a row.
   */
  private static void collectFacts(PlanNode node, List<Expression> facts, List<PlanNode> scans) {
    switch (node) {
      case Scan _, SpoolScan _ -> scans.add(node);
      case Filter filter -> {
        facts.addAll(Expressions.getConjuncts(filter.predicate()));
        collectFacts(filter.input(), facts, scans);
      }
      case Join join when join.kind() == JoinKind.INNER -> {
        facts.addAll(Expressions.getConjuncts(join.condition()));
        join.getInputs().forEach(input -> collectFacts(input, facts, scans));
      }
      case Join join when join.kind() == JoinKind.FULL -> {}
      case Join _, Apply _, Project _ -> collectFacts(node.getInputs().getFirst(), facts, scans);
      default -> {}
    }
  }

  /**
   * Counts the {@code facts} that read only the one of {@code scans} that supplies {@code value}.
   */
  private long countRestrictions(Expression value, List<PlanNode> scans, List<Expression> facts) {
    return scans.stream()
        .filter(scan -> context.readsOutput(value, scan))
        .flatMap(scan -> facts.stream().filter(fact -> context.isComputable(fact, scan)))
        .count();
  }

  /**
   * Maps the columns of {@code source} to the same columns of the same table or spool in {@code
   * target}.
   */
  private static Map<Column, Column> mapColumns(PlanNode source, PlanNode target) {
    if (source instanceof Scan first
        && target instanceof Scan second
        && first.table().equals(second.table())) {
      return mapColumns(first.columns(), first.ordinals(), second.columns(), second.ordinals());
    }
    return source instanceof SpoolScan first
            && target instanceof SpoolScan second
            && first.spoolId() == second.spoolId()
        ? mapColumns(
            first.columns(), first.producerColumns(), second.columns(), second.producerColumns())
        : Map.of();
  }

  private static <T> Map<Column, Column> mapColumns(
      List<Column> sources, List<T> sourceOrigins, List<Column> targets, List<T> targetOrigins) {
    Map<Column, Column> columns = new HashMap<>();
    for (int index = 0; index < sources.size(); index++) {
      int targetIndex = targetOrigins.indexOf(sourceOrigins.get(index));
      if (targetIndex >= 0) {
        columns.put(sources.get(index), targets.get(targetIndex));
      }
    }
    return columns;
  }

  private static boolean isKnown(
      Expression conjunct, List<Expression> facts, Set<Column> nonNullColumns) {
    return Implication.isImplied(conjunct, facts)
        || (conjunct instanceof Comparison comparison
            && (facts.contains(Predicates.commute(comparison))
                || (Predicates.isEquality(comparison.operator())
                    && comparison.left().equals(comparison.right())
                    && Nullability.isNonNull(comparison, nonNullColumns))));
  }
}
