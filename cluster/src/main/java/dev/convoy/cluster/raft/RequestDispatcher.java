package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.alipay.sofa.jraft.storage.FileService;
import com.google.protobuf.Message;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Passes one inbound request to JRaft, and collects its response. May block. */
final class RequestDispatcher implements RpcContext {
  private final CompletableFuture<RaftProtocol.Reply> reply = new CompletableFuture<>();
  private final RpcRequestClosure closure = new RpcRequestClosure(this);

  private final JRaftNode node;
  private final Message message;

  private RequestDispatcher(JRaftNode node, Message message) {
    this.node = node;
    this.message = message;
  }

  /** Serves a snapshot file, which needs no running node. */
  static RaftProtocol.Reply readFile(RaftProtocol.Call call) {
    return RaftProtocol.Reply.encode(
        FileService.getInstance()
            .handleGetFile((RpcRequests.GetFileRequest) call.parseRequest(), null));
  }

  static CompletableFuture<RaftProtocol.Reply> dispatch(JRaftNode node, RaftProtocol.Call call) {
    RequestDispatcher dispatcher = new RequestDispatcher(node, call.parseRequest());
    Message response = dispatcher.handle();
    if (response != null) {
      dispatcher.sendResponse(response);
    }
    return dispatcher.reply;
  }

  /** Returns the response, or null if JRaft sends it through the closure. */
  private @Nullable Message handle() {
    return switch (message) {
      case RpcRequests.AppendEntriesRequest request ->
          node.handleAppendEntriesRequest(
              AppendTrimmer.trimApplied(request, node.getFirstIndex(), node.getAppliedIndex()),
              closure);
      case RpcRequests.RequestVoteRequest request ->
          request.getPreVote()
              ? handlePreVote(node, request)
              : node.handleRequestVoteRequest(request);
      case RpcRequests.TimeoutNowRequest request -> node.handleTimeoutNowRequest(request, closure);
      case RpcRequests.InstallSnapshotRequest request ->
          node.handleInstallSnapshot(request, closure);
      case RpcRequests.ReadIndexRequest request -> {
        node.handleReadIndexRequest(
            request,
            new RpcResponseClosureAdapter<>() {
              @Override
              public void run(Status status) {
                if (getResponse() == null) {
                  closure.run(status);
                } else {
                  closure.sendResponse(getResponse());
                }
              }
            });
        yield null;
      }
      default ->
          throw new IllegalArgumentException("unexpected Raft request " + message.getClass());
    };
  }

  /**
   * Adopts the sender's term with a grant; the barrier of {@link RecoveryProtocol} relies on it.
   */
  private static Message handlePreVote(JRaftNode node, RpcRequests.RequestVoteRequest request) {
    Message response = node.handlePreVoteRequest(request);
    if (response instanceof RpcRequests.RequestVoteResponse vote
        && (vote.getGranted()
            || (request.getTerm() >= vote.getTerm() && isFromNewMember(node, request)))) {
      node.raiseTerm(request.getTerm() - 1);
      return vote.toBuilder().setGranted(true).build();
    }
    return response;
  }

  /**
   * JRaft ignores pre-votes from outside its configuration. A member that missed a move and the
   * move's receiver could then never elect a leader, although they are a majority.
   */
  private static boolean isFromNewMember(JRaftNode node, RpcRequests.RequestVoteRequest request) {
    return PeerIds.toNodeId(node.getLeaderId()) == 0
        && node.getLastPosition()
            .isBefore(new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
  }

  @Override
  public void sendResponse(Object response) {
    Message checkedResponse =
        acknowledgesUnsyncedEntry(response)
            ? RpcRequests.ErrorResponse.newBuilder()
                .setErrorCode(RaftError.EIO.getNumber())
                .setErrorMsg("cannot write the log of " + node.getGroupId())
                .build()
            : (Message) response;
    reply.complete(RaftProtocol.Reply.encode(checkedResponse));
  }

  /**
   * JRaft acknowledges a duplicate of entries that it has in memory once their write has ended,
   * even if that has failed. A leader counts no response to an append without entries toward a
   * commit.
   */
  private boolean acknowledgesUnsyncedEntry(Object response) {
    return response instanceof RpcRequests.AppendEntriesResponse result
        && result.getSuccess()
        && message instanceof RpcRequests.AppendEntriesRequest append
        && append.getEntriesCount() > 0
        && !node.isDurable(
            new LogPosition(
                append.getEntriesList().getLast().getTerm(),
                append.getPrevLogIndex() + append.getEntriesCount()));
  }

  @Override
  public Connection getConnection() {
    throw new UnsupportedOperationException("only JRaft's own request processors use connections");
  }

  @Override
  public String getRemoteAddress() {
    return "peer";
  }
}
