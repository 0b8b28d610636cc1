package dev.convoy.server.protocol;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.net.Socket;

/**
 * The output of a socket that has {@code TCP_NODELAY}. TLS sends each 16 KiB record by itself, so a
 * large write turns that option off, and the records share packets.
 */
final class CoalescingOutput extends FilterOutputStream {
  private static final int MIN_COALESCED_BYTES = 64 << 10;

  private final Socket socket;

  CoalescingOutput(Socket socket) throws IOException {
    super(socket.getOutputStream());
    this.socket = socket;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (length < MIN_COALESCED_BYTES) {
      out.write(bytes, offset, length);
      return;
    }
    socket.setTcpNoDelay(false);
    out.write(bytes, offset, length);
    // Also sends what the kernel has held back.
    socket.setTcpNoDelay(true);
  }
}
