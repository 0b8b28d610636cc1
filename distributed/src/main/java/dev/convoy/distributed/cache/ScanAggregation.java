package dev.convoy.distributed.cache;

import static java.util.Objects.requireNonNull;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.aggregate.AggregateOperator;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.storage.scan.SummaryScan;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an aggregation over projections and filters of a scan on parts of that scan.
 *
 * @param summarized the same aggregation over key summaries, or null to read rows
 */
record ScanAggregation(
    Aggregate aggregate, @Nullable SummarizedAggregation summarized, OperatorContext context) {
  static ScanAggregation create(
      Aggregate aggregate, boolean readsSummaries, OperatorContext context) {
    return new ScanAggregation(
        aggregate,
        readsSummaries ? SummarizedAggregation.tryRewrite(aggregate, _ -> true) : null,
        context);
  }

  /** Returns the projections and filters directly below {@code aggregate}, lowest first. */
  static List<PlanNode> listOperators(Aggregate aggregate) {
    List<PlanNode> operators = new ArrayList<>();
    for (PlanNode node = aggregate.input();
        node instanceof Project || node instanceof Filter;
        node = node.getInputs().getFirst()) {
      operators.addFirst(node);
    }
    return operators;
  }

  /** Returns the aggregation that merges the results of {@code calls} in {@code partials}. */
  static Aggregate createMerge(PlanNode partials, List<Column> keys, List<AggregateCall> calls) {
    // Never partial: that would pass groups through unmerged, because the first segment's groups
    // are all new.
    return new Aggregate(
        partials,
        keys,
        calls.stream()
            .map(
                call ->
                    new AggregateCall(
                        call.output(),
                        requireNonNull(call.findMergingName()),
                        List.of(call.output())))
            .toList(),
        false);
  }

  /** Returns the groups of the rows of the unread {@code scans}. */
  BatchSource aggregateScans(List<Supplier<BatchSource>> scans) {
    Iterator<Supplier<BatchSource>> remaining = scans.iterator();
    BatchSource source =
        new Concatenation(
            () -> remaining.hasNext() ? openInput(remaining.next().get()) : null, () -> {});
    Aggregate evaluated = summarized == null ? aggregate : summarized.aggregate();
    EvaluationContext evaluation = context.getEvaluationContext();
    for (PlanNode operator : listOperators(evaluated)) {
      List<Column> layout = operator.getInputs().getFirst().getOutputColumns();
      source =
          operator instanceof Project project
              ? MapOperator.createProjection(source, layout, project.assignments(), evaluation)
              : MapOperator.createFilter(
                  source, layout, ((Filter) operator).predicate(), layout, evaluation);
    }
    return AggregateOperator.create(evaluated, source, context);
  }

  private BatchSource openInput(BatchSource scan) {
    return summarized == null ? scan : SummaryScan.open(scan, summarized.statistics());
  }

  /** Merges groups of {@code aggregate}. */
  BatchSource mergeGroups(BatchSource partials) {
    return AggregateOperator.create(
        createMerge(aggregate, aggregate.keys(), aggregate.aggregates()), partials, context);
  }
}
