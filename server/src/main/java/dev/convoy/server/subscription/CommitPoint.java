package dev.convoy.server.subscription;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * An LSN at which the source's catalog was read. Two equal reads do not show a partition that was
 * attached and dropped between them, so only such an LSN is known to lack it.
 *
 * @param openDdlTransactionIds the snapshot lacks their DDL, so the point is invalid if one of them
 *     has its commit record below {@code lsn}
 */
record CommitPoint(long lsn, Set<Long> openDdlTransactionIds) {
  private static final int MAX_ATTEMPT_COUNT = 100;

  /** The smallest page size of the source's log. */
  private static final int MIN_PAGE_BYTES = 1024;

  /** A standby's snapshot omits its running transactions. */
  private static final String SNAPSHOT_TEXT =
      "concat(pg_current_snapshot(), ' ', pg_last_wal_replay_lsn())";

  /**
   * If both snapshots are equal, no transaction has ended since before the LSN was read. A visible
   * DROP TABLE is below that LSN, because its commit is never asynchronous.
   */
  private static final String BEGIN_SNAPSHOT =
      """
      BEGIN; SELECT unnest(ARRAY[%s, (%s)::text] || ARRAY(
        SELECT unnest(array_agg(transactionid::text) FILTER (WHERE locktype = 'transactionid'))
        FROM pg_locks WHERE granted GROUP BY virtualtransaction HAVING bool_or(%s)));
      COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT %1$s
      """
          .formatted(SNAPSHOT_TEXT, SourceConnection.FLUSHED_LSN, CommitVisibility.IS_DDL_LOCK);

  /**
   * Begins a transaction whose snapshot has the catalog at the result. Returns nothing, and begins
   * none, if the source commits too often.
   */
  static Optional<CommitPoint> tryBeginSnapshot(SourceConnection connection) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      List<String> values = connection.queryScript(BEGIN_SNAPSHOT);
      if (values.getFirst().equals(values.getLast())) {
        return Optional.of(
            new CommitPoint(
                SourceConnection.parseLsn(values.get(1)),
                values.subList(2, values.size() - 1).stream()
                    .map(Long::valueOf)
                    .collect(Collectors.toSet())));
      }
      connection.executeSql("COMMIT");
    }
    return Optional.empty();
  }

  /** A flush of whole pages can end inside a record, and the stream needs the rest of that. */
  void endSnapshot(SourceConnection connection) {
    connection.executeSql("COMMIT");
    if (lsn % MIN_PAGE_BYTES == 0) {
      var _ = connection.requestLogFlush();
    }
  }
}
