package dev.convoy.server.local;

import dev.convoy.optimizer.rewrite.PlainBarriers;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.runtime.Limits;
import dev.convoy.types.Cancellation;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A compiled local plan. It can be run repeatedly, by one thread at a time. */
public final class LocalPlan {
  /** More rows are found faster by a parallel scan. */
  public static final int MAX_SOURCE_ROW_COUNT = 16_384;

  private static final long MAX_SMALL_BYTES = 16 << 10;

  /** Transforms one batch. The result is borrowed until the next call, and may be empty. */
  interface Step {
    Batch apply(Batch rows, LocalRun run);
  }

  private final Function<LocalRun, BatchSource> source;
  private final List<Step> steps;

  /** The index of the last lookup, or the step count. */
  private final int lookupIndex;

  private boolean isSmall = true;

  LocalPlan(Function<LocalRun, BatchSource> source, List<Step> steps) {
    this.source = source;
    this.steps = steps;
    lookupIndex =
        IntStream.range(0, steps.size())
            .filter(index -> steps.get(index) instanceof LookupJoin)
            .max()
            .orElse(steps.size());
  }

  /** Returns null if {@code plan}, which may read {@code parameters}, needs the optimizer. */
  public static @Nullable LocalPlan tryCompile(
      PlanNode plan, List<Column> parameters, EvaluationContext evaluation) {
    try {
      return new LocalPlanner(parameters, evaluation)
          .planNode(PlainBarriers.removeAll(plan), Set.copyOf(plan.getOutputColumns()))
          .build(plan.getOutputColumns());
    } catch (LocalRun.DeclinedException | SqlException _) {
      Cancellation.checkCancellation();
      return null;
    }
  }

  /**
   * Returns all rows, which {@code reservation} then covers. Returns null if they are too many or
   * too large, if an expression fails, or if a key repeats where that matters. The run has had no
   * effect then.
   *
   * @param parameters a vector of one row for each parameter
   */
  public @Nullable LocalResult tryRun(
      LocalEnvironment environment, List<FlatVector> parameters, MemoryReservation reservation) {
    boolean wasSmall = isSmall;
    isSmall = false;
    try {
      LocalRun run = new LocalRun(environment, parameters, reservation);
      LocalResult result = collectRows(run);
      isSmall = wasSmall && run.getByteCount() <= MAX_SMALL_BYTES;
      return result;
    } catch (LocalRun.DeclinedException _) {
      reservation.resize(0);
      return null;
    }
  }

  /**
   * Returns whether all runs so far have succeeded with few bytes, so that the compiled expressions
   * retain small buffers.
   */
  public boolean isSmall() {
    return isSmall;
  }

  static Batch applySteps(List<Step> steps, Batch input, LocalRun run) {
    Batch rows = input;
    for (int index = 0; index < steps.size() && rows.getRowCount() > 0; index++) {
      rows = steps.get(index).apply(rows, run);
    }
    return rows;
  }

  LocalResult collectRows(LocalRun run) {
    LocalResult result = new LocalResult(run, steps.subList(lookupIndex, steps.size()));
    try (BatchSource input = source.apply(run)) {
      for (int sourceRowCount = 0; ; ) {
        Batch rows = run.compute(() -> Optional.ofNullable(input.readBatch())).orElse(null);
        if (rows == null) {
          return result;
        }
        sourceRowCount += rows.getRowCount();
        LocalRun.declineUnless(
            sourceRowCount <= Limits.getLimit("local source rows", 8, MAX_SOURCE_ROW_COUNT));
        run.setInputRows(new int[rows.getRowCount()]);
        rows = applySteps(steps.subList(0, lookupIndex), rows, run);
        if (rows.getRowCount() > 0) {
          result.addInput(rows);
        }
      }
    }
  }
}
