package dev.convoy.correctness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.correctness.MigrationGenerator.Step;
import dev.convoy.testing.PendingStatement;
import dev.convoy.testing.ReferenceServer;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Interleaves random migrations and writers on three nodes, and repeats each statement on
 * PostgreSQL when it ends on Convoy. There it must not wait, and each commit must leave the same
 * rows. The only accepted error is 40001, where {@link ConflictModel} or a deadlock on PostgreSQL
 * justifies it.
 */
final class RandomMigrationTest {
  private static final int TRANSACTIONS_PER_SCHEDULE = 8;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String SUCCESS = "00000";

  private final List<Session> sessions = new ArrayList<>();
  private final List<String> history = new ArrayList<>();
  private Session observer;

  private record Outcome(String sqlState, long updateCount, String message) {
    boolean isSuccess() {
      return sqlState.equals(SUCCESS);
    }
  }

  /** A connection to each system. While {@code pending} is set, Convoy runs the first step. */
  private static final class Session {
    final int nodeId;
    final SqlClient convoy;
    final SqlClient postgres;
    final Deque<Step> steps = new ArrayDeque<>();
    ConflictModel model = new ConflictModel(false);
    CompletableFuture<Outcome> pending;
    int historyIndex;

    Session(int nodeId) throws SQLException, IOException {
      this.nodeId = nodeId;
      convoy = new SqlClient(TestCluster.getShared().connect(nodeId));
      postgres = new SqlClient(ReferenceServer.getShared().connect());
      postgres.execute("SET lock_timeout = '5s'; SET deadlock_timeout = '10ms'");
    }
  }

  @BeforeEach
  void openSessions() throws SQLException, IOException {
    observer = new Session(1);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      sessions.add(new Session(nodeId));
    }
  }

  @AfterEach
  void closeSessions() throws SQLException {
    for (Session session : sessions) {
      session.convoy.connection().abort(Runnable::run);
      session.postgres.connection().abort(Runnable::run);
    }
    for (SqlClient client : List.of(observer.convoy, observer.postgres)) {
      try (client) {
        dropTables(client);
      }
    }
  }

  @Test
  void endsWithTheRowsOfPostgres() throws SQLException {
    long firstSeed = Long.getLong("random.firstSeed", 0);
    for (int index = 0; index < Integer.getInteger("random.scheduleCount", 18); index++) {
      try {
        runSchedule(new SplittableRandom(firstSeed + index));
      } catch (AssertionError failure) {
        throw new AssertionError(
            "seed "
                + (firstSeed + index)
                + ":\n"
                + String.join("\n", history)
                + "\n"
                + failure.getMessage(),
            failure);
      }
    }
  }

  private void runSchedule(SplittableRandom random) throws SQLException {
    history.clear();
    resetTables(observer.convoy);
    resetTables(observer.postgres);
    MigrationGenerator generator = new MigrationGenerator(random);
    int transactionCount = 0;
    while (true) {
      boolean mayBegin = transactionCount < TRANSACTIONS_PER_SCHEDULE;
      List<Session> ready =
          sessions.stream()
              .filter(session -> session.pending == null && (mayBegin || !session.steps.isEmpty()))
              .toList();
      if (ready.isEmpty()) {
        assertThat(listPendingSessions()).isEmpty();
        compareCatalogs();
        compareTables();
        return;
      }
      Session session = ready.get(random.nextInt(ready.size()));
      if (session.steps.isEmpty()) {
        transactionCount++;
        boolean isRepeatableRead = random.nextInt(5) == 0;
        session.steps.addAll(generator.generateTransaction(random.nextBoolean(), isRepeatableRead));
        session.model = new ConflictModel(isRepeatableRead);
      }
      Step step = session.steps.element();
      session.historyIndex = history.size();
      history.add(session.nodeId + " sends " + step.sql());
      session.pending = startStatement(session.convoy, step.sql());
      awaitStableWaits();
      assertThat(step.isQuery() && !session.pending.isDone()).as("a query waits").isFalse();
      checkFinishedSteps();
    }
  }

  /**
   * Returns once each pending statement has ended or waits, perhaps indirectly, for an idle
   * session.
   */
  private void awaitStableWaits() throws SQLException {
    Instant deadline = Instant.now().plus(TIMEOUT);
    do {
      assertThat(Instant.now()).as("a statement or a deadlock does not end").isBefore(deadline);
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    } while (!hasStableWaits());
  }

  private boolean hasStableWaits() throws SQLException {
    List<Session> running =
        listPendingSessions().stream().filter(session -> !session.pending.isDone()).toList();
    Map<String, List<String>> blockersByWaiter = new HashMap<>();
    for (Session session : running) {
      String processId = session.convoy.getProcessId();
      blockersByWaiter.put(
          processId,
          observer.convoy.queryRows("SELECT unnest(pg_blocking_pids(" + processId + "))"));
    }
    for (int round = 0; round < running.size(); round++) {
      Set<String> waiters = Set.copyOf(blockersByWaiter.keySet());
      blockersByWaiter
          .values()
          .removeIf(blockers -> !blockers.isEmpty() && Collections.disjoint(blockers, waiters));
    }
    return blockersByWaiter.isEmpty()
        && running.stream().noneMatch(session -> session.pending.isDone());
  }

  /** The steps that release locks come first, since they have let the others proceed. */
  private void checkFinishedSteps() throws SQLException {
    List<Session> finished =
        listPendingSessions().stream()
            .filter(session -> session.pending.isDone())
            .sorted(
                Comparator.comparing(
                        (Session session) -> !session.steps.element().endsTransaction())
                    .thenComparing(session -> session.pending.join().isSuccess())
                    .thenComparing(
                        session -> !session.pending.join().message().contains("deadlock")))
            .toList();
    for (Session session : finished) {
      Outcome outcome = session.pending.join();
      history.add(session.nodeId + " gets " + outcome);
      if (outcome.isSuccess()) {
        checkSuccess(session, session.steps.remove(), outcome);
      } else {
        checkFailure(session, session.steps.element(), outcome);
      }
      session.pending = null;
    }
  }

  private void checkSuccess(Session session, Step step, Outcome outcome) throws SQLException {
    assertThat(session.model.mustFail(step)).as("a removal follows a stale read").isFalse();
    // The count of an upsert does not say whether it has found a row.
    if (!step.isWrite() || (outcome.updateCount() > 0 && !step.sql().startsWith("INSERT"))) {
      assertThat(session.model.canOverwriteMigration(step))
          .as("a migration is overwritten")
          .isFalse();
    }
    session.model.recordSuccess(step, outcome.updateCount());
    if (step.isQuery()) {
      // On PostgreSQL it would take a lock.
      return;
    }
    Outcome expected = runStatement(session.postgres, step.sql());
    assertThat(expected.sqlState()).as("PostgreSQL: " + expected.message()).isEqualTo(SUCCESS);
    // PostgreSQL shows a replaced table as empty to an earlier snapshot.
    if (!session.model.hasStaleSnapshot(step)) {
      assertThat(outcome).isEqualTo(expected);
    }
    if (step.sql().equals("COMMIT")) {
      sessions.stream()
          .filter(other -> other != session)
          .forEach(other -> other.model.recordCommitOf(session.model));
      compareTables();
    }
  }

  private void checkFailure(Session session, Step step, Outcome outcome) throws SQLException {
    assertThat(outcome.sqlState()).isEqualTo("40001");
    assertThat(step.isQuery()).as("a query fails").isFalse();
    if (!session.model.mustFail(step)
        && !session.model.hasStaleSnapshot(step)
        && !session.model.canOverwriteMigration(step)) {
      assertDeadlockOnPostgres();
    }
    session.steps.clear();
    session.convoy.execute("ROLLBACK");
    session.postgres.execute("ROLLBACK");
  }

  /** Sends all pending steps in their order, and undoes them. */
  private void assertDeadlockOnPostgres() throws SQLException {
    List<PendingStatement> statements = new ArrayList<>();
    for (Session session : listPendingSessions()) {
      session.postgres.execute("SAVEPOINT probe; SET LOCAL lock_timeout = '2s'");
      statements.add(
          PendingStatement.start(
              session.postgres, session.steps.element().sql(), observer.postgres));
    }
    assertThat(statements.stream().map(PendingStatement::awaitSqlState))
        .as("only a deadlock would justify 40001")
        .contains("40P01");
    for (Session session : listPendingSessions()) {
      session.postgres.execute("ROLLBACK TO probe");
    }
  }

  /** Skips a table for which PostgreSQL's query would wait. */
  private void compareTables() throws SQLException {
    List<String> tables = new ArrayList<>(MigrationGenerator.TABLES);
    tables.removeAll(
        observer.postgres.queryRows(
            "SELECT relation::regclass FROM pg_locks WHERE mode = 'AccessExclusiveLock'"));
    for (String table : tables) {
      assertThat(observer.convoy.queryRows("TABLE " + table))
          .as(table)
          .containsExactlyInAnyOrderElementsOf(observer.postgres.queryRows("TABLE " + table));
    }
  }

  /** Compares the names, kinds and column comments of all relations, and the rows of the views. */
  private void compareCatalogs() throws SQLException {
    List<String> queries =
        new ArrayList<>(
            observer.postgres.queryRows(
                "SELECT 'TABLE ' || relname FROM pg_class WHERE relname ~ '^migrated_' AND relkind IN ('v', 'm')"));
    queries.add(
        "SELECT relnamespace::regnamespace, relname, relkind, attname, col_description(attrelid, attnum) FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE relname ~ '^migrated_' AND relkind <> 'i' AND attnum > 0 AND NOT attisdropped");
    for (String sql : queries) {
      assertThat(observer.convoy.queryRows(sql))
          .as(sql)
          .containsExactlyInAnyOrderElementsOf(observer.postgres.queryRows(sql));
    }
  }

  private List<Session> listPendingSessions() {
    return sessions.stream()
        .filter(session -> session.pending != null)
        .sorted(Comparator.comparingInt(session -> session.historyIndex))
        .toList();
  }

  private static CompletableFuture<Outcome> startStatement(SqlClient client, String sql) {
    return CompletableFuture.supplyAsync(
        () -> runStatement(client, sql), Thread::startVirtualThread);
  }

  private static Outcome runStatement(SqlClient client, String sql) {
    try {
      return new Outcome(SUCCESS, client.execute(sql), "");
    } catch (SQLException failure) {
      return new Outcome(failure.getSQLState(), 0, failure.getMessage());
    }
  }

  private static void resetTables(SqlClient client) throws SQLException {
    dropTables(client);
    for (String table : MigrationGenerator.TABLES) {
      client.execute(
          "CREATE TABLE %1$s (id int PRIMARY KEY, amount bigint); INSERT INTO %1$s VALUES (1, 1), (2, 2), (3, 3)"
              .formatted(table));
    }
  }

  private static void dropTables(SqlClient client) throws SQLException {
    List<String> tables =
        client.queryRows("SELECT tablename FROM pg_tables WHERE tablename ~ '^migrated_[ab]'");
    if (!tables.isEmpty()) {
      client.execute("DROP TABLE " + String.join(", ", tables) + " CASCADE");
    }
    for (String schema :
        client.queryRows("SELECT nspname FROM pg_namespace WHERE nspname ~ '^migrated_'")) {
      client.execute("DROP SCHEMA " + schema);
    }
  }
}
