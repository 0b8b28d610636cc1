package dev.convoy.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.Message;
import dev.convoy.cluster.raft.RaftProtocol.Kind;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The leader sends an entry again while the follower has it only in memory. */
@Timeout(120)
final class FailedWriteTest {
  private final CompletableFuture<Void> writerResumed = new CompletableFuture<>();
  private IsolatedFollower follower;
  private JRaftNode node;
  private RaftLog log;

  /** Stores entry 1 of term 1, and pauses JRaft's disk thread in the response. */
  @BeforeEach
  void startFollowerAndPauseWriter(@TempDir Path directory) throws Exception {
    follower = new IsolatedFollower(directory);
    node = follower.getRunning().getNode();
    log = ((ReplicaDisk) node.getOptions().getServiceFactory()).getLog();
    CompletableFuture<Void> writerPaused = new CompletableFuture<>();
    node.handleAppendEntriesRequest(
        createAppend(node, LogPosition.START, 1),
        new RpcRequestClosure(null) {
          @Override
          public void sendResponse(Message response) {
            writerPaused.complete(null);
            writerResumed.join();
          }
        });
    writerPaused.get();
  }

  @AfterEach
  void stopFollower() {
    writerResumed.complete(null);
    follower.close();
  }

  @Test
  void acknowledgesDuplicateOfSyncedEntry() throws Exception {
    assertThat(isDuplicateAcknowledged(createAppend(node, new LogPosition(1, 1), 1))).isTrue();
  }

  @Test
  void acknowledgesDuplicateAfterTruncation() throws Exception {
    assertThat(isDuplicateAcknowledged(createAppend(node, LogPosition.START, 2))).isTrue();
  }

  @Test
  void rejectsDuplicateAfterFailedWrite() throws Exception {
    log.close();
    assertThat(isDuplicateAcknowledged(createAppend(node, new LogPosition(1, 1), 1))).isFalse();
  }

  @Test
  void rejectsDuplicateAfterFailedTruncation() throws Exception {
    log.close();
    assertThat(isDuplicateAcknowledged(createAppend(node, LogPosition.START, 2))).isFalse();
  }

  private boolean isDuplicateAcknowledged(AppendEntriesRequest request) throws Exception {
    RaftProtocol.Call call =
        new RaftProtocol.Call(
            0, Kind.APPEND_ENTRIES, request.getTerm(), true, request.toByteArray());
    var _ = RequestDispatcher.dispatch(node, call);
    CompletableFuture<RaftProtocol.Reply> reply = RequestDispatcher.dispatch(node, call);
    assertThat(reply).isNotDone();
    writerResumed.complete(null);
    return reply.get().parseResponse(Kind.APPEND_ENTRIES) instanceof AppendEntriesResponse response
        && response.getSuccess();
  }

  static AppendEntriesRequest createAppend(JRaftNode node, LogPosition previous, long term) {
    return AppendEntriesRequest.newBuilder()
        .setGroupId(node.getGroupId())
        .setServerId(PeerIds.toPeerId(1).toString())
        .setPeerId(node.getServerId().toString())
        .setTerm(term)
        .setPrevLogTerm(previous.term())
        .setPrevLogIndex(previous.index())
        .setCommittedIndex(0)
        .addEntries(EntryMeta.newBuilder().setTerm(term).setType(EntryType.ENTRY_TYPE_NO_OP))
        .build();
  }
}
