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
      while (!original.getAdmission().isProcessFenced() && System.nanoTime() - deadlineNanos < 0) {
        var _ = copy.call(4, ECHO, new Message(), TIMEOUT);
        Thread.sleep(10);
      }
      assertThat(original.getAdmission().isProcessFenced())
          .as("if it is not fenced, remove its known issue from README.md")
          .isTrue();
    }
  }

  private static Transport startTransport(int nodeId, Map<Integer, ProcessId> processes) {
    Transport transport =
        Transport.bind(
            new TransportConfiguration(
                nodeId, "a", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null));
    transport.getAdmission().open(new ProcessTable(CLUSTER_ID, processes));
    return transport;
  }
}
