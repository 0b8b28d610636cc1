package dev.convoy.server.statement;

import dev.convoy.cluster.DeferredUpsert;
import dev.convoy.execution.operator.BatchSlicer;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.DeferrableUpsert;
import dev.convoy.plan.expression.UpsertAction;
import dev.convoy.runtime.QueryResources;
import dev.convoy.server.activity.Canceller;
import dev.convoy.server.activity.TemporarySchema;
import dev.convoy.server.local.LocalPlan;
import dev.convoy.server.local.LocalResult;
import dev.convoy.server.settings.RowSizeLimit;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSource;
import dev.convoy.types.vector.FlatVector;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the statement of a {@link DeferrableUpsert}, and leaves its stored rows to the flush. */
record UpsertDeferral(
    StatementContext context, BoundStatement.Write write, DeferrableUpsert upsert) {
  /** Returns null if {@code write} must lock its rows at once, whatever its values. */
  static @Nullable UpsertDeferral tryCreate(StatementContext context, BoundStatement.Write write) {
    DeferrableUpsert upsert = write.deferrableUpsert();
    // No statement would wait for the rows at a Sync, where drivers expect no error.
    boolean mayCommitAtSync = !context.trace().isInBlock() && !context.trace().endsTransaction();
    return upsert == null || mayCommitAtSync || TemporarySchema.isTemporary(write.table().schema())
        ? null
        : new UpsertDeferral(context, write, upsert);
  }

  /** As {@link #tryDefer(LocalPlan, List)}, for a statement that is bound with its values. */
  @Nullable StatementResult tryDefer() {
    return context
        .callBinding(
            () ->
                Optional.ofNullable(
                    LocalPlan.tryCompile(upsert.input(), List.of(), context.evaluation())))
        .map(plan -> tryDefer(plan, List.of()))
        .orElse(null);
  }

  /**
   * Returns null, and has had no effect, if the write must run in the ordinary way. That also
   * raises the errors of its values, some of which count only for the rows that exist.
   *
   * @param plan computes the input of {@link #upsert}
   */
  @Nullable StatementResult tryDefer(LocalPlan plan, List<FlatVector> parameters) {
    try (SessionSequences.Attempt attempt = context.sequences().startAttempt();
        QueryResources resources = context.node().resources().openQuery(Long.MAX_VALUE)) {
      LocalResult result =
          plan.tryRun(new KeyLookup(context), parameters, resources.createReservation());
      Batch rows = result == null ? null : concatenateBatches(result.batches());
      if (rows == null || !tryDeferRows(rows)) {
        attempt.returnValues();
        return null;
      }
      context.trace().setRowCount(rows.getRowCount());
      return createResult(rows);
    }
  }

  /** Returns null for too few rows. */
  private static @Nullable Batch concatenateBatches(List<Batch> batches) {
    int rowCount = batches.stream().mapToInt(Batch::getRowCount).sum();
    if (rowCount < UpsertAction.MIN_DEFERRED_ROW_COUNT) {
      return null;
    }
    BatchBuilder rows = new BatchBuilder(batches.getFirst().getTypes());
    rows.reserveRows(rowCount);
    batches.forEach(rows::appendAll);
    return rows.toBatch();
  }

  private boolean tryDeferRows(Batch rows) {
    Batch input =
        rows.selectColumns(IntStream.range(0, upsert.action().inputColumns().size()).toArray());
    if (!areRowsValid(input)) {
      return false;
    }
    Canceller canceller = context.session().getCanceller();
    canceller.watchWrites(context.transaction());
    canceller.checkCancellation();
    return context
        .transaction()
        .tryDeferUpsert(
            new DeferredUpsert(
                write.table(),
                input,
                upsert.action(),
                RowSizeLimit.getNodeLimit(context.settings())));
  }

  /**
   * Checks the proposed rows and the updated ones. In these, the proposed value stands for one that
   * depends on the stored row, which no CHECK reads.
   */
  private boolean areRowsValid(Batch input) {
    UpsertAction action = upsert.action();
    int[] proposedIndexes = IntStream.range(0, action.updatedRow().size()).toArray();
    int[] updatedIndexes = proposedIndexes.clone();
    for (int ordinal : proposedIndexes) {
      int index = action.inputColumns().indexOf(action.updatedRow().get(ordinal));
      updatedIndexes[ordinal] = index < 0 ? ordinal : index;
    }
    RowWriter writer = new RowWriter(context);
    WriteTarget target = WriteTarget.open(context, write.table());
    target.setChecks(writer.listChecks(write.table()));
    try (BatchSource slices = new BatchSlicer(input)) {
      for (Batch slice = slices.readBatch(); slice != null; slice = slices.readBatch()) {
        writer.checkRows(target, slice.selectColumns(proposedIndexes));
        if (!Arrays.equals(updatedIndexes, proposedIndexes)) {
          writer.checkRows(target, slice.selectColumns(updatedIndexes));
        }
      }
      return true;
    } catch (SqlException _) {
      Cancellation.checkCancellation();
      return false;
    }
  }

  /** The only value that such a write returns is the statement index of a write set. */
  private StatementResult createResult(Batch rows) {
    return write.returningNames().isEmpty()
        ? new StatementResult.Command("INSERT 0 " + rows.getRowCount())
        : new StatementResult.Rows(
            ResultColumns.ofReturning(write),
            new BatchSlicer(rows.selectColumns(new int[] {rows.getColumnCount() - 1})),
            context.getObjectNames(),
            rowCount -> "INSERT 0 " + rowCount);
  }
}
