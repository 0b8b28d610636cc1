package dev.convoy.server.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.server.copy.Tuples;
import dev.convoy.server.session.PreparedQuery;
import dev.convoy.server.session.TransactionStatus;
import dev.convoy.server.statement.ResultColumns;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.PostgresTypes;
import dev.convoy.types.format.ValueWriter;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.vector.FlatVector;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Buffers and sends the messages of the server. */
final class MessageWriter {
  private static final int FLUSH_THRESHOLD_BYTES = 128 << 10;
  private static final int MAX_IDLE_BUFFER_BYTES = 32 << 10;

  private final OutputStream output;
  private ByteWriter buffer = new ByteWriter();
  private long sentByteCount;

  private final Lock outputLock = new ReentrantLock();

  MessageWriter(OutputStream output) {
    this.output = output;
  }

  void flush() throws IOException {
    sendBuffer(buffer);
    if (buffer.getBuffer().length > MAX_IDLE_BUFFER_BYTES) {
      buffer = new ByteWriter();
    }
  }

  /**
   * Repeats a ParameterStatus, which the protocol allows at any time, unless messages are being
   * sent. A closed socket answers with a reset, which fails the next write. Thread-safe.
   */
  void sendProbe() throws IOException {
    if (outputLock.tryLock()) {
      try {
        MessageWriter probe = new MessageWriter(output);
        probe.writeParameterStatus("integer_datetimes", "on");
        probe.flush();
      } finally {
        outputLock.unlock();
      }
    }
  }

  boolean isFull() {
    return buffer.getSize() >= FLUSH_THRESHOLD_BYTES;
  }

  void flushIfFull() throws IOException {
    if (isFull()) {
      sendBuffer(buffer);
    }
  }

  /** Sends the buffered messages, and then those of {@code other}, which is left empty. */
  void sendMessagesOf(MessageWriter other) throws IOException {
    sendBuffer(buffer);
    sendBuffer(other.buffer);
  }

  /** Returns the number of bytes written so far. */
  long getPosition() {
    return sentByteCount + buffer.getSize();
  }

  /** Discards the messages after {@code position}, unless one of them has been sent. */
  void discardMessagesAfter(long position) {
    if (position >= sentByteCount) {
      buffer.clear();
      buffer.extend((int) (position - sentByteCount));
    }
  }

  /** Writes a message without a body. */
  void writeEmpty(char type) {
    endMessage(startMessage(type));
  }

  void writeAuthentication(int code, String data) {
    int start = startMessage('R');
    writeInt(code);
    writeText(data);
    endMessage(start);
  }

  void writeProtocolNegotiation(List<String> unknownOptions) {
    int start = startMessage('v');
    writeInt(3 << 16);
    writeInt(unknownOptions.size());
    unknownOptions.forEach(this::writeString);
    endMessage(start);
  }

  void writeBackendKey(int processId, int secretKey) {
    int start = startMessage('K');
    writeInt(processId);
    writeInt(secretKey);
    endMessage(start);
  }

  void writeParameterStatus(String name, String value) {
    int start = startMessage('S');
    writeString(name);
    writeString(value);
    endMessage(start);
  }

  void writeReadyForQuery(TransactionStatus status) {
    int start = startMessage('Z');
    buffer.writeByte(
        switch (status) {
          case IDLE -> 'I';
          case IN_BLOCK -> 'T';
          case FAILED -> 'E';
        });
    endMessage(start);
  }

  void writeCommandComplete(String tag) {
    int start = startMessage('C');
    writeString(tag);
    endMessage(start);
  }

  /** {@code severity} is ERROR or FATAL. {@code sql} is the text that a position refers to. */
  void writeError(String severity, SqlException error, @Nullable String sql) {
    writeReport(
        'E', severity, error.getState(), error.getMessage(), ErrorFields.createFields(error, sql));
  }

  void writeNotice(String severity, SqlState state, String message) {
    writeReport('N', severity, state, message, Map.of());
  }

  void writeParameterDescription(PreparedQuery query) {
    int start = startMessage('t');
    writeShort(query.getParameterCount());
    IntStream.range(0, query.getParameterCount())
        .map(query::getParameterOid)
        .forEach(this::writeInt);
    endMessage(start);
  }

  void writeRowDescription(ResultColumns columns, List<Boolean> formats) {
    List<Boolean> binaryColumns = Message.expandFormats(formats, columns.types().size());
    int start = startMessage('T');
    writeShort(binaryColumns.size());
    for (int column = 0; column < binaryColumns.size(); column++) {
      SqlType type = columns.declaredTypes().get(column);
      writeString(columns.names().get(column));
      writeInt(0); // table OID
      writeShort(0); // column number
      writeInt(columns.getTypeOid(column));
      writeShort(PostgresTypes.getSize(type));
      writeInt(columns.findElementOid(column) != null ? -1 : PostgresTypes.getModifier(type));
      writeShort(binaryColumns.get(column) ? 1 : 0);
    }
    endMessage(start);
  }

  void writeDataRow(FlatVector[] vectors, ValueWriter[] writers, int row) {
    int start = startMessage('D');
    try {
      Tuples.writeTuple(vectors, writers, row, buffer);
    } catch (RuntimeException | Error failure) {
      discardMessage(start);
      throw failure;
    }
    endMessage(start);
  }

  /** Writes CopyInResponse or CopyOutResponse. */
  void writeCopyResponse(char type, int columnCount, boolean isBinary) {
    int start = startMessage(type);
    buffer.writeByte(isBinary ? 1 : 0);
    writeShort(columnCount);
    for (int column = 0; column < columnCount; column++) {
      writeShort(isBinary ? 1 : 0);
    }
    endMessage(start);
  }

  void writeCopyData(Consumer<ByteWriter> contentWriter) {
    int start = startMessage('d');
    try {
      contentWriter.accept(buffer);
    } catch (RuntimeException | Error failure) {
      discardMessage(start);
      throw failure;
    }
    endMessage(start);
  }

  private void discardMessage(int lengthOffset) {
    discardMessagesAfter(sentByteCount + lengthOffset - 1);
  }

  private void sendBuffer(ByteWriter messages) throws IOException {
    outputLock.lock();
    try {
      output.write(messages.getBuffer(), 0, messages.getSize());
      output.flush();
    } finally {
      outputLock.unlock();
    }
    sentByteCount += messages.getSize();
    messages.clear();
  }

  private void writeReport(
      char type, String severity, SqlState state, String message, Map<String, String> fields) {
    int start = startMessage(type);
    writeString("S" + severity);
    writeString("V" + severity);
    writeString("C" + state.getCode());
    writeString("M" + message);
    fields.forEach((fieldType, value) -> writeString(fieldType + value));
    buffer.writeByte(0);
    endMessage(start);
  }

  /** Returns the offset of the length field. */
  private int startMessage(char type) {
    buffer.writeByte(type);
    return buffer.extend(Integer.BYTES);
  }

  private void endMessage(int lengthOffset) {
    buffer.setInt(lengthOffset, Integer.reverseBytes(buffer.getSize() - lengthOffset));
  }

  private void writeShort(int value) {
    Tuples.writeShort(value, buffer);
  }

  private void writeInt(int value) {
    buffer.writeInt(Integer.reverseBytes(value));
  }

  private void writeText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    buffer.writeBytes(bytes, 0, bytes.length);
  }

  private void writeString(String text) {
    writeText(text.replace("\0", "\\0"));
    buffer.writeByte(0);
  }
}
