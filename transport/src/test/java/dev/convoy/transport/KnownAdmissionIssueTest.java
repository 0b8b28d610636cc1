package dev.convoy.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Known issues of the README. Each test fails once its issue is gone. */
class KnownAdmissionIssueTest {
  record Message() {}

  private static final Endpoint<Message, Message> ECHO =
      new Endpoint<>("echo", TrafficClass.CONTROL, Message.class, Message.class);
  private static final long CLUSTER_ID = 7;
  private static final long FOREIGN_CLUSTER_ID = 8;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** upgrades-8. Node 1 of a copy knows of the copy's node 2, which started later. */
  @Test
  void letsACopyOfTheClusterFenceAHealthyProcess() throws InterruptedException {
    try (Transport original = startTransport(2, Map.of());
        Transport gateway = startTransport(4, Map.of());
        Transport copy = startTransport(1, Map.of(2, new ProcessId(Long.MAX_VALUE / 2, 5)))) {
      gateway.registerHandler(ECHO, (_, message) -> CompletableFuture.completedFuture(message));
      original.setPeer(4, gateway.getListenAddress());
      original.call(4, ECHO, new Message(), TIMEOUT).join();
      copy.setPeer(4, gateway.getListenAddress());
      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      while (!original.getAdmission().isFenced() && System.nanoTime() - deadlineNanos < 0) {
        var _ = copy.call(4, ECHO, new Message(), TIMEOUT);
        Thread.sleep(10);
      }
      assertThat(original.getAdmission().isFenced())
          .as("if it is not fenced, remove its known issue from README.md")
          .isTrue();
    }
  }

  /** nonces-3. Nodes 2 and 3 have directories of 0.1.0, and node 1 that of another cluster. */
  @Test
  void keepsTheClusterIdOfAForeignNodeThatHasStopped() {
    try (Transport leader = startTransport(2, ProcessTable.EMPTY);
        Transport follower = startTransport(3, ProcessTable.EMPTY)) {
      follower.registerHandler(ECHO, (_, message) -> CompletableFuture.completedFuture(message));
      try (Transport foreign = startTransport(1, new ProcessTable(FOREIGN_CLUSTER_ID, Map.of()))) {
        foreign.setPeer(3, follower.getListenAddress());
        foreign.call(3, ECHO, new Message(), TIMEOUT).join();
      }
      leader.getAdmission().setClusterId(CLUSTER_ID);
      leader.setPeer(3, follower.getListenAddress());
      assertThat(leader.call(3, ECHO, new Message(), TIMEOUT))
          .as("if it is answered, remove its known issue from README.md")
          .failsWithin(TIMEOUT);
      assertThat(leader.getAdmission().getForeignClusterId(3)).isEqualTo(FOREIGN_CLUSTER_ID);
    }
  }

  private static Transport startTransport(int nodeId, Map<Integer, ProcessId> processes) {
    return startTransport(nodeId, new ProcessTable(CLUSTER_ID, processes));
  }

  private static Transport startTransport(int nodeId, ProcessTable saved) {
    Transport transport =
        Transport.bind(
            new TransportConfiguration(
                nodeId, "a", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null));
    transport.getAdmission().open(saved);
    return transport;
  }
}
