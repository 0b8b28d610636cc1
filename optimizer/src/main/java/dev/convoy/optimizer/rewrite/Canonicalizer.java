package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Sort;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.With;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The first pass. It replaces renamed columns by their sources, drops sorts that do not order the
 * result, decomposes aggregates, hoists nested subqueries and makes the correlation of volatile
 * subqueries explicit.
 */
final class Canonicalizer {
  private final RewriteContext context;
  private final AggregateDecomposition decomposition;
  private final Map<Column, Column> sources = new HashMap<>();

  Canonicalizer(RewriteContext context) {
    this.context = context;
    this.decomposition = new AggregateDecomposition(context);
  }

  /** Returns the column that replaces {@code column}. */
  Column getSource(Column column) {
    return sources.getOrDefault(column, column);
  }

  PlanNode rewrite(PlanNode original, boolean isOrderObserved) {
    boolean keepsOrder =
        isOrderObserved
            && (original instanceof Project
                || original instanceof With
                || original instanceof Limit
                || original instanceof Expand
                || original instanceof Filter);
    PlanNode lastInput = original.getInputs().isEmpty() ? original : original.getInputs().getLast();
    PlanNode node =
        NodeExpressions.mapColumns(
            Plans.mapInputs(
                original,
                input -> rewrite(input, keepsOrder && Plans.isSameNode(input, lastInput))),
            this::getSource);
    return switch (node) {
      case Sort sort when !isOrderObserved -> sort.input();
      case Project project -> removeRenames(project);
      case SpoolScan scan ->
          new SpoolScan(
              scan.spoolId(),
              scan.columns(),
              scan.producerColumns().stream().map(this::getSource).toList());
      case Aggregate aggregate ->
          decomposition.decompose(
              Plans.createAggregate(aggregate.input(), aggregate.keys(), aggregate.aggregates()));
      case Apply apply
          when context.properties.isCorrelated(apply.right())
              && context.properties.isVolatile(apply.right()) ->
          correlateByRowId(apply);
      case Apply apply -> new SubqueryHoisting(context).hoistNested(apply);
      default -> node;
    };
  }

  private Project removeRenames(Project project) {
    Set<Assignment> assignments = new LinkedHashSet<>();
    for (Assignment assignment : project.assignments()) {
      if (assignment.expression() instanceof Column source
          && source.type().equals(assignment.column().type())
          && context.isComputable(source, project.input())) {
        sources.put(assignment.column(), source);
        assignments.add(new Assignment(source, source));
      } else {
        assignments.add(assignment);
      }
    }
    return new Project(project.input(), List.copyOf(assignments));
  }

  /**
   * A correlated volatile subquery runs once per outer row, so its volatile calls must read a row
   * id.
   */
  private PlanNode correlateByRowId(Apply apply) {
    Projection left = context.createProjection(apply.left());
    Column rowId = left.addColumn("row_id", context.createCall("unique_row_id"));
    return apply.withInputs(List.of(left.build(), attachRowId(apply.right(), rowId)));
  }

  private PlanNode attachRowId(PlanNode node, Column rowId) {
    PlanNode attached =
        node instanceof Apply apply
            ? Plans.replaceFirstInput(node, attachRowId(apply.left(), rowId))
            : Plans.mapInputs(node, input -> attachRowId(input, rowId));
    return NodeExpressions.mapExpressions(
        attached,
        expression ->
            Expressions.rewrite(
                expression,
                part ->
                    part instanceof Call call && call.function().isVolatile()
                        ? Predicates.createGuarded(Predicates.createIsNotNull(rowId), part)
                        : part));
  }
}
