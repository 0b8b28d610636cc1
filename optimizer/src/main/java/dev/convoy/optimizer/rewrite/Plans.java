package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.Values;
import dev.convoy.types.ImmutableLists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Construction and traversal of logical plans. */
final class Plans {
  private Plans() {}

  static PlanNode createFilter(PlanNode input, List<? extends Expression> conjuncts) {
    Expression predicate = Expressions.createConjunction(conjuncts);
    return predicate.equals(Constant.TRUE) ? input : new Filter(input, predicate);
  }

  static Join createJoin(
      JoinKind kind, PlanNode left, PlanNode right, List<? extends Expression> conjuncts) {
    return new Join(kind, left, right, Expressions.createConjunction(conjuncts), null);
  }

  static Aggregate createAggregate(
      PlanNode input, Collection<Column> keys, List<AggregateCall> calls) {
    return new Aggregate(input, keys.stream().distinct().toList(), calls, false);
  }

  static Values createSingleRow() {
    return new Values(List.of(), List.of(List.of()));
  }

  /** Returns a plan with exactly {@code columns}, which {@code input} must produce. */
  static PlanNode selectColumns(PlanNode input, List<Column> columns) {
    return input.getOutputColumns().equals(columns)
        ? input
        : new Project(input, passThrough(columns));
  }

  static PlanNode appendColumns(PlanNode input, List<Assignment> assignments) {
    return assignments.isEmpty()
        ? input
        : new Project(
            input, ImmutableLists.concatenate(passThrough(input.getOutputColumns()), assignments));
  }

  /** Returns {@code project} over {@code input}, also passing {@code columns} through. */
  static Project extendProject(Project project, PlanNode input, Collection<Column> columns) {
    Set<Column> missing = new LinkedHashSet<>(columns);
    project.assignments().forEach(assignment -> missing.remove(assignment.column()));
    return new Project(
        input, ImmutableLists.concatenate(project.assignments(), passThrough(missing)));
  }

  static List<Assignment> passThrough(Collection<Column> columns) {
    return columns.stream().map(column -> new Assignment(column, column)).toList();
  }

  /** Returns the expression of each column that {@code project} computes. */
  static Map<Column, Expression> getDefinitions(Project project) {
    Map<Column, Expression> definitions = new HashMap<>();
    for (Assignment assignment : project.assignments()) {
      if (!assignment.column().equals(assignment.expression())) {
        definitions.put(assignment.column(), assignment.expression());
      }
    }
    return definitions;
  }

  /** Applies {@code mapper} to the inputs in order; returns {@code node} itself if none changes. */
  static PlanNode mapInputs(PlanNode node, UnaryOperator<PlanNode> mapper) {
    List<PlanNode> inputs = new ArrayList<>();
    boolean hasChanged = false;
    for (PlanNode input : node.getInputs()) {
      PlanNode mapped = mapper.apply(input);
      hasChanged |= !isSameNode(mapped, input);
      inputs.add(mapped);
    }
    return hasChanged ? node.withInputs(List.copyOf(inputs)) : node;
  }

  /** Applies {@code rule} to every node of a tree, inputs first. */
  static PlanNode rewriteBottomUp(PlanNode node, UnaryOperator<PlanNode> rule) {
    return rule.apply(mapInputs(node, input -> rewriteBottomUp(input, rule)));
  }

  /** Returns the input of {@code node} if it is a Project, else {@code node}. */
  static PlanNode skipProject(PlanNode node) {
    return node instanceof Project project ? project.input() : node;
  }

  static PlanNode replaceFirstInput(PlanNode node, PlanNode input) {
    List<PlanNode> inputs = new ArrayList<>(node.getInputs());
    inputs.set(0, input);
    return node.withInputs(List.copyOf(inputs));
  }

  /** Replaces references to free columns throughout a tree. */
  static PlanNode substitute(PlanNode plan, Map<Column, ? extends Expression> replacements) {
    return rewriteBottomUp(
        plan,
        node ->
            NodeExpressions.mapExpressions(
                node, expression -> Expressions.substitute(expression, replacements)));
  }

  static boolean containsMatch(PlanNode node, Predicate<PlanNode> predicate) {
    return predicate.test(node)
        || node.getInputs().stream().anyMatch(input -> containsMatch(input, predicate));
  }

  /** Compares by identity, because the equality of plan records traverses whole subtrees. */
  @SuppressWarnings("ReferenceEquality")
  static boolean isSameNode(PlanNode first, PlanNode second) {
    return first == second;
  }

  static boolean isScalarAggregate(PlanNode node) {
    return node instanceof Aggregate aggregate && aggregate.keys().isEmpty();
  }

  static boolean hasExactlyOneRow(PlanNode node) {
    return isScalarAggregate(node)
        || (node instanceof Values values && values.rows().size() == 1)
        || (node instanceof Project project && hasExactlyOneRow(project.input()))
        || (node instanceof Apply apply
            && (apply.kind() == JoinKind.MARK
                || apply.kind() == JoinKind.SINGLE
                || findScalarAggregate(apply) != null)
            && hasExactlyOneRow(apply.left()));
  }

  /** Returns {@code apply} as a join; its right input must not read the left. */
  static Join toJoin(Apply apply) {
    return new Join(
        apply.kind(),
        apply.left(),
        apply.right(),
        Expressions.createConjunction(List.of(apply.guard(), apply.condition())),
        apply.mark());
  }

  /**
   * Returns the right input of {@code apply} if it is an aggregate without keys whose row every
   * outer row gets.
   */
  static @Nullable PlanNode findScalarAggregate(Apply apply) {
    boolean keepsRow =
        (apply.kind() == JoinKind.LEFT || apply.kind() == JoinKind.INNER)
            && apply.condition().equals(Constant.TRUE);
    return keepsRow && isScalarAggregate(apply.right()) ? apply.right() : null;
  }

  /** Appends the columns that {@code project} computes, as NULL where {@code guard} is not true. */
  static PlanNode appendGuarded(PlanNode input, Project project, Expression guard) {
    return appendComputed(
        input, project, expression -> Predicates.createGuarded(guard, expression));
  }

  /**
   * Appends the columns that {@code project} computes, with {@code mapper} applied to each
   * expression.
   */
  static PlanNode appendComputed(
      PlanNode input, Project project, UnaryOperator<Expression> mapper) {
    return appendColumns(
        input,
        project.assignments().stream()
            .filter(item -> !item.column().equals(item.expression()))
            .map(item -> new Assignment(item.column(), mapper.apply(item.expression())))
            .toList());
  }

  static int countScans(PlanNode node, int spoolId) {
    return isScan(node, spoolId)
        ? 1
        : node.getInputs().stream().mapToInt(input -> countScans(input, spoolId)).sum();
  }

  static boolean isScan(PlanNode node, int spoolId) {
    return node instanceof SpoolScan scan && scan.spoolId() == spoolId;
  }

  /** Maps each column of {@code union} to its source in one branch. */
  static Map<Column, Column> getBranchColumns(UnionAll union, int branchIndex) {
    Map<Column, Column> sources = new HashMap<>();
    for (int index = 0; index < union.columns().size(); index++) {
      sources.put(union.columns().get(index), union.inputColumns().get(branchIndex).get(index));
    }
    return sources;
  }
}
