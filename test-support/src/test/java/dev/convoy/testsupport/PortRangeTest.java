package dev.convoy.testsupport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class PortRangeTest {
  @Test
  void keepsARangeReservedWhileNothingListensOnIt() {
    try (PortRange range = PortRange.reserve()) {
      assertThat(PortRange.tryReserve(range.getFirstPort())).isEmpty();
    }
  }

  @Test
  void skipsARangeInWhichAnotherServerListens() throws IOException {
    try (PortRange range = PortRange.reserve();
        var _ = new ServerSocket(range.getPort(7), 1, InetAddress.ofLiteral("127.0.0.1"))) {
      range.close();
      assertThat(PortRange.tryReserve(range.getFirstPort())).isEmpty();
    }
  }

  @Test
  void rejectsAnIndexOutsideTheRange() {
    try (PortRange range = PortRange.reserve()) {
      assertThatThrownBy(() -> range.getPort(PortRange.PORT_COUNT))
          .isInstanceOf(IndexOutOfBoundsException.class);
    }
  }
}
