package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.With;
import java.util.List;

/**
 * An uncorrelated plan in a spool. All copies of {@code reader}, which has the plan's column ids,
 * return the rows of one evaluation.
 */
record StoredPlan(PlanNode producer, SpoolScan reader) {
  static StoredPlan create(PlanNode plan, RewriteContext context) {
    PlanCopier.Copy copy = PlanCopier.copy(plan, context.ids);
    List<Column> columns = plan.getOutputColumns();
    SpoolScan reader =
        new SpoolScan(
            context.ids.allocateId(), columns, columns.stream().map(copy::getColumn).toList());
    context.properties.registerSpool(reader.spoolId(), copy.plan());
    return new StoredPlan(copy.plan(), reader);
  }

  PlanNode defineFor(PlanNode body) {
    return new With(reader.spoolId(), producer, body);
  }
}
