package dev.convoy.repository.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.types.SqlException;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.RepeatedTest;

/** A cancellation ends an upload as its timeout does. */
final class StalledUploadTest {
  /** More than the buffers of both sockets hold. */
  private static final int OBJECT_BYTES = 32 << 20;

  /** The interrupt finds the upload in a write, or between two. */
  @RepeatedTest(30)
  void endsAnUploadThatTheServerDoesNotRead() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        ObjectStore store =
            new StoreLocation(
                    "s3://backups/freight",
                    "http://127.0.0.1:" + server.getLocalPort(),
                    "us-east-1",
                    new AccessKeys("test-id", "test-secret", null))
                .openStore()) {
      FutureTask<Boolean> upload =
          new FutureTask<>(() -> store.writeObject("pack", new byte[OBJECT_BYTES]), true);
      Thread uploader = Thread.ofPlatform().daemon().start(upload);
      try (Socket connection = server.accept()) {
        BufferedReader request =
            new BufferedReader(new InputStreamReader(connection.getInputStream(), UTF_8));
        if (request
            .lines()
            .takeWhile(line -> !line.isEmpty())
            .toList()
            .contains("Expect: 100-continue")) {
          connection.getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(UTF_8));
        }
        assertThat(request.read()).isZero();
        uploader.interrupt();
        assertThat(uploader.join(Duration.ofMinutes(1))).isTrue();
        assertThatThrownBy(upload::get).hasCauseInstanceOf(SqlException.class);
        // This returns only once the client has closed the connection.
        connection.setSoTimeout(60_000);
        var _ = request.transferTo(Writer.nullWriter());
      }
    }
  }
}
