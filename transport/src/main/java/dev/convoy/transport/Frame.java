package dev.convoy.transport;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import dev.convoy.types.io.ByteReader;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/**
 * The wire format: length (4 bytes), kind (1), endpoint (4), request id (8), and a {@link
 * RecordCodec} payload.
 */
record Frame(Kind kind, int endpointId, long requestId, ByteReader payload) {
  /** The encoding is the ordinal. */
  enum Kind {
    HELLO,
    REQUEST,
    RESPONSE,
    FAILURE,
    MESSAGE,
    PING,
    PONG,
    /** Ends a handshake. */
    REFUSAL,
    /** The changes of the sender's {@link ProcessTable}. */
    PROCESSES
  }

  /**
   * The first frame in each direction of a connection. Its layout never changes, so that any two
   * builds can compare their versions.
   *
   * @param maxVersion with {@code minVersion}, the cluster versions at which the sender serves
   * @param origin the sender's cluster and process
   */
  @Tag("Hello")
  record Hello(
      int maxVersion,
      String clusterName,
      int senderId,
      long minVersion,
      int receiverId,
      TrafficClass trafficClass,
      @Appended @Nullable ProcessTable origin) {
    /** Throws unless the sender and this build have a cluster version in common. */
    void requireCommonVersion() {
      int localMinVersion = ClusterVersion.MIN_SUPPORTED.number();
      int localMaxVersion = ClusterVersion.LATEST.number();
      if (maxVersion < localMinVersion) {
        throw new IllegalArgumentException(
            "node %d supports cluster versions up to %d, and this build needs at least %d"
                .formatted(senderId, maxVersion, localMinVersion));
      }
      if (minVersion > localMaxVersion) {
        throw new IllegalArgumentException(
            "node %d needs at least cluster version %d, and this build supports versions up to %d"
                .formatted(senderId, minVersion, localMaxVersion));
      }
    }
  }

  /** The payload of a REFUSAL. */
  @Tag("Refusal")
  record Refusal(Admission.HandshakeResult handshakeResult, ProcessTable evidence) {}

  /** The payload of a FAILURE. */
  @Tag("Failure")
  record Failure(SqlState state, String message, int leaderId, boolean isRecovering) {
    static Failure describe(SqlException failure) {
      RetryHint hint = RetryHint.readFrom(failure);
      return new Failure(
          failure.getState(), failure.getMessage(), hint.getLeaderId(), hint.isRecovering());
    }

    SqlException toException() {
      return new SqlException(
          state,
          message,
          leaderId != 0 || isRecovering ? new RetryHint(leaderId, isRecovering) : null);
    }
  }

  private static final Kind[] KINDS = Kind.values();

  static ByteBuf encode(Kind kind, int endpointId, long requestId, @Nullable Object payload) {
    ByteWriter output = new ByteWriter();
    output.writeInt(0);
    output.writeByte(kind.ordinal());
    output.writeInt(endpointId);
    output.writeLong(requestId);
    if (payload != null) {
      RecordCodec.write(payload, output);
    }
    if (output.getSize() > Transport.MAX_MESSAGE_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "message of "
              + output.getSize()
              + " bytes exceeds the limit of "
              + Transport.MAX_MESSAGE_BYTES);
    }
    output.setInt(0, output.getSize() - Integer.BYTES);
    return Unpooled.wrappedBuffer(output.getBuffer(), 0, output.getSize());
  }

  /** Decodes the bytes that follow the length. */
  static Frame decode(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    return new Frame(KINDS[input.readByte()], input.readInt(), input.readLong(), input);
  }
}
