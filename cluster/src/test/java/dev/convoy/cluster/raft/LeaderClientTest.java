package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportConfiguration;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LeaderClientTest {
  record Reply(int nodeId) {}

  private static final Endpoint<Reply, Reply> ASK =
      new Endpoint<>("ask", TrafficClass.CONTROL, Reply.class, Reply.class);

  /** Node 2 refuses, node 1 is the next candidate, and only a redirect leads to node 3. */
  @ParameterizedTest
  @CsvSource({"true, 3", "false, 1"})
  void followsARedirectButNotItsText(boolean isRedirect, int expectedNodeId) {
    try (Transport client = start(1);
        Transport follower = start(2);
        Transport leader = start(3)) {
      client.setPeer(2, follower.getListenAddress());
      client.setPeer(3, leader.getListenAddress());
      var redirect = LeaderClient.createRedirect("node 2 does not lead", 3);
      follower.registerHandler(
          ASK,
          (_, _) ->
              CompletableFuture.failedFuture(
                  isRedirect ? redirect : Futures.createUnavailable(redirect.getMessage())));
      LeaderClient leaders = new LeaderClient(client, _ -> List.of(2, 1));
      assertThat(leaders.call(0, ASK, new Reply(0), Duration.ofSeconds(30)).join().nodeId())
          .isEqualTo(expectedNodeId);
    }
  }

  private static Transport start(int nodeId) {
    Transport transport =
        Transport.start(
            new TransportConfiguration(
                nodeId, "a", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null));
    transport.registerHandler(ASK, (_, _) -> CompletableFuture.completedFuture(new Reply(nodeId)));
    return transport;
  }
}
