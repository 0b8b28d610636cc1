package dev.convoy.distributed.schedule;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The values to which one execution of a fetch restricts columns of its scan. */
public record KeyValues(Map<Column, Set<Constant>> valuesByColumn) {
  /** Returns {@code input}, that of the fetch, with these values in place of runtime filters. */
  public PlanNode restrictInput(PlanNode input) {
    if (input instanceof Scan scan) {
      List<Expression> conjuncts = new ArrayList<>();
      valuesByColumn.forEach(
          (column, constants) -> conjuncts.add(new InList(column, List.copyOf(constants))));
      conjuncts.add(scan.filter());
      return new Scan(
          scan.table(),
          scan.columns(),
          scan.ordinals(),
          scan.outputCount(),
          Expressions.createConjunction(conjuncts),
          List.of());
    }
    PlanNode restricted = restrictInput(input.getInputs().getFirst());
    // With one key, a limit returns the same rows, and lets the scan skip those beyond the best so
    // far.
    return input instanceof TopNPerKey top
            && top.keys().stream()
                .allMatch(key -> valuesByColumn.getOrDefault(key, Set.of()).size() == 1)
        ? new Limit(
            restricted,
            top.order(),
            new Constant(SqlType.BIGINT, top.count()),
            new Constant(SqlType.BIGINT, null),
            false)
        : input.withInputs(List.of(restricted));
  }
}
