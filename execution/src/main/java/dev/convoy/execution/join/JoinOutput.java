package dev.convoy.execution.join;

import dev.convoy.execution.ColumnLayout;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.ScratchArrays;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Assembles the output batches of a join. */
final class JoinOutput {
  private final JoinKind kind;
  private final PairProjection projection;
  private final int[] outputIndexes;
  private final LongVector marks = new LongVector(SqlType.BOOLEAN);
  private int[] rows = new int[0];
  private int[] nullRows = new int[0];

  JoinOutput(JoinLayout layout) {
    HashJoin node = layout.node();
    kind = node.kind();
    projection = new PairProjection(layout, node.columns());
    List<Column> columns =
        node.mark() == null
            ? projection.getColumns()
            : ImmutableLists.concatenate(projection.getColumns(), List.of(node.mark().output()));
    outputIndexes = ColumnLayout.getIndexes(columns, node.columns());
  }

  /** Returns {@code count} pairs. Null {@code probeRows} stands for all probe rows. */
  Batch createPairs(
      Batch probe, int @Nullable [] probeRows, BuildTable table, int[] buildRows, int count) {
    return projection
        .gatherPairs(probe, probeRows, table.getPayload(), buildRows, count)
        .selectColumns(outputIndexes);
  }

  /** Returns the probe rows that the join returns without a partner, or null if there is none. */
  @Nullable Batch createProbeRows(Batch probe, byte[] states, BuildTable table) {
    int count = selectRows(states, 0, probe.getRowCount());
    if (count == 0) {
      return null;
    }
    nullRows = ScratchArrays.reserveRows(nullRows, count);
    Arrays.fill(nullRows, 0, count, table.getRowCount());
    return appendMarks(
        projection.gatherPairs(probe, rows, table.getPayload(), nullRows, count), states, 0);
  }

  /**
   * Returns those of the build rows {@code [start, end)} that the join returns without a partner.
   */
  @Nullable Batch createBuildRows(BuildTable table, byte[] states, int start, int end) {
    int count = selectRows(states, start, end);
    return count == 0
        ? null
        : appendMarks(projection.gatherBuildRows(table.getPayload(), rows, count), states, start);
  }

  private int selectRows(byte[] states, int start, int end) {
    rows = ScratchArrays.reserveRows(rows, end - start);
    // Bit s is set if a row in state s is returned.
    int selectedStates =
        switch (kind) {
          case MARK -> -1;
          case SEMI -> 1 << MatchState.TRUE;
          case INNER, LEFT, FULL, SINGLE, ANTI -> 1 << MatchState.FALSE;
        };
    int count = 0;
    for (int row = start; row < end; row++) {
      rows[count] = row;
      count += (selectedStates >>> states[row]) & 1;
    }
    return count;
  }

  private Batch appendMarks(Batch batch, byte[] states, int start) {
    if (kind != JoinKind.MARK) {
      return batch.selectColumns(outputIndexes);
    }
    int count = batch.getRowCount();
    marks.reset(count);
    long[] values = marks.getValues();
    int seenStates = 0;
    for (int i = 0; i < count; i++) {
      values[i] = states[start + i] >> 1;
      seenStates |= 1 << states[start + i];
    }
    if ((seenStates & (1 << MatchState.NULL)) != 0) {
      boolean[] nulls = marks.getWritableNulls();
      for (int i = 0; i < count; i++) {
        nulls[i] = states[start + i] == MatchState.NULL;
      }
    }
    return batch.appendColumns(new Batch(count, marks)).selectColumns(outputIndexes);
  }
}
