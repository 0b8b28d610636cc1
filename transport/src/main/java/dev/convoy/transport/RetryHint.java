package dev.convoy.transport;

/** As the cause of a handler's failure, it reaches the caller, and says where to try next. */
public final class RetryHint extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int leaderId;
  private final boolean isRecovering;

  /**
   * Creates a hint without a stack trace.
   *
   * @param leaderId the node that should serve the request, or 0
   * @param isRecovering whether the failure's message says what the node is waiting for
   */
  public RetryHint(int leaderId, boolean isRecovering) {
    super(null, null, false, false);
    this.leaderId = leaderId;
    this.isRecovering = isRecovering;
  }

  /** Returns the hint of {@code failure}, or one that says nothing. */
  public static RetryHint readFrom(Throwable failure) {
    return failure.getCause() instanceof RetryHint hint ? hint : new RetryHint(0, false);
  }

  public int getLeaderId() {
    return leaderId;
  }

  public boolean isRecovering() {
    return isRecovering;
  }
}
