package dev.convoy.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * No value of a sequence repeats, and no lock is lost unnoticed, across nodes, rollbacks and
 * pauses.
 */
@Timeout(180)
final class LostLockTest {
  private static TestCluster cluster;
  private SqlClient reader;
  private SqlClient migrator;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(3, 2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createObjects() throws SQLException {
    reader = new SqlClient(cluster.connect(3));
    migrator = new SqlClient(cluster.connect(1));
    migrator.execute(
        "DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE SEQUENCE numbers; CREATE TABLE invoices AS SELECT 1 AS id");
  }

  @AfterEach
  void disconnect() throws SQLException {
    reader.close();
    migrator.close();
  }

  @Test
  void seesSetvalUnderAnOldSnapshot() throws SQLException {
    reader.execute("ALTER SEQUENCE numbers CACHE 100");
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT nextval('numbers')");
    migrator.execute("SELECT setval('numbers', 500)");
    assertThat(reader.queryValue("SELECT nextval('numbers')")).isEqualTo("501");
  }

  @Test
  void refusesAReplacedSequenceUnderAnOldSnapshot() throws SQLException {
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    migrator.execute("ALTER SEQUENCE numbers RENAME TO old_numbers; CREATE SEQUENCE numbers");
    reader.assertFails("40001", "SELECT nextval('numbers')");
  }

  @ParameterizedTest
  @CsvSource({"MINVALUE 0, ROLLBACK, 5", "MINVALUE 0, COMMIT, 3", "INCREMENT BY 1, ROLLBACK, 5"})
  void endsSetvalAfterAlterSequenceWithItsTransaction(String option, String end, String expected)
      throws SQLException {
    migrator.execute("ALTER SEQUENCE numbers MINVALUE -1; SELECT setval('numbers', 3)");
    migrator.execute("BEGIN; ALTER SEQUENCE numbers " + option);
    assertThat(
            migrator.queryRows(
                "SELECT nextval('numbers'), setval('numbers', 0), nextval('numbers')"))
        .containsExactly("4|0|1");
    assertThat(migrator.queryValue("SELECT nextval('numbers')")).isEqualTo("2");
    migrator.execute(end);
    assertThat(reader.queryValue("SELECT nextval('numbers')")).isEqualTo(expected);
  }

  @Test
  void failsACursorThatHasLostTheLockOfItsSequence() throws Exception {
    reader.execute(
        "BEGIN; DECLARE draws CURSOR FOR SELECT nextval('numbers') FROM generate_series(1, 2000000); FETCH 1 FROM draws");
    runDuringPause("ALTER SEQUENCE numbers CYCLE");
    reader.assertFails("40001", "MOVE ALL FROM draws");
  }

  @Test
  void failsACommitThatHasLostAWeakLock() throws Exception {
    reader.execute("BEGIN; LOCK TABLE invoices IN ACCESS SHARE MODE; TABLE invoices");
    runDuringPause("TRUNCATE invoices");
    reader.assertFails("40001", "TABLE invoices; COMMIT");
  }

  private void runDuringPause(String sql) throws Exception {
    signalReaderNode("-STOP");
    try {
      migrator.execute(sql);
    } finally {
      signalReaderNode("-CONT");
    }
  }

  private static void signalReaderNode(String signal) throws Exception {
    assertThat(
            new ProcessBuilder("kill", signal, Long.toString(cluster.getProcess(3).pid()))
                .start()
                .waitFor())
        .isZero();
  }
}
