package dev.convoy.types;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** An error that reaches the client with its SQLSTATE. */
public final class SqlException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** A message may quote a value of any length. */
  private static final int MAX_MESSAGE_LENGTH = 8192;

  private static final int KEPT_CODE_POINT_COUNT = 1000;

  private final SqlState state;
  private int position;
  private @Nullable ConflictReason conflictReason;
  private @Nullable ErrorDetail detail;

  public SqlException(SqlState state, String message) {
    this(state, message, null);
  }

  public SqlException(SqlState state, String message, @Nullable Throwable cause) {
    // A plan may catch a data error for each row, and the stack trace would be most of its cost.
    super(abbreviateMessage(message), cause, true, !state.getCode().startsWith("22"));
    this.state = state;
  }

  /** Returns the refusal of a construct that is not implemented. */
  public static SqlException createUnsupported(String construct) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, construct + " is not supported");
  }

  public static SqlException createDetailed(
      SqlState state, String message, @Nullable ErrorDetail detail) {
    SqlException error = new SqlException(state, message);
    error.detail = detail;
    return error;
  }

  /** Returns a 40001 with {@code reason}. */
  public static SqlException createConflict(
      ConflictReason reason, String message, @Nullable Throwable cause) {
    SqlException conflict = new SqlException(SqlState.SERIALIZATION_FAILURE, message, cause);
    conflict.conflictReason = reason;
    return conflict;
  }

  /** Returns the 40001 for a row or key that has changed since the snapshot. */
  public static SqlException createConcurrentUpdate(@Nullable Throwable cause) {
    return createConflict(
        ConflictReason.CONCURRENT_UPDATE,
        "could not serialize access due to concurrent update",
        cause);
  }

  /** See {@link ConflictReason#LOCKED_ROW_CHANGED}. */
  public static SqlException createChangedLockedRow() {
    return createConflict(
        ConflictReason.LOCKED_ROW_CHANGED,
        "could not serialize access due to concurrent update",
        null);
  }

  /** Returns the SqlException that {@code failure} is or wraps, else an internal error. */
  public static SqlException from(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof SqlException exception) {
        return exception;
      }
      if (cause instanceof StackOverflowError) {
        return new SqlException(
            SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded", failure);
      }
      if (cause instanceof OutOfMemoryError) {
        return new SqlException(SqlState.OUT_OF_MEMORY, "out of memory", failure);
      }
    }
    return new SqlException(SqlState.INTERNAL_ERROR, "internal error: " + failure, failure);
  }

  /** Returns a copy that points at the character {@code newPosition}, from 1, of the SQL text. */
  public SqlException withPosition(int newPosition) {
    SqlException copy = new SqlException(state, getMessage(), getCause());
    copy.position = newPosition;
    copy.conflictReason = conflictReason;
    copy.detail = detail;
    return copy;
  }

  /** Returns the position in the SQL text, or 0 if it is unknown. */
  public int getPosition() {
    return position;
  }

  public @Nullable ConflictReason getConflictReason() {
    return conflictReason;
  }

  public @Nullable ErrorDetail getDetail() {
    return detail;
  }

  public SqlState getState() {
    return state;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }

  private static String abbreviateMessage(String message) {
    if (message.length() <= MAX_MESSAGE_LENGTH) {
      return message;
    }
    int start = message.offsetByCodePoints(0, KEPT_CODE_POINT_COUNT);
    int end = message.offsetByCodePoints(message.length(), -KEPT_CODE_POINT_COUNT);
    return message.substring(0, start)
        + " ["
        + message.codePointCount(start, end)
        + " characters omitted] "
        + message.substring(end);
  }
}
