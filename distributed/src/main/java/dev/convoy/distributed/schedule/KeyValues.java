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
import org.jspecify.annotations.Nullable;

/** The values to which one execution of a fetch restricts columns of its scan. */
public record KeyValues(List<ColumnValues> columns) {
  /** The boxed {@code values} of the scan's column at {@code columnIndex}. */
  record ColumnValues(int columnIndex, SqlType type, List<@Nullable Object> values) {}

  /** Returns {@code input}, that of the fetch, with these values in place of runtime filters. */
  public PlanNode restrictInput(PlanNode input) {
    if (input instanceof Scan scan) {
      List<Expression> conjuncts = new ArrayList<>();
      for (ColumnValues column : columns) {
        List<Constant> constants = new ArrayList<>(column.values().size());
        column.values().forEach(value -> constants.add(new Constant(column.type(), value)));
        conjuncts.add(new InList(scan.columns().get(column.columnIndex()), constants));
      }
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
            && top.keys().stream().allMatch(key -> hasSingleValue(FetchKeys.findScan(input), key))
        ? new Limit(
            restricted,
            top.order(),
            new Constant(SqlType.BIGINT, top.count()),
            new Constant(SqlType.BIGINT, null),
            false)
        : input.withInputs(List.of(restricted));
  }

  private boolean hasSingleValue(Scan scan, Column key) {
    return columns.stream()
        .anyMatch(
            column ->
                scan.columns().get(column.columnIndex()).equals(key)
                    && column.values().size() == 1);
  }
}
