package dev.convoy.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.testsupport.PortRange;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class TransportTest {
  record Text(String value) {}

  private static final Endpoint<Text, Text> ECHO =
      new Endpoint<>("echo", TrafficClass.CONTROL, Text.class, Text.class);
  private static final Endpoint<Text, Void> NOTE =
      Endpoint.createOneWay("note", TrafficClass.BULK, Text.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private static Transport start(int nodeId, String clusterName) {
    return Transport.start(
        new TransportConfiguration(
            nodeId, clusterName, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null));
  }

  @Test
  void requestsGetRepliesAndFailures() {
    try (Transport first = start(1, "a");
        Transport second = start(2, "a")) {
      first.setPeer(2, second.getListenAddress());
      second.registerHandler(
          ECHO,
          (senderId, text) ->
              text.value().isEmpty()
                  ? CompletableFuture.failedFuture(new SqlException(SqlState.DISK_FULL, "full"))
                  : CompletableFuture.completedFuture(new Text(senderId + text.value())));
      assertThat(first.call(2, ECHO, new Text("x"), TIMEOUT).join()).isEqualTo(new Text("1x"));
      assertThat(second.call(2, ECHO, new Text("x"), TIMEOUT).join()).isEqualTo(new Text("2x"));
      assertThatThrownBy(first.call(2, ECHO, new Text(""), TIMEOUT)::join)
          .matches(failure -> SqlException.from(failure).getState() == SqlState.DISK_FULL);
      assertThat(first.getCounters().roundTrips().sum()).isEqualTo(2);
    }
  }

  @Test
  void reportsTheShutdownOfAPeerAsAConnectionFailure() {
    try (Transport first = start(1, "a");
        Transport second = start(2, "a")) {
      first.setPeer(2, second.getListenAddress());
      second.registerHandler(
          ECHO,
          (_, _) ->
              CompletableFuture.failedFuture(
                  new SqlException(SqlState.ADMIN_SHUTDOWN, "stopping")));
      assertThatThrownBy(first.call(2, ECHO, new Text(""), TIMEOUT)::join)
          .matches(failure -> SqlException.from(failure).getState() == SqlState.CONNECTION_FAILURE)
          .hasMessageContaining("node 2 is unavailable: stopping");
      assertThatThrownBy(second.call(2, ECHO, new Text(""), TIMEOUT)::join)
          .matches(failure -> SqlException.from(failure).getState() == SqlState.ADMIN_SHUTDOWN);
    }
  }

  @Test
  void streamIsOneRoundTripAndKeepsOrder() throws InterruptedException {
    try (Transport first = start(1, "a");
        Transport second = start(2, "a")) {
      first.setPeer(2, second.getListenAddress());
      BlockingQueue<Integer> lengths = new LinkedBlockingQueue<>();
      second.registerReceiver(NOTE, (_, text) -> lengths.add(text.value().length()));
      TrafficCounters counters = new TrafficCounters();
      MessageStream<Text> stream = first.openStream(2, NOTE, counters);
      for (int i = 0; i < 100; i++) {
        stream.send(new Text("x".repeat(i * 10_000))).join();
      }
      for (int i = 0; i < 100; i++) {
        assertThat(lengths.poll(20, TimeUnit.SECONDS)).isEqualTo(i * 10_000);
      }
      assertThat(counters.roundTrips().sum()).isEqualTo(1);
      assertThat(counters.frames().sum()).isEqualTo(100);
    }
  }

  @Test
  void batchHoldsOnlyInteractiveMessagesUntilItIsFlushedOrFull() throws InterruptedException {
    Endpoint<Text, Void> rows = Endpoint.createOneWay("rows", TrafficClass.INTERACTIVE, Text.class);
    try (Transport first = start(1, "a");
        Transport second = start(2, "a")) {
      first.setPeer(2, second.getListenAddress());
      BlockingQueue<Integer> lengths = new LinkedBlockingQueue<>();
      second.registerReceiver(rows, (_, text) -> lengths.add(text.value().length()));
      second.registerHandler(ECHO, (_, text) -> CompletableFuture.completedFuture(text));
      MessageStream<Text> stream = first.openStream(2, rows, new TrafficCounters());
      stream.send(new Text("")).join();
      assertThat(lengths.poll(20, TimeUnit.SECONDS)).isZero();

      WriteBatch batch = new WriteBatch();
      batch.collectMessages(() -> stream.send(new Text("x"))).join();
      batch.collectMessages(() -> first.call(2, ECHO, new Text(""), TIMEOUT)).join();
      assertThat(lengths).isEmpty();
      batch.flush();
      assertThat(lengths.poll(20, TimeUnit.SECONDS)).isEqualTo(1);

      assertThat(batch.collectMessages(() -> stream.send(new Text("x".repeat(2 << 20)))))
          .succeedsWithin(TIMEOUT);
      assertThat(lengths.poll(20, TimeUnit.SECONDS)).isEqualTo(2 << 20);
    }
  }

  @Test
  void releasesItsPortBeforeCloseReturns() {
    try (PortRange ports = PortRange.reserve()) {
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.getFirstPort());
      for (int restartCount = 0; restartCount < 30; restartCount++) {
        try (Transport caller = start(1, "a");
            Transport restarted =
                Transport.start(new TransportConfiguration(2, "a", address, null))) {
          restarted.registerHandler(ECHO, (_, text) -> CompletableFuture.completedFuture(text));
          caller.setPeer(2, address);
          assertThat(caller.call(2, ECHO, new Text("x"), TIMEOUT).join()).isEqualTo(new Text("x"));
        }
      }
    }
  }

  @Test
  void nodeOfAnotherClusterIsRefused() {
    try (Transport first = start(1, "a");
        Transport second = start(2, "b")) {
      first.setPeer(2, second.getListenAddress());
      second.registerHandler(ECHO, (_, text) -> CompletableFuture.completedFuture(text));
      assertThatThrownBy(first.call(2, ECHO, new Text("x"), TIMEOUT)::join)
          .hasMessageContaining("connection to node 2 failed");
      assertThat(first.isReachable(2)).isFalse();
    }
  }

  @Test
  void silentPeerBecomesUnreachable() throws IOException {
    try (Transport first = start(1, "a");
        ServerSocket silent = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      first.setPeer(2, (InetSocketAddress) silent.getLocalSocketAddress());
      CompletableFuture<Text> reply = first.call(2, ECHO, new Text("x"), TIMEOUT);
      first.probe(2);
      assertThatThrownBy(reply::join).hasMessageContaining("no answer within");
      assertThat(first.isReachable(2)).isFalse();
    }
  }

  @Test
  void failingDisconnectListenerDoesNotAffectTheOthers() throws IOException {
    try (Transport first = start(1, "a");
        ServerSocket silent = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      CompletableFuture<Integer> disconnected = new CompletableFuture<>();
      first.addDisconnectListener(
          _ -> {
            throw new IllegalStateException("listener failure");
          });
      first.addDisconnectListener(disconnected::complete);
      first.setPeer(2, (InetSocketAddress) silent.getLocalSocketAddress());
      first.probe(2);
      assertThat(disconnected).succeedsWithin(TIMEOUT).isEqualTo(2);
    }
  }

  @Test
  void peerIsPingedAgainAfterItsConnectionClosedWithAPingPending() {
    try (Transport first = start(1, "a");
        Transport second = start(2, "a")) {
      Endpoint<Text, Void> stall = Endpoint.createOneWay("stall", TrafficClass.CONTROL, Text.class);
      CompletableFuture<Integer> stalled = new CompletableFuture<>();
      CompletableFuture<Integer> unreachable = new CompletableFuture<>();
      CompletableFuture<Integer> closed = new CompletableFuture<>();
      first.setPeer(2, second.getListenAddress());
      first.addDisconnectListener(
          nodeId -> (unreachable.isDone() ? closed : unreachable).complete(nodeId));
      // Blocks the control loop until the ping has timed out. The exception closes the connection.
      second.registerReceiver(
          stall,
          (senderId, _) -> {
            stalled.complete(senderId);
            unreachable.orTimeout(20, TimeUnit.SECONDS).join();
            throw new SqlException(SqlState.ADMIN_SHUTDOWN, "stopping");
          });
      first.send(2, stall, new Text("x"));
      assertThat(stalled).succeedsWithin(TIMEOUT);
      while (!unreachable.isDone()) {
        first.probe(2);
        LockSupport.parkNanos(10_000_000);
      }
      assertThat(closed).succeedsWithin(TIMEOUT);
      // The lost ping itself would expire 5 s later.
      for (int i = 0; i < 350 && !first.isReachable(2); i++) {
        LockSupport.parkNanos(10_000_000);
      }
      assertThat(first.isReachable(2)).isTrue();
    }
  }

  @Test
  void endpointNamesWithEqualHashesAreRefused() {
    try (Transport transport = start(1, "a")) {
      transport.registerReceiver(
          Endpoint.createOneWay("Aa", TrafficClass.BULK, Text.class), (_, _) -> {});
      assertThatThrownBy(
              () ->
                  transport.registerReceiver(
                      Endpoint.createOneWay("BB", TrafficClass.BULK, Text.class), (_, _) -> {}))
          .hasMessageContaining("equal hashes");
    }
  }

  @Test
  void connectsToAPeerBeforeAnyMessage() throws IOException {
    try (Transport first = start(1, "a");
        ServerSocket peer = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      first.setPeer(2, (InetSocketAddress) peer.getLocalSocketAddress());
      peer.setSoTimeout(Math.toIntExact(TIMEOUT.toMillis()));
      try (Socket control = peer.accept();
          Socket interactive = peer.accept()) {
        assertThat(control.getInputStream().read()).isPositive();
        assertThat(interactive.getInputStream().read()).isPositive();
      }
    }
  }

  @Test
  void sendsInteractiveTrafficOnTheConnectionThatThePeerOpened() {
    Connection inbound = new Connection(null, Connection.UNKNOWN_PEER, TrafficClass.INTERACTIVE);
    Peer peer =
        new Peer(new InetSocketAddress(0), trafficClass -> new Connection(null, 2, trafficClass));
    peer.adoptConnection(inbound);
    peer.adoptConnection(new Connection(null, Connection.UNKNOWN_PEER, TrafficClass.INTERACTIVE));
    assertThat(peer.getConnection(TrafficClass.INTERACTIVE)).isSameAs(inbound);
    assertThat(peer.findMissingClass()).contains(TrafficClass.CONTROL);
  }

  @Test
  void peerThatStillSendsGetsTwoSecondsToAnswerAPing() {
    Peer peer =
        new Peer(new InetSocketAddress(0), trafficClass -> new Connection(null, 2, trafficClass));
    peer.probe();
    int tickCount = 0;
    do {
      peer.markHeard(false);
      tickCount++;
    } while (!peer.checkLiveness());
    assertThat(tickCount * Peer.TICK_MILLIS).isEqualTo(2000);
  }

  @Test
  void publicAddressRequiresTls() {
    assertThatThrownBy(
            () ->
                Transport.start(new TransportConfiguration(1, "a", new InetSocketAddress(0), null)))
        .hasMessageContaining("requires TLS");
  }
}
