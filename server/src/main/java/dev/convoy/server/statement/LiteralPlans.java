package dev.convoy.server.statement;

import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.execution.operator.ValuesOperator;
import dev.convoy.plan.evaluation.CompiledExpression;
import dev.convoy.plan.evaluation.ExpressionCompiler;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SequencePipeline;
import dev.convoy.plan.node.Values;
import dev.convoy.server.system.SystemCatalog;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.Vector;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates plans that consist of VALUES and projections, or of the columns of one system table,
 * without the optimizer and without workers.
 */
public final class LiteralPlans {
  private LiteralPlans() {}

  public static boolean isLiteral(PlanNode plan) {
    return isProjectionOfValues(plan) || findSystemScan(plan) != null;
  }

  private static boolean isProjectionOfValues(PlanNode plan) {
    return plan instanceof Values
        || (plan instanceof Project project && isProjectionOfValues(project.input()));
  }

  /**
   * A client may read {@code convoy.last_query} after each commit. System tables have negative ids.
   */
  private static @Nullable Scan findSystemScan(PlanNode plan) {
    return plan instanceof Project project
            && project.input() instanceof Scan scan
            && scan.table().tableId() < 0
            && project.assignments().stream()
                .allMatch(assignment -> assignment.expression() instanceof Column)
        ? scan
        : null;
  }

  /** Evaluates {@code plan} on the reader's thread, where a cancellation can end it. */
  static BatchSource openPlan(PlanNode plan, StatementContext context) {
    Scan scan = findSystemScan(plan);
    if (scan != null) {
      int[] ordinals =
          ((Project) plan)
              .assignments().stream()
                  .mapToInt(
                      assignment ->
                          scan.ordinals().get(scan.columns().indexOf(assignment.expression())))
                  .toArray();
      return Concatenation.defer(
          () ->
              new BatchSlicer(
                  SystemCatalog.readTable(scan.table(), context.getSystemContext())
                      .selectColumns(ordinals)),
          () -> {});
    }
    boolean hasSingleRows = SequencePipeline.isPipeline(plan);
    context.sequences().startPlan(plan);
    BatchSource source =
        context.callInSlices(() -> openOperators(plan, hasSingleRows, context.evaluation()));
    return new BatchSource() {
      @Override
      public @Nullable Batch readBatch() {
        return context.callInSlices(() -> Optional.ofNullable(source.readBatch())).orElse(null);
      }

      @Override
      public void close() {
        source.close();
      }
    };
  }

  private static BatchSource openOperators(
      PlanNode plan, boolean hasSingleRows, EvaluationContext context) {
    if (plan instanceof Project project) {
      List<CompiledExpression> expressions =
          project.assignments().stream()
              .map(
                  assignment ->
                      ExpressionCompiler.compile(
                          assignment.expression(), project.input().getOutputColumns(), context))
              .toList();
      return new MapOperator(
          openOperators(project.input(), hasSingleRows, context),
          batch ->
              new Batch(
                  batch.getRowCount(),
                  expressions.stream()
                      .map(expression -> expression.evaluate(batch))
                      .toArray(Vector[]::new)));
    }
    return ValuesOperator.create((Values) plan, hasSingleRows, context);
  }
}
