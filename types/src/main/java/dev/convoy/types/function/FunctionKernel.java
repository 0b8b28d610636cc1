package dev.convoy.types.function;

import dev.convoy.types.BoxedValues;
import dev.convoy.types.Cancellation;
import dev.convoy.types.WorkingMemory;
import dev.convoy.types.kernel.FastPath;
import dev.convoy.types.kernel.FlatOperand;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.Vector;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates one call or cast on vectors, reusing its result. Belongs to one thread. */
public final class FunctionKernel {
  private static final int MAX_ROWS_PER_CHECKPOINT = 64;
  private static final long CHECKPOINT_INTERVAL_NANOS = 200_000;

  private final Arguments rowArguments;
  // The other arguments are constants, which the fast path may read.
  private final int[] variableIndexes;
  private final boolean isStrict;
  private final Overload.Body body;
  private final @Nullable FastPath fastPath;
  private final FlatVector result;
  private final boolean hasWideResult;
  private KernelGroup group = new KernelGroup(false);
  private long reportedBytes;
  private int rowsPerCheckpoint = 1;

  FunctionKernel(
      Arguments rowArguments, boolean isStrict, Overload.Body body, @Nullable FastPath fastPath) {
    this.rowArguments = rowArguments;
    variableIndexes =
        IntStream.range(0, rowArguments.getCount())
            .filter(index -> !rowArguments.hasValue(index))
            .toArray();
    this.isStrict = isStrict;
    this.body = body;
    this.fastPath = fastPath;
    result = FlatVector.create(rowArguments.getResultType());
    hasWideResult = BatchSizes.hasVariableWidth(result.getType());
  }

  /** Call before {@link #evaluate}. Does nothing for a result of fixed width. */
  public void joinGroup(KernelGroup newGroup) {
    if (hasWideResult) {
      group = newGroup;
      newGroup.addKernel();
    }
  }

  /** Returns one result per row, borrowed until the next call. */
  public FlatVector evaluate(Vector[] arguments, int rowCount) {
    if (fastPath != null && hasSmallArguments(arguments, rowCount)) {
      result.reset(rowCount);
      for (Vector argument : arguments) {
        FlatOperand.mergeNulls(argument, result);
      }
      if (fastPath.tryApply(arguments, result)) {
        if (hasWideResult) {
          checkFastResult(rowCount);
        }
        return result;
      }
    }
    try (WorkingMemory memory = new WorkingMemory()) {
      memory.addBytes(BatchSizes.measureBoxingBytes(new Batch(rowCount, arguments)));
      evaluateRows(arguments, rowCount);
    } finally {
      for (int index : variableIndexes) {
        rowArguments.setValue(index, null);
      }
    }
    return result;
  }

  private void evaluateRows(Vector[] arguments, int rowCount) {
    result.clear();
    long byteCount = 0;
    long maxByteCount = group.getMaxResultBytes();
    for (int row = 0; row < rowCount; ) {
      Cancellation.checkCancellation();
      long startNanos = System.nanoTime();
      for (int end = Math.min(rowCount, row + rowsPerCheckpoint); row < end; row++) {
        Object value = evaluateRow(arguments, row);
        if (hasWideResult) {
          byteCount += BoxedValues.estimateBytes(value);
          if (byteCount > maxByteCount && rowCount > 1) {
            throw new BatchTooLargeException(Math.max(1, row / 2));
          }
          rowArguments.reserveResult(byteCount);
        }
        result.appendValue(value);
      }
      rowsPerCheckpoint =
          System.nanoTime() - startNanos > CHECKPOINT_INTERVAL_NANOS
              ? 1
              : Math.min(MAX_ROWS_PER_CHECKPOINT, 2 * rowsPerCheckpoint);
    }
    if (hasWideResult) {
      reportRetainedBytes();
    }
  }

  private void checkFastResult(int rowCount) {
    reportRetainedBytes();
    long byteCount = BatchSizes.measureRows(result, 0, rowCount);
    if (byteCount > group.getMaxResultBytes() && rowCount > 1) {
      throw new BatchTooLargeException(
          (int) Math.max(1, rowCount * group.getMaxResultBytes() / byteCount / 2));
    }
  }

  /** A result past {@link BatchSizes#MAX_BYTES} has a reservation of its own. */
  private void reportRetainedBytes() {
    long byteCount = Math.min(BatchSizes.MAX_BYTES, result.getRetainedBytes());
    long addedBytes = byteCount - reportedBytes;
    reportedBytes = byteCount;
    group.addRetainedBytes(addedBytes);
  }

  /** A fast path expands encoded arguments, and reserves no memory. */
  private static boolean hasSmallArguments(Vector[] arguments, int rowCount) {
    return BatchSizes.measureRows(new Batch(rowCount, arguments), 0, rowCount)
        <= BatchSizes.MAX_BYTES;
  }

  private @Nullable Object evaluateRow(Vector[] arguments, int row) {
    boolean hasNull = false;
    for (int i = 0; i < arguments.length; i++) {
      if (row == 0 || !(arguments[i] instanceof ConstantVector)) {
        rowArguments.setValue(i, arguments[i].getValue(row));
      }
      hasNull |= !rowArguments.hasValue(i);
    }
    return hasNull && isStrict ? null : body.apply(rowArguments);
  }
}
