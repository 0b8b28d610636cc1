package dev.convoy.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.testing.TestCluster;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Message sequences that drivers rarely send. A transcript has one character per message of the
 * server.
 */
class ProtocolTest {
  private static final int CANCEL_REQUEST = 80_877_102;

  private final TestCluster cluster = TestCluster.getShared();
  private final Map<Character, byte[]> lastBodies = new HashMap<>();
  private Socket socket;
  private DataInputStream input;

  @BeforeEach
  void connect() throws IOException {
    socket = openSocket(1);
    input = new DataInputStream(socket.getInputStream());
    byte[] parameters = "user\0convoy\0_pq_.future\0on\0\0".getBytes(UTF_8);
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
    assertThat(readTranscript()).isEqualTo("TEZ");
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
    assertThat(readTranscript()).isEqualTo("12DC12EZ");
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

  private Socket openSocket(int nodeId) throws IOException {
    Socket opened = new Socket(InetAddress.ofLiteral("127.0.0.1"), cluster.getSqlPort(nodeId));
    opened.setSoTimeout(60_000);
    return opened;
  }

  /** Each character of {@code body} is one byte. */
  private void sendMessage(char type, String body) throws IOException {
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(5 + body.length())
                .put((byte) type)
                .putInt(4 + body.length())
                .put(body.getBytes(StandardCharsets.ISO_8859_1))
                .array());
  }

  private String readTranscript() throws IOException {
    StringBuilder transcript = new StringBuilder();
    char type;
    do {
      type = (char) input.readUnsignedByte();
      lastBodies.put(type, input.readNBytes(input.readInt() - 4));
      transcript.append(type);
    } while (type != 'Z');
    return transcript.toString();
  }

  private String getLastError() {
    return new String(lastBodies.get('E'), UTF_8);
  }
}
