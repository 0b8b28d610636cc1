package dev.convoy.cli.transfer.table;

/** A value has two readings, between which an option or the other values of its column decide. */
public final class AmbiguousValueException extends IllegalArgumentException {
  public AmbiguousValueException(String message) {
    super(message);
  }

  /** Each value of a large file can raise this, and then be read by its column's convention. */
  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
