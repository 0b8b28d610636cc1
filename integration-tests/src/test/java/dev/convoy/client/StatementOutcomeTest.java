package dev.convoy.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.PendingStatement;
import dev.convoy.testing.SqlClient;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The reply to a statement agrees with what it has stored and consumed. */
@Timeout(120)
class StatementOutcomeTest extends WireProtocolFixture {
  private static final String EXECUTE_ALL = "\0".repeat(5);
  private static final String NO_VALUES = "\0".repeat(8);

  /** The steps from Bind to ReadyForQuery at which a write can fail. */
  enum FailingStep {
    NONE("00000"),
    PARAMETER_VALUE("22P02"),
    RESULT_FORMAT_COUNT("08P01"),
    RESULT_COLUMN_COUNT("0A000"),
    RESULT_COLUMN_NAME("0A000"),
    EVALUATION("22012"),
    RESULT_VALUE("22008"),
    LATER_STATEMENT("42703");

    final String sqlState;

    FailingStep(String sqlState) {
      this.sqlState = sqlState;
    }
  }

  /** The messages around the Execute of a write. */
  enum Sequence {
    PLAIN,
    DESCRIBED,
    ROW_LIMIT,
    PIPELINED
  }

  private SqlClient other;

  @BeforeEach
  void connectOtherClient() throws SQLException {
    other = new SqlClient(cluster.connect(2));
    createTable();
  }

  @AfterEach
  void dropTable() throws IOException, SQLException {
    socket.close();
    other.execute("DROP TABLE outcomes");
    other.close();
  }

  @ParameterizedTest
  @EnumSource
  void storesAWriteExactlyIfItSucceeds(FailingStep step) throws Exception {
    long baselineBytes = readReservedBytes();
    String returning = " RETURNING *, 1 / $1, day + " + (step == FailingStep.RESULT_VALUE ? 9 : 0);
    for (String write :
        List.of(
            "INSERT INTO outcomes VALUES (3, 0, '5874897-12-30')",
            "INSERT INTO outcomes SELECT id + 2, amount, day FROM outcomes",
            "INSERT INTO outcomes VALUES (1, 0, NULL) ON CONFLICT (id) DO UPDATE SET amount = 7",
            "UPDATE outcomes SET amount = amount + 1",
            "DELETE FROM outcomes")) {
      for (Sequence sequence : Sequence.values()) {
        createTable();
        String checksum = readChecksum();
        sendParse(write + returning);
        assertThat(synchronize()).isEqualTo("1Z");
        String transcript = runWrite(step, sequence);
        String description = write + ", " + sequence + ": " + transcript;
        if (step == FailingStep.NONE) {
          assertThat(transcript).as(description).doesNotContain("E");
          assertThat(readChecksum()).as(description).isNotEqualTo(checksum);
        } else {
          assertThat(transcript).as(description).endsWith("EZ");
          assertThat(getLastError()).as(description).contains(step.sqlState);
          assertThat(readChecksum()).as(description).isEqualTo(checksum);
        }
      }
    }
    waitForReservedBytes(baselineBytes);
  }

  @Test
  void releasesTheRowsOfAFailedReturning() throws Exception {
    long baselineBytes = readReservedBytes();
    String returning = " RETURNING repeat('x', 100000 + id)";
    assertThat(runQuery("INSERT INTO outcomes SELECT * FROM outcomes" + returning)).isEqualTo("EZ");
    assertThat(getLastError()).contains("23505");
    sendStatement("INSERT INTO outcomes VALUES (5)");
    sendStatement("INSERT INTO outcomes VALUES (1)" + returning);
    assertThat(synchronize()).endsWith("EZ");
    waitForReservedBytes(baselineBytes);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE outcomes SET day = day + 9",
        "INSERT INTO outcomes VALUES (3, 0, DATE '5874897-12-31' + 1)",
        "CREATE TABLE outcome_copy AS SELECT ARRAY[day + 9] AS days FROM outcomes",
        "CREATE TABLE outcome_copy AS SELECT TIMESTAMP '4714-11-25 BC' - INTERVAL '9 days' FROM outcomes"
      })
  void refusesToStoreATimeOutsideItsRange(String write) throws IOException {
    assertThat(runQuery(write)).isEqualTo("EZ");
    assertThat(getLastError()).contains("22008");
  }

  @Test
  void keepsTheConnectionIfAPlanCannotBePrinted() throws IOException {
    runQuery("SELECT count(*) FROM outcomes WHERE day < DATE '5874897-12-31' + 1");
    assertThat(runQuery("SELECT 1")).isEqualTo("TDCZ");
  }

  @Test
  void refusesAPreparedQueryWhoseColumnsHaveOtherNames() throws Exception {
    sendParse("SELECT * FROM outcomes");
    assertThat(synchronize()).isEqualTo("1Z");
    other.execute("ALTER TABLE outcomes DROP COLUMN spare, ADD COLUMN tax integer");
    assertThat(runUnnamed()).isEqualTo("EZ");
    assertThat(getLastError()).contains("0A000");
  }

  @Test
  void refusesASecondExecuteOfAWrite() throws Exception {
    sendStatement("INSERT INTO outcomes VALUES (3)");
    sendMessage('E', EXECUTE_ALL);
    assertThat(synchronize()).isEqualTo("12CEZ");
    assertThat(getLastError()).contains("55000");
    assertThat(other.queryValue("SELECT count(*) FROM outcomes")).isEqualTo("2");
  }

  @Test
  void failsACursorWhoseRowsWereNotSent() throws Exception {
    // The client does not read, so the timeout expires while rows are sent.
    String rows = "SELECT repeat('x', 1000) FROM generate_series(1, 10000000)";
    assertThat(
            runQuery(
                "BEGIN; DECLARE failing CURSOR FOR %s; DECLARE idle CURSOR FOR %s; SAVEPOINT s"
                    .formatted(rows, rows)))
        .isEqualTo("CCCCZ");
    sendMessage('Q', "FETCH idle; SET LOCAL statement_timeout = 2000; FETCH ALL FROM failing\0");
    waitForRow(
        "SELECT 1 FROM pg_stat_activity WHERE state LIKE '%(aborted)' AND pid = " + getProcessId());
    assertThat(readTranscript()).endsWith("EZ");
    assertThat(runQuery("ROLLBACK TO s; FETCH idle")).isEqualTo("CTDCZ");
    assertThat(runQuery("FETCH failing")).isEqualTo("EZ");
    assertThat(getLastError()).contains("55000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "SAVEPOINT s"})
  void keepsAUsedTransactionReadOnly(String statement) throws IOException {
    assertThat(runQuery("BEGIN READ ONLY; SET TRANSACTION READ WRITE; ROLLBACK")).isEqualTo("CCCZ");
    assertThat(runQuery("BEGIN READ ONLY; " + statement)).endsWith("CZ");
    assertThat(runQuery("SET TRANSACTION READ WRITE")).isEqualTo("EZ");
    assertThat(getLastError()).contains("25001");
  }

  @Test
  void fetchesTheCurrentRowAgain() throws IOException {
    runQuery("BEGIN; DECLARE c CURSOR FOR SELECT id FROM outcomes ORDER BY id");
    assertThat(runQuery("FETCH 0 FROM c")).isEqualTo("TCZ");
    assertThat(runQuery("MOVE 2 IN c; FETCH 0 FROM c")).isEqualTo("CTDCZ");
    assertThat(getLastValue()).isEqualTo("2");
    assertThat(runQuery("FETCH c; FETCH 0 FROM c")).isEqualTo("TCTCZ");
  }

  @Test
  void appliesASchemaChangeWithinAPipeline() throws Exception {
    // ALTER TABLE would wait for a pipeline that has written to its table.
    runQuery("CREATE TEMPORARY TABLE markers (id integer)");
    startPipeline("INSERT INTO markers VALUES (3)");
    other.execute("ALTER TABLE outcomes ALTER COLUMN amount SET DEFAULT 25");
    sendStatement("INSERT INTO outcomes (id) VALUES (4)");
    assertThat(synchronize()).doesNotContain("E");
    assertThat(other.queryValue("SELECT amount FROM outcomes WHERE id = 4")).isEqualTo("25");
  }

  @Test
  void delaysASchemaChangeUntilAPipelineOfWritesEnds() throws Exception {
    startPipeline("INSERT INTO outcomes VALUES (3)");
    try (SqlClient observer = new SqlClient(cluster.connect(2))) {
      PendingStatement change =
          PendingStatement.assertWaits(
              other, "ALTER TABLE outcomes ALTER COLUMN amount SET DEFAULT 25", observer);
      sendStatement("INSERT INTO outcomes (id) VALUES (4)");
      assertThat(synchronize()).doesNotContain("E");
      change.awaitSuccess();
    }
    runQuery("INSERT INTO outcomes (id) VALUES (5)");
    assertThat(
            other.queryRows("SELECT id, amount IS NOT DISTINCT FROM 25 FROM outcomes WHERE id > 2"))
        .containsExactlyInAnyOrder("3|f", "4|f", "5|t");
  }

  @Test
  void appliesARevocationWithinAPipeline() throws Exception {
    other.execute("CREATE USER pipeline_writer; GRANT INSERT ON outcomes TO pipeline_writer");
    disconnect();
    connectAs("pipeline_writer");
    startPipeline("INSERT INTO outcomes (id) VALUES (3)");
    other.execute("REVOKE INSERT ON outcomes FROM pipeline_writer");
    sendStatement("INSERT INTO outcomes (id) VALUES (4)");
    assertThat(synchronize()).endsWith("EZ");
    assertThat(getLastError()).contains("42501");
    other.execute("DROP USER pipeline_writer");
  }

  @Test
  void keepsTheTimeLiteralsOfAPreparedStatement() throws IOException {
    String epoch = "SELECT extract(epoch FROM TIMESTAMPTZ '1970-01-01 01:00')::int";
    runQuery("SET TIME ZONE 'UTC'; SELECT 'other text'; PREPARE literal AS " + epoch);
    sendMessage('P', "named\0" + epoch + "\0\0\0");
    synchronize();
    runQuery("SET TIME ZONE 'Asia/Tokyo'; EXECUTE literal");
    assertThat(getLastValue()).isEqualTo("3600");
    runQuery(epoch);
    assertThat(getLastValue()).isEqualTo("-28800");
    sendMessage('B', "\0named" + "\0".repeat(7));
    sendMessage('E', EXECUTE_ALL);
    assertThat(synchronize()).isEqualTo("2DCZ");
    assertThat(getLastValue()).isEqualTo("3600");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT %1$s FROM outcomes GROUP BY %1$s",
        "SELECT DISTINCT %1$s FROM outcomes ORDER BY %1$s",
        "SELECT %1$s FROM outcomes WHERE day > '1970-01-01 01:00' GROUP BY %1$s",
        "SELECT bool_and((SELECT %1$s)) FROM outcomes GROUP BY (SELECT %1$s) HAVING (SELECT %1$s)",
        "SELECT (array_agg(DISTINCT %1$s ORDER BY %1$s))[1] FROM outcomes",
        "SELECT DISTINCT ON (%1$s) %1$s FROM outcomes ORDER BY %1$s"
      })
  void keepsATimeLiteralThatIsRepeated(String template) throws SQLException {
    String query = template.formatted("to_timestamp(id) < '1970-01-01 01:00'");
    other.execute("SET TIME ZONE 'UTC'; PREPARE repeated AS " + query);
    other.execute("BEGIN; CREATE VIEW outcome_times AS " + query + "; SET TIME ZONE 'Asia/Tokyo'");
    assertThat(other.queryValue("TABLE outcome_times")).isEqualTo("t");
    assertThat(other.queryValue("EXECUTE repeated")).isEqualTo("t");
    other.execute("ROLLBACK");
  }

  @Test
  void resolvesTheNamesOfAPreparedStatementAgainInAnotherZone() throws SQLException {
    other.execute("BEGIN; SET LOCAL TIME ZONE 'UTC'");
    for (String tenant : List.of("north", "south")) {
      other.execute(
          """
          CREATE ROLE %1$s; CREATE SCHEMA AUTHORIZATION %1$s;
          CREATE FUNCTION %1$s.get_tenant() RETURNS text RETURN '%1$s'"""
              .formatted(tenant));
    }
    other.execute("SET LOCAL ROLE north");
    other.execute(
        "PREPARE by_tenant AS SELECT get_tenant(), extract(epoch FROM TIMESTAMPTZ '1970-01-01 01:00')::int");
    other.execute("SET LOCAL TIME ZONE 'Asia/Tokyo'");
    assertThat(other.queryValue("EXECUTE by_tenant")).isEqualTo("north|3600");
    other.execute("SET LOCAL ROLE south");
    assertThat(other.queryValue("EXECUTE by_tenant")).startsWith("south|");
    other.execute("RESET ROLE; SET LOCAL search_path = north");
    assertThat(other.queryValue("EXECUTE by_tenant")).isEqualTo("north|-28800");
    other.execute("SET LOCAL TIME ZONE 'UTC'; SET LOCAL search_path = south");
    assertThat(other.queryValue("EXECUTE by_tenant")).isEqualTo("south|3600");
    other.execute("ROLLBACK");
  }

  @Test
  void describesASchemaChangeWithoutResolvingItsNames() throws IOException {
    sendParse("ALTER TABLE outcomes ADD COLUMN spare text");
    sendMessage('D', "S\0");
    assertThat(synchronize()).isEqualTo("1tnZ");
  }

  @Test
  void readsTheParameterNowAsTheStartOfTheTransaction() throws IOException {
    runQuery("BEGIN");
    sendParse("SELECT $1::timestamptz = now()");
    assertThat(synchronize()).isEqualTo("1Z");
    assertThat(runUnnamed("now")).isEqualTo("2DCZ");
    assertThat(getLastValue()).isEqualTo("t");
  }

  @Test
  void describesAStatementInTheRetainedSnapshot() throws Exception {
    other.execute("SELECT convoy_retain_snapshot(4711)");
    try {
      other.execute("ALTER TABLE outcomes DROP COLUMN amount");
      runQuery("SET convoy.snapshot_id = 4711");
      sendParse("SELECT max(amount) FROM outcomes");
      assertThat(synchronize()).isEqualTo("1Z");
      assertThat(runUnnamed()).isEqualTo("2DCZ");
      assertThat(getLastValue()).isEqualTo("20");
    } finally {
      other.execute("SELECT convoy_release_snapshot(4711)");
    }
  }

  private void createTable() throws SQLException {
    other.execute(
        """
        DROP TABLE IF EXISTS outcomes;
        CREATE TABLE outcomes (id integer PRIMARY KEY, amount integer, day date, spare integer);
        INSERT INTO outcomes VALUES (1, 10, '5874897-12-30'), (2, 20, '5874897-12-30')
        """);
  }

  private String readChecksum() throws SQLException {
    return other.queryValue("SELECT count(*), sum(amount) FROM outcomes");
  }

  /** Runs the unnamed statement so that it fails at {@code step}, and returns the transcript. */
  private String runWrite(FailingStep step, Sequence sequence) throws IOException, SQLException {
    if (step == FailingStep.RESULT_COLUMN_COUNT) {
      other.execute("ALTER TABLE outcomes ADD COLUMN note text");
    } else if (step == FailingStep.RESULT_COLUMN_NAME) {
      other.execute("ALTER TABLE outcomes RENAME COLUMN spare TO renamed");
    }
    if (sequence == Sequence.PIPELINED) {
      sendMessage('P', "first\0INSERT INTO outcomes VALUES (100, 0)\0\0\0");
      sendMessage('B', "\0first" + "\0".repeat(7));
      sendMessage('E', EXECUTE_ALL);
    }
    char divisor =
        switch (step) {
          case PARAMETER_VALUE -> 'x';
          case EVALUATION -> '0';
          default -> '1';
        };
    String formats = step == FailingStep.RESULT_FORMAT_COUNT ? "\0\2\0\0\0\0" : "\0\0";
    sendMessage('B', "\0\0\0\0\0\1\0\0\0\1" + divisor + formats);
    if (sequence == Sequence.DESCRIBED) {
      sendMessage('D', "P\0");
    }
    sendMessage('E', sequence == Sequence.ROW_LIMIT ? "\0\0\0\0\1" : EXECUTE_ALL);
    if (step == FailingStep.LATER_STATEMENT) {
      sendStatement("SELECT missing");
    }
    String transcript = synchronize();
    sendMessage('C', "Sfirst\0");
    assertThat(synchronize()).isEqualTo("3Z");
    return transcript;
  }

  private void sendStatement(String sql) throws IOException {
    sendParse(sql);
    sendMessage('B', NO_VALUES);
    sendMessage('E', EXECUTE_ALL);
  }

  /** Returns once the server has buffered the rows of {@code insert}. */
  private void startPipeline(String insert) throws Exception {
    sendStatement(insert);
    sendParse("");
    sendMessage('H', "");
    for (char expected : "12C1".toCharArray()) {
      assertThat(readMessage()).isEqualTo(expected);
    }
  }

  private void waitForReservedBytes(long expectedBytes) throws Exception {
    for (int attempt = 0; attempt < 100 && readReservedBytes() > expectedBytes; attempt++) {
      Thread.sleep(100);
    }
    assertThat(readReservedBytes()).isLessThanOrEqualTo(expectedBytes);
  }

  private long readReservedBytes() throws IOException {
    URI metrics = URI.create("http://127.0.0.1:" + cluster.getHttpPort(1) + "/metrics");
    try (InputStream page = metrics.toURL().openStream()) {
      return new String(page.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("convoy_reserved_memory_bytes "))
          .mapToLong(line -> (long) Double.parseDouble(line.substring(line.indexOf(' '))))
          .findFirst()
          .orElseThrow();
    }
  }
}
