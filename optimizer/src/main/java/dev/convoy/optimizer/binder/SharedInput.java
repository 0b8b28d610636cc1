package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.With;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A plan that several branches of a union read. Every reader returns the original column ids;
 * {@link #createUnion} then gives each branch new ids, which leaves the original ones for the
 * union's output.
 */
final class SharedInput {
  private final PlanNode input;
  private final List<Column> columns;
  private final int spoolId;

  /** Null if each reader evaluates the input itself. */
  private final @Nullable PlanNode producer;

  SharedInput(BindingContext context, PlanNode input, List<Column> columns) {
    this.input = input;
    this.columns = columns;
    spoolId = context.ids.allocateId();
    producer =
        isCheapToRepeat(input)
            ? null
            : PlanCopier.copy(
                    new Project(
                        input,
                        columns.stream().map(column -> new Assignment(column, column)).toList()),
                    context.ids)
                .plan();
    if (producer != null) {
      context.properties.registerSpool(spoolId, producer);
    }
  }

  /** Scanning a table again costs less than storing its rows. */
  private static boolean isCheapToRepeat(PlanNode plan) {
    return switch (plan) {
      case Scan _ -> true;
      case Filter _, Project _ ->
          NodeExpressions.getExpressions(plan).stream().noneMatch(Expressions::isVolatile)
              && isCheapToRepeat(plan.getInputs().getFirst());
      default -> false;
    };
  }

  PlanNode createReader() {
    return producer == null ? input : new SpoolScan(spoolId, columns, producer.getOutputColumns());
  }

  PlanNode addDefinition(PlanNode body) {
    return producer == null ? body : new With(spoolId, producer, body);
  }

  /**
   * Returns the union of copies of {@code branches}, whose outputs correspond to {@code outputs} by
   * position.
   */
  static PlanNode createUnion(
      BindingContext context, List<PlanNode> branches, List<Column> outputs) {
    List<PlanNode> copies =
        branches.stream().map(branch -> PlanCopier.copy(branch, context.ids).plan()).toList();
    return new UnionAll(copies, outputs, copies.stream().map(PlanNode::getOutputColumns).toList());
  }
}
