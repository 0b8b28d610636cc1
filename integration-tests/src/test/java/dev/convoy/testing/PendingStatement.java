package dev.convoy.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;

/** A statement that runs on another thread, because it waits for a lock. */
public record PendingStatement(String processId, Future<Long> result) {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Sends {@code sql}, and returns once it has finished or {@code observer} sees it wait. */
  public static PendingStatement start(SqlClient client, String sql, SqlClient observer)
      throws SQLException {
    FutureTask<Long> task = new FutureTask<>(() -> client.execute(sql));
    PendingStatement statement = new PendingStatement(client.getProcessId(), task);
    Thread.startVirtualThread(task);
    Instant deadline = Instant.now().plus(TIMEOUT);
    do {
      assertThat(Instant.now()).as(sql).isBefore(deadline);
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    } while (!task.isDone() && !statement.isWaiting(observer));
    return statement;
  }

  /** As {@link #start}, and asserts that the statement waits. */
  public static PendingStatement assertWaits(SqlClient client, String sql, SqlClient observer)
      throws SQLException {
    PendingStatement statement = start(client, sql, observer);
    assertThat(statement.result).as(sql).isNotDone();
    return statement;
  }

  /**
   * Asserts that {@code sql} waits, lets {@code holder} run {@code releaseSql}, and returns the
   * SQLSTATE of {@code sql}.
   */
  public static String runAfterWait(
      SqlClient client, String sql, SqlClient holder, String releaseSql) throws SQLException {
    PendingStatement statement = assertWaits(client, sql, holder);
    holder.execute(releaseSql);
    return statement.awaitSqlState();
  }

  public boolean isWaiting(SqlClient observer) throws SQLException {
    return observer.queryRows("SELECT pid FROM pg_locks WHERE NOT granted").contains(processId);
  }

  /** Waits for the statement, and returns its SQLSTATE, which is 00000 after a success. */
  public String awaitSqlState() {
    try {
      awaitSuccess();
      return "00000";
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }

  public void awaitSuccess() throws SQLException {
    try {
      result.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException failure) {
      throw (SQLException) failure.getCause();
    } catch (InterruptedException | TimeoutException failure) {
      throw new AssertionError("the statement of process " + processId + " did not end", failure);
    }
  }
}
