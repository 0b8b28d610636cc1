package dev.convoy.execution.join;

import dev.convoy.execution.OperatorContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.ScratchArrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the match states of the left rows of a semi, anti or mark join, on whichever side they
 * are. A left row takes no further candidates once its state is final.
 *
 * <p>A hashed mark test is true only for pairs with equal operands, which one lookup finds. It is
 * NULL only for pairs with a NULL operand, so two more passes visit just those.
 */
final class ExistenceMatcher {
  private final JoinLayout layout;
  private final BuildTable table;
  private final Batch buildPayload;
  private final PairConditions conditions;
  private final OperatorContext context;
  private final ProbeLookup keyLookup;
  private final @Nullable ProbeLookup valueLookup;
  private final PairScanner scanner = new PairScanner();
  private final RowPairs pairs = new RowPairs();
  private int[] passGroupIds = new int[0];
  private final int[] activeRows = new int[Batch.MAX_ROW_COUNT];
  private final int[] cursors = new int[Batch.MAX_ROW_COUNT];

  ExistenceMatcher(
      JoinLayout layout, BuildTable table, PairConditions conditions, OperatorContext context) {
    this.layout = layout;
    this.table = table;
    this.buildPayload = table.getPayload();
    this.conditions = conditions;
    this.context = context;
    this.keyLookup = new ProbeLookup(layout, table.getKeyTable(), layout.probe().getKeyIndexes());
    this.valueLookup =
        layout.hasHashedTest()
            ? new ProbeLookup(
                layout, table.getValueTable(), layout.probe().getKeyAndOperandIndexes())
            : null;
  }

  /** Raises {@code states}, which belong to the rows of the left input. */
  void matchBatch(Batch probe, byte[] states) {
    if (valueLookup == null) {
      runPass(
          probe,
          table.getKeyChains(),
          keyLookup.findGroups(probe),
          states,
          MatchState.TRUE,
          conditions.hasTest());
      return;
    }
    runPass(
        probe,
        table.getValueChains(),
        valueLookup.findGroups(probe),
        states,
        MatchState.TRUE,
        false);
    int rowCount = probe.getRowCount();
    int keyCount = layout.probe().keys().size();
    int operandEnd = keyCount + layout.probe().operands().size();
    boolean hasNullOperands =
        IntStream.range(keyCount, operandEnd)
            .anyMatch(index -> probe.getVector(index).mayHaveNulls());
    RowChains nullOperandChains = table.getNullOperandChains();
    if (!hasNullOperands && nullOperandChains == null) {
      return;
    }
    int[] groupIds = keyLookup.findGroups(probe);
    passGroupIds = ScratchArrays.reserveRows(passGroupIds, rowCount);
    System.arraycopy(groupIds, 0, passGroupIds, 0, rowCount);
    for (int index = keyCount; index < operandEnd; index++) {
      ProbeLookup.clearNullRows(probe.getVector(index), passGroupIds);
    }
    if (nullOperandChains != null) {
      runPass(
          probe, nullOperandChains, passGroupIds, states, MatchState.NULL, conditions.hasTest());
    }
    if (hasNullOperands) {
      for (int row = 0; row < rowCount; row++) {
        passGroupIds[row] = groupIds[row] | ~(passGroupIds[row] >> 31);
      }
      runPass(
          probe, table.getKeyChains(), passGroupIds, states, MatchState.NULL, conditions.hasTest());
    }
  }

  /**
   * Visits the pairs of each probe row with its chain. Without a test, a match gives {@code
   * finalState}.
   */
  private void runPass(
      Batch probe,
      RowChains chains,
      int[] groupIds,
      byte[] states,
      byte finalState,
      boolean evaluatesTest) {
    int rowCount = probe.getRowCount();
    boolean hasCondition = evaluatesTest || layout.hasResidual();
    if (layout.node().buildsLeft()) {
      scanner.startBatch(chains, groupIds, rowCount);
      while ((chains.isIdentity() && !hasCondition)
          ? scanner.readPairs(pairs, Batch.MAX_ROW_COUNT)
          : scanner.readUndecidedPairs(pairs, states, finalState)) {
        evaluatePairs(probe, pairs.buildRows, states, finalState, evaluatesTest);
      }
    } else if (hasCondition) {
      matchInRounds(probe, chains, groupIds, states, finalState, evaluatesTest);
    } else {
      for (int row = 0; row < rowCount; row++) {
        states[row] |= (byte) (finalState & ~(chains.getFirstRow(groupIds[row]) >> 31));
      }
    }
  }

  /** Gives each undecided probe row an equal share of a batch of pairs, until none is left. */
  private void matchInRounds(
      Batch probe,
      RowChains chains,
      int[] groupIds,
      byte[] states,
      byte finalState,
      boolean evaluatesTest) {
    int activeCount = probe.getRowCount();
    for (int row = 0; row < activeCount; row++) {
      activeRows[row] = row;
      cursors[row] = chains.getFirstRow(groupIds[row]);
    }
    for (activeCount = retainUndecidedRows(activeCount, states, finalState);
        activeCount > 0;
        activeCount = retainUndecidedRows(activeCount, states, finalState)) {
      int share = Batch.MAX_ROW_COUNT / activeCount;
      int count = 0;
      for (int i = 0; i < activeCount; i++) {
        int buildRow = cursors[i];
        for (int end = count + share;
            count < end && buildRow != RowChains.END;
            buildRow = chains.getNextRow(buildRow)) {
          pairs.probeRows[count] = activeRows[i];
          pairs.buildRows[count++] = buildRow;
        }
        cursors[i] = buildRow;
      }
      pairs.count = count;
      evaluatePairs(probe, pairs.probeRows, states, finalState, evaluatesTest);
    }
  }

  private int retainUndecidedRows(int activeCount, byte[] states, byte finalState) {
    int count = 0;
    for (int i = 0; i < activeCount; i++) {
      int row = activeRows[i];
      int cursor = cursors[i];
      activeRows[count] = row;
      cursors[count] = cursor;
      count += (~cursor & (states[row] - finalState)) >>> 31;
    }
    return count;
  }

  private void evaluatePairs(
      Batch probe, int[] leftRows, byte[] states, byte finalState, boolean evaluatesTest) {
    context.checkpoint();
    conditions.applyResidual(probe, buildPayload, pairs);
    if (evaluatesTest) {
      conditions.applyTest(probe, buildPayload, pairs, leftRows, states);
      return;
    }
    for (int i = 0; i < pairs.count; i++) {
      states[leftRows[i]] |= finalState;
    }
  }
}
