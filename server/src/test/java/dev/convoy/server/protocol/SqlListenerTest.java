package dev.convoy.server.protocol;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

final class SqlListenerTest {
  @Test
  void reportsABusyPortAtOnceAndRefusesClientsUntilItAccepts() throws IOException {
    InetSocketAddress address;
    try (ServerSocket other = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = (InetSocketAddress) other.getLocalSocketAddress();
      assertThatThrownBy(() -> new SqlListener(address)).isInstanceOf(BindException.class);
    }
    try (var _ = new SqlListener(address);
        Socket client = new Socket()) {
      assertThatThrownBy(() -> client.connect(address)).isInstanceOf(ConnectException.class);
    }
  }
}
