package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import java.util.List;

/**
 * Logical only: equivalent forms of one subquery, each with the output {@code columns}; {@code
 * strategies[i]} names {@code forms[i]}. Forms share subtrees by identity.
 */
public record Choice(
    String description, List<Column> columns, List<PlanNode> forms, List<String> strategies)
    implements PlanNode {
  @Override
  public List<Column> getOutputColumns() {
    return columns;
  }

  @Override
  public List<PlanNode> getInputs() {
    return forms;
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return new Choice(description, columns, newInputs, strategies);
  }
}
