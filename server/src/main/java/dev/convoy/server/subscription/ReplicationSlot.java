package dev.convoy.server.subscription;

import dev.convoy.cluster.schema.Subscription;
import dev.convoy.cluster.schema.SubscriptionPosition;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.Optional;

/**
 * The slot that retains the source's log for a subscription. Only a statement creates or drops it.
 */
record ReplicationSlot(SourceConnection connection, Subscription.Source source) {
  private static final int TERMINATION_TIMEOUT_MILLIS = 5000;

  private record State(long confirmedLsn, boolean isUsable) {}

  private Optional<State> readState() {
    return connection
        .queryRows(
            """
            SELECT coalesce(confirmed_flush_lsn, '0/0'),
              plugin = 'pgoutput' AND database = current_database() AND wal_status <> 'lost'
                AND confirmed_flush_lsn IS NOT NULL AND to_jsonb(s) ->> 'invalidation_reason' IS NULL
            FROM pg_replication_slots s WHERE slot_name = ?
            """,
            row -> new State(SourceConnection.parseLsn(row.getString(1)), row.getBoolean(2)),
            source.slotName())
        .stream()
        .findFirst();
  }

  long readConfirmedLsn() {
    return readState().map(State::confirmedLsn).orElse(0L);
  }

  SubscriptionPosition.Server readServer() {
    return connection
        .queryRows(
            """
            SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::int8,
              CASE WHEN pg_is_in_recovery() THEN '0' ELSE left(pg_walfile_name(pg_current_wal_lsn()), 8) END,
              coalesce((SELECT restart_lsn FROM pg_replication_slots WHERE slot_name = ?), '0/0')
            """,
            row ->
                new SubscriptionPosition.Server(
                    row.getLong(1),
                    Long.parseLong(row.getString(2), 16),
                    SourceConnection.parseLsn(row.getString(3))),
            source.slotName())
        .getFirst();
  }

  boolean isPresent() {
    return readState().isPresent();
  }

  boolean isUsable() {
    return readState().filter(State::isUsable).isPresent();
  }

  /**
   * Waits for the source's running transactions, and then runs {@code commit}. Leaves no slot if it
   * fails or is interrupted, unless the outcome of {@code commit} is unknown.
   */
  void createSlot(Runnable commit) {
    connection.removeNetworkTimeout();
    int processId = Integer.parseInt(connection.queryTexts("SELECT pg_backend_pid()").getFirst());
    String temporaryName = "convoy_new_" + processId;
    var _ =
        connection.queryTexts(
            "SELECT pg_create_logical_replication_slot(?, 'pgoutput', true)", temporaryName);
    try {
      var _ =
          connection.queryTexts(
              "SELECT pg_copy_logical_replication_slot(?, ?, false)",
              temporaryName,
              source.slotName());
      var _ = connection.queryTexts("SELECT pg_drop_replication_slot(?)", temporaryName);
      commit.run();
    } catch (SqlException failure) {
      if (failure.getState() != SqlState.TRANSACTION_RESOLUTION_UNKNOWN
          && failure.getState() != SqlState.DUPLICATE_OBJECT) {
        // An interrupt closes the connection, whose backend may still be copying the slot.
        var _ = Thread.interrupted();
        try (SourceConnection other = SourceConnection.open(source, false)) {
          var _ =
              other.queryTexts(
                  "SELECT pg_terminate_backend(?, ?)", processId, TERMINATION_TIMEOUT_MILLIS);
          new ReplicationSlot(other, source).dropSlot();
        }
      }
      throw failure;
    }
  }

  /** A subscriber that has not yet seen its end can acquire the slot once more. */
  void dropSlot() {
    try {
      terminateAndDrop();
    } catch (SqlException failure) {
      if (failure.getState() != SqlState.OBJECT_IN_USE) {
        throw failure;
      }
      terminateAndDrop();
    }
  }

  private void terminateAndDrop() {
    terminateReader();
    var _ =
        connection.queryTexts(
            "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ? AND database = current_database()",
            source.slotName());
  }

  /**
   * The connection of a paused or unreachable subscriber would hold the slot until it times out.
   * Only a replication connection ends: DROP SUBSCRIPTION also holds the slot while it drops it.
   */
  void terminateReader() {
    var _ =
        connection.queryTexts(
            "SELECT pg_terminate_backend(active_pid, ?) FROM pg_replication_slots WHERE slot_name = ? AND active_pid IN (SELECT pid FROM pg_stat_replication) AND database = current_database()",
            TERMINATION_TIMEOUT_MILLIS,
            source.slotName());
  }

  boolean isReadBy(int processId) {
    return !connection
        .queryTexts(
            "SELECT 1 FROM pg_replication_slots WHERE slot_name = ? AND active_pid = ?",
            source.slotName(),
            processId)
        .isEmpty();
  }

  /**
   * Raises 55000 unless the slot has every change from {@code lsn} on. The source itself would skip
   * ahead without an error.
   */
  void requireChangesFrom(long lsn) {
    String databaseId = connection.readDatabaseId();
    if (!databaseId.equals(source.databaseId())) {
      throw createGapFailure(
          "the source is another system or database (system identifier and database OID %s, expected %s); correct the connection with ALTER SUBSCRIPTION ... CONNECTION"
              .formatted(databaseId, source.databaseId()));
    }
    String label = "replication slot \"" + source.slotName() + "\"";
    State state =
        readState().orElseThrow(() -> createGapFailure(label + " does not exist on the source"));
    if (!state.isUsable()) {
      throw createGapFailure(
          label + " has been invalidated, as by max_slot_wal_keep_size, or replaced");
    }
    if (lsn != 0 && state.confirmedLsn() > lsn) {
      throw createGapFailure(
          "%s starts at %s, after the applied LSN %s: it was recreated, or read by another client"
              .formatted(
                  label,
                  SubscriptionPosition.formatLsn(state.confirmedLsn()),
                  SubscriptionPosition.formatLsn(lsn)));
    }
    if (connection.readFlushedLsn() < lsn) {
      throw createGapFailure(
          "the source's log ends before the applied LSN %s: the source was restored to an earlier state"
              .formatted(SubscriptionPosition.formatLsn(lsn)));
    }
  }

  static SqlException createGapFailure(String cause) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, Subscription.describeGap(cause));
  }
}
