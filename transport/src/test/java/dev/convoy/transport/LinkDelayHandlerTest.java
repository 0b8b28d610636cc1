package dev.convoy.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LinkDelayHandlerTest {
  @Test
  void sendsMessagesInOrderAfterTheDelayAndThenCloses() throws InterruptedException {
    Duration delay = Duration.ofMillis(50);
    EmbeddedChannel channel = new EmbeddedChannel(new LinkDelayHandler(delay));
    long startNanos = System.nanoTime();
    var _ = channel.pipeline().writeAndFlush("first");
    var _ = channel.pipeline().writeAndFlush("second");
    var _ = channel.pipeline().close();
    while (channel.outboundMessages().isEmpty()) {
      Thread.sleep(1);
      channel.runPendingTasks();
    }
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(delay);
    Thread.sleep(delay);
    channel.runPendingTasks();
    assertThat(channel.outboundMessages()).containsExactly("first", "second");
    assertThat(channel.isOpen()).isFalse();
  }
}
