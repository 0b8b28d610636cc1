package dev.convoy.execution.join;

import dev.convoy.execution.OperatorContext;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.BatchSource;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Joins a stream of probe rows with one build table. */
final class JoinProbe implements BatchSource {
  /**
   * The states of all probe rows when they are joined with several tables in turn. Rows without a
   * partner are returned with the last table.
   */
  record CarriedStates(byte[] states, boolean isLastTable) {}

  private final JoinLayout layout;
  private final BuildTable table;
  private final BatchSource source;
  private final @Nullable CarriedStates carried;
  private final OperatorContext context;
  private final PairConditions conditions;
  private final JoinOutput output;
  private final @Nullable ExistenceMatcher matcher;
  private final ProbeLookup lookup;
  private final PairScanner scanner = new PairScanner();
  private final RowPairs pairs = new RowPairs();
  private final byte[] probeStates = new byte[Batch.MAX_ROW_COUNT];
  private final byte[] buildStates;
  // With unique build keys, a probe row has at most one candidate, and these joins need no states.
  private final boolean extendsProbeRows;
  private final boolean filtersProbeRows;
  private @Nullable Batch probe;
  private boolean isProbeFinished;
  private int carriedOffset;
  private int nextBuildRow;
  private int maxPairCount;

  JoinProbe(
      JoinLayout layout,
      BuildTable table,
      BatchSource source,
      @Nullable CarriedStates carried,
      OperatorContext context) {
    this.layout = layout;
    this.table = table;
    this.source = source;
    this.carried = carried;
    this.context = context;
    this.conditions = new PairConditions(layout, context.getEvaluationContext());
    this.output = new JoinOutput(layout);
    this.matcher =
        layout.returnsPairs() ? null : new ExistenceMatcher(layout, table, conditions, context);
    this.lookup = new ProbeLookup(layout, table.getKeyTable(), layout.probe().getKeyIndexes());
    this.buildStates = new byte[layout.tracksBuildRows() ? table.getRowCount() : 0];
    boolean isStateless =
        table.getKeyChains().isIdentity()
            && !layout.tracksBuildRows()
            && carried == null
            && BatchSizes.getMaxRowCount(table.getMaxRowBytes()) == Batch.MAX_ROW_COUNT;
    this.extendsProbeRows =
        isStateless && layout.returnsPairs() && layout.tracksProbeRows() && !layout.hasResidual();
    this.filtersProbeRows = isStateless && !layout.returnsUnmatchedProbeRows();
    this.isProbeFinished =
        table.getRowCount() == 0 && !layout.returnsUnmatchedProbeRows() && carried == null;
  }

  @Override
  public @Nullable Batch readBatch() {
    while (!isProbeFinished) {
      context.checkpoint();
      Batch result = probe == null ? startBatch() : continueBatch(probe);
      if (result != null) {
        return result;
      }
    }
    while (nextBuildRow < buildStates.length) {
      context.checkpoint();
      int start = nextBuildRow;
      nextBuildRow = Math.min(buildStates.length, start + Batch.MAX_ROW_COUNT);
      Batch result = output.createBuildRows(table, buildStates, start, nextBuildRow);
      if (result != null) {
        return result;
      }
    }
    return null;
  }

  private @Nullable Batch startBatch() {
    Batch batch = source.readBatch();
    if (batch == null) {
      isProbeFinished = true;
      return null;
    }
    int rowCount = batch.getRowCount();
    if (extendsProbeRows) {
      return extendProbeRows(batch);
    }
    if (filtersProbeRows) {
      pairs.setUniqueMatches(lookup.findGroups(batch), rowCount);
      conditions.applyResidual(batch, table.getPayload(), pairs);
      return pairs.count == 0
          ? null
          : output.createPairs(batch, pairs.probeRows, table, pairs.buildRows, pairs.count);
    }
    if (carried == null) {
      Arrays.fill(probeStates, 0, rowCount, MatchState.FALSE);
    } else {
      System.arraycopy(carried.states(), carriedOffset, probeStates, 0, rowCount);
    }
    if (matcher != null) {
      matcher.matchBatch(batch, layout.node().buildsLeft() ? buildStates : probeStates);
      return finishBatch(batch);
    }
    scanner.startBatch(table.getKeyChains(), lookup.findGroups(batch), rowCount);
    maxPairCount =
        BatchSizes.getMaxRowCount(table.getMaxRowBytes() + BatchSizes.measureWidestRow(batch));
    probe = batch;
    return null;
  }

  /**
   * An outer join with unique build keys returns each probe row once, so its vectors pass through.
   */
  private Batch extendProbeRows(Batch batch) {
    int[] buildRows = lookup.findGroups(batch);
    int nullRow = table.getRowCount();
    int rowCount = batch.getRowCount();
    for (int row = 0; row < rowCount; row++) {
      buildRows[row] += (nullRow + 1) & (buildRows[row] >> 31);
    }
    return output.createPairs(batch, null, table, buildRows, rowCount);
  }

  private @Nullable Batch continueBatch(Batch batch) {
    if (!scanner.readPairs(pairs, maxPairCount)) {
      probe = null;
      return finishBatch(batch);
    }
    conditions.applyResidual(batch, table.getPayload(), pairs);
    if (layout.tracksProbeRows()) {
      markMatches(pairs.probeRows, probeStates);
    }
    if (layout.tracksBuildRows()) {
      markMatches(pairs.buildRows, buildStates);
    }
    return pairs.count == 0
        ? null
        : output.createPairs(batch, pairs.probeRows, table, pairs.buildRows, pairs.count);
  }

  private void markMatches(int[] rows, byte[] states) {
    int previousStates = 0;
    for (int i = 0; i < pairs.count; i++) {
      previousStates |= states[rows[i]];
      states[rows[i]] = MatchState.TRUE;
    }
    if (previousStates != 0 && layout.getKind() == JoinKind.SINGLE) {
      throw new SqlException(
          SqlState.CARDINALITY_VIOLATION,
          "more than one row returned by a subquery used as an expression");
    }
  }

  private @Nullable Batch finishBatch(Batch batch) {
    if (carried != null) {
      System.arraycopy(probeStates, 0, carried.states(), carriedOffset, batch.getRowCount());
      carriedOffset += batch.getRowCount();
    }
    return layout.tracksProbeRows() && (carried == null || carried.isLastTable())
        ? output.createProbeRows(batch, probeStates, table)
        : null;
  }

  @Override
  public void close() {
    source.close();
  }
}
