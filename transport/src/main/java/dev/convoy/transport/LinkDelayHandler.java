package dev.convoy.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Delays all that a connection sends, in order, as the network between two machines would. */
final class LinkDelayHandler extends ChannelOutboundHandlerAdapter {
  /**
   * Zero by default, since a delay gains nothing. Set it to measure several nodes on one machine,
   * where loopback hides how long locks are held (journal/decisions/benchmark/finding_limits.md).
   */
  static final Duration CONFIGURED_DELAY =
      Duration.ofMillis(Long.getLong("convoy.linkDelayMillis", 0));

  private record Operation(long dueNanos, Runnable action) {}

  private final long delayNanos;
  private final Queue<Operation> operations = new ArrayDeque<>();

  LinkDelayHandler(Duration delay) {
    delayNanos = delay.toNanos();
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    addOperation(
        () -> {
          var _ = context.write(message, promise);
        });
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    addOperation(context::flush);
    scheduleOperations(context, delayNanos);
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    addOperation(
        () -> {
          var _ = context.close(promise);
        });
    scheduleOperations(context, delayNanos);
  }

  private void addOperation(Runnable action) {
    operations.add(new Operation(System.nanoTime() + delayNanos, action));
  }

  private void scheduleOperations(ChannelHandlerContext context, long afterNanos) {
    var _ =
        context
            .executor()
            .schedule(() -> runDueOperations(context), afterNanos, TimeUnit.NANOSECONDS);
  }

  private void runDueOperations(ChannelHandlerContext context) {
    if (!context.executor().inEventLoop()) {
      // The channel has moved to another event loop.
      scheduleOperations(context, 0);
      return;
    }
    while (!operations.isEmpty() && operations.element().dueNanos() - System.nanoTime() <= 0) {
      operations.remove().action().run();
    }
  }
}
