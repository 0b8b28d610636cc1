package dev.convoy.server.subscription;

import dev.convoy.cluster.schema.Subscription;
import dev.convoy.types.SqlException;
import java.sql.SQLException;
import java.time.Duration;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Releases the commits that wait for this subscription as their synchronous standby, while it has
 * no stream. A snapshot waits for those commits, so neither would end otherwise. The connection has
 * no slot, and so discards no change.
 */
final class CommitAcknowledger implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitAcknowledger.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /** Whether the setting names this subscription, and the other standbys are too few. */
  private static final String IS_REQUIRED =
      """
      SELECT ARRAY['*', own_name] && names AND coalesce(substring(setting FROM '(\\d+)\\s*\\(')::int, 1) > (
        SELECT count(*) FROM pg_stat_replication
        WHERE lower(application_name) <> own_name AND ARRAY['*', lower(application_name)] && names)
      FROM lower(current_setting('synchronous_standby_names')) setting, lower(current_setting('application_name')) own_name,
        LATERAL (SELECT ARRAY(SELECT btrim(part[1], '"') FROM regexp_matches(setting, '"[^"]*"|[^\\s,()]+', 'g') part)) list (names)
      """;

  private final Subscription.Source source;
  private final Thread thread;

  CommitAcknowledger(Subscription.Source source) {
    this.source = source;
    thread = Thread.ofVirtual().name("subscription-acknowledger").start(this::runAttempts);
  }

  private void runAttempts() {
    try {
      while (true) {
        Thread.sleep(CHECK_INTERVAL);
        try (SourceConnection connection = SourceConnection.open(source, false)) {
          while (!connection.queryTexts(IS_REQUIRED).contains("t")) {
            Thread.sleep(CHECK_INTERVAL);
          }
          acknowledgeCommits(connection.readFlushedLsn());
        } catch (SQLException | SqlException failure) {
          LOGGER.debug("Cannot acknowledge the commits of {}", source, failure);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void acknowledgeCommits(long startLsn) throws SQLException, InterruptedException {
    try (SourceConnection connection = SourceConnection.open(source, true)) {
      LogSequenceNumber lsn = LogSequenceNumber.valueOf(startLsn);
      PGReplicationStream stream =
          connection
              .getDriverConnection()
              .getReplicationAPI()
              .replicationStream()
              .physical()
              .withStartPosition(lsn)
              .start();
      while (true) {
        stream.setFlushedLSN(lsn);
        stream.setAppliedLSN(lsn);
        stream.forceUpdateStatus();
        while (stream.readPending() == null) {
          Thread.sleep(POLL_INTERVAL);
        }
        lsn = stream.getLastReceiveLSN();
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
