package dev.convoy.bench.freight;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.bench.client.ParallelTasks;
import dev.convoy.bench.client.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A fixed number of connections, spread over the hosts and used in turn. A broken one reconnects to
 * the next host.
 */
final class ConnectionPool implements AutoCloseable {
  private static final int CONNECT_THREAD_COUNT = 16;
  private static final int MAX_CONNECT_ATTEMPT_COUNT = 3;

  /** Work on a connection. */
  @FunctionalInterface
  interface Operation<T> {
    T run(Connection connection) throws SQLException, InterruptedException;
  }

  private static final class Slot {
    private int hostIndex;
    private long connectTime;
    private @Nullable Connection connection;

    Slot(int hostIndex) {
      this.hostIndex = hostIndex;
    }
  }

  private final ConnectionOptions cluster;
  private final List<String> setupStatements;
  private final ConnectionOptions.Protocol protocol;
  private final Duration timeout;
  private final BlockingQueue<Slot> idleSlots;

  /**
   * When a connection to each host last broke. The older connections to that host are not used
   * again.
   */
  private final Map<Integer, Long> hostFailureTimes = new ConcurrentHashMap<>();

  /** {@code timeout} limits the wait for a connection, and each statement. */
  ConnectionPool(
      ConnectionOptions cluster,
      int firstHostIndex,
      int size,
      ConnectionOptions.Protocol protocol,
      List<String> setupStatements,
      Duration timeout)
      throws ExecutionException, InterruptedException {
    this.cluster = cluster;
    this.timeout = timeout;
    this.protocol = protocol;
    this.setupStatements =
        Stream.concat(
                Stream.of("SET statement_timeout = " + timeout.toMillis()),
                setupStatements.stream())
            .toList();
    // Shuffled, so that a burst does not go to neighboring hosts only.
    List<Slot> slots =
        new ArrayList<>(
            IntStream.range(0, size).mapToObj(index -> new Slot(firstHostIndex + index)).toList());
    Collections.shuffle(slots);
    idleSlots = new ArrayBlockingQueue<>(Math.max(1, size), true, slots);
    ParallelTasks.runAll(
        CONNECT_THREAD_COUNT,
        slots.stream().<Callable<?>>map(slot -> () -> getConnection(slot)).toList());
  }

  /** Throws SQLRecoverableException if the connection broke. */
  <T> T runOperation(Operation<T> operation) throws SQLException, InterruptedException {
    Slot slot = idleSlots.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
    if (slot == null) {
      throw new SQLTimeoutException(
          "no connection became free within " + timeout.toSeconds() + " s", "53300");
    }
    try {
      return operation.run(getConnection(slot));
    } catch (SQLException failure) {
      if (slot.connection != null && "57P03".equals(failure.getSQLState())) {
        // The host may be cut off from its cluster.
        slot.connection.close();
      }
      if (slot.connection != null && slot.connection.isClosed()) {
        hostFailureTimes.put(slot.hostIndex % cluster.getHostCount(), System.nanoTime());
        throw new java.sql.SQLRecoverableException(
            failure.getMessage(), failure.getSQLState(), failure);
      }
      throw failure;
    } finally {
      idleSlots.add(slot);
    }
  }

  private Connection getConnection(Slot slot) throws SQLException {
    if (slot.connection != null
        && (slot.connection.isClosed()
            || hostFailureTimes.getOrDefault(
                    slot.hostIndex % cluster.getHostCount(), slot.connectTime)
                > slot.connectTime)) {
      slot.connection.close();
      slot.connection = null;
      slot.hostIndex++;
    }
    for (int attempt = 1; slot.connection == null; attempt++) {
      try {
        slot.connectTime = System.nanoTime();
        slot.connection = openConnection(slot.hostIndex);
      } catch (SQLException failure) {
        slot.hostIndex++;
        if (attempt >= Math.min(MAX_CONNECT_ATTEMPT_COUNT, cluster.getHostCount())) {
          throw failure;
        }
      }
    }
    return slot.connection;
  }

  private Connection openConnection(int hostIndex) throws SQLException {
    // The server's own timeout should come first, since it keeps the connection usable.
    Connection connection = cluster.openConnection(hostIndex, timeout.plusSeconds(5), protocol);
    try {
      for (String sql : setupStatements) {
        Sql.executeStatement(connection, sql);
      }
      return connection;
    } catch (SQLException failure) {
      connection.close();
      throw failure;
    }
  }

  @Override
  public void close() throws SQLException {
    for (Slot slot : idleSlots) {
      if (slot.connection != null) {
        slot.connection.close();
      }
    }
  }
}
