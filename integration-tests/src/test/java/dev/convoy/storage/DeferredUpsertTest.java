package dev.convoy.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.PendingStatement;
import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An upsert that locks its rows at the flush has the result of one that arrives at that time. */
@Timeout(180)
final class DeferredUpsertTest {
  /** Changes the rows 5 to 10, and inserts 11 to 14. */
  private static final String UPSERT = createUpsert("status = excluded.status");

  private static final String COUNT_NEW = "SELECT count(*) FROM parcels WHERE status = 'new'";

  private SqlClient client;
  private SqlClient other;
  private SqlClient observer;

  private static String createUpsert(String action) {
    return "INSERT INTO parcels (id, status, weight) VALUES %s ON CONFLICT (id) DO UPDATE SET %s"
        .formatted(
            IntStream.rangeClosed(5, 14)
                .mapToObj("(%d, 'new', 2)"::formatted)
                .collect(Collectors.joining(", ")),
            action);
  }

  @BeforeEach
  void createTable() throws SQLException {
    client = connect(1);
    other = connect(2);
    observer = connect(3);
    other.execute("SET lock_timeout = '500ms'");
    client.execute(
        """
        CREATE SCHEMA deferred;
        CREATE TABLE parcels (id integer PRIMARY KEY, status text NOT NULL, weight integer, note text);
        CREATE INDEX parcels_by_status ON parcels (status) INCLUDE (id, weight);
        INSERT INTO parcels SELECT id, 'old', 1 FROM generate_series(1, 10) id""");
  }

  private static SqlClient connect(int nodeId) throws SQLException {
    SqlClient connected = TestCluster.getShared().connectAs(nodeId, "convoy");
    connected.execute("SET search_path = deferred");
    return connected;
  }

  @AfterEach
  void checkIndexAndDropTable() throws SQLException {
    client.close();
    other.close();
    try {
      assertThat(
              observer.queryRows(
                  "SELECT id, status, weight FROM convoy_index.parcels_by_status ORDER BY id"))
          .isEqualTo(observer.queryRows("SELECT id, status, weight FROM parcels ORDER BY id"));
    } finally {
      observer.execute("DROP SCHEMA deferred CASCADE; DROP ROLE IF EXISTS deferring_loader");
      observer.close();
    }
  }

  @Test
  void readsTheRowsAtTheCommit() throws SQLException {
    client.execute("BEGIN");
    assertThat(
            client.execute(
                createUpsert("status = excluded.status, note = coalesce(parcels.note, 'none')")))
        .isEqualTo(10);
    other.execute("UPDATE parcels SET status = 'moved', weight = 7, note = 'kept' WHERE id = 5");
    other.execute("DELETE FROM parcels WHERE id = 6");
    other.execute("INSERT INTO parcels VALUES (11, 'first', 9)");
    client.execute("COMMIT");

    assertThat(
            other.queryRows("SELECT * FROM parcels WHERE id IN (4, 5, 6, 7, 11, 12) ORDER BY id"))
        .containsExactly(
            "4|old|1|null",
            "5|new|7|kept",
            "6|new|2|null",
            "7|new|1|none",
            "11|new|9|none",
            "12|new|2|null");
  }

  @Test
  void waitsForALockedRowAtTheCommit() throws SQLException {
    other.execute("BEGIN; UPDATE parcels SET weight = 7 WHERE id = 5");
    client.execute("BEGIN; " + UPSERT);

    assertThat(PendingStatement.runAfterWait(client, "COMMIT", other, "COMMIT")).isEqualTo("00000");
    assertThat(other.queryValue("SELECT status, weight FROM parcels WHERE id = 5"))
        .isEqualTo("new|7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM parcels",
        "DELETE FROM parcels WHERE id = 7",
        "UPDATE parcels SET weight = 3 WHERE weight < 0"
      })
  void abortsTheTransactionAfterAFailedFlush(String flushingSql) throws SQLException {
    other.execute("BEGIN; UPDATE parcels SET weight = 7 WHERE id = 5");
    client.execute("BEGIN; " + UPSERT + "; SAVEPOINT later; SET LOCAL statement_timeout = '700ms'");
    client.assertFails("57014", flushingSql);
    other.execute("COMMIT");

    client.assertFails("57014", "ROLLBACK TO later");
    client.assertFails("25P02", "SELECT 1");
    client.execute("ROLLBACK");
    assertThat(other.queryValue(COUNT_NEW)).isEqualTo("0");
    assertThat(other.execute("UPDATE parcels SET weight = 8")).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) / 0 FROM parcels",
        "UPDATE parcels SET weight = weight / 0 WHERE id = 7",
        "INSERT INTO parcels VALUES (12, 'again')"
      })
  void outlastsTheRollbackOfTheStatementThatFlushedIt(String failingSql) throws SQLException {
    client.execute("BEGIN; " + UPSERT + "; SAVEPOINT later");
    client.assertFails(failingSql.startsWith("INSERT") ? "23505" : "22012", failingSql);
    client.execute("ROLLBACK TO later; COMMIT");

    assertThat(other.queryValue(COUNT_NEW)).isEqualTo("10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", COUNT_NEW})
  void endsWithTheRollbackOfItsStatement(String laterSql) throws SQLException {
    client.execute(
        "BEGIN; DELETE FROM parcels WHERE id = 1; SAVEPOINT earlier; " + UPSERT + "; " + laterSql);
    client.execute("ROLLBACK TO earlier");
    assertThat(other.execute("UPDATE parcels SET weight = 8 WHERE id = 5")).isOne();
    client.execute("COMMIT");

    assertThat(other.queryValue("SELECT count(*), min(status) FROM parcels")).isEqualTo("9|old");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsTheWaitOfABatchOutsideABlock(boolean usesTimeout) throws Exception {
    other.execute("BEGIN; UPDATE parcels SET weight = 7 WHERE id = 5");
    client.execute("SET statement_timeout = " + (usesTimeout ? 700 : 0));
    try (PreparedStatement upsert =
        client
            .connection()
            .prepareStatement(
                "INSERT INTO parcels VALUES (?, 'new') ON CONFLICT (id) DO UPDATE SET status = excluded.status")) {
      for (int id = 1; id <= 8; id++) {
        upsert.setInt(1, id);
        upsert.addBatch();
      }
      FutureTask<int[]> batch = new FutureTask<>(upsert::executeBatch);
      Thread.startVirtualThread(batch);
      String cancel =
          "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE state = 'active' AND wait_event_type = 'Lock' AND pid = "
              + client.getProcessId();
      while (!usesTimeout && observer.queryRows(cancel).isEmpty()) {
        assertThat(batch).isNotDone();
        Thread.sleep(20);
      }

      assertThat(batch)
          .failsWithin(Duration.ofSeconds(30))
          .withThrowableThat()
          .havingCause()
          .isInstanceOfSatisfying(
              SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("57014"));
    }
    other.execute("COMMIT");
    assertThat(client.queryValue(COUNT_NEW)).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", COUNT_NEW})
  void obeysTheLockTimeoutOfTheFlushingStatement(String flushingSql) throws SQLException {
    other.execute("BEGIN; UPDATE parcels SET weight = 7 WHERE id = 5");
    client.execute("BEGIN; " + UPSERT + "; SET LOCAL lock_timeout = '200ms'");

    client.assertFails("55P03", flushingSql);
  }

  /** The spread keys of a new index are a schema change, which must last as long as their rows. */
  @Test
  void keepsTheSpreadKeysOfANewIndexAfterALaterRollback() throws SQLException {
    client.execute(
        """
        BEGIN;
        TRUNCATE parcels;
        INSERT INTO parcels SELECT id, CASE WHEN id % 10 > 0 THEN 'new' ELSE id::text END FROM generate_series(1, 16000) id
        ON CONFLICT (id) DO UPDATE SET status = excluded.status;
        SAVEPOINT later;
        SELECT count(*) FROM parcels;
        ROLLBACK TO later;
        COMMIT""");

    assertThat(other.queryValue(COUNT_NEW)).isEqualTo("14400");
    assertThat(other.execute("DELETE FROM parcels WHERE id <= 100")).isEqualTo(100);
  }

  @Test
  void releasesOnlyTheRowsOfARolledBackUpsertAfterAJointFlush() throws SQLException {
    client.execute("BEGIN; " + UPSERT + "; SAVEPOINT later");
    client.execute(
        "INSERT INTO parcels SELECT id, 'later' FROM generate_series(21, 28) id ON CONFLICT (id) DO UPDATE SET weight = 1");
    assertThat(client.queryValue("SELECT count(*) FROM parcels")).isEqualTo("22");
    client.execute("ROLLBACK TO later");

    assertThat(other.execute("INSERT INTO parcels VALUES (21, 'other')")).isOne();
    other.assertFails("55P03", "UPDATE parcels SET weight = 7 WHERE id = 5");
    client.execute("COMMIT");
    assertThat(other.queryValue("SELECT count(*) FROM parcels")).isEqualTo("15");
  }

  @Test
  void keepsThePrivilegesAndValuesOfItsStatement() throws SQLException {
    other.execute(
        """
        CREATE FUNCTION get_label() RETURNS text LANGUAGE sql RETURN 'early';
        CREATE TABLE scans (id integer PRIMARY KEY, label text DEFAULT get_label(), number serial, at timestamptz);
        INSERT INTO scans (id) VALUES (1);
        CREATE ROLE deferring_loader;
        GRANT USAGE ON SCHEMA deferred TO deferring_loader;
        GRANT ALL ON scans, scans_number_seq TO deferring_loader""");
    client.execute("BEGIN; SET LOCAL ROLE deferring_loader");
    client.execute(
        """
        INSERT INTO scans (id, at) SELECT id, clock_timestamp() FROM generate_series(1, 8) id
        ON CONFLICT (id) DO UPDATE SET label = get_label(), at = statement_timestamp(), number = excluded.number""");
    other.execute("INSERT INTO scans (id, at) VALUES (9, clock_timestamp())");
    other.execute("UPDATE scans SET label = 'unlocked' WHERE id = 1");
    other.execute("CREATE OR REPLACE FUNCTION get_label() RETURNS text LANGUAGE sql RETURN 'late'");
    other.execute("REVOKE ALL ON scans FROM deferring_loader");
    client.execute("COMMIT");

    assertThat(
            other.queryValue(
                """
            SELECT count(DISTINCT number) FROM scans
            WHERE label = 'early' AND number BETWEEN 2 AND 9 AND at < (SELECT at FROM scans WHERE id = 9)"""))
        .isEqualTo("8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", COUNT_NEW, "UPDATE parcels SET weight = 1 WHERE id = 6"})
  void maintainsAnIndexThatIsCreatedBeforeTheFlush(String laterSql) throws SQLException {
    client.execute("BEGIN; " + UPSERT);
    observer.execute("CREATE INDEX parcels_by_note ON parcels (note) INCLUDE (id, status)");
    other.execute("UPDATE parcels SET note = 'moved' WHERE id = 5");
    client.execute(laterSql + "; COMMIT");

    assertThat(
            other.queryRows(
                "SELECT id, status, note FROM convoy_index.parcels_by_note ORDER BY id"))
        .hasSize(14)
        .contains("5|new|moved")
        .isEqualTo(other.queryRows("SELECT id, status, note FROM parcels ORDER BY id"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          SELECT count(*) FROM parcels WHERE status = 'new'; 10
          SELECT count(*) FROM parcels; 14
          DELETE FROM parcels WHERE id = 12 RETURNING status; new
          UPDATE parcels SET note = 'n' WHERE id = 5 RETURNING status || weight; new7
          INSERT INTO parcels VALUES (12, '') ON CONFLICT (id) DO UPDATE SET note = 'n' RETURNING status; new
          INSERT INTO parcels SELECT 99, count(*) || '/' || sum(weight) FROM parcels RETURNING status; 14/24
          UPDATE parcels SET note = (SELECT count(*) FROM parcels) WHERE id = 1 RETURNING note; 14
          """)
  void isVisibleToLaterStatements(String sql, String expected) throws SQLException {
    assertThat(client.queryValue(COUNT_NEW)).isEqualTo("0");
    client.execute("BEGIN; " + UPSERT);
    other.execute("UPDATE parcels SET weight = 7 WHERE id = 5");

    assertThat(client.queryValue(sql)).isEqualTo(expected);
    client.execute("COMMIT");
  }

  /** The write takes its snapshot before its flush, which then waits for a later commit. */
  @ParameterizedTest
  @ValueSource(
      strings = {"UPDATE parcels SET weight = 7 WHERE id = 5", "DELETE FROM parcels WHERE id = 5"})
  void showsNoReplacedRowToTheStatementThatFlushesIt(String otherSql) throws SQLException {
    client.execute("BEGIN; " + UPSERT);
    other.execute("BEGIN; " + otherSql);
    String count = "INSERT INTO parcels SELECT 99, 'count', count(*) FROM parcels";

    assertThat(PendingStatement.runAfterWait(client, count, other, "COMMIT")).isEqualTo("00000");
    assertThat(client.queryValue("SELECT weight FROM parcels WHERE id = 99")).isEqualTo("14");
  }

  /** The write has read {@code labels} when its lookup in {@code parcels} causes the flush. */
  @Test
  void readsOneSnapshotInTheStatementThatFlushesIt() throws SQLException {
    String sql =
        "INSERT INTO pairs SELECT l.weight, p.weight FROM (VALUES (5), (1)) v (id) JOIN labels l USING (id) JOIN parcels p USING (id)";
    client.execute(
        "CREATE TABLE labels (id integer PRIMARY KEY, weight integer); CREATE TABLE pairs (first integer, second integer)");
    client.execute("INSERT INTO labels VALUES (1, 1), (5, 1)");
    client.execute("BEGIN; " + UPSERT);
    other.execute(
        "BEGIN; UPDATE parcels SET weight = 7 WHERE id IN (1, 5); UPDATE labels SET weight = 7");

    assertThat(PendingStatement.runAfterWait(client, sql, other, "COMMIT")).isEqualTo("00000");
    assertThat(client.queryRows("SELECT DISTINCT first, second FROM pairs")).containsExactly("7|7");
  }

  @Test
  void staysDeferredBesideStatementsOnOtherKeys() throws SQLException {
    client.execute("BEGIN; " + UPSERT);
    client.execute(
        "DELETE FROM parcels WHERE id IN (1, 2); INSERT INTO parcels VALUES (20, 'plain'); SAVEPOINT unused");
    assertThat(other.execute("UPDATE parcels SET weight = 7 WHERE id = 5")).isOne();
    other.assertFails("55P03", "UPDATE parcels SET weight = 7 WHERE id = 1");
    other.assertFails("55P03", "INSERT INTO parcels VALUES (20, 'second')");
    client.execute("COMMIT");

    assertThat(other.queryValue("SELECT count(*), sum(weight) FROM parcels")).isEqualTo("13|22");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT 1 | weight = parcels.weight + excluded.weight
          SELECT 1 | status = excluded.status WHERE parcels.weight = 1
          SELECT 1 | status = excluded.status RETURNING weight
          SELECT 1 | status = parcels.note IS NULL
          SELECT 1 | weight = (SELECT max(weight) FROM parcels)
          SELECT 1 | weight = random()
          SELECT 1 | id = excluded.id + 100
          UPDATE parcels SET note = 'n' | status = parcels.note
          ALTER TABLE parcels ADD CHECK (status <> note) | status = excluded.status
          CREATE UNIQUE INDEX ON parcels (note) | status = excluded.status
          CREATE INDEX ON parcels (note) WHERE 10 / weight > 1 | status = excluded.status
          SET lock_timeout = '1min' | status = excluded.status
          SET default_transaction_isolation = 'repeatable read' | status = excluded.status
          """)
  void locksAtOnceIfItsResultDependsOnStoredRows(String setupSql, String action)
      throws SQLException {
    client.execute(setupSql);
    client.execute("BEGIN; " + createUpsert(action));

    other.assertFails("55P03", "UPDATE parcels SET weight = 7 WHERE id = 5");
  }

  @Test
  void countsTheRowsThatDoNothingSkips() throws SQLException {
    client.execute("BEGIN");
    assertThat(client.execute(UPSERT.replaceFirst("DO UPDATE.*", "DO NOTHING"))).isEqualTo(4);
    other.assertFails("55P03", "INSERT INTO parcels VALUES (12, 'second')");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          id % 7 + 1, 'new' | status = excluded.status | 21000
          id, nullif(id, 8) | weight = 3 | 23502
          id, 'bad' | weight = 3 | 23514
          id, 'new' | status = NULL | 23502
          id, 'new' | status = 'bad' | 23514
          id, 'new' | weight = 1 / (excluded.id - 8) | 22012
          id + 10, 'new' | status = NULL | 00000
          id + 10, 'new' | status = 'bad' | 00000
          id + 10, 'new' | weight = 1 / (excluded.id - 18) | 00000
          """)
  void raisesItsErrorsAtItsStatement(String values, String action, String expectedState)
      throws SQLException {
    client.execute("ALTER TABLE parcels ADD CHECK (status <> 'bad')");
    String upsert =
        "INSERT INTO parcels SELECT %s FROM generate_series(1, 8) id ON CONFLICT (id) DO UPDATE SET %s"
            .formatted(values, action);
    client.execute("BEGIN; SAVEPOINT earlier");
    if (expectedState.equals("00000")) {
      assertThat(client.execute(upsert)).isEqualTo(8);
    } else {
      client.assertFails(expectedState, upsert);
      client.execute("ROLLBACK TO earlier");
    }
    client.execute("COMMIT");

    assertThat(other.queryValue("SELECT count(*) FROM parcels"))
        .isEqualTo(expectedState.equals("00000") ? "18" : "10");
  }

  @Test
  void holdsAJdbcBatchOfTenThousandRows() throws SQLException {
    client.connection().setAutoCommit(false);
    try (PreparedStatement upsert =
        client
            .connection()
            .prepareStatement(
                "INSERT INTO parcels VALUES (?, 'new', ?) ON CONFLICT (id) DO UPDATE SET status = excluded.status, note = ?")) {
      for (int id = 1; id <= 10_000; id++) {
        upsert.setInt(1, id);
        upsert.setInt(2, id);
        upsert.setString(3, "note " + id);
        upsert.addBatch();
      }
      assertThat(upsert.executeBatch()).hasSize(10_000).containsOnly(1);
    }
    other.execute("UPDATE parcels SET weight = -1 WHERE id = 5");
    client.connection().commit();

    assertThat(other.queryValue(COUNT_NEW)).isEqualTo("10000");
    assertThat(other.queryRows("SELECT weight, note FROM parcels WHERE id IN (5, 11) ORDER BY id"))
        .containsExactly("-1|note 5", "11|null");
  }

  @Test
  void holdsAStatementOfTenThousandRows() throws SQLException {
    client.execute("BEGIN");
    client.execute(
        "INSERT INTO parcels SELECT id, 'new', id, md5(id::text) FROM generate_series(1, 10000) id ON CONFLICT (id) DO UPDATE SET status = excluded.status");
    other.execute("UPDATE parcels SET weight = -1 WHERE id = 5");
    client.execute("COMMIT");

    assertThat(other.queryValue(COUNT_NEW + " AND weight > 0")).isEqualTo("9999");
  }

  @Test
  void flushesAFullBuffer() throws SQLException {
    client.execute("BEGIN");
    for (int firstId = 1; firstId < 4000; firstId += 500) {
      client.execute(
          """
          INSERT INTO parcels SELECT id, 'new', 1, repeat(md5(id::text), 320) FROM generate_series(%d, %d) id
          ON CONFLICT (id) DO UPDATE SET status = excluded.status"""
              .formatted(firstId, firstId + 499));
    }

    other.assertFails("55P03", "UPDATE parcels SET weight = 7 WHERE id = 5");
    client.execute("COMMIT");
    assertThat(other.queryValue(COUNT_NEW)).isEqualTo("4000");
  }

  @Test
  void keepsTheValuesOfEachExecutionOfAPreparedStatement() throws SQLException {
    client.connection().setAutoCommit(false);
    try (PreparedStatement upsert =
        client
            .connection()
            .prepareStatement(
                "INSERT INTO parcels SELECT id, 'new' FROM unnest(?) id ON CONFLICT (id) DO UPDATE SET note = ?")) {
      for (int firstId : new int[] {1, 9}) {
        upsert.setObject(1, IntStream.range(firstId, firstId + 8).toArray());
        upsert.setString(2, "from " + firstId);
        assertThat(upsert.executeUpdate()).isEqualTo(8);
      }
    }
    other.execute("UPDATE parcels SET weight = 7 WHERE id IN (8, 9)");
    client.connection().commit();

    assertThat(
            other.queryRows("SELECT weight, note FROM parcels WHERE id IN (8, 9, 11) ORDER BY id"))
        .containsExactly("7|from 1", "7|from 9", "null|null");
  }

  @Test
  void keepsStoredValuesThatExceedOneRead() throws SQLException {
    client.execute(
        "UPDATE parcels SET note = repeat(md5(id::text), CASE id WHEN 5 THEN 800000 ELSE 100000 END) WHERE id >= 5");
    client.execute("BEGIN; " + UPSERT + "; COMMIT");

    assertThat(
            other.queryValue(
                "SELECT count(*), sum(length(note)) FROM parcels WHERE status = 'new'"))
        .isEqualTo("10|41600000");
  }

  /**
   * Each batch writes its number to all rows of both tables, so the last commit must own them all.
   */
  @Test
  void commitsOverlappingBatchesWithoutAFailure() throws Exception {
    client.execute("CREATE TABLE labels (id integer PRIMARY KEY, weight integer)");
    List<Callable<Integer>> writers = new ArrayList<>();
    for (int writerIndex = 0; writerIndex < 6; writerIndex++) {
      int firstNumber = 100 * writerIndex;
      int nodeId = 1 + writerIndex % 3;
      writers.add(() -> writeBatches(nodeId, firstNumber));
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Integer> distinctCount : executor.invokeAll(writers)) {
        assertThat(distinctCount.get()).isOne();
      }
    }
  }

  /** Returns the most distinct weights that a query has seen after a commit. */
  private static int writeBatches(int nodeId, int firstNumber) throws SQLException {
    int maxCount = 0;
    try (SqlClient writer = connect(nodeId)) {
      for (int number = firstNumber; number < firstNumber + 15; number++) {
        writer.execute(
            """
            BEGIN;
            INSERT INTO parcels SELECT id, 'batch %1$d', %1$d FROM generate_series(1, 40) id ON CONFLICT (id) DO UPDATE SET status = excluded.status, weight = excluded.weight;
            INSERT INTO labels SELECT id, %1$d FROM generate_series(1, 40) id ON CONFLICT (id) DO UPDATE SET weight = excluded.weight;
            COMMIT"""
                .formatted(number));
        maxCount =
            Math.max(
                maxCount,
                writer
                    .queryRows("SELECT weight FROM parcels UNION SELECT weight FROM labels")
                    .size());
      }
    }
    return maxCount;
  }
}
