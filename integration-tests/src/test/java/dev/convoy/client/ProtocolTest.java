package dev.convoy.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Message sequences that drivers rarely send. */
@Timeout(60)
class ProtocolTest extends WireProtocolFixture {
  private static final int CANCEL_REQUEST = 80_877_102;

  @Test
  void acceptsACancelRequestAtAnotherNode() throws Exception {
    sendMessage('Q', "SELECT count(*) FROM generate_series(1, 100000000000)\0");
    while (input.available() == 0) {
      try (Socket cancel = openSocket(2)) {
        cancel
            .getOutputStream()
            .write(
                ByteBuffer.allocate(16)
                    .putInt(16)
                    .putInt(CANCEL_REQUEST)
                    .put(lastBodies.get('K'))
                    .array());
        assertThat(cancel.getInputStream().read()).isEqualTo(-1);
      }
      Thread.sleep(50);
    }
    // The request may arrive during planning, before the RowDescription.
    assertThat(readTranscript()).matches("T?EZ");
    assertThat(getLastError()).contains("57014");
  }

  @Test
  void skipsMessagesUpToSyncAfterAnError() throws IOException {
    for (String sql : List.of("SELECT 1", "SELECT missing", "SELECT 2")) {
      sendMessage('P', "\0" + sql + "\0\0\0");
      sendMessage('B', "\0".repeat(8));
      sendMessage('E', "\0".repeat(5));
    }
    sendMessage('S', "");
    assertThat(readTranscript()).isEqualTo("12DCEZ");
    sendMessage('Q', " ; \0");
    assertThat(readTranscript()).isEqualTo("IZ");
  }

  @Test
  void reportsMalformedMessages() throws IOException {
    sendMessage('P', "no terminator");
    sendMessage('S', "");
    assertThat(readTranscript()).isEqualTo("EZ");
    assertThat(getLastError()).contains("08P01");
    sendMessage('Q', "SELECT '\u00FF'\0");
    assertThat(readTranscript()).isEqualTo("EZ");
    assertThat(getLastError()).contains("22021");
  }

  @Test
  void refusesAZeroByteInText() throws IOException {
    assertThat(runQuery("CREATE TABLE protocol_texts (a text, b text[])")).isEqualTo("CZ");
    for (String column : List.of("a", "b")) {
      sendParse("INSERT INTO protocol_texts (" + column + ") VALUES ($1)");
      assertThat(runUnnamed("{a\0b}")).isEqualTo("1EZ");
      assertThat(getLastError()).contains("22021");
    }
    for (String row : List.of("a\0\t{}", "a\\0\t{}", "a\\x00\t{}", "a\t{b\\000}")) {
      for (String encoding : List.of("UTF8", "LATIN1")) {
        sendMessage('Q', "COPY protocol_texts FROM STDIN (ENCODING " + encoding + ")\0");
        sendMessage('d', row + "\n");
        sendMessage('c', "");
        assertThat(readTranscript()).isEqualTo("GEZ");
        assertThat(getLastError()).contains("22021");
      }
    }
    for (String value :
        List.of("E'\\0'", "E'\\x00'", "E'\\U00000000'", "E'\\U0000D800'", "chr(0)")) {
      assertThat(runQuery("INSERT INTO protocol_texts VALUES (" + value + ")")).isEqualTo("EZ");
    }
    assertThat(runQuery("TABLE protocol_texts; DROP TABLE protocol_texts")).isEqualTo("TCCZ");
  }

  @Test
  void dropsTheUnnamedStatementAtAFailedParseAndAtAQuery() throws IOException {
    sendParse("SELECT 1");
    sendParse("SELEC 2");
    assertThat(synchronize()).isEqualTo("1EZ");
    assertThat(runUnnamed()).isEqualTo("EZ");
    assertThat(getLastError()).contains("26000");
    sendParse("SELECT 1");
    assertThat(runQuery("SELECT 2")).isEqualTo("1TDCZ");
    assertThat(runUnnamed()).isEqualTo("EZ");
    assertThat(getLastError()).contains("26000");
  }

  @Test
  void reportsErrorsOfAnalysisAtParse() throws IOException {
    sendParse("SELECT * FROM protocol_missing");
    assertThat(synchronize()).isEqualTo("EZ");
    assertThat(getLastError()).contains("42P01", "\0P15\0");
    sendParse("DELETE FROM protocol_missing");
    assertThat(runUnnamed()).isEqualTo("EZ");
    assertThat(getLastError()).contains("42P01", "\0P13\0");
    assertThat(runQuery("BEGIN; SELECT missing")).isEqualTo("CEZ");
    sendParse("SELECT 1");
    assertThat(synchronize()).isEqualTo("EZ");
    assertThat(getLastError()).contains("25P02");
    sendParse("ROLLBACK");
    assertThat(runUnnamed()).isEqualTo("12CZ");
  }

  @Test
  void checksTheCountAndInfersOneTypeOfParameters() throws IOException {
    sendParse("SELECT concat($1::int, '|', $1)");
    assertThat(runUnnamed("01")).isEqualTo("12DCZ");
    assertThat(getLastValue()).isEqualTo("1|1");
    assertThat(runUnnamed("1", "2")).isEqualTo("EZ");
    assertThat(getLastError()).contains("08P01");
    // The types are oid, name and "char".
    sendMessage('P', "\0SELECT concat($1 + 1, $2, $3)\0\0\3\0\0\0\32\0\0\0\23\0\0\0\22");
    assertThat(runUnnamed("4000000000", "n", "c")).isEqualTo("12DCZ");
    assertThat(getLastValue()).isEqualTo("4000000001nc");
  }

  @Test
  void takesTheSnapshotOfAQueryAtBind() throws IOException {
    assertThat(runQuery("BEGIN; CREATE TABLE protocol_counts (a integer)")).isEqualTo("CCZ");
    sendParse("SELECT count(*) FROM protocol_counts");
    sendMessage('B', "early" + "\0".repeat(8));
    assertThat(runQuery("INSERT INTO protocol_counts VALUES (1)")).isEqualTo("12CZ");
    sendMessage('E', "early" + "\0".repeat(5));
    assertThat(synchronize()).isEqualTo("DCZ");
    assertThat(getLastValue()).isEqualTo("0");
  }

  @Test
  void namesThePositionAndTheConstraintOfAnError() throws IOException {
    assertThat(runQuery("SELECT 1; SELECT 1 2")).isEqualTo("EZ");
    assertThat(getLastError()).contains("\0P20\0");
    String create = "CREATE TABLE protocol_keys (a integer PRIMARY KEY); ";
    assertThat(runQuery(create + "INSERT INTO protocol_keys VALUES (1), (1)")).isEqualTo("CEZ");
    assertThat(getLastError())
        .contains("\0nprotocol_keys_pkey\0", "\0tprotocol_keys\0", "\0spublic\0");
    assertThat(runQuery(create + "INSERT INTO protocol_keys VALUES (NULL)")).isEqualTo("CEZ");
    assertThat(getLastError()).contains("\0ca\0", "\0tprotocol_keys\0");
  }

  @Test
  void endsAStatementWhoseClientDoesNotRead() throws Exception {
    String sql = "SELECT repeat('unread', 100) FROM generate_series(1, 100000000)";
    assertThat(runQuery("SET statement_timeout = '1s'")).isEqualTo("CZ");
    sendMessage('Q', sql + "\0");
    waitForRow(
        "SELECT 1 FROM convoy.query_log WHERE sqlstate = '57014' AND pid = " + getProcessId());
    assertThat(readTranscript()).matches("T?D*+EZ");
    assertThat(getLastError()).contains("57014");
    assertThat(runQuery("SELECT 1")).isEqualTo("TDCZ");
  }

  @Test
  void endsACopyWhoseClientDoesNotSend() throws IOException {
    assertThat(
            runQuery(
                "CREATE TABLE protocol_stalled (a integer); SET statement_timeout = 500; COPY protocol_stalled FROM STDIN"))
        .matches("CCG?EZ");
    assertThat(getLastError()).contains("57014");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PREPARE p AS %s; EXECUTE p",
        "CREATE TABLE protocol_abandoned AS %s",
        "BEGIN; DECLARE c CURSOR FOR %s; MOVE ALL IN c"
      })
  void endsAStatementWhoseClientHasGone(String template) throws Exception {
    sendMessage(
        'Q', template.formatted("SELECT count(*) FROM generate_series(1, 100000000000)") + "\0");
    sendParse("SELECT 'a pending message does not hide the end of the input'");
    socket.close();
    waitForRow(
        "SELECT 1 FROM convoy.query_log WHERE sqlstate = '08006' AND pid = " + getProcessId());
  }

  @Test
  void tellsATerminatedClientWhy() throws Exception {
    waitForRow("SELECT pg_terminate_backend(" + getProcessId() + ")");
    assertThat(new String(input.readAllBytes(), UTF_8)).contains("FATAL", "57P01");
  }

  @Test
  void limitsTheBytesOfPreparedStatements() throws IOException {
    String body = "\0SELECT '" + "x".repeat(1 << 20) + "'\0\0\0";
    String transcript = "1Z";
    for (int count = 0; count < 200 && transcript.equals("1Z"); count++) {
      sendMessage('P', "large" + count + body);
      transcript = synchronize();
    }
    assertThat(transcript).isEqualTo("EZ");
    assertThat(getLastError()).contains("53200");
    assertThat(runQuery("DEALLOCATE ALL")).isEqualTo("CZ");
    sendMessage('P', "large" + body);
    assertThat(synchronize()).isEqualTo("1Z");
  }
}
