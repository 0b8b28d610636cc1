package dev.convoy.cluster.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import dev.convoy.cluster.raft.RaftProtocol.Call;
import dev.convoy.cluster.raft.RaftProtocol.Kind;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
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
   * How long after a large entry the small ones still take the bulk connection. A large entry can
   * overtake a small one on the other connection, and the follower then rejects all that are in
   * flight.
   */
  private static final long BULK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * JRaft gives a heartbeat half an election timeout. It would then ignore a busy follower's late
   * reply, and a leader that cannot receive would keep its followers from an election with further
   * heartbeats.
   */
  private static final int HEARTBEAT_TIMEOUT_FACTOR = 2;

  private final Map<Integer, Link> links = new ConcurrentHashMap<>();
  private @Nullable GroupOptions options;

  /** The traffic to one peer. */
  private record Link(
      OrderedExecutor callbackExecutor, AtomicInteger bulkCallCount, AtomicLong bulkEndNanos) {}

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
    Call call =
        new Call(
            options.getGroupId(),
            kind,
            append.getTerm(),
            append.getEntriesCount() > 0,
            message.toByteArray());
    Link link =
        links.computeIfAbsent(
            endpoint.getPort(),
            _ ->
                new Link(
                    new OrderedExecutor(host.getExecutor()),
                    new AtomicInteger(),
                    new AtomicLong(System.nanoTime())));
    boolean isLarge = call.body().length > RaftProtocol.MAX_CONTROL_BYTES;
    if (isLarge) {
      link.bulkEndNanos().set(System.nanoTime() + BULK_PERIOD_NANOS);
    }
    // Small entries follow large ones on the bulk connection, so that they arrive in order.
    boolean isBulk =
        kind == Kind.GET_FILE
            || (call.hasEntries()
                && (isLarge
                    || link.bulkCallCount().get() > 0
                    || System.nanoTime() - link.bulkEndNanos().get() < 0));
    if (isBulk) {
      link.bulkCallCount().incrementAndGet();
    }
    long minTimeoutMillis =
        kind == Kind.APPEND_ENTRIES
            ? HEARTBEAT_TIMEOUT_FACTOR * host.getElectionTimeout().toMillis()
            : 0;
    AtomicBoolean hasReturned = new AtomicBoolean();
    var _ =
        host.getTransport()
            .call(
                endpoint.getPort(),
                isBulk ? RaftProtocol.BULK_CALL : RaftProtocol.CONTROL_CALL,
                call,
                Duration.ofMillis(Math.max(timeoutMillis, minTimeoutMillis)))
            .thenApply(reply -> reply.parseResponse(kind))
            .whenComplete(
                (response, failure) -> {
                  if (isBulk) {
                    link.bulkCallCount().decrementAndGet();
                  }
                  Runnable completion =
                      kind == Kind.GET_FILE && !(response instanceof GetFileResponse)
                          ? () -> callback.complete(COPY_CANCELLED, null)
                          : () -> callback.complete(response, failure);
                  // JRaft holds locks until this method returns. Only a failure makes it wait for
                  // the disk.
                  if (hasReturned.get()
                      && !isBulk
                      && response instanceof AppendEntriesResponse reply
                      && reply.getSuccess()) {
                    link.callbackExecutor().executeInlineIfIdle(completion);
                  } else {
                    link.callbackExecutor().execute(completion);
                  }
                });
    hasReturned.set(true);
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
