package dev.convoy.server.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class MessageReaderTest {
  /** libpq sends Sync after the Execute of COPY, and again after CopyDone. It expects one reply. */
  @Test
  @Timeout(30)
  void ignoresTheFirstSyncOfACopyThatFailsBeforeItReads() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
        Socket server = listener.accept()) {
      String sync = "S\0\0\0\4";
      client
          .getOutputStream()
          .write((sync + "d\0\0\0\0061\nc\0\0\0\4" + sync).getBytes(ISO_8859_1));
      MessageReader reader = new MessageReader(server);
      var _ = reader.openCopyData();
      reader.skipSyncBeforeCopyData();
      assertThat(reader.peekType()).isEqualTo('d');
    }
  }
}
