package dev.convoy.cluster.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.Message;
import dev.convoy.cluster.raft.RaftProtocol.Call;
import dev.convoy.cluster.raft.RaftProtocol.Kind;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The outbound requests of one replica. */
final class TransportRpcClient implements RpcClient {
  private static final int MAX_CONTROL_BYTES = 64 << 10;

  private final Map<Integer, Link> links = new ConcurrentHashMap<>();
  private @Nullable GroupOptions options;

  /** The traffic to one peer. */
  private record Link(Executor callbackExecutor, AtomicInteger bulkCallCount) {}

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
    Call call = new Call(options.getGroupId(), kind, message.toByteArray());
    Link link =
        links.computeIfAbsent(
            endpoint.getPort(),
            _ ->
                new Link(
                    MoreExecutors.newSequentialExecutor(host.getExecutor()), new AtomicInteger()));
    // Small entries follow large ones on the bulk connection, so that they arrive in order.
    boolean hasEntries =
        message instanceof AppendEntriesRequest append && append.getEntriesCount() > 0;
    boolean isBulk =
        kind == Kind.GET_FILE
            || (hasEntries
                && (call.body().length > MAX_CONTROL_BYTES || link.bulkCallCount().get() > 0));
    if (isBulk) {
      link.bulkCallCount().incrementAndGet();
    }
    var _ =
        host.getTransport()
            .call(
                endpoint.getPort(),
                isBulk ? RaftProtocol.BULK_CALL : RaftProtocol.CONTROL_CALL,
                call,
                Duration.ofMillis(timeoutMillis))
            .whenCompleteAsync(
                (reply, failure) -> {
                  if (isBulk) {
                    link.bulkCallCount().decrementAndGet();
                  }
                  callback.complete(failure == null ? reply.parseResponse(kind) : null, failure);
                },
                link.callbackExecutor());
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
