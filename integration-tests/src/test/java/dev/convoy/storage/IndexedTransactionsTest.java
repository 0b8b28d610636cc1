package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Indexes equal their table within and between small transactions that contend for rows. */
class IndexedTransactionsTest extends IndexedEventsFixture {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int CONTENDED_ROW_COUNT = 40;
  private static final int WRITER_COUNT = 3;
  private static final int TRANSACTIONS_PER_WRITER = 16;
  private static final Set<String> CONFLICT_STATES = Set.of("40001", "40P01");

  /** The kind 3 and the label 'late' are spread after a quarter of the contended rows got them. */
  @BeforeEach
  void loadRows() throws SQLException {
    client.execute("ALTER TABLE indexed_events ADD COLUMN note text");
    client.execute(CREATE_INDEXES);
    client.execute(createInsert(1, 3500));
    client.execute(
        "UPDATE indexed_events SET kind = 3, label = 'late' WHERE id % 4 = 3 AND id <= "
            + CONTENDED_ROW_COUNT);
    client.execute(
        "INSERT INTO indexed_events SELECT -id, 3, NULL, 'late', 0 FROM generate_series(1, 8000) id");
    client.execute("DELETE FROM indexed_events WHERE id NOT BETWEEN 1 AND 200");
    assertThat(
            client.queryRows(
                "SELECT spread_key_count FROM convoy.indexes WHERE table_name = 'indexed_events' ORDER BY name"))
        .containsExactly("3", "2");
  }

  @Test
  void keepsIndexesEqualDuringRandomTransactions() throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Integer>> commitCounts =
          IntStream.range(0, WRITER_COUNT)
              .mapToObj(writerIndex -> executor.submit(() -> runTransactions(writerIndex)))
              .toList();
      other.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
      while (!commitCounts.stream().allMatch(Future::isDone)) {
        assertIndexesEqualTable(client, "the latest snapshot");
        assertIndexesEqualTable(other, "the first snapshot");
      }
      for (Future<Integer> commitCount : commitCounts) {
        assertThat(commitCount.get()).isPositive();
      }
    } finally {
      other.execute("ROLLBACK");
    }
    assertIndexesEqualTable(client, "the final snapshot");
  }

  @Test
  void keepsIndexesEqualAfterADeadlock() throws Exception {
    String update = "UPDATE indexed_events SET amount = amount + 3, kind = id % 2 WHERE id = ";
    client.execute("BEGIN; " + update + 3);
    other.execute("BEGIN; " + update + 6);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<Boolean> isOtherCommitted = executor.submit(() -> tryCommit(other, update + 3));
      assertThat(tryCommit(client, update + 6)).isNotEqualTo(isOtherCommitted.get());
    }
    assertThat(client.queryRows("SELECT amount FROM indexed_events WHERE id IN (3, 6) ORDER BY id"))
        .containsExactly("6", "9");
    assertIndexesEqualTable(client, "after the deadlock");
  }

  @Test
  void releasesIndexRowsWithTheTableRowsOfARollback() throws SQLException {
    String update = "UPDATE indexed_events SET amount = amount + 3 WHERE id = ";
    for (int id = 1; id <= 12; id++) {
      client.execute("BEGIN; " + update + (id + 100) + "; SAVEPOINT first; " + update + id);
      client.execute(id % 2 == 0 ? "ROLLBACK TO first" : "ROLLBACK; BEGIN");
      assertThat(other.execute(update + id)).isOne();
      client.execute("COMMIT");
    }
    assertThat(client.queryValue("SELECT sum(amount - id % 100) FROM indexed_events"))
        .isEqualTo("54");
    assertIndexesEqualTable(client, "after the rollbacks");
  }

  /** Each statement follows a small update, whose index writes have not been sent. */
  @Test
  void combinesDeferredWritesWithLaterStatements() throws SQLException {
    String update =
        "UPDATE indexed_events SET amount = amount + 1, kind = (kind + 1) % 5 WHERE id < 20";
    String read = "SELECT count(*) FROM convoy_index.events_by_kind";
    for (String sql :
        List.of(
            update,
            "SAVEPOINT first; " + read + "; ROLLBACK TO first",
            "SAVEPOINT first; " + update + "; " + read + "; ROLLBACK TO first; " + read,
            "DECLARE ids CURSOR FOR SELECT id FROM indexed_events; "
                + update
                + "; "
                + read
                + "; FETCH ALL ids",
            createInsert(1000, 9000) + "; UPDATE indexed_events SET amount = amount + 1",
            "SAVEPOINT first; DROP INDEX events_by_label; " + read + "; ROLLBACK TO first",
            "ALTER TABLE indexed_events DROP COLUMN note; " + update,
            "TRUNCATE indexed_events; " + createInsert(1, 30) + "; " + update)) {
      client.execute("BEGIN; " + update + "; " + sql + "; COMMIT");
      assertIndexesEqualTable(other, sql);
    }
  }

  /** Returns the number of commits. */
  private int runTransactions(int writerIndex) throws SQLException {
    Random random = new Random(SEED * WRITER_COUNT + writerIndex);
    int commitCount = 0;
    try (SqlClient writer = connect(1 + writerIndex)) {
      for (int count = 0; count < TRANSACTIONS_PER_WRITER; count++) {
        commitCount += runTransaction(writer, random) ? 1 : 0;
      }
    }
    return commitCount;
  }

  /** Returns whether it committed. Most writes are not followed by a read of the indexes. */
  private static boolean runTransaction(SqlClient writer, Random random) throws SQLException {
    StringBuilder history =
        new StringBuilder(
            random.nextInt(4) == 0 ? "BEGIN ISOLATION LEVEL REPEATABLE READ" : "BEGIN");
    writer.execute(history.toString());
    boolean hasSavepoint = false;
    int id = 1 + random.nextInt(CONTENDED_ROW_COUNT);
    for (int remainingCount = 1 + random.nextInt(8); remainingCount > 0; remainingCount--) {
      id = random.nextBoolean() ? id : 1 + random.nextInt(CONTENDED_ROW_COUNT);
      int choice = random.nextInt(10);
      String sql = createWrite(random, id);
      if (choice < 3) {
        sql = hasSavepoint && choice > 0 ? "ROLLBACK TO latest" : "SAVEPOINT latest";
        hasSavepoint = true;
      }
      history.append("; ").append(sql);
      if (!tryExecute(writer, sql)) {
        writer.execute(hasSavepoint ? "ROLLBACK TO latest" : "ROLLBACK; BEGIN");
        history.append(" (failed and rolled back)");
      }
      if (random.nextInt(5) == 0) {
        assertIndexesEqualTable(writer, history.toString());
      }
    }
    boolean isCommitted = random.nextInt(4) > 0;
    writer.execute(isCommitted ? "COMMIT" : "ROLLBACK");
    return isCommitted;
  }

  private static String createWrite(Random random, int id) {
    String update = "UPDATE indexed_events SET %s WHERE id = " + id;
    return switch (random.nextInt(9)) {
      case 0 -> update.formatted("kind = nullif(" + random.nextInt(5) + ", 4)");
      case 1 -> update.formatted("at = at + interval '7 hours'");
      case 2 -> update.formatted("at = date_trunc('day', at)");
      case 3 ->
          update.formatted(
              "label = " + List.of("'common'", "'late'", "'rare'", "NULL").get(random.nextInt(4)));
      case 4 -> update.formatted("amount = nullif(" + random.nextInt(5) + ", 4)");
      case 5 -> update.formatted("note = 'note " + random.nextInt(100) + "'");
      case 6 -> update.formatted("amount = amount + 1") + " OR id = " + (id + 1);
      case 7 -> "DELETE FROM indexed_events WHERE id = " + id;
      default ->
          createInsert(id, id + 2)
              + " ON CONFLICT (id) DO UPDATE SET kind = excluded.kind, amount = excluded.amount";
    };
  }

  private static boolean tryCommit(SqlClient session, String lastSql) throws SQLException {
    boolean isSuccessful = tryExecute(session, lastSql);
    session.execute(isSuccessful ? "COMMIT" : "ROLLBACK");
    return isSuccessful;
  }

  /** Returns false after a write conflict or a deadlock. */
  private static boolean tryExecute(SqlClient session, String sql) throws SQLException {
    try {
      session.execute(sql);
      return true;
    } catch (SQLException e) {
      if (!CONFLICT_STATES.contains(e.getSQLState())) {
        throw e;
      }
      return false;
    }
  }

  private static void assertIndexesEqualTable(SqlClient session, String description)
      throws SQLException {
    assertThat(session.queryValue(COUNT_DIFFERENCES))
        .as("seed %d: %s", SEED, description)
        .isEqualTo("0");
  }
}
