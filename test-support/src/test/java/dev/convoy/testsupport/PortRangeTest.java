package dev.convoy.testsupport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"32768, 60999", "16384, 32767", "15000, 65000"})
  void avoidsTheEphemeralPorts(int firstPort, int lastPort) {
    assertThat(PortRange.listFirstPorts(new PortRange.Range(firstPort, lastPort)))
        .hasSizeGreaterThan(100)
        .noneMatch(port -> port + PortRange.PORT_COUNT >= firstPort && port <= lastPort);
  }

  @Test
  void rejectsAnIndexOutsideTheRange() {
    try (PortRange range = PortRange.reserve()) {
      assertThatThrownBy(() -> range.getPort(PortRange.PORT_COUNT))
          .isInstanceOf(IndexOutOfBoundsException.class);
    }
  }
}
