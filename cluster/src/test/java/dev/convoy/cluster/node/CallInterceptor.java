package dev.convoy.cluster.node;

import com.google.common.reflect.Reflection;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.Transport;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lets a test delay, drop or answer the requests that the nodes of a cluster send. */
final class CallInterceptor {
  private volatile Handler handler = Call::send;

  record Call(
      int senderId, String endpointName, Object request, Supplier<CompletableFuture<?>> sender) {
    CompletableFuture<?> send() {
      return sender.get();
    }
  }

  interface Handler {
    CompletableFuture<?> handleCall(Call call);
  }

  /** Restarts {@code nodeIds}, which must be all nodes of {@code cluster}. */
  CallInterceptor(TestCluster cluster, int... nodeIds) {
    cluster.stop(nodeIds);
    cluster.decorateTransports(this::decorateTransport);
    cluster.start(nodeIds);
    cluster.waitUntilUp();
  }

  void setHandler(Handler newHandler) {
    handler = newHandler;
  }

  private Transport decorateTransport(Transport transport) {
    return Reflection.newProxy(
        Transport.class,
        (_, method, arguments) -> {
          if (!method.getName().equals("call")) {
            return method.invoke(transport, arguments);
          }
          Supplier<CompletableFuture<?>> sender =
              () -> {
                try {
                  return (CompletableFuture<?>) method.invoke(transport, arguments);
                } catch (ReflectiveOperationException failure) {
                  return CompletableFuture.failedFuture(failure);
                }
              };
          return handler.handleCall(
              new Call(
                  transport.getLocalNodeId(),
                  ((Endpoint<?, ?>) arguments[1]).name(),
                  arguments[2],
                  sender));
        });
  }
}
