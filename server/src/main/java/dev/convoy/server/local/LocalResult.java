package dev.convoy.server.local;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.RowSelector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one run of a {@link LocalPlan}. Those that come from a single lookup can be computed
 * again.
 */
public final class LocalResult {
  private final LocalRun run;
  private final List<LocalPlan.Step> repeatedSteps;
  private final List<Part> parts = new ArrayList<>();

  /** The rows of one batch of the source. */
  private final class Part {
    final Batch input;
    final BitSet finishedInputRows = new BitSet();
    Batch output;

    /** The index in {@link #input} of each row of {@link #output}, ascending. */
    int[] inputRows;

    Part(Batch input) {
      this.input = input;
      output = computeRows(input, IntStream.range(0, input.getRowCount()).toArray());
      inputRows = run.getInputRows();
    }

    Batch recomputeRows(IntPredicate isFinished) {
      for (int row = 0; row < inputRows.length; row++) {
        if (isFinished.test(row)) {
          finishedInputRows.set(inputRows[row]);
        }
      }
      int[] remaining =
          IntStream.range(0, input.getRowCount())
              .filter(row -> !finishedInputRows.get(row))
              .toArray();
      Batch recomputed =
          computeRows(
              new RowSelector(input.getTypes()).selectRows(input, remaining, remaining.length),
              remaining);
      if (remaining.length > 0) {
        mergeRows(recomputed, run.getInputRows());
      }
      return recomputed;
    }

    private void mergeRows(Batch recomputed, int[] recomputedRows) {
      int[] mergedRows =
          IntStream.concat(finishedInputRows.stream(), Arrays.stream(recomputedRows))
              .sorted()
              .toArray();
      Batch both = concatenate(output, recomputed);
      int[] order =
          Arrays.stream(mergedRows)
              .map(
                  row ->
                      finishedInputRows.get(row)
                          ? Arrays.binarySearch(inputRows, row)
                          : inputRows.length + Arrays.binarySearch(recomputedRows, row))
              .toArray();
      output = new RowSelector(both.getTypes()).selectRows(both, order, order.length);
      inputRows = mergedRows;
    }

    /** An empty batch may lack columns. */
    private static Batch concatenate(Batch first, Batch second) {
      if (first.getRowCount() == 0 || second.getRowCount() == 0) {
        return first.getRowCount() == 0 ? second : first;
      }
      BatchBuilder both = new BatchBuilder(first.getTypes());
      both.appendAll(first);
      both.appendAll(second);
      return both.toBatch();
    }
  }

  /** {@code repeatedSteps} start with the plan's last lookup, if it has one. */
  LocalResult(LocalRun run, List<LocalPlan.Step> repeatedSteps) {
    this.run = run;
    this.repeatedSteps = repeatedSteps;
  }

  void addInput(Batch rows) {
    if (!repeatedSteps.isEmpty()) {
      run.reserveRows(rows);
    }
    parts.add(new Part(repeatedSteps.isEmpty() ? rows : rows.copy()));
  }

  /** Returns the rows in the order of the source. */
  public List<Batch> listBatches() {
    return parts.stream().map(part -> part.output).filter(rows -> rows.getRowCount() > 0).toList();
  }

  /** Returns whether the run has read no stored rows but those of one lookup in {@code table}. */
  public boolean readsOnly(TableDescriptor table) {
    return run.getLookupCount() == 1
        && !repeatedSteps.isEmpty()
        && repeatedSteps.getFirst() instanceof LookupJoin lookup
        && lookup.scan().table().tableId() == table.tableId();
  }

  /**
   * Repeats the lookup and the later steps for each row of the source whose result is not finished,
   * and returns the new rows. Returns null if the run declines.
   *
   * @param finishedRows selects the rows of a batch that stay, also in later calls
   */
  public @Nullable List<Batch> tryRecomputeRows(Function<Batch, IntPredicate> finishedRows) {
    run.clearSeenHashes();
    try {
      return parts.stream()
          .map(
              part ->
                  part.recomputeRows(
                      part.output.getRowCount() == 0
                          ? _ -> false
                          : finishedRows.apply(part.output)))
          .filter(rows -> rows.getRowCount() > 0)
          .toList();
    } catch (LocalRun.DeclinedException _) {
      return null;
    }
  }

  private Batch computeRows(Batch input, int[] inputRows) {
    run.setInputRows(inputRows);
    Batch rows = LocalPlan.applySteps(repeatedSteps, input, run);
    run.reserveRows(rows);
    return rows.copy();
  }
}
