package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import dev.convoy.cluster.raft.RaftProtocol.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A running follower can write its log, but not its vote file. */
@Timeout(120)
final class FailedTermSaveTest {
  private static final long TERM = 5;

  @TempDir private Path directory;
  private IsolatedFollower follower;
  private Path voteFile;

  /** A directory at the path of the temporary file, which fails every save. */
  private Path blockingDirectory;

  @BeforeEach
  void startFollower() throws IOException {
    follower = new IsolatedFollower(directory);
    voteFile = directory.resolve(RaftHost.getGroupName(0)).resolve("vote");
    blockingDirectory = Files.createDirectory(voteFile.resolveSibling("vote.tmp"));
  }

  @AfterEach
  void stopFollower() {
    follower.close();
  }

  @Test
  void acknowledgesNoEntryUntilTermIsSaved() throws IOException {
    assertThatThrownBy(this::appendEntry).hasMessageContaining("cannot save its term");
    follower.getRunning().runPeriodicTasks(Long.MAX_VALUE);
    assertThatThrownBy(this::appendEntry).hasMessageContaining("cannot save its term");

    Files.delete(blockingDirectory);
    follower.getRunning().runPeriodicTasks(Long.MAX_VALUE);
    assertThat(new VoteFile(voteFile).getTerm()).isEqualTo(TERM);
    assertThat(appendEntry().getSuccess()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isNotCurrentAfterAFailedSave(boolean isTermSaved) throws IOException {
    JRaftReplica<?> replica = follower.getRunning();
    if (isTermSaved) {
      Files.delete(blockingDirectory);
      replica.raiseTerm(TERM);
      Files.createDirectory(blockingDirectory);
    }
    replica.markCurrent();
    assertThat(replica.isCurrent()).isTrue();
    assertThat(requestVote(1).getGranted()).isFalse();
    assertThat(replica.isCurrent()).isFalse();

    Files.delete(blockingDirectory);
    replica.runPeriodicTasks(Long.MAX_VALUE);
    assertThat(replica.isCurrent()).as("before it has caught up again").isFalse();
    replica.markCurrent();
    assertThat(replica.isCurrent()).isTrue();
  }

  @Test
  void confirmsNoBarrierInUnsavedTerm() {
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> follower.getRunning().raiseTerm(TERM))
          .hasMessageContaining("cannot save its term");
    }
  }

  @Test
  void grantsOneVotePerTermAcrossRestart() throws IOException {
    assertThat(requestVote(1).getGranted()).isFalse();
    Files.delete(blockingDirectory);
    assertThat(requestVote(3).getGranted()).isTrue();

    follower.close();
    follower = new IsolatedFollower(directory);
    assertThat(requestVote(1).getGranted()).isFalse();
    assertThat(requestVote(3).getGranted()).isTrue();
  }

  @Test
  void acknowledgesEntryIfOnlyVoteIsUnsaved() throws IOException {
    Files.delete(blockingDirectory);
    follower.getRunning().raiseTerm(TERM);
    Files.createDirectory(blockingDirectory);
    assertThat(requestVote(1).getGranted()).isFalse();
    assertThat(appendEntry().getSuccess()).isTrue();
  }

  private AppendEntriesResponse appendEntry() {
    JRaftReplica<?> replica = follower.getRunning();
    AppendEntriesRequest request =
        FailedWriteTest.createAppend(replica.getNode(), LogPosition.START, TERM);
    var call = new RaftProtocol.Call(0, Kind.APPEND_ENTRIES, TERM, true, request.toByteArray());
    return (AppendEntriesResponse) replica.handleCall(call).join().parseResponse(call.kind());
  }

  private RequestVoteResponse requestVote(int candidateId) {
    JRaftNode node = follower.getRunning().getNode();
    return (RequestVoteResponse)
        node.handleRequestVoteRequest(
            RequestVoteRequest.newBuilder()
                .setGroupId(node.getGroupId())
                .setServerId(PeerIds.toPeerId(candidateId).toString())
                .setPeerId(node.getServerId().toString())
                .setTerm(TERM)
                .setLastLogTerm(0)
                .setLastLogIndex(0)
                .setPreVote(false)
                .build());
  }
}
