package dev.convoy.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  record Text(String value) {}

  private static final Endpoint<Text, Text> ECHO =
      new Endpoint<>("echo", TrafficClass.CONTROL, Text.class, Text.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final long FUTURE_GENERATION = Long.MAX_VALUE / 2;

  private final List<Transport> transports = new ArrayList<>();

  @AfterEach
  void closeTransports() {
    transports.forEach(Transport::close);
  }

  @Test
  void refusesAnotherClusterOfTheSameName() {
    Transport first = start(1, new ProcessTable(7, Map.of()));
    Transport foreign = start(2, new ProcessTable(8, Map.of()));
    first.setPeer(2, foreign.getListenAddress());
    assertThat(isAnswered(first, 2)).isFalse();
    assertThat(first.getAdmission().getForeignClusterId(2)).isEqualTo(8);
    assertThat(foreign.getAdmission().getTable().processes()).containsOnlyKeys(2);
  }

  @Test
  void closesAConnectionWhoseEndsLearnDifferentClusterIds() {
    Transport first = start(1);
    Transport second = start(2);
    connect(first, second);
    first.getAdmission().setClusterId(7);
    second.getAdmission().setClusterId(8);
    assertThat(isAnswered(first, 2)).isFalse();
  }

  @Test
  void bridgesNoTwoClustersThroughAnEmptyNode() {
    Transport empty = start(3);
    connect(empty, start(1, new ProcessTable(7, Map.of())));
    empty.setPeer(2, start(2, new ProcessTable(8, Map.of())).getListenAddress());
    assertThat(isAnswered(empty, 2)).isFalse();
  }

  @Test
  void fencesADuplicateWhileTheFirstProcessAnswers() {
    Transport peer = start(1);
    Transport original = start(2);
    connect(original, peer);
    Transport duplicate = start(2);
    duplicate.setPeer(1, peer.getListenAddress());
    waitUntil(duplicate.getAdmission()::isProcessFenced);
    assertThatThrownBy(duplicate.call(2, ECHO, new Text(""), TIMEOUT)::join)
        .hasMessageContaining("another process is running as node 2");
    assertThat(isAnswered(original, 1)).isTrue();
  }

  /** Node 3 does not reach the first process, and so has already replaced it. */
  @Test
  void keepsOneProcessIfThePeersDisagree() {
    Transport refusing = start(1);
    Transport original = start(2);
    Transport admitting = start(3);
    connect(original, refusing);
    // The test needs the second process to have the later generation.
    LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
    Transport second = start(2);
    connect(second, admitting);
    second.setPeer(1, refusing.getListenAddress());
    // Several greetings, of which all but the first are refused as those of a duplicate.
    LockSupport.parkNanos(Duration.ofMillis(1500).toNanos());

    connect(admitting, refusing);
    waitUntil(original.getAdmission()::isProcessFenced);
    assertThat(second.getAdmission().isProcessFenced()).isFalse();
    connect(second, refusing);
  }

  @Test
  void replacesASilentProcess() {
    Transport peer = start(1);
    Transport original = start(2);
    connect(peer, original);
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    try {
      for (TrafficClass trafficClass : List.of(TrafficClass.INTERACTIVE, TrafficClass.CONTROL)) {
        blockEventLoop(peer, original, trafficClass, resumption);
      }
      connect(start(2), peer);
    } finally {
      resumption.complete(null);
    }
    waitUntil(original.getAdmission()::isProcessFenced);
  }

  /**
   * Node 3 never meets the replacement, and must not count votes of both it and its predecessor.
   */
  @Test
  void dropsAReplacedProcessBeforeAnyMessageThatFollowsItsReplacement() {
    Transport informed = start(1);
    Transport original = start(2);
    Transport uninformed = start(3);
    connect(uninformed, original);
    connect(uninformed, informed);
    connect(start(2), informed);

    assertThat(isAnswered(uninformed, 1)).isTrue();
    assertThat(isAnswered(uninformed, 2)).isFalse();
    waitUntil(original.getAdmission()::isProcessFenced);
  }

  @Test
  void admitsANewProcessWhoseClockIsBehind() {
    Transport peer = start(1, new ProcessTable(7, Map.of(2, new ProcessId(FUTURE_GENERATION, 5))));
    Transport replacement = start(2);
    connect(replacement, peer);
    assertThat(peer.getAdmission().getTable().processes().get(2).generation())
        .isEqualTo(FUTURE_GENERATION + 1);
  }

  private static void blockEventLoop(
      Transport sender, Transport receiver, TrafficClass trafficClass, CompletableFuture<?> end) {
    Endpoint<Text, Void> block =
        Endpoint.createOneWay("block" + trafficClass, trafficClass, Text.class);
    CompletableFuture<Void> blocked = new CompletableFuture<>();
    receiver.registerReceiver(
        block,
        (_, _) -> {
          blocked.complete(null);
          end.join();
        });
    sender.send(receiver.getLocalNodeId(), block, new Text(""));
    assertThat(blocked).succeedsWithin(TIMEOUT);
  }

  private Transport start(int nodeId) {
    return start(nodeId, ProcessTable.EMPTY);
  }

  private Transport start(int nodeId, ProcessTable saved) {
    Transport transport =
        Transport.bind(
            new TransportConfiguration(
                nodeId, "a", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null));
    transports.add(transport);
    transport.getAdmission().open(saved);
    transport.registerHandler(ECHO, (_, text) -> CompletableFuture.completedFuture(text));
    return transport;
  }

  private static void connect(Transport sender, Transport receiver) {
    sender.setPeer(receiver.getLocalNodeId(), receiver.getListenAddress());
    waitUntil(() -> isAnswered(sender, receiver.getLocalNodeId()));
  }

  private static boolean isAnswered(Transport sender, int receiverId) {
    return sender
        .call(receiverId, ECHO, new Text(""), TIMEOUT)
        .handle((_, failure) -> failure == null)
        .join();
  }

  private static void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos).as("time past the deadline").isNegative();
      LockSupport.parkNanos(10_000_000);
    }
  }
}
