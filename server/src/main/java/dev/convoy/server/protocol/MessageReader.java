package dev.convoy.server.protocol;

import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;

/** Reads the messages of a client. A {@link ProtocolException} ends the connection. */
final class MessageReader {
  static final int MAX_MESSAGE_BYTES = 32 << 20;
  static final int MAX_STARTUP_MESSAGE_BYTES = 10_000;

  private static final int BUFFER_BYTES = 64 << 10;
  private static final Duration COPY_IDLE_TIMEOUT = Duration.ofHours(1);
  private static final Duration CANCELLATION_POLL_PERIOD = Duration.ofMillis(200);

  private final Socket socket;

  private final InputBuffer buffer;
  private final DataInputStream input;
  private int remainingCopyBytes;
  private boolean isAwaitingCopyData;

  /** What follows the pending messages. */
  enum InputState {
    OPEN,
    CLOSED,
    /** The pending messages fill the buffer. */
    UNKNOWN
  }

  private static final class InputBuffer extends BufferedInputStream {
    InputBuffer(InputStream source) {
      super(source, BUFFER_BYTES);
    }

    boolean isEmpty() {
      return pos == count;
    }
  }

  MessageReader(Socket socket) throws IOException {
    this.socket = socket;
    buffer = new InputBuffer(new YieldingInput(socket.getInputStream()));
    input = new DataInputStream(buffer);
  }

  /** Reads a message without a type. {@code source} is not read past it, because TLS may follow. */
  static Message readStartupMessage(InputStream source) throws IOException {
    return new Message('0', readBody(new DataInputStream(source), MAX_STARTUP_MESSAGE_BYTES));
  }

  Message readMessage(int maxByteCount) throws IOException {
    char type = (char) input.readUnsignedByte();
    return new Message(type, readBody(input, maxByteCount));
  }

  /** Returns the size of the next message's body without consuming it. */
  int peekBodyLength() throws IOException {
    input.mark(1 + Integer.BYTES);
    input.readUnsignedByte();
    int length = readLength(input, MAX_MESSAGE_BYTES);
    input.reset();
    return length;
  }

  /** Waits for the next message, and returns its type without consuming it. */
  char peekType() throws IOException {
    input.mark(1);
    char type = (char) input.readUnsignedByte();
    input.reset();
    return type;
  }

  /**
   * Looks for the end of the input behind the pending messages. Consumes nothing, and waits 1 ms.
   */
  InputState peekInputState() {
    try {
      int previousTimeout = socket.getSoTimeout();
      socket.setSoTimeout(1);
      input.mark(BUFFER_BYTES);
      try {
        return input.readNBytes(BUFFER_BYTES - 1).length < BUFFER_BYTES - 1
            ? InputState.CLOSED
            : InputState.UNKNOWN;
      } finally {
        input.reset();
        socket.setSoTimeout(previousTimeout);
      }
    } catch (IOException failure) {
      return failure instanceof SocketTimeoutException ? InputState.OPEN : InputState.CLOSED;
    }
  }

  /** Limits the time for which a read waits; 0 for no limit. */
  void setTimeout(long timeoutMillis) throws IOException {
    socket.setSoTimeout(Math.clamp(timeoutMillis, 0, Integer.MAX_VALUE));
  }

  /** Consumes the next message, of any size. */
  void skipMessage() throws IOException {
    input.readUnsignedByte();
    input.skipNBytes(readLength(input, Integer.MAX_VALUE));
  }

  /**
   * Returns the contents of the CopyData messages up to CopyDone. Its reads poll {@link
   * Cancellation}.
   */
  InputStream openCopyData() throws IOException {
    setTimeout(COPY_IDLE_TIMEOUT.toMillis());
    isAwaitingCopyData = true;
    return new CopyDataStream();
  }

  private static int readLength(DataInputStream source, int maxByteCount) throws IOException {
    int length = source.readInt();
    if (length < Integer.BYTES || length - Integer.BYTES > maxByteCount) {
      throw new ProtocolException(
          "invalid message length " + length + "; the limit is " + maxByteCount + " bytes");
    }
    return length - Integer.BYTES;
  }

  private static byte[] readBody(DataInputStream source, int maxByteCount) throws IOException {
    int length = readLength(source, maxByteCount);
    byte[] body = source.readNBytes(length);
    if (body.length < length) {
      throw new EOFException();
    }
    return body;
  }

  /**
   * Call before the error of a COPY is sent. A Sync that precedes its data gets no reply: libpq
   * sends one with Execute, and waits only for the one after CopyDone.
   */
  void skipSyncBeforeCopyData() throws IOException {
    if (!isAwaitingCopyData) {
      return;
    }
    setTimeout(CANCELLATION_POLL_PERIOD.toMillis());
    try {
      while (peekType() == 'S' || peekType() == 'H') {
        skipMessage();
      }
    } catch (SocketTimeoutException _) {
      // The client has sent nothing more.
    } finally {
      setTimeout(COPY_IDLE_TIMEOUT.toMillis());
    }
  }

  /** Consumes the part of a CopyData message that a failed COPY has left unread. */
  void skipCopyRemainder() throws IOException {
    input.skipNBytes(remainingCopyBytes);
    remainingCopyBytes = 0;
    isAwaitingCopyData = false;
  }

  private final class CopyDataStream extends InputStream {
    private boolean isDone;

    @Override
    public int read() throws IOException {
      byte[] single = new byte[1];
      return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      while (remainingCopyBytes == 0 && !isDone) {
        startMessage();
      }
      if (isDone) {
        return -1;
      }
      awaitInput();
      int count = input.read(target, offset, Math.min(length, remainingCopyBytes));
      if (count < 0) {
        throw new EOFException();
      }
      remainingCopyBytes -= count;
      return count;
    }

    private void awaitInput() throws IOException {
      for (long waitedMillis = 0;
          buffer.isEmpty();
          waitedMillis += CANCELLATION_POLL_PERIOD.toMillis()) {
        Cancellation.checkCancellation();
        setTimeout(CANCELLATION_POLL_PERIOD.toMillis());
        try {
          var _ = peekType();
        } catch (SocketTimeoutException timeout) {
          if (waitedMillis >= COPY_IDLE_TIMEOUT.toMillis()) {
            throw timeout;
          }
        } finally {
          setTimeout(COPY_IDLE_TIMEOUT.toMillis());
        }
      }
    }

    private void startMessage() throws IOException {
      awaitInput();
      isAwaitingCopyData &= peekType() == 'S' || peekType() == 'H';
      if (peekType() == 'd') {
        input.readUnsignedByte();
        remainingCopyBytes = readLength(input, Integer.MAX_VALUE);
        return;
      }
      Message message = readMessage(MAX_MESSAGE_BYTES);
      switch (message.getType()) {
        case 'c' -> isDone = true;
        case 'H', 'S' -> {}
        case 'f' ->
            throw new SqlException(
                SqlState.QUERY_CANCELED, "COPY from stdin failed: " + message.readString());
        default ->
            throw new SqlException(
                SqlState.PROTOCOL_VIOLATION,
                "unexpected message type '" + message.getType() + "' during COPY from stdin");
      }
    }
  }
}
