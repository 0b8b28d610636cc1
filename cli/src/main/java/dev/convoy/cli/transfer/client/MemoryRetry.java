package dev.convoy.cli.transfer.client;

import dev.convoy.types.SqlState;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Lets jobs run side by side, and repeats one alone if a node lacked memory for it, as happens with
 * very wide rows.
 */
public final class MemoryRetry {
  /** Has no effect if it fails for lack of memory. */
  public interface Job<T> {
    T run() throws SQLException, IOException;
  }

  private final ReadWriteLock lock = new ReentrantReadWriteLock(true);

  public <T> T runJob(Job<T> job) throws SQLException, IOException {
    try {
      return runLocked(job, lock.readLock());
    } catch (SQLException | IOException failure) {
      // The driver's stream wraps an error that arrives during COPY.
      Throwable cause = failure instanceof IOException ? failure.getCause() : failure;
      if (cause instanceof SQLException error
          && SqlState.OUT_OF_MEMORY.getCode().equals(error.getSQLState())) {
        return runLocked(job, lock.writeLock());
      }
      throw failure;
    }
  }

  private static <T> T runLocked(Job<T> job, Lock lock) throws SQLException, IOException {
    lock.lock();
    try {
      return job.run();
    } finally {
      lock.unlock();
    }
  }
}
