package dev.convoy.server.protocol;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.format.Strings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message from the client. Reading past its end raises 08P01. */
final class Message {
  private final char type;
  private final ByteBuffer body;
  private @Nullable SqlException refusal;

  Message(char type, byte[] body) {
    this.type = type;
    this.body = ByteBuffer.wrap(body);
  }

  /** Returns a message whose body was skipped. Reading it raises {@code reason}. */
  static Message createRefused(char type, SqlException reason) {
    Message message = new Message(type, new byte[0]);
    message.refusal = reason;
    return message;
  }

  /** Returns this message with its own read position, at the start. */
  Message duplicate() {
    return new Message(type, body.array());
  }

  char getType() {
    return type;
  }

  int getByteCount() {
    return body.limit();
  }

  char readCharacter() {
    return (char) require(1).get();
  }

  int readUnsignedShort() {
    return Short.toUnsignedInt(require(Short.BYTES).getShort());
  }

  int readInt() {
    return require(Integer.BYTES).getInt();
  }

  byte[] readBytes(int length) {
    ByteBuffer source = require(length);
    byte[] bytes = new byte[length];
    source.get(bytes);
    return bytes;
  }

  /** Reads a string that ends with a zero byte. */
  String readString() {
    int end = body.position();
    while (end < body.limit() && body.get(end) != 0) {
      end++;
    }
    String text = decodeText(readBytes(end - body.position()));
    require(1).get();
    return text;
  }

  String readRemainingText() {
    return decodeText(readBytes(body.remaining()));
  }

  /** Reads a list of format codes, and returns whether each is binary. */
  List<Boolean> readFormats() {
    List<Boolean> formats = new ArrayList<>();
    for (int count = readUnsignedShort(); count > 0; count--) {
      int code = readUnsignedShort();
      if (code > 1) {
        throw new SqlException(SqlState.PROTOCOL_VIOLATION, "unsupported format code: " + code);
      }
      formats.add(code == 1);
    }
    return formats;
  }

  /** Returns one format for each of {@code count} values. */
  static List<Boolean> expandFormats(List<Boolean> formats, int count) {
    if (formats.size() <= 1) {
      return Collections.nCopies(count, formats.contains(true));
    }
    if (formats.size() != count) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message has " + formats.size() + " formats for " + count + " values");
    }
    return formats;
  }

  static String decodeText(byte[] bytes) {
    return Strings.decode(bytes, 0, bytes.length);
  }

  private ByteBuffer require(int byteCount) {
    if (refusal != null) {
      throw refusal;
    }
    if (byteCount < 0 || byteCount > body.remaining()) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION, "message of type '" + type + "' is too short");
    }
    return body;
  }
}
