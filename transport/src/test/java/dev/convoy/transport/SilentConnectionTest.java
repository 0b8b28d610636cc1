package dev.convoy.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testsupport.KnownIssues;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two nodes with a relay that can silence or slow down single connections. */
@Timeout(60)
class SilentConnectionTest {
  record Text(String value) {}

  private static final Endpoint<Text, Text> ECHO =
      new Endpoint<>("echo", TrafficClass.BULK, Text.class, Text.class);
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final String SILENCING_TEXT = "\u0001".repeat(64);
  private static final int CHUNK_BYTES = 1024;
  private static final Duration CHUNK_DELAY = Duration.ofMillis(10);

  private final Transport first = startNode(1);
  private final Transport second = startNode(2);
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final AtomicBoolean dropsNewConnections = new AtomicBoolean();
  private ServerSocket relay;

  @BeforeEach
  void startRelay() throws IOException {
    relay = new ServerSocket(0, 10, LOOPBACK);
    Thread.startVirtualThread(this::acceptConnections);
    first.setPeer(2, (InetSocketAddress) relay.getLocalSocketAddress());
    second.registerHandler(ECHO, (_, _) -> CompletableFuture.completedFuture(new Text("")));
  }

  @AfterEach
  void closeAll() throws IOException {
    first.close();
    second.close();
    relay.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void replacesAConnectionThatDeliversNothing() throws Exception {
    assertThatThrownBy(sendRequest(SILENCING_TEXT)::get).hasMessageContaining("delivered nothing");
    assertThat(sendRequest("").get()).isEqualTo(new Text(""));
  }

  @Test
  void keepsAConnectionOnWhichOneFrameOutlastsTheTimeout() throws Exception {
    long chunkCount =
        Duration.ofSeconds(SilenceDetector.TIMEOUT_PERIOD_COUNT + 3).dividedBy(CHUNK_DELAY);
    assertThat(sendRequest("x".repeat((int) chunkCount * CHUNK_BYTES)).get())
        .isEqualTo(new Text(""));
  }

  /** A connection that has greeted is replaced after 6 s without an answer. */
  @Test
  void waitsForAGreetingThatIsDroppedForGood() throws Exception {
    dropsNewConnections.set(true);
    try (Transport third = startNode(3)) {
      third.setPeer(2, (InetSocketAddress) relay.getLocalSocketAddress());
      while (third.isReachable(2)) {
        third.probe(2);
        Thread.sleep(CHUNK_DELAY);
      }
      dropsNewConnections.set(false);
      Thread.sleep(Duration.ofSeconds(7));
      boolean isReachable = third.isReachable(2);

      KnownIssues.expectFailure("N31", () -> assertThat(isReachable).isTrue());
    }
  }

  private Future<Text> sendRequest(String text) {
    return first.call(2, ECHO, new Text(text), null);
  }

  private static Transport startNode(int nodeId) {
    return Transport.start(
        new TransportConfiguration(nodeId, "a", new InetSocketAddress(LOOPBACK, 0), null));
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket sender = relay.accept();
        Socket receiver = new Socket(LOOPBACK, second.getListenAddress().getPort());
        sockets.addAll(List.of(sender, receiver));
        if (dropsNewConnections.get()) {
          continue;
        }
        Thread.startVirtualThread(() -> copyBytes(sender, receiver));
        Thread.startVirtualThread(() -> copyBytes(receiver, sender));
      }
    } catch (IOException _) {
      // The test has ended.
    }
  }

  /** Stops for good at {@link #SILENCING_TEXT}, and leaves both sockets open. */
  private static void copyBytes(Socket source, Socket target) {
    byte[] chunk = new byte[CHUNK_BYTES];
    try {
      for (int count; (count = source.getInputStream().read(chunk)) > 0; ) {
        byte[] bytes = Arrays.copyOf(chunk, count);
        if (new String(bytes, ISO_8859_1).contains(SILENCING_TEXT)) {
          return;
        }
        target.getOutputStream().write(bytes);
        Thread.sleep(CHUNK_DELAY);
      }
    } catch (IOException | InterruptedException _) {
      // The test has ended.
    }
  }
}
