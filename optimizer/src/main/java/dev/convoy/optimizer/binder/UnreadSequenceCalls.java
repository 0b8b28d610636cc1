package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.node.Window;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps the optimizer from pruning a call of nextval or setval whose result is not read. Other
 * calls get no filter, since it would discard the order of their rows.
 */
final class UnreadSequenceCalls {
  private final BindingContext context;
  private final Set<Column> readColumns;

  private UnreadSequenceCalls(BindingContext context, PlanNode plan) {
    this.context = context;
    readColumns = new HashSet<>(plan.getOutputColumns());
  }

  static PlanNode enforceCalls(BindingContext context, PlanNode plan) {
    return context.hasSequenceCall
        ? new UnreadSequenceCalls(context, plan).rewriteNode(plan)
        : plan;
  }

  private PlanNode rewriteNode(PlanNode node) {
    List<Column> unreadResults = listCallResults(node).stream().filter(readColumns::add).toList();
    addReadColumns(node);
    List<PlanNode> inputs = new ArrayList<>();
    // The second input of With and Apply reads the first.
    node.getInputs().reversed().forEach(input -> inputs.addFirst(rewriteNode(input)));
    return SideEffects.readResults(context, node.withInputs(List.copyOf(inputs)), unreadResults);
  }

  private static List<Column> listCallResults(PlanNode node) {
    return switch (node) {
      case Project project ->
          project.assignments().stream()
              .filter(item -> Expressions.usesSequence(item.expression()))
              .map(Assignment::column)
              .toList();
      case Values _, Aggregate _ when SequenceOrder.usesSequence(node) -> node.getOutputColumns();
      case Window window when SequenceOrder.usesSequence(node) ->
          window.calls().stream().map(call -> call.output()).toList();
      case Apply apply
          when apply.kind() == JoinKind.SINGLE && SequenceOrder.usesSequence(apply.right()) ->
          apply.right().getOutputColumns();
      default -> List.of();
    };
  }

  private void addReadColumns(PlanNode node) {
    switch (node) {
      case Project project -> {
        for (Assignment item : project.assignments()) {
          if (readColumns.contains(item.column())) {
            readColumns.addAll(Expressions.getColumns(item.expression()));
          }
        }
      }
      case SpoolScan scan -> addSources(scan.columns(), scan.producerColumns());
      case UnionAll union ->
          union.inputColumns().forEach(sources -> addSources(union.columns(), sources));
      default -> readColumns.addAll(NodeExpressions.getReadColumns(node));
    }
  }

  private void addSources(List<Column> columns, List<Column> sources) {
    for (int index = 0; index < columns.size(); index++) {
      if (readColumns.contains(columns.get(index))) {
        readColumns.add(sources.get(index));
      }
    }
  }
}
