package dev.convoy.server.system;

import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.OID;
import static dev.convoy.types.SqlType.TEXT;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CaseFormat;
import dev.convoy.cluster.lock.LockMode;
import dev.convoy.cluster.lock.LockStatus;
import dev.convoy.cluster.lock.RelationLock;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.activity.SessionStatus;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlType;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The locks and waits of all nodes' sessions. As in PostgreSQL, every role sees all of them. */
final class LockTables {
  private static final String TABLE_LOCK_TYPE = "relation";
  private static final String ROW_LOCK_TYPE = "transactionid";

  /**
   * A lock on a relation or, if {@code lock} is null, on the rows that {@code transaction} has
   * written.
   *
   * @param blockingProcessIds null if the lock is granted
   */
  private record Row(
      SessionStatus session,
      @Nullable RelationLock lock,
      TransactionId transaction,
      @Nullable List<Integer> blockingProcessIds) {
    boolean isGranted() {
      return blockingProcessIds == null;
    }

    String getModeName() {
      LockMode mode =
          lock != null ? lock.mode() : isGranted() ? LockMode.EXCLUSIVE : LockMode.SHARE;
      return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, mode.name()) + "Lock";
    }
  }

  private LockTables() {}

  /** Returns {@code convoy.locks}, on which pg_locks and pg_blocking_pids are defined. */
  static VirtualTable<?> createTable() {
    return new VirtualTable<>("convoy", "locks", LockTables::listRows)
        .addColumn("locktype", TEXT, row -> getLockType(row.lock()))
        .addContextColumn(
            "relation",
            OID,
            context -> {
              Map<Long, Long> oids =
                  CatalogRelation.listAll(context, CatalogRelation.UserRelation.class).stream()
                      .collect(
                          Collectors.toMap(
                              relation -> relation.relation().relationId(),
                              CatalogRelation::oid,
                              (table, _) -> table));
              return row -> row.lock() == null ? null : oids.get(row.lock().relationId());
            })
        .addColumn(
            "transactionid", TEXT, row -> row.lock() == null ? formatId(row.transaction()) : null)
        .addColumn(
            "virtualtransaction",
            TEXT,
            row -> formatId(requireNonNull(row.session().locks()).transaction()))
        .addColumn("pid", INTEGER, row -> row.session().processId())
        .addColumn("node_id", INTEGER, row -> row.session().nodeId())
        .addColumn("mode", TEXT, Row::getModeName)
        .addColumn("granted", BOOLEAN, Row::isGranted)
        .addColumn(
            "fastpath",
            BOOLEAN,
            row -> row.isGranted() && row.lock() != null && row.lock().mode().isLocal())
        .addColumn(
            "waitstart",
            SqlType.TIMESTAMPTZ,
            row ->
                row.isGranted()
                    ? null
                    : SessionActivity.toMicroseconds(
                        Instant.now()
                            .minusNanos(requireNonNull(row.session().locks()).waitNanos())))
        .addColumn("blocking_pids", SqlType.createArray(INTEGER), Row::blockingProcessIds);
  }

  /** Returns the {@code wait_event} of {@code session}, or null if it waits for no lock. */
  static @Nullable String getWaitEvent(SessionStatus session) {
    LockStatus locks = session.locks();
    return locks == null || locks.waits().isEmpty()
        ? null
        : getLockType(locks.waits().getFirst().lock());
  }

  private static String getLockType(@Nullable RelationLock lock) {
    return lock == null ? ROW_LOCK_TYPE : TABLE_LOCK_TYPE;
  }

  private static List<Row> listRows(SystemContext context) {
    Map<TransactionId, SessionStatus> sessions = new LinkedHashMap<>();
    for (SessionStatus session :
        context.sessions().listSessions(context.cluster().getStatus(), null)) {
      if (session.locks() != null) {
        sessions.put(session.locks().transaction(), session);
      }
    }
    List<Row> rows = new ArrayList<>();
    sessions.forEach(
        (transaction, session) -> {
          LockStatus status = requireNonNull(session.locks());
          rows.add(new Row(session, null, transaction, null));
          status.heldLocks().forEach(lock -> rows.add(new Row(session, lock, transaction, null)));
          for (LockStatus.Wait wait : status.waits()) {
            rows.add(
                new Row(
                    session,
                    wait.lock(),
                    wait.blockers().getFirst(),
                    wait.blockers().stream()
                        .flatMap(blocker -> Stream.ofNullable(sessions.get(blocker)))
                        .map(SessionStatus::processId)
                        .toList()));
          }
        });
    return rows;
  }

  private static String formatId(TransactionId transaction) {
    return transaction.epoch() + "/" + transaction.sequence();
  }
}
