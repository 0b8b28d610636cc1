package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Nullability;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Sort;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * <pre>Apply[inner or semi](L, Filter[p](R)) = Apply[same kind](Filter[p](L), R)</pre>
 *
 * Requires that p is pure and reads only outer columns, so that R is empty for an outer row that
 * fails it. The filter may lie below operators that have no row for an empty input. An aggregate
 * without keys has one: the count of no rows is 0.
 */
final class OuterConditions {

  private final Set<Column> outerColumns;
  private final List<Expression> extracted = new ArrayList<>();

  private OuterConditions(Set<Column> outerColumns) {
    this.outerColumns = outerColumns;
  }

  /**
   * Moves the checks that outer times are finite to the outer rows, where they need not guard the
   * bounds of a range. A check rejects only a NULL, which the comparison that it came with rejects
   * too.
   */
  private static Apply moveChecks(Apply apply, RewriteContext context) {
    List<Expression> checks = new ArrayList<>();
    Predicate<Expression> isOuterCheck =
        conjunct ->
            ExpressionFailures.isSpeculativeCheck(conjunct)
                && Predicates.isPure(conjunct)
                && context.isComputable(conjunct, apply.left());
    PlanNode right =
        !apply.guard().equals(Constant.TRUE)
            ? apply.right()
            : Plans.rewriteBottomUp(
                apply.right(),
                node -> {
                  List<Expression> conjuncts =
                      node instanceof Filter filter
                          ? Expressions.getConjuncts(filter.predicate())
                          : List.of();
                  List<Expression> others =
                      conjuncts.stream().filter(isOuterCheck.negate()).toList();
                  List<Expression> moved = conjuncts.stream().filter(isOuterCheck).toList();
                  if (moved.isEmpty()
                      || !moved.stream()
                          .allMatch(
                              check ->
                                  check.getOperands().getFirst() instanceof Column time
                                      && Nullability.rejectsNull(new And(others), Set.of(time)))) {
                    return node;
                  }
                  moved.forEach(check -> checks.add(new Coalesce(List.of(check, Constant.TRUE))));
                  return Plans.createFilter(node.getInputs().getFirst(), others);
                });
    return checks.isEmpty()
        ? apply
        : (Apply) apply.withInputs(List.of(Plans.createFilter(apply.left(), checks), right));
  }

  static Apply filterOuterRows(Apply original, RewriteContext context) {
    Apply apply = moveChecks(original, context);
    if (apply.kind() != JoinKind.INNER && apply.kind() != JoinKind.SEMI) {
      return apply;
    }
    OuterConditions conditions =
        new OuterConditions(context.properties.getFreeColumns(apply.right()));
    PlanNode right = conditions.extractConjuncts(apply.right());
    return conditions.extracted.isEmpty()
        ? apply
        : (Apply)
            apply.withInputs(
                List.of(Plans.createFilter(apply.left(), conditions.extracted), right));
  }

  private PlanNode extractConjuncts(PlanNode node) {
    return switch (node) {
      case Filter filter -> {
        List<Expression> kept = new ArrayList<>();
        for (Expression conjunct : Expressions.getConjuncts(filter.predicate())) {
          boolean isOuter =
              Predicates.isPure(conjunct)
                  && outerColumns.containsAll(Expressions.getColumns(conjunct));
          (isOuter ? extracted : kept).add(conjunct);
        }
        yield Plans.createFilter(extractConjuncts(filter.input()), kept);
      }
      case Join join when join.kind() == JoinKind.INNER ->
          Plans.mapInputs(node, this::extractConjuncts);
      case Join join when join.kind() != JoinKind.FULL -> extractFromFirstInput(node);
      case Aggregate aggregate when !aggregate.keys().isEmpty() -> extractFromFirstInput(node);
      case Apply _, Project _, Sort _, Limit _, TopNPerKey _, Window _, Expand _ ->
          extractFromFirstInput(node);
      default -> node;
    };
  }

  private PlanNode extractFromFirstInput(PlanNode node) {
    return Plans.replaceFirstInput(node, extractConjuncts(node.getInputs().getFirst()));
  }
}
