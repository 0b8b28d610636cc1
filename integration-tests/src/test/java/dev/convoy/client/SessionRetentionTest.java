package dev.convoy.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a session retains between its statements, on a node of 1 GB. */
@Timeout(600)
final class SessionRetentionTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(1, 2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void countsSavepointsUntilTheyAreReleased() throws SQLException {
    String name = "s".repeat(200_000);
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute("SET convoy.allow_long_names = on");
      for (String ending : List.of("ROLLBACK TO first", "ROLLBACK; BEGIN")) {
        client.execute("BEGIN; SAVEPOINT first");
        assertExceedsMemory(client, "SAVEPOINT " + name + "%d");
        client.execute(ending);
        client.execute("SAVEPOINT " + name + "; ROLLBACK");
      }
      client.execute("BEGIN");
      for (int index = 0; index < 200; index++) {
        client.execute("SAVEPOINT first; SAVEPOINT " + name + "; RELEASE first");
      }
    }
  }

  @Test
  void retainsNoReleasedSavepoint() throws SQLException {
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute(repeatStatement("CREATE TEMP TABLE staging_%d (id integer)", 500));
      client.execute("BEGIN;" + repeatStatement("INSERT INTO staging_%d VALUES (1)", 500));
      for (int index = 0; index < 500; index++) {
        client.execute("SAVEPOINT a; RELEASE a;".repeat(100));
      }
      client.execute("COMMIT");
      assertThat(client.queryValue("TABLE staging_499")).isEqualTo("1");
    }
  }

  @Test
  void countsTheRowsOfCursorsUntilTheyAreRead() throws SQLException {
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      for (String query :
          List.of(
              "SELECT repeat('x', 1000000)",
              "SELECT md5(i::text) FROM generate_series(1, 30000) i")) {
        String openCursor = "SAVEPOINT s; DECLARE c%1$d CURSOR FOR " + query + "; MOVE c%1$d";
        client.execute("BEGIN");
        assertExceedsMemory(client, openCursor);
        client.execute("ROLLBACK TO s; CLOSE c0");
        client.execute(openCursor.formatted(1000));
        client.execute("MOVE ALL c1");
        client.execute(openCursor.formatted(1001));
        client.execute("ROLLBACK");
      }
    }
  }

  @Test
  void servesOtherSessionsBesideIdleCursors() throws SQLException {
    String openCursor = "DECLARE %1$s CURSOR FOR SELECT repeat('x', 2000000); MOVE %1$s";
    List<SqlClient> readers = new ArrayList<>();
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      for (int index = 0; index < 50; index++) {
        readers.add(cluster.connectAs(1, "convoy"));
        readers.getLast().execute("BEGIN;" + openCursor.formatted("idle"));
      }
      client.execute("BEGIN; SAVEPOINT " + "s".repeat(800_000));
      client.execute("PREPARE large AS SELECT '" + "x".repeat(800_000) + "'");
      client.execute(openCursor.formatted("a") + ";" + openCursor.formatted("b"));
    } finally {
      for (SqlClient reader : readers) {
        reader.execute("ROLLBACK");
        reader.close();
      }
    }
  }

  @Test
  void preparesTheRollbackOfJdbcAtTheCountLimit() throws SQLException {
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute(repeatStatement("PREPARE p%d AS SELECT 1", 10_000));
      client.connection().setAutoCommit(false);
      client.assertFails("54000", "PREPARE excess AS SELECT 1");
      client.connection().rollback();
      assertThat(client.queryValue("SELECT 1")).isEqualTo("1");
    }
  }

  @Test
  void limitsTheLengthOfASetting() throws SQLException {
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      client.assertFails("54000", "SET application_name = '" + "x".repeat(10_001) + "'");
    }
  }

  @Test
  void runsUnnamedStatementsAtTheCountLimits() throws SQLException {
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute(repeatStatement("PREPARE p%d AS SELECT 1", 10_000));
      client.execute("BEGIN;" + repeatStatement("DECLARE c%d CURSOR FOR SELECT 1", 1000));
      client.execute("SAVEPOINT s");
      client.assertFails("54000", "PREPARE excess AS SELECT 1");
      client.execute("ROLLBACK TO s");
      client.assertFails("54000", "DECLARE excess CURSOR FOR SELECT 1");
      client.execute("ROLLBACK; DEALLOCATE ALL; PREPARE excess AS SELECT 1");
    }
  }

  @Test
  void rollsBackTheLargeBatchOfAClosedConnection() throws Exception {
    String update = "UPDATE invoices SET amount = amount + 1";
    String sessionCount = "SELECT count(*) FROM pg_stat_activity WHERE query = '" + update + "'";
    try (SqlClient holder = cluster.connectAs(1, "convoy")) {
      holder.execute("CREATE TABLE invoices AS SELECT 1 AS id, 0 AS amount");
      holder.execute("BEGIN; UPDATE invoices SET amount = 0");
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getSqlPort(1))) {
        DataOutputStream output = new DataOutputStream(socket.getOutputStream());
        writeMessage(output, "", "\0\3\0\0user\0convoy\0lock_timeout\0" + "1h\0\0");
        // Unread input would make the client's kernel reset the connection.
        DataInputStream input = new DataInputStream(socket.getInputStream());
        for (int type = 0; type != 'Z'; ) {
          type = input.readByte();
          input.skipNBytes(input.readInt() - 4L);
        }
        writeMessage(output, "P", "\0" + update + "\0\0\0");
        writeMessage(output, "B", "\0".repeat(8));
        writeMessage(output, "E", "\0".repeat(5));
        writeMessage(output, "P", "\0SELECT 1" + " ".repeat(70_000) + "\0\0\0");
        writeMessage(output, "S", "");
        waitUntilEqual(holder, sessionCount, "1");
      }
      waitUntilEqual(holder, sessionCount, "0");
      holder.execute("ROLLBACK");
      assertThat(holder.queryValue("SELECT amount FROM invoices")).isEqualTo("0");
    }
  }

  @Test
  void stopsTheQueryOfAnIdleCursorAtTheStatementTimeout() throws Exception {
    try (SqlClient client = cluster.connectAs(1, "convoy")) {
      client.execute(
          "CREATE TABLE notes AS SELECT i AS id, md5(i::text) AS body FROM generate_series(1, 400000) i");
      String message = "";
      // The timer counts ticks, which a loaded node delays.
      for (int seconds = 10;
          seconds <= 80 && !message.contains("without returning rows");
          seconds *= 2) {
        client.execute(
            """
 BEGIN; DECLARE blocked CURSOR FOR SELECT generate_series(1, 1000000000); MOVE blocked;
 DECLARE busy CURSOR FOR SELECT body FROM notes WHERE id < 150000
   UNION ALL SELECT a.body FROM notes a, notes b WHERE b.id < 50000 AND md5(a.body || b.body) = 'x';
 MOVE busy; SET statement_timeout = '5s'; MOVE 3000 blocked; MOVE 3000 busy; SET statement_timeout = '20s'""");
        Thread.sleep(seconds * 1000L);
        assertThat(client.execute("MOVE 2000000 blocked")).isEqualTo(2_000_000);
        message = client.assertFails("57014", "MOVE ALL busy");
        client.execute("ROLLBACK");
      }
      assertThat(message).contains("without returning rows");
    }
  }

  private static void waitUntilEqual(SqlClient client, String query, String expected)
      throws Exception {
    for (int attempt = 0; attempt < 600 && !client.queryValue(query).equals(expected); attempt++) {
      Thread.sleep(100);
    }
    assertThat(client.queryValue(query)).isEqualTo(expected);
  }

  private static void writeMessage(DataOutputStream output, String type, String body)
      throws IOException {
    output.writeBytes(type);
    output.writeInt(Integer.BYTES + body.length());
    output.write(body.getBytes(ISO_8859_1));
  }

  private static void assertExceedsMemory(SqlClient client, String template) {
    assertThatThrownBy(
            () -> {
              for (int index = 0; index < 200; index++) {
                client.execute(template.formatted(index));
              }
            })
        .hasMessageContaining(
            "out of memory: the session's savepoints, prepared statements and cursors");
  }

  private static String repeatStatement(String template, int count) {
    return IntStream.range(0, count).mapToObj(template::formatted).collect(Collectors.joining(";"));
  }
}
