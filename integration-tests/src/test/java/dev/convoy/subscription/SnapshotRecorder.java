package dev.convoy.subscription;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Reads the snapshot after each commit of a subscriber that writes the table step. Two sessions
 * alternately hold its lock, which is granted in order, so the subscriber gets it for one
 * transaction between two reads. Other commits are polled.
 */
final class SnapshotRecorder implements AutoCloseable {
  private static final String LOCK_SQL = "BEGIN; LOCK TABLE step";

  /** Exceeds the duration after which a subscriber commits within a backlog. */
  private static final Duration MAX_DELAY = Duration.ofMillis(350);

  /** {@code appliedLsn} is 0 during a copy of all tables. */
  record Observation(String state, long appliedLsn) {}

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Set<Observation> observations = new LinkedHashSet<>();
  private final String name;
  private final Random random;
  private final SqlClient reader;
  private final Future<?> recording;
  private SqlClient lockHolder;
  private SqlClient lockWaiter;
  private volatile boolean isStopped;

  SnapshotRecorder(TestCluster cluster, String name, Random random) throws SQLException {
    this.name = name;
    this.random = random;
    reader = openClient(cluster);
    lockHolder = openClient(cluster);
    lockWaiter = openClient(cluster);
    lockHolder.execute(LOCK_SQL);
    recording = executor.submit(this::recordSnapshots);
  }

  private SqlClient openClient(TestCluster cluster) throws SQLException {
    SqlClient client = new SqlClient(cluster.connect(1));
    client.execute("SET search_path = " + name);
    return client;
  }

  private boolean recordSnapshots() throws Exception {
    while (!isStopped) {
      boolean isSubscriberWaiting =
          !reader.queryRows("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty();
      recordSnapshot();
      if (!isSubscriberWaiting) {
        Thread.sleep(5);
        continue;
      }
      Thread.sleep(random.nextBoolean() ? Duration.ZERO : MAX_DELAY);
      SqlClient waiter = lockWaiter;
      String waiterId = waiter.getProcessId();
      Future<?> request = executor.submit(() -> waiter.execute(LOCK_SQL));
      SourceServer.waitForRow(
          reader, "SELECT 1 FROM pg_locks WHERE NOT granted AND pid = " + waiterId);
      lockHolder.execute("COMMIT");
      request.get();
      lockWaiter = lockHolder;
      lockHolder = waiter;
    }
    recordSnapshot();
    return true;
  }

  private void recordSnapshot() throws SQLException {
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
    String lsn =
        reader.queryValue(
            "SELECT coalesce(applied_lsn::text, '0/0') FROM convoy.subscriptions WHERE name = '%s'"
                .formatted(name));
    for (String state : reader.queryRows(RandomMigrationSource.STATE_QUERY.formatted(true))) {
      observations.add(new Observation(state, LogSequenceNumber.valueOf(lsn).asLong()));
    }
    reader.execute("COMMIT");
  }

  /** Returns the distinct snapshots in the order of their reads. */
  Set<Observation> stopRecording() throws Exception {
    isStopped = true;
    recording.get();
    return observations;
  }

  @Override
  public void close() throws SQLException {
    isStopped = true;
    executor.shutdownNow();
    reader.close();
    lockHolder.close();
    lockWaiter.close();
  }
}
