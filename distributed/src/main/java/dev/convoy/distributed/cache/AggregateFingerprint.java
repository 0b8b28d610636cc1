package dev.convoy.distributed.cache;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * What an aggregation over projections and filters of a scan computes, regardless of column ids and
 * of the scan's own filter.
 *
 * @param steps the table and its ordinals, then each operator, with columns numbered in order of
 *     definition
 */
record AggregateFingerprint(List<Object> steps, String timeZone) {
  /**
   * Returns the fingerprint of {@code aggregate}, whose input is {@code scan} under {@code
   * operators}, lowest first.
   */
  static AggregateFingerprint compute(
      Scan scan, List<PlanNode> operators, Aggregate aggregate, EvaluationContext context) {
    Map<Column, Column> renamed = new HashMap<>();
    Function<Column, Column> rename =
        column ->
            renamed.computeIfAbsent(
                column, _ -> new Column(renamed.size(), column.name(), column.type()));
    List<Object> steps =
        new ArrayList<>(
            List.of(
                scan.table().tableId(),
                Optional.ofNullable(scan.table().history()),
                // Equal columns may differ in type, such as in the labels of an enum. This also
                // covers the
                // columns that only the scan's filter reads.
                scan.table().columns().stream().map(ColumnDescriptor::type).toList(),
                scan.ordinals().subList(0, scan.outputCount()),
                scan.getOutputColumns().stream().map(rename).toList()));
    for (PlanNode operator : operators) {
      if (operator instanceof Project project) {
        steps.add(
            project.assignments().stream()
                .map(
                    assignment ->
                        new Assignment(
                            rename.apply(assignment.column()),
                            Expressions.substitute(assignment.expression(), renamed)))
                .toList());
      } else {
        steps.add(Expressions.substitute(((Filter) operator).predicate(), renamed));
      }
    }
    steps.add(aggregate.keys().stream().map(rename).toList());
    for (AggregateCall call : aggregate.aggregates()) {
      Column filter = call.filter();
      steps.add(
          new AggregateCall(
              rename.apply(call.output()),
              call.name(),
              call.arguments().stream().map(rename).toList(),
              call.isDistinct(),
              filter == null ? null : rename.apply(filter),
              List.of()));
    }
    return new AggregateFingerprint(steps, context.timeZone());
  }
}
