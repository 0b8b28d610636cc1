package dev.convoy.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends pipelines of the extended query protocol to Convoy or PostgreSQL. */
final class PipelineClient implements AutoCloseable {
  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;

  PipelineClient(int port, String database) throws IOException {
    socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), port);
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    byte[] parameters = ("user\0convoy\0database\0" + database + "\0\0").getBytes(UTF_8);
    output.writeInt(8 + parameters.length);
    output.writeInt(3 << 16);
    output.write(parameters);
    var _ = readReplies();
  }

  /** Declares the type of each number in {@code values}, and leaves the others to inference. */
  void sendParse(String name, String sql, List<@Nullable Object> values) throws IOException {
    sendMessage(
        'P',
        body -> {
          body.write((name + "\0" + sql + "\0").getBytes(UTF_8));
          body.writeShort(values.size());
          values.forEach(value -> body.writeInt(getTypeOid(value)));
        });
  }

  /** Binds the statement {@code name} to the unnamed portal, and describes and executes that. */
  void sendExecution(String name, List<@Nullable Object> values) throws IOException {
    sendMessage(
        'B',
        body -> {
          body.write(("\0" + name + "\0\0\0").getBytes(UTF_8));
          body.writeShort(values.size());
          for (Object value : values) {
            byte[] text = value == null ? new byte[0] : value.toString().getBytes(UTF_8);
            body.writeInt(value == null ? -1 : text.length);
            body.write(text);
          }
          body.writeShort(0);
        });
    sendMessage('D', body -> body.write(new byte[] {'P', 0}));
    sendMessage('E', body -> body.write(new byte[5]));
  }

  /**
   * Returns the rows, command tags and SQLSTATEs since the last call, and the transaction status.
   */
  List<String> synchronize() throws IOException {
    sendSync();
    return readReplies();
  }

  void sendSync() throws IOException {
    sendMessage('S', _ -> {});
    output.flush();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  static int getTypeOid(@Nullable Object value) {
    return switch (value) {
      case Short _ -> 21;
      case Integer _ -> 23;
      case Long _ -> 20;
      case BigDecimal _ -> 1700;
      case null, default -> 0;
    };
  }

  private void sendMessage(char type, Consumer<ByteArrayDataOutput> bodyWriter) throws IOException {
    ByteArrayDataOutput body = ByteStreams.newDataOutput();
    bodyWriter.accept(body);
    byte[] bytes = body.toByteArray();
    output.writeByte(type);
    output.writeInt(4 + bytes.length);
    output.write(bytes);
  }

  List<String> readReplies() throws IOException {
    output.flush();
    List<String> replies = new ArrayList<>();
    for (char type = 0; type != 'Z'; ) {
      type = (char) input.readUnsignedByte();
      String body = new String(input.readNBytes(input.readInt() - 4), UTF_8);
      if (type == 'E') {
        int start = body.indexOf("\0C") + 2;
        replies.add("E " + body.substring(start, start + 5));
      } else if ("CDZ".indexOf(type) >= 0) {
        replies.add(type + " " + body.replaceAll("\\p{Cntrl}+", "|"));
      }
    }
    return replies;
  }
}
