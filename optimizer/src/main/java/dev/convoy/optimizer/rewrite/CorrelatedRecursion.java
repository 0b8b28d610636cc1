package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.plan.node.WorkTableScan;
import dev.convoy.types.ImmutableLists;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Pushes a domain into a recursive union: one recursion runs for all bindings, and each row of the
 * work table carries its binding. A binding whose recursion has ended gets no further rows, because
 * the step returns none for an empty work table.
 */
final class CorrelatedRecursion {
  private CorrelatedRecursion() {}

  static Domain.Bound pushDomain(
      RecursiveUnion union,
      Domain domain,
      Function<PlanNode, Domain.Bound> push,
      RewriteContext context) {
    Domain.Bound initial = push.apply(union.initial());
    int workTableId = context.ids.allocateId();
    Supplier<List<Column>> copyBindings =
        () -> initial.bindings().stream().map(context::copyColumn).toList();
    Domain.Bound step =
        push.apply(
            Plans.rewriteBottomUp(
                union.step(),
                node -> {
                  if (!(node instanceof WorkTableScan scan)
                      || scan.workTableId() != union.workTableId()) {
                    return node;
                  }
                  List<Column> scanned = copyBindings.get();
                  return Plans.createFilter(
                      new WorkTableScan(
                          workTableId, ImmutableLists.concatenate(scan.columns(), scanned)),
                      domain.createMatch(domain.getExpressions(), scanned));
                }));
    List<Column> bindings = copyBindings.get();
    return new Domain.Bound(
        new RecursiveUnion(
            workTableId,
            initial.plan(),
            step.plan(),
            ImmutableLists.concatenate(union.columns(), bindings),
            List.of(
                ImmutableLists.concatenate(union.inputColumns().getFirst(), initial.bindings()),
                ImmutableLists.concatenate(union.inputColumns().getLast(), step.bindings())),
            union.isDistinct()),
        bindings);
  }
}
