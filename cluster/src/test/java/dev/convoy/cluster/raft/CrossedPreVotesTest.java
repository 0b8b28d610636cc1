package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 2 gets the pre-vote of a peer while its own is in flight. No timer fires. */
final class CrossedPreVotesTest {
  private IsolatedFollower follower;
  private JRaftNode node;
  private long term;

  @BeforeEach
  void startFollower(@TempDir Path directory) throws IOException {
    follower = new IsolatedFollower(directory);
    node = follower.getRunning().getNode();
    term = follower.getRunning().getTerm();
  }

  @AfterEach
  void stopFollower() {
    follower.close();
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
}
