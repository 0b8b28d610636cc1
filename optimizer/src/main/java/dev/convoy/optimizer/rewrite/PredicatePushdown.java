package dev.convoy.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeCollapse;
import dev.convoy.plan.node.RangeDeviations;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.RangeSlices;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.Sort;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.With;
import dev.convoy.plan.node.WorkTableScan;
import dev.convoy.types.ImmutableLists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Simplifies expressions and moves each conjunct to the lowest node that supplies its columns,
 * including the right input of an Apply. A volatile conjunct stays where it is.
 */
final class PredicatePushdown {
  private final RewriteContext context;
  private final JoinPushdown joins;

  PredicatePushdown(RewriteContext context) {
    this.context = context;
    this.joins = new JoinPushdown(context, this);
  }

  PlanNode rewrite(PlanNode plan) {
    return push(plan, List.of(), OuterScope.EMPTY);
  }

  /** Returns a plan equivalent to {@code original} filtered by the simplified {@code conjuncts}. */
  PlanNode push(PlanNode original, List<Expression> conjuncts, OuterScope scope) {
    if (conjuncts.contains(Constant.FALSE)) {
      return new Values(original.getOutputColumns(), List.of());
    }
    if (original instanceof Filter filter) {
      List<Expression> own = simplifyToConjuncts(filter.predicate(), scope);
      own = ImmutableLists.concatenate(own, infer(own, scope.ranges(), filter));
      return push(filter.input(), ImmutableLists.concatenate(own, conjuncts), scope);
    }
    PlanNode node =
        NodeExpressions.mapExpressions(
            original,
            expression -> context.simplifier.simplify(scope.substitute(expression, context)));
    return switch (node) {
      case Project project -> pushIntoProject(project, conjuncts, scope);
      case Join join -> joins.pushIntoJoin(join, conjuncts, scope);
      case Apply apply -> joins.pushIntoApply(apply, conjuncts, scope);
      case Aggregate aggregate ->
          aggregate.keys().isEmpty()
              ? stopAt(node, conjuncts, scope)
              : pushByKeys(node, aggregate.keys(), conjuncts, scope);
      case Window window ->
          pushByKeys(
              Limits.limitRowNumber(window, conjuncts), window.partitionKeys(), conjuncts, scope);
      case TopNPerKey top -> pushByKeys(node, top.keys(), conjuncts, scope);
      case Limit limit when limit.isBarrier() ->
          pushIntoFirstInput(
              node,
              conjuncts,
              conjunct ->
                  Predicates.isPure(conjunct)
                      && !ExpressionFailures.needsGuard(conjunct)
                      && context.isComputable(conjunct, node),
              scope);
      case Limit limit ->
          Limits.isConstant(limit)
              ? stopAt(node, conjuncts, scope)
              : push(Limits.lowerVariableLimit(limit, context), conjuncts, scope);
      case UnionAll union -> pushIntoUnion(union, conjuncts, scope);
      case Sort _, Expand _, RangeGroupJoin _, AsOfJoin _ ->
          pushIntoFirstInput(
              node,
              conjuncts,
              conjunct -> Predicates.isPure(conjunct) && !readsAppendedColumn(conjunct, node),
              scope);
      case With with -> {
        PlanNode producer = push(with.producer(), List.of(), scope);
        context.properties.registerSpool(with.spoolId(), producer);
        yield new With(with.spoolId(), producer, push(with.body(), conjuncts, scope));
      }
      case Scan _, Values _, SpoolScan _, WorkTableScan _, Filter _ ->
          createFilter(node, conjuncts);
      case RangeDeviations _, RecursiveUnion _ -> stopAt(node, conjuncts, scope);
      case Choice _, RangeSelfJoin _, RangeCollapse _, RangeSlices _, HashJoin _, Exchange _ ->
          throw new IllegalArgumentException("unexpected node: " + node.getClass().getSimpleName());
    };
  }

  List<Expression> simplifyToConjuncts(Expression predicate, OuterScope scope) {
    return context.simplifier.simplifyToConjuncts(scope.substitute(predicate, context));
  }

  /**
   * Returns the restrictions on the columns of {@code target} that {@code conjuncts} and {@code
   * ranges} imply.
   */
  List<Expression> infer(
      List<Expression> conjuncts, Map<Column, ValueRange> ranges, PlanNode target) {
    List<Expression> inferred =
        context.ranges.inferConjuncts(
            conjuncts, ranges, context.properties.getOutputColumns(target));
    return context.simplifier.simplifyToConjuncts(Expressions.createConjunction(inferred));
  }

  /**
   * Filters {@code input} by the conjuncts that it does not imply; those that can fail come last.
   */
  PlanNode createFilter(PlanNode input, List<Expression> conjuncts) {
    if (conjuncts.isEmpty()) {
      return input;
    }
    List<Expression> kept = new ArrayList<>();
    List<Expression> impure = new ArrayList<>();
    Set<Expression> seen = new HashSet<>();
    Map<Column, ValueRange> ranges = new HashMap<>(context.ranges.getRanges(input));
    RangeAnalysis.addRanges(conjuncts, ranges);
    for (Expression conjunct :
        RangeAnalysis.mergeRanges(conjuncts, context.ranges.getRanges(input))) {
      List<Expression> target = Predicates.isTotal(conjunct) ? kept : impure;
      boolean isImplied =
          context.ranges.isImpliedCheck(conjunct, ranges)
              || (conjunct instanceof Not(IsNull(Column column))
                  && context.properties.getNonNullColumns(input).contains(column));
      if (!isImplied && (seen.add(conjunct) || Expressions.isVolatile(conjunct))) {
        target.add(conjunct);
      }
    }
    return kept.contains(Constant.FALSE)
        ? new Values(input.getOutputColumns(), List.of())
        : Plans.createFilter(input, ImmutableLists.concatenate(kept, impure));
  }

  private PlanNode stopAt(PlanNode node, List<Expression> conjuncts, OuterScope scope) {
    return pushIntoFirstInput(node, conjuncts, _ -> false, scope);
  }

  private PlanNode pushIntoFirstInput(
      PlanNode node,
      List<Expression> conjuncts,
      Predicate<Expression> isMovable,
      OuterScope scope) {
    Map<Boolean, List<Expression>> parts =
        conjuncts.stream().collect(Collectors.partitioningBy(isMovable));
    List<PlanNode> inputs = new ArrayList<>();
    for (PlanNode input : node.getInputs()) {
      inputs.add(
          push(input, inputs.isEmpty() ? requireNonNull(parts.get(true)) : List.of(), scope));
    }
    return createFilter(node.withInputs(List.copyOf(inputs)), requireNonNull(parts.get(false)));
  }

  private boolean readsAppendedColumn(Expression conjunct, PlanNode node) {
    return Expressions.getColumns(conjunct).stream()
        .anyMatch(column -> context.isAppendedBy(column, node));
  }

  /**
   * Moves the conjuncts that keep or drop whole groups: they must not tell equal keys such as 1.0
   * and 1.00 apart.
   */
  private PlanNode pushByKeys(
      PlanNode node, List<Column> keys, List<Expression> conjuncts, OuterScope scope) {
    Predicate<Expression> keepsGroups =
        conjunct -> {
          boolean isPlainComparison =
              conjunct instanceof Comparison comparison
                  && comparison.operator() != ComparisonOperator.IDENTICAL
                  && conjunct.getOperands().stream().allMatch(Predicates::isLeaf);
          return Expressions.getColumns(conjunct).stream()
              .allMatch(
                  column ->
                      !context.isComputable(column, node)
                          || (keys.contains(column)
                              && (isPlainComparison || column.type().isEqualityIdentity())));
        };
    return pushIntoFirstInput(node, conjuncts, keepsGroups.and(Predicates::isPure), scope);
  }

  private PlanNode pushIntoProject(Project project, List<Expression> conjuncts, OuterScope scope) {
    Map<Column, Expression> definitions = Plans.getDefinitions(project);
    List<Expression> moved = new ArrayList<>();
    List<Expression> kept = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      Expression inlined = Expressions.substitute(conjunct, definitions);
      if (inlined.equals(conjunct) && !Expressions.isVolatile(conjunct)) {
        moved.add(conjunct);
      } else if (Predicates.isPure(inlined) && Expressions.isSmall(inlined)) {
        moved.addAll(context.simplifier.simplifyToConjuncts(inlined));
      } else {
        kept.add(conjunct);
      }
    }
    return createFilter(
        new Project(push(project.input(), moved, scope), project.assignments()), kept);
  }

  private PlanNode pushIntoUnion(UnionAll union, List<Expression> conjuncts, OuterScope scope) {
    Expression moved =
        Expressions.createConjunction(conjuncts.stream().filter(Predicates::isPure).toList());
    List<PlanNode> inputs = new ArrayList<>();
    for (int branch = 0; branch < union.inputs().size(); branch++) {
      Map<Column, Column> sources = Plans.getBranchColumns(union, branch);
      inputs.add(
          push(
              union.inputs().get(branch),
              Expressions.getConjuncts(Expressions.substitute(moved, sources)),
              scope));
    }
    return createFilter(
        union.withInputs(List.copyOf(inputs)),
        conjuncts.stream().filter(conjunct -> !Predicates.isPure(conjunct)).toList());
  }
}
