package dev.convoy.cluster.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import dev.convoy.cluster.raft.RaftProtocol.Call;
import dev.convoy.cluster.raft.RaftProtocol.Kind;
import dev.convoy.transport.WriteBatch;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The outbound requests of one replica. */
final class TransportRpcClient implements RpcClient {

  /**
   * After any other error, JRaft spends seconds on retries for each remaining file of a snapshot.
   */
  private static final Message COPY_CANCELLED =
      ErrorResponse.newBuilder()
          .setErrorCode(RaftError.ECANCELED.getNumber())
          .setErrorMsg("the source failed")
          .build();

  /**
   * JRaft gives a heartbeat half an election timeout. It would then ignore a busy follower's late
   * reply, and a leader that cannot receive would keep its followers from an election with further
   * heartbeats.
   */
  private static final int HEARTBEAT_TIMEOUT_FACTOR = 2;

  private static final WriteBatch HEARTBEATS = new WriteBatch();

  private final Map<Integer, RaftLink> links = new ConcurrentHashMap<>();
  private @Nullable GroupOptions options;

  @Override
  public boolean init(RpcOptions rpcOptions) {
    options = (GroupOptions) rpcOptions;
    return true;
  }

  @Override
  public void invokeAsync(
      Endpoint endpoint,
      Object request,
      InvokeContext context,
      InvokeCallback callback,
      long timeoutMillis) {
    RaftHost host = requireNonNull(options).getHost();
    Message message = (Message) request;
    Kind kind = Kind.classify(message);
    AppendEntriesRequest append =
        message instanceof AppendEntriesRequest entries
            ? entries
            : AppendEntriesRequest.getDefaultInstance();
    long sendNanos = System.nanoTime();
    RaftLink link =
        links.computeIfAbsent(
            endpoint.getPort(),
            _ -> new RaftLink(host.getExecutor(), host.getElectionTimeout(), sendNanos));
    // A probe of the follower's log differs from a heartbeat by its empty data field.
    boolean isHeartbeat =
        kind == Kind.APPEND_ENTRIES && append.getEntriesCount() == 0 && !append.hasData();
    // A former leader stops its replicators in sequence, and waits for one that reads a stalled
    // log. The heartbeats of the others would prevent an election meanwhile.
    if (isHeartbeat && options.isFollower()) {
      link.getCallbackExecutor()
          .execute(
              () -> callback.complete(null, Futures.createUnavailable("the leader stepped down")));
      return;
    }
    if (isHeartbeat && link.isHeartbeatRedundant(append.getTerm(), sendNanos)) {
      Message acceptance =
          AppendEntriesResponse.newBuilder().setTerm(append.getTerm()).setSuccess(true).build();
      link.getCallbackExecutor().execute(() -> callback.complete(acceptance, null));
      return;
    }
    Call call =
        new Call(
            options.getGroupId(),
            kind,
            message instanceof RpcRequests.InstallSnapshotRequest install
                ? install.getTerm()
                : append.getTerm(),
            append.getEntriesCount() > 0,
            message.toByteArray());
    boolean isBulk = link.startCall(call, sendNanos);
    if (kind == Kind.INSTALL_SNAPSHOT) {
      link.addInstalls(1);
    }
    long minTimeoutMillis =
        kind == Kind.APPEND_ENTRIES
            ? HEARTBEAT_TIMEOUT_FACTOR * host.getElectionTimeout().toMillis()
            : 0;
    AtomicBoolean hasReturned = new AtomicBoolean();
    Supplier<CompletableFuture<RaftProtocol.Reply>> sender =
        () ->
            kind == Kind.GET_FILE
                ? host.callSource(endpoint.getPort(), call.groupId(), RaftProtocol.BULK_CALL, call)
                : host.getTransport()
                    .call(
                        endpoint.getPort(),
                        isBulk ? RaftProtocol.BULK_CALL : RaftProtocol.CONTROL_CALL,
                        call,
                        Duration.ofMillis(Math.max(timeoutMillis, minTimeoutMillis)));
    var _ =
        (isHeartbeat ? sendWithOtherHeartbeats(sender) : sender.get())
            .thenApply(reply -> reply.parseResponse(kind))
            .whenComplete(
                (response, failure) -> {
                  if (isBulk) {
                    link.finishBulkCall();
                  }
                  boolean isAccepted =
                      response instanceof AppendEntriesResponse reply && reply.getSuccess();
                  if (isAccepted && call.hasEntries()) {
                    link.recordAcceptedEntries(call.term(), sendNanos);
                  }
                  Runnable completion = () -> completeCall(link, kind, callback, response, failure);
                  // JRaft holds locks until this method returns. It waits for the disk after a
                  // failure, and after a probe, which starts a catch-up.
                  if (hasReturned.get()
                      && !isBulk
                      && isAccepted
                      && (isHeartbeat || call.hasEntries())) {
                    link.getCallbackExecutor().executeInlineIfIdle(completion);
                  } else if (kind == Kind.APPEND_ENTRIES && !isAccepted) {
                    link.getCallbackExecutor().execute(() -> completeFailedAppend(completion));
                  } else {
                    link.getCallbackExecutor().execute(completion);
                  }
                });
    hasReturned.set(true);
  }

  /** Records the failure twice, because a proposal may poll it while {@code completion} runs. */
  private void completeFailedAppend(Runnable completion) {
    GroupOptions group = requireNonNull(options);
    group.recordFailedAppend();
    completion.run();
    group.recordFailedAppend();
  }

  /**
   * The heartbeats of all groups are due at once, and precede the flush in the executor's queue.
   */
  private static <T> T sendWithOtherHeartbeats(Supplier<T> sender) {
    T result = HEARTBEATS.collectMessages(sender);
    SharedTimerFactory.TASK_EXECUTOR.execute(HEARTBEATS::flush);
    return result;
  }

  private static void completeCall(
      RaftLink link,
      Kind kind,
      InvokeCallback callback,
      @Nullable Message response,
      @Nullable Throwable failure) {
    if (kind == Kind.INSTALL_SNAPSHOT) {
      link.addInstalls(-1);
    }
    if (kind == Kind.GET_FILE && !(response instanceof GetFileResponse)) {
      callback.complete(COPY_CANCELLED, null);
    } else if (response instanceof AppendEntriesResponse reply
        && !reply.getSuccess()
        && reply.hasLastLogIndex()
        && link.isInstalling()) {
      // After a rejection, JRaft forgets the install but still waits for it, for good. After a
      // failure, it starts again.
      callback.complete(
          null, Futures.createUnavailable("an append was rejected during a snapshot install"));
    } else {
      callback.complete(response, failure);
    }
  }

  @Override
  public Object invokeSync(
      Endpoint endpoint, Object request, InvokeContext context, long timeoutMillis) {
    throw new UnsupportedOperationException("JRaft pings only peers that it believes disconnected");
  }

  /** Returns true: the transport connects on demand, and a failure fails the request. */
  @Override
  public boolean checkConnection(Endpoint endpoint) {
    return true;
  }

  @Override
  public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
    return true;
  }

  @Override
  public void closeConnection(Endpoint endpoint) {}

  @Override
  public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {}

  @Override
  public void shutdown() {}
}
