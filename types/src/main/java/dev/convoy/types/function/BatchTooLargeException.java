package dev.convoy.types.function;

/** Asks the caller of a {@link FunctionKernel} to evaluate fewer rows at a time. */
public final class BatchTooLargeException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int fittingRowCount;

  public BatchTooLargeException(int fittingRowCount) {
    super(null, null, false, false);
    this.fittingRowCount = fittingRowCount;
  }

  /** Returns a positive row count below that of the refused batch. */
  public int getFittingRowCount() {
    return fittingRowCount;
  }
}
