package dev.convoy.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.SqlClient;
import dev.convoy.testing.TestCluster;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/**
 * A connection on which a test sends the messages itself. A transcript has one character per
 * message of the server.
 */
abstract class WireProtocolFixture {
  final TestCluster cluster = TestCluster.getShared();
  final Map<Character, byte[]> lastBodies = new HashMap<>();
  Socket socket;
  DataInputStream input;

  @BeforeEach
  void connect() throws IOException {
    connectAs("convoy");
  }

  void connectAs(String userName) throws IOException {
    socket = openSocket(1);
    input = new DataInputStream(socket.getInputStream());
    byte[] parameters =
        ("user\0" + userName + "\0database\0convoy\0_pq_.future\0on\0\0").getBytes(UTF_8);
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(8 + parameters.length)
                .putInt(8 + parameters.length)
                .putInt(3 << 16 | 2)
                .put(parameters)
                .array());
    assertThat(readTranscript()).matches("vRS+KS+Z");
  }

  @AfterEach
  void disconnect() throws IOException {
    socket.close();
  }

  int getProcessId() {
    return ByteBuffer.wrap(lastBodies.get('K')).getInt();
  }

  void waitForRow(String query) throws Exception {
    try (SqlClient observer = new SqlClient(cluster.connect(1))) {
      while (observer.queryRows(query).isEmpty()) {
        Thread.sleep(100);
      }
    }
  }

  void sendParse(String sql) throws IOException {
    sendMessage('P', "\0" + sql + "\0\0\0");
  }

  /**
   * Binds the unnamed statement to the text {@code values}, executes it, and returns the
   * transcript.
   */
  String runUnnamed(String... values) throws IOException {
    StringBuilder body = new StringBuilder("\0".repeat(5)).append((char) values.length);
    for (String value : values) {
      body.append("\0\0\0").append((char) value.length()).append(value);
    }
    sendMessage('B', body + "\0\0");
    sendMessage('E', "\0".repeat(5));
    return synchronize();
  }

  String runQuery(String sql) throws IOException {
    sendMessage('Q', sql + "\0");
    return readTranscript();
  }

  String synchronize() throws IOException {
    sendMessage('S', "");
    return readTranscript();
  }

  /** Returns the value of the last DataRow, which has one column. */
  String getLastValue() {
    return new String(lastBodies.get('D'), UTF_8).substring(Short.BYTES + Integer.BYTES);
  }

  Socket openSocket(int nodeId) throws IOException {
    Socket opened = new Socket(InetAddress.ofLiteral("127.0.0.1"), cluster.getSqlPort(nodeId));
    opened.setSoTimeout(60_000);
    return opened;
  }

  /** Each character of {@code body} is one byte. */
  void sendMessage(char type, String body) throws IOException {
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(5 + body.length())
                .put((byte) type)
                .putInt(4 + body.length())
                .put(body.getBytes(StandardCharsets.ISO_8859_1))
                .array());
  }

  String readTranscript() throws IOException {
    StringBuilder transcript = new StringBuilder();
    char type;
    do {
      type = readMessage();
      transcript.append(type);
    } while (type != 'Z');
    return transcript.toString();
  }

  /** Returns the type of the server's next message. */
  char readMessage() throws IOException {
    char type = (char) input.readUnsignedByte();
    lastBodies.put(type, input.readNBytes(input.readInt() - 4));
    return type;
  }

  String getLastError() {
    return new String(lastBodies.get('E'), UTF_8);
  }
}
