package dev.convoy.server.local;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.Cancellation;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlException;
import dev.convoy.types.function.BatchTooLargeException;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.ConstantVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state of one run of a {@link LocalPlan}. */
final class LocalRun {
  /** Ends a plan or a run that the optimizer's plan must replace. */
  static final class DeclinedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    DeclinedException() {
      super(null, null, false, false);
    }
  }

  private static final long MAX_BYTE_COUNT = 24 << 20;
  private static final long UNRESERVED_BYTE_COUNT = 256 << 10;

  private final LocalEnvironment environment;
  private final List<FlatVector> parameters;
  private final MemoryReservation reservation;
  private final Map<Object, Set<Long>> hashesByStep = new HashMap<>();
  private boolean hasReadSnapshot;
  private boolean hasChangedRows;
  private int lockedKeyCount;
  private int @Nullable [] trackedLabels;
  private long byteCount;

  LocalRun(
      LocalEnvironment environment, List<FlatVector> parameters, MemoryReservation reservation) {
    this.environment = environment;
    this.parameters = parameters;
    this.reservation = reservation;
  }

  static void declineUnless(boolean condition) {
    if (!condition) {
      throw new DeclinedException();
    }
  }

  long getByteCount() {
    return byteCount;
  }

  LocalEnvironment getEnvironment() {
    return environment;
  }

  /**
   * Calls {@code action}, and declines after its error: the optimizer's plan may not evaluate the
   * failing expression on that row.
   */
  <T> T compute(Supplier<T> action) {
    try {
      return environment.callInSlices(action);
    } catch (SqlException | BatchTooLargeException | EvaluationContext.MissingClockException _) {
      Cancellation.checkCancellation();
      throw new DeclinedException();
    }
  }

  /** Returns {@code rows} with one more column for each parameter. */
  Batch appendParameters(Batch rows) {
    Vector[] vectors = new Vector[parameters.size()];
    Arrays.setAll(
        vectors,
        index ->
            rows.getRowCount() == 1
                ? parameters.get(index)
                : new ConstantVector(parameters.get(index), rows.getRowCount()));
    return rows.appendColumns(new Batch(rows.getRowCount(), vectors));
  }

  /** Returns {@code expression} with constants in place of {@code parameterColumns}. */
  Expression fillParameters(Expression expression, List<Column> parameterColumns) {
    return Expressions.rewrite(
        expression,
        node ->
            node instanceof Column column && parameterColumns.contains(column)
                ? new Constant(
                    column.type(), parameters.get(parameterColumns.indexOf(column)).getValue(0))
                : node);
  }

  /** Call before {@code rows} are copied. */
  void reserveRows(Batch rows) {
    byteCount += BatchSizes.measureRows(rows, 0, rows.getRowCount());
    declineUnless(
        byteCount <= UNRESERVED_BYTE_COUNT
            || (byteCount <= MAX_BYTE_COUNT && reservation.tryResize(2 * byteCount)));
  }

  /**
   * Returns the mutable set in which {@code step} keeps the hashes of the rows that it has seen.
   */
  Set<Long> getSeenHashes(Object step) {
    return hashesByStep.computeIfAbsent(step, _ -> new HashSet<>());
  }

  /** {@code labels} has a number for each row that enters the next step. */
  void startTracking(int[] labels) {
    trackedLabels = labels;
  }

  /** Call when a step keeps only {@code rows} of its input. */
  void retainRows(int[] rows) {
    if (trackedLabels != null) {
      trackedLabels = LookupJoin.selectElements(trackedLabels, rows);
    }
  }

  /** Returns the labels of the rows that have left the last step. */
  int[] finishTracking() {
    int[] labels = requireNonNull(trackedLabels);
    trackedLabels = null;
    return labels;
  }

  void clearSeenHashes() {
    hashesByStep.clear();
  }

  /** Call when the result may depend on stored rows that are not locked. */
  void recordSnapshotRead() {
    hasReadSnapshot = true;
  }

  /** Throws 40001 if the locked rows are newer than others that the run has read. */
  void recordLocks(int keyCount, boolean hasChanged) {
    lockedKeyCount = keyCount;
    hasChangedRows = hasChanged;
    if (hasChanged && hasReadSnapshot) {
      throw SqlException.createChangedLockedRow();
    }
  }

  /** Returns whether each key that the run has looked up is locked. */
  boolean isLocked() {
    return lockedKeyCount > 0 && !hasReadSnapshot;
  }

  /**
   * No prepare checks a key that yields no row, and its lock may be lost with its leader. So a
   * result with {@code rowCount} rows stands only if all keys have one, or were read in one
   * snapshot.
   */
  boolean needsRepetition(int rowCount) {
    return hasChangedRows && lockedKeyCount > 1 && rowCount < lockedKeyCount;
  }

  /** Forgets what the run has done since it had {@code earlierByteCount}. */
  void startRepetition(long earlierByteCount) {
    byteCount = earlierByteCount;
    hasReadSnapshot = false;
    clearSeenHashes();
  }
}
