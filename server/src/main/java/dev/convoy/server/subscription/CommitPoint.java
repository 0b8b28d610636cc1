package dev.convoy.server.subscription;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * An LSN at which the source's catalog was read. Two equal reads do not show a partition that was
 * attached and dropped between them, so only such an LSN is known to lack it.
 *
 * @param mayHaveInvisibleDdl accepts the id of each transaction whose DDL the snapshot may lack.
 *     The point is invalid if one of them has its commit record below {@code lsn}.
 */
record CommitPoint(long lsn, LongPredicate mayHaveInvisibleDdl) {
  private static final int MAX_ATTEMPT_COUNT = 100;

  /** The first attempts scan pg_locks, during which a busy source always ends a transaction. */
  private static final int MAX_LOCK_SCAN_COUNT = 5;

  /** The smallest page size of the source's log. */
  private static final int MIN_PAGE_BYTES = 1024;

  /**
   * If both snapshots are equal, no transaction has ended since before the LSN was read. A visible
   * DROP TABLE is below that LSN, because its commit is never asynchronous. A standby's snapshot
   * omits its running transactions, so its replayed LSN is compared too.
   */
  private static final String BEGIN_SNAPSHOT =
      """
      BEGIN; SELECT unnest(ARRAY[%1$s, (%2$s)::text] %%s);
      COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT %1$s
      """
          .formatted(
              "concat(pg_current_snapshot(), ' ', pg_last_wal_replay_lsn())",
              SourceConnection.FLUSHED_LSN);

  private static final String APPEND_DDL_TRANSACTIONS =
      """
      || ARRAY(SELECT unnest(array_agg(transactionid::text) FILTER (WHERE locktype = 'transactionid'))
        FROM pg_locks WHERE granted GROUP BY virtualtransaction HAVING bool_or(%s))
      """
          .formatted(CommitVisibility.IS_DDL_LOCK);

  /**
   * Begins a transaction whose snapshot has the catalog at the result. Returns nothing, and begins
   * none, if the source commits too often.
   */
  static Optional<CommitPoint> tryBeginSnapshot(SourceConnection connection) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      boolean scansLocks = attempt < MAX_LOCK_SCAN_COUNT;
      List<String> values =
          connection.queryScript(
              BEGIN_SNAPSHOT.formatted(scansLocks ? APPEND_DDL_TRANSACTIONS : ""));
      String snapshotText = values.getFirst();
      if (snapshotText.equals(values.getLast())) {
        long lsn = SourceConnection.parseLsn(values.get(1));
        if (scansLocks) {
          Set<Long> ddlTransactionIds =
              values.subList(2, values.size() - 1).stream()
                  .map(Long::valueOf)
                  .collect(Collectors.toSet());
          return Optional.of(new CommitPoint(lsn, ddlTransactionIds::contains));
        }
        SourceSnapshot snapshot =
            SourceSnapshot.parseText(snapshotText.substring(0, snapshotText.indexOf(' ')));
        return Optional.of(new CommitPoint(lsn, id -> !snapshot.isVisible(id)));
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
