package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.WorkTableScan;
import dev.convoy.plan.property.PlanProperties;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Rewrites two idioms over a join as the subqueries that they stand for, which need not enumerate
 * the pairs of the join.
 */
final class JoinsToSubqueries {
  private final RewriteContext context;
  private final PlanProperties properties;

  JoinsToSubqueries(RewriteContext context) {
    this.context = context;
    this.properties = context.properties;
  }

  PlanNode rewrite(PlanNode node) {
    return switch (node) {
      case Filter(Join join, Expression predicate) when join.kind() == JoinKind.LEFT ->
          convertNullTest(join, predicate).orElse(node);
      case TopNPerKey top -> convertTopRows(top).orElse(node);
      default -> node;
    };
  }

  private boolean canBecomeSubquery(PlanNode inner, Join join) {
    return Predicates.isPure(join.condition())
        && !properties.canFail(inner)
        && (RangeJoins.isRepeatable(inner) || canStore(inner));
  }

  private boolean canStore(PlanNode inner) {
    return !properties.isCorrelated(inner)
        && !properties.isVolatile(inner)
        && !Plans.containsMatch(
            inner, node -> node instanceof WorkTableScan || node instanceof Apply);
  }

  /**
   * Passes the rows of {@code inner} to {@code converter}. All outer rows of a join see one
   * evaluation of them, so they are stored unless they are repeatable.
   */
  private Optional<PlanNode> convertWithRepeatableRows(
      PlanNode inner, Function<PlanNode, Optional<PlanNode>> converter) {
    if (RangeJoins.isRepeatable(inner)) {
      return converter.apply(inner);
    }
    StoredPlan stored = StoredPlan.create(inner, context);
    return converter.apply(stored.reader()).map(stored::defineFor);
  }

  /** {@code LEFT JOIN r ... WHERE r.c IS NULL} is NOT EXISTS if c is not NULL in any match. */
  private Optional<PlanNode> convertNullTest(Join join, Expression predicate) {
    PlanNode matches = Plans.createFilter(join.right(), List.of(join.condition()));
    if (!canBecomeSubquery(join.right(), join)
        || Expressions.getConjuncts(predicate).stream()
            .noneMatch(
                conjunct ->
                    conjunct instanceof IsNull(Column column)
                        && context.isComputable(column, matches)
                        && properties.getNonNullColumns(matches).contains(column))) {
      return Optional.empty();
    }
    List<Assignment> nulls =
        matches.getOutputColumns().stream()
            .map(column -> new Assignment(column, Predicates.createNull(column.type())))
            .toList();
    return convertWithRepeatableRows(
            join.right(),
            rows ->
                Optional.of(
                    new Apply(
                        JoinKind.ANTI,
                        join.left(),
                        Plans.createFilter(rows, List.of(join.condition())),
                        Constant.TRUE,
                        null,
                        Constant.TRUE)))
        .map(unmatched -> new Filter(Plans.appendColumns(unmatched, nulls), predicate));
  }

  /**
   * The first n rows per key of one input of a join, as DISTINCT ON or a row number selects them,
   * are among the first n matches of that input's rows. The matches are limited first if an as-of
   * join can do that.
   */
  private Optional<PlanNode> convertTopRows(TopNPerKey top) {
    if (!(Plans.skipProject(top.input()) instanceof Join join)
        || (join.kind() != JoinKind.INNER && join.kind() != JoinKind.LEFT)
        || properties.isVolatile(top)
        || join.getInputs().stream()
            .anyMatch(input -> properties.hasAtMostOneMatch(input, join.condition()))) {
      return Optional.empty();
    }
    return limitMatches(top, join, join.left(), join.right())
        .or(
            () ->
                join.kind() == JoinKind.INNER
                    ? limitMatches(top, join, join.right(), join.left())
                    : Optional.empty())
        .map(
            rows ->
                Plans.replaceFirstInput(
                    top,
                    top.input() instanceof Project project
                        ? Plans.replaceFirstInput(project, rows)
                        : rows));
  }

  private Optional<PlanNode> limitMatches(
      TopNPerKey top, Join join, PlanNode outer, PlanNode inner) {
    Map<Column, Expression> definitions =
        top.input() instanceof Project project ? Plans.getDefinitions(project) : Map.of();
    if (!canBecomeSubquery(inner, join)
        || top.keys().stream()
            .anyMatch(key -> context.readsOutput(definitions.getOrDefault(key, key), inner))) {
      return Optional.empty();
    }
    return convertWithRepeatableRows(
        inner, rows -> createLimitedSubquery(top, definitions, join, outer, rows));
  }

  private Optional<PlanNode> createLimitedSubquery(
      TopNPerKey top,
      Map<Column, Expression> definitions,
      Join join,
      PlanNode outer,
      PlanNode inner) {
    Projection matches =
        context.createProjection(Plans.createFilter(inner, List.of(join.condition())));
    List<SortKey> order = new ArrayList<>();
    for (SortKey key : top.order()) {
      Expression value = definitions.getOrDefault(key.column(), key.column());
      if (context.readsOutput(value, inner)) {
        order.add(
            new SortKey(
                matches.addColumn("sort_key", value), key.isDescending(), key.isNullsFirst()));
      }
    }
    Limit leading =
        new Limit(
            matches.build(),
            List.copyOf(order),
            Predicates.createBigint(top.count()),
            Predicates.ZERO,
            false);
    return new RangeJoins(context).findForLimit(leading, Constant.TRUE).isPresent()
            || new NearestRows(context).isOrderedByDistance(leading)
        ? Optional.of(new Apply(join.kind(), outer, leading, Constant.TRUE, null, Constant.TRUE))
        : Optional.empty();
  }
}
