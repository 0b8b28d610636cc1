package dev.convoy.server.protocol;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;

/** Reads the messages of a client. A {@link ProtocolException} ends the connection. */
final class MessageReader {
  static final int MAX_MESSAGE_BYTES = 32 << 20;
  static final int MAX_STARTUP_MESSAGE_BYTES = 10_000;

  private final DataInputStream input;
  private int remainingCopyBytes;

  MessageReader(InputStream source) {
    input = new DataInputStream(new BufferedInputStream(source, 64 << 10));
  }

  /** Reads a message without a type. {@code source} is not read past it, because TLS may follow. */
  static Message readStartupMessage(InputStream source) throws IOException {
    return new Message('0', readBody(new DataInputStream(source), MAX_STARTUP_MESSAGE_BYTES));
  }

  Message readMessage(int maxByteCount) throws IOException {
    char type = (char) input.readUnsignedByte();
    return new Message(type, readBody(input, maxByteCount));
  }

  /** Waits for the next message, and returns its type without consuming it. */
  char peekType() throws IOException {
    input.mark(1);
    char type = (char) input.readUnsignedByte();
    input.reset();
    return type;
  }

  /**
   * As {@link #peekType}, but looks past a Sync, which follows a query of the extended protocol.
   */
  char peekPastSync() throws IOException {
    input.mark(2 + Integer.BYTES);
    try {
      char type = (char) input.readUnsignedByte();
      if (type != 'S') {
        return type;
      }
      input.readInt();
      return (char) input.readUnsignedByte();
    } finally {
      input.reset();
    }
  }

  /** Consumes the next message, of any size. */
  void skipMessage() throws IOException {
    input.readUnsignedByte();
    input.skipNBytes(readLength(input, Integer.MAX_VALUE));
  }

  /** Returns the contents of the CopyData messages up to CopyDone. */
  InputStream openCopyData() {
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

  /** Consumes the part of a CopyData message that a failed COPY has left unread. */
  void skipCopyRemainder() throws IOException {
    input.skipNBytes(remainingCopyBytes);
    remainingCopyBytes = 0;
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
      int count = input.read(target, offset, Math.min(length, remainingCopyBytes));
      if (count < 0) {
        throw new EOFException();
      }
      remainingCopyBytes -= count;
      return count;
    }

    private void startMessage() throws IOException {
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
