package dev.convoy.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Nullability;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Mark;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.property.PlanProperties;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link PredicatePushdown} for Join and Apply. It also weakens their kind: mark to
 * semi or anti, single to left, and outer to inner where a conjunct rejects NULL extension.
 */
final class JoinPushdown {
  private final RewriteContext context;
  private final PlanProperties properties;
  private final PredicatePushdown pushdown;

  JoinPushdown(RewriteContext context, PredicatePushdown pushdown) {
    this.context = context;
    this.properties = context.properties;
    this.pushdown = pushdown;
  }

  PlanNode pushIntoJoin(Join join, List<Expression> conjuncts, OuterScope scope) {
    if (join.kind() != JoinKind.FULL) {
      return new Visit(
              new Apply(
                  join.kind(),
                  join.left(),
                  join.right(),
                  join.condition(),
                  join.mark(),
                  Constant.TRUE),
              false,
              scope)
          .push(conjuncts);
    }
    if (rejectsNull(conjuncts, join.left())) {
      return pushIntoJoin(
          new Join(JoinKind.LEFT, join.left(), join.right(), join.condition(), null),
          conjuncts,
          scope);
    }
    if (rejectsNull(conjuncts, join.right())) {
      return pushIntoJoin(
          new Join(JoinKind.LEFT, join.right(), join.left(), join.condition(), null),
          conjuncts,
          scope);
    }
    return pushdown.createFilter(
        Plans.mapInputs(join, input -> pushdown.push(input, List.of(), scope)), conjuncts);
  }

  PlanNode pushIntoApply(Apply apply, List<Expression> conjuncts, OuterScope scope) {
    return new Visit(apply, true, scope).push(conjuncts);
  }

  private boolean rejectsNull(List<Expression> conjuncts, PlanNode input) {
    return conjuncts.stream()
        .anyMatch(
            conjunct -> Nullability.rejectsNull(conjunct, properties.getOutputColumns(input)));
  }

  /** The state of pushing into one join, which is held as an Apply. */
  private final class Visit {
    private final Apply original;
    private final boolean isDependent;
    private final OuterScope scope;
    private final List<Expression> above = new ArrayList<>();
    private final List<Expression> condition = new ArrayList<>();
    private final List<Assignment> constantMark = new ArrayList<>();
    private JoinKind kind;
    private @Nullable Mark mark;
    private Expression guard;

    Visit(Apply original, boolean isDependent, OuterScope scope) {
      this.original = original;
      this.isDependent = isDependent;
      this.scope = scope;
      this.kind = original.kind();
      this.mark = original.mark();
      this.guard = original.guard();
    }

    PlanNode push(List<Expression> conjuncts) {
      above.addAll(conjuncts);
      condition.addAll(context.simplifier.simplifyToConjuncts(original.condition()));
      weakenKind();
      boolean filtersLeft = kind == JoinKind.INNER || kind == JoinKind.SEMI;
      List<Expression> leftConjuncts = new ArrayList<>();
      if (filtersLeft) {
        leftConjuncts.addAll(removeMovable(condition, this::belongsToLeft));
      }
      leftConjuncts.addAll(removeMovable(above, this::belongsToLeft));
      // A comparison with an uncorrelated value joins the condition, where it becomes a runtime
      // filter.
      boolean isCorrelatedValue =
          isDependent
              && properties.isCorrelated(original.right())
              && Plans.hasExactlyOneRow(original.right());
      if (kind == JoinKind.INNER && !isCorrelatedValue) {
        condition.addAll(removeMovable(above, _ -> true));
      }
      if (filtersLeft) {
        leftConjuncts.addAll(deriveFromDisjunctions(original.left()));
        leftConjuncts.addAll(deriveNotNull(original.left()));
      }
      PlanNode left = pushdown.push(original.left(), leftConjuncts, scope);
      convertNegatedMark(left);

      OuterScope rightScope = isDependent ? scope.enter(left, context) : scope;
      List<Expression> rightConjuncts =
          new ArrayList<>(
              removeMovable(condition, conjunct -> !context.readsOutput(conjunct, left)));
      rightConjuncts.addAll(
          pushdown.infer(condition, context.ranges.getRanges(left), original.right()));
      rightConjuncts.addAll(deriveFromDisjunctions(original.right()));
      rightConjuncts.addAll(deriveNotNull(original.right()));
      if (kind == JoinKind.SEMI && !isDependent) {
        rightConjuncts.addAll(copyToIntersectedInput(leftConjuncts));
      }
      PlanNode right = pushdown.push(original.right(), rightConjuncts, rightScope);

      List<Expression> inferred =
          filtersLeft
              ? RangeAnalysis.mergeRanges(
                  pushdown.infer(condition, context.ranges.getRanges(right), left),
                  context.ranges.getRanges(left))
              : List.of();
      PlanNode reducedLeft = inferred.isEmpty() ? left : pushdown.push(left, inferred, scope);
      Apply result =
          new Apply(
              kind, reducedLeft, right, Expressions.createConjunction(condition), mark, guard);
      return pushdown.createFilter(
          Plans.appendColumns(isDependent ? result : Plans.toJoin(result), constantMark), above);
    }

    /** A filter of INTERSECT precedes the select lists of both operands. */
    private List<Expression> copyToIntersectedInput(List<Expression> leftConjuncts) {
      Map<Column, Column> rightColumns = new HashMap<>();
      for (Expression conjunct : condition) {
        if (conjunct instanceof Comparison(ComparisonOperator operator, Column left, Column right)
            && operator == ComparisonOperator.NOT_DISTINCT
            && left.type().equals(right.type())
            && left.type().isEqualityIdentity()) {
          rightColumns.put(left, right);
        }
      }
      return leftConjuncts.stream()
          .map(conjunct -> Expressions.substitute(conjunct, rightColumns))
          .filter(copy -> context.isComputable(copy, original.right()) && Predicates.isPure(copy))
          .toList();
    }

    private void weakenKind() {
      if (kind == JoinKind.SINGLE
          && properties.hasAtMostOneMatch(original.right(), original.condition())) {
        kind = JoinKind.LEFT;
      }
      // The guard only prevents errors: no row that it excludes reads the subquery's result.
      if (!guard.equals(Constant.TRUE)
          && kind != JoinKind.SINGLE
          && !properties.canFail(original.right())
          && condition.stream().allMatch(Predicates::isPure)
          && (mark == null || Predicates.isPure(mark.test()))) {
        guard = Constant.TRUE;
      }
      if (!guard.equals(Constant.TRUE)) {
        return;
      }
      if (kind == JoinKind.LEFT && rejectsNull(above, original.right())) {
        kind = JoinKind.INNER;
      } else if (mark != null && above.remove(mark.output())) {
        convertMark(JoinKind.SEMI, Constant.TRUE);
      } else if (mark != null
          && Nullability.isNonNull(mark.test(), Set.of())
          && above.remove(new Not(mark.output()))) {
        convertMark(JoinKind.ANTI, Constant.FALSE);
      }
    }

    /** NOT m is an anti join only if the test is never NULL: 1 NOT IN (2, NULL) is not true. */
    private void convertNegatedMark(PlanNode left) {
      if (mark == null || !guard.equals(Constant.TRUE) || !above.contains(new Not(mark.output()))) {
        return;
      }
      Set<Column> nonNullColumns = new HashSet<>(properties.getNonNullColumns(left));
      nonNullColumns.addAll(properties.getNonNullColumns(original.right()));
      if (Nullability.isNonNull(mark.test(), nonNullColumns)) {
        above.remove(new Not(mark.output()));
        convertMark(JoinKind.ANTI, Constant.FALSE);
      }
    }

    private void convertMark(JoinKind newKind, Constant value) {
      condition.addAll(context.simplifier.simplifyToConjuncts(requireNonNull(mark).test()));
      constantMark.add(new Assignment(mark.output(), value));
      kind = newKind;
      mark = null;
    }

    /**
     * Returns IS NOT NULL for the columns that an outer join in {@code input} extends and the
     * condition rejects, which makes that join inner.
     */
    private List<Expression> deriveNotNull(PlanNode input) {
      Set<Column> rejected = new LinkedHashSet<>();
      Nullability.addRejected(Expressions.createConjunction(condition), rejected);
      return rejected.stream()
          .filter(column -> context.isComputable(column, input) && isNullExtended(column, input))
          .map(Predicates::createIsNotNull)
          .toList();
    }

    private boolean isNullExtended(Column column, PlanNode node) {
      if (node instanceof Join join
          && (join.kind() == JoinKind.FULL
              || (join.kind() == JoinKind.LEFT && context.isComputable(column, join.right())))) {
        return true;
      }
      return (node instanceof Join || node instanceof Filter || node instanceof Project)
          && node.getInputs().stream()
              .anyMatch(
                  input -> context.isComputable(column, input) && isNullExtended(column, input));
    }

    private boolean belongsToLeft(Expression conjunct) {
      Mark originalMark = original.mark();
      return !context.readsOutput(conjunct, original.right())
          && (originalMark == null
              || !Predicates.readsAny(conjunct, Set.of(originalMark.output())));
    }

    private List<Expression> removeMovable(
        List<Expression> conjuncts, Predicate<Expression> isSelected) {
      List<Expression> removed = new ArrayList<>();
      for (Iterator<Expression> iterator = conjuncts.iterator(); iterator.hasNext(); ) {
        Expression conjunct = iterator.next();
        if (isSelected.test(conjunct) && Predicates.isPure(conjunct)) {
          removed.add(conjunct);
          iterator.remove();
        }
      }
      return removed;
    }

    /** From (a AND b) OR (c AND d), where only a and c belong to {@code input}, derives a OR c. */
    private List<Expression> deriveFromDisjunctions(PlanNode input) {
      List<Expression> derived = new ArrayList<>();
      for (Expression conjunct : condition) {
        if (conjunct instanceof Or(List<Expression> operands)) {
          List<Expression> parts =
              operands.stream()
                  .map(
                      operand ->
                          Expressions.createConjunction(
                              Expressions.getConjuncts(operand).stream()
                                  .filter(
                                      part ->
                                          context.isComputable(part, input)
                                              && Predicates.isPure(part))
                                  .toList()))
                  .toList();
          if (!parts.contains(Constant.TRUE)) {
            derived.add(new Or(parts));
          }
        }
      }
      return derived;
    }
  }
}
