package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import java.util.List;

/**
 * Defines a spool: {@code producer} is evaluated at most once, and SpoolScan nodes in {@code body}
 * read it. In a physical plan each worker reads the rows that it produced itself, from any fragment
 * with the producer's placement.
 */
public record With(int spoolId, PlanNode producer, PlanNode body) implements PlanNode {
  @Override
  public List<Column> getOutputColumns() {
    return body.getOutputColumns();
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(producer, body);
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return new With(spoolId, newInputs.get(0), newInputs.get(1));
  }
}
