package dev.convoy.repository.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first connection ends after a part of the response, and the second has all of it. */
final class S3StoreTest {
  private static final String LISTING =
      "<ListBucketResult><IsTruncated>false</IsTruncated>"
          + "<Contents><Key>freight/pack</Key><Size>3</Size></Contents></ListBucketResult>";

  /** The lengths end after the status line, in a header, after the headers, and in the body. */
  @ParameterizedTest
  @ValueSource(ints = {17, 34, 59, 120})
  void repeatsAnIncompleteListing(int length) throws IOException {
    serveResponse(length, store -> assertThat(store.listObjects("")).isEqualTo(Map.of("pack", 3L)));
  }

  @ParameterizedTest
  @ValueSource(ints = {17, 34, 59, 120})
  void repeatsAnIncompleteRead(int length) throws IOException {
    serveResponse(
        length,
        store ->
            assertThat(store.readObject("pack").orElseThrow()).asString(UTF_8).isEqualTo(LISTING));
  }

  private static void serveResponse(int firstLength, Consumer<ObjectStore> check)
      throws IOException {
    String response =
        "HTTP/1.1 200 OK\r\nContent-Length: %s\r\nConnection: close\r\n\r\n%s"
            .formatted(LISTING.length(), LISTING);
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        ObjectStore store =
            new StoreLocation(
                    "s3://backups/freight",
                    "http://127.0.0.1:" + server.getLocalPort(),
                    "us-east-1",
                    new AccessKeys("test-id", "test-secret", null))
                .openStore()) {
      Thread.startVirtualThread(
          () -> sendResponses(server, List.of(response.substring(0, firstLength), response)));
      check.accept(store);
    }
  }

  private static void sendResponses(ServerSocket server, List<String> responses) {
    for (String response : responses) {
      try (Socket connection = server.accept()) {
        var _ =
            new BufferedReader(new InputStreamReader(connection.getInputStream(), UTF_8))
                .lines()
                .takeWhile(line -> !line.isEmpty())
                .toList();
        connection.getOutputStream().write(response.getBytes(UTF_8));
      } catch (IOException _) {
        return; // The test has closed the server.
      }
    }
  }
}
