package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import dev.convoy.cluster.metadata.MetadataState;
import dev.convoy.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 2 gets the pre-vote of a peer while its own is in flight. No timer fires. */
final class CrossedPreVotesTest {
  private RaftHost host;
  private JRaftNode node;
  private long term;

  @BeforeEach
  void startFollower(@TempDir Path directory) throws IOException {
    host =
        new RaftHost(
            createSilentTransport(),
            createMembership(),
            directory,
            Duration.ofHours(1),
            Thread::startVirtualThread);
    Replica<MetadataState> replica = host.openReplica(0, MetadataState.FACTORY);
    Futures.pollWhile(
            () -> replica.findRunning().isEmpty(), Duration.ofMillis(10), Duration.ofMinutes(1))
        .join();
    node = replica.getRunning().getNode();
    term = replica.getRunning().getTerm();
  }

  @AfterEach
  void stopFollower() {
    host.close();
  }

  @Test
  void leavesTheElectionToALowerId() {
    assertThat(crossPreVoteWith(1)).isEqualTo(State.STATE_FOLLOWER);
  }

  @Test
  void campaignsAgainstAHigherId() {
    assertThat(crossPreVoteWith(3)).isEqualTo(State.STATE_CANDIDATE);
  }

  /** Node 1 may be unable to receive, and so never start its election. */
  @Test
  void yieldsOnlyOncePerTerm() {
    var _ = crossPreVoteWith(1);
    assertThat(crossPreVoteWith(1)).isEqualTo(State.STATE_CANDIDATE);
  }

  private State crossPreVoteWith(int peerId) {
    node.campaign();
    RequestVoteResponse grant =
        RequestVoteResponse.newBuilder().setTerm(term).setGranted(true).build();
    assertThat(
            node.handlePreVoteRequest(
                RequestVoteRequest.newBuilder()
                    .setPreVote(true)
                    .setGroupId(node.getGroupId())
                    .setServerId(PeerIds.toPeerId(peerId).toString())
                    .setPeerId(node.getServerId().toString())
                    .setTerm(term + 1)
                    .setLastLogTerm(0)
                    .setLastLogIndex(0)
                    .build()))
        .isEqualTo(grant);
    node.handlePreVoteResponse(PeerIds.toPeerId(peerId), term, grant);
    return node.getNodeState();
  }

  private static Transport createSilentTransport() {
    return Reflection.newProxy(
        Transport.class,
        (_, method, _) ->
            switch (method.getName()) {
              case "getLocalNodeId" -> 2;
              case "call" -> new CompletableFuture<>();
              case "registerHandler", "addDisconnectListener" -> null;
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }

  /** Describes a new group of the nodes 1 to 3. */
  private static Membership createMembership() {
    return Reflection.newProxy(
        Membership.class,
        (_, method, _) ->
            switch (method.getName()) {
              case "getLocalNodeId" -> 2;
              case "getIncarnation" -> 1L;
              case "listMemberIds", "listTargetIds" -> List.of(1, 2, 3);
              case "getRetiredIds" -> Set.of();
              case "getStoredPositions" -> Map.of();
              case "readFloor" -> new CommitFloor(LogPosition.START, 0, 0);
              case "pollReplicas" ->
                  Maps.toMap(List.of(1, 3), _ -> ReplicaStatus.createAbsent(null));
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }
}
