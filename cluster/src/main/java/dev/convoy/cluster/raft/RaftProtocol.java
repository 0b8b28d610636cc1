package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between the replicas of a group. */
final class RaftProtocol {
  static final Endpoint<Call, Reply> CONTROL_CALL =
      new Endpoint<>("raft.call", TrafficClass.CONTROL, Call.class, Reply.class);
  static final Endpoint<Call, Reply> BULK_CALL =
      new Endpoint<>("raft.bulkCall", TrafficClass.BULK, Call.class, Reply.class);

  static final Endpoint<Fetch, FetchReply> FETCH =
      new Endpoint<>("raft.fetch", TrafficClass.BULK, Fetch.class, FetchReply.class);

  static final Endpoint<ReleaseSnapshot, ReleaseSnapshot> RELEASE_SNAPSHOT =
      new Endpoint<>(
          "raft.releaseSnapshot", TrafficClass.BULK, ReleaseSnapshot.class, ReleaseSnapshot.class);
  static final Endpoint<ReadFile, FileChunk> READ_FILE =
      new Endpoint<>("raft.readFile", TrafficClass.BULK, ReadFile.class, FileChunk.class);
  static final Endpoint<ReadEntry, EntryReply> READ_ENTRY =
      new Endpoint<>("raft.readEntry", TrafficClass.BULK, ReadEntry.class, EntryReply.class);
  static final Endpoint<VerifyLog, VerifyLog> VERIFY_LOG =
      new Endpoint<>("raft.verifyLog", TrafficClass.BULK, VerifyLog.class, VerifyLog.class);
  static final Endpoint<GetTerm, Term> GET_TERM =
      new Endpoint<>("raft.getTerm", TrafficClass.CONTROL, GetTerm.class, Term.class);

  /** Larger calls travel on the bulk connections. */
  static final int MAX_CONTROL_BYTES = 64 << 10;

  private RaftProtocol() {}

  /** The JRaft requests that we carry. Its administrative requests are not among them. */
  @Tag("Kind")
  enum Kind {
    APPEND_ENTRIES(
        RpcRequests.AppendEntriesRequest.getDefaultInstance(),
        RpcRequests.AppendEntriesResponse.getDefaultInstance()),
    REQUEST_VOTE(
        RpcRequests.RequestVoteRequest.getDefaultInstance(),
        RpcRequests.RequestVoteResponse.getDefaultInstance()),
    READ_INDEX(
        RpcRequests.ReadIndexRequest.getDefaultInstance(),
        RpcRequests.ReadIndexResponse.getDefaultInstance()),
    TIMEOUT_NOW(
        RpcRequests.TimeoutNowRequest.getDefaultInstance(),
        RpcRequests.TimeoutNowResponse.getDefaultInstance()),
    INSTALL_SNAPSHOT(
        RpcRequests.InstallSnapshotRequest.getDefaultInstance(),
        RpcRequests.InstallSnapshotResponse.getDefaultInstance()),
    GET_FILE(
        RpcRequests.GetFileRequest.getDefaultInstance(),
        RpcRequests.GetFileResponse.getDefaultInstance());

    @SuppressWarnings("ImmutableEnumChecker") // Protobuf messages are immutable.
    private final Message request;

    @SuppressWarnings("ImmutableEnumChecker")
    private final Message response;

    Kind(Message request, Message response) {
      this.request = request;
      this.response = response;
    }

    static Kind classify(Message message) {
      for (Kind kind : values()) {
        if (kind.request.getClass() == message.getClass()) {
          return kind;
        }
      }
      throw new IllegalArgumentException("unexpected Raft request " + message.getClass());
    }
  }

  /** {@code term} is that of an append or a snapshot install, else 0. */
  @Tag("Call")
  record Call(int groupId, Kind kind, long term, boolean hasEntries, byte[] body) {
    Message parseRequest() {
      return parse(kind.request, body);
    }
  }

  @Tag("Reply")
  record Reply(boolean isError, byte[] body) {
    static Reply encode(Message response) {
      return new Reply(response instanceof RpcRequests.ErrorResponse, response.toByteArray());
    }

    Message parseResponse(Kind kind) {
      return parse(isError ? RpcRequests.ErrorResponse.getDefaultInstance() : kind.response, body);
    }
  }

  @Tag("GetTerm")
  record GetTerm(int groupId) {}

  @Tag("Term")
  record Term(long term) {}

  /** Asks for the entries that follow {@code previous}. */
  @Tag("Fetch")
  record Fetch(int groupId, LogPosition previous) {}

  /** The sender has copied the snapshot that it was offered. */
  @Tag("ReleaseSnapshot")
  record ReleaseSnapshot(int groupId) {}

  /** Asks for a range of a snapshot file, if that has {@code checksum}. */
  @Tag("ReadFile")
  record ReadFile(int groupId, String name, String checksum, long offset) {}

  /** {@code bytes} is null if the source has no such intact file. Only the last chunk is short. */
  @Tag("FileChunk")
  record FileChunk(byte @Nullable [] bytes) {
    /** A larger array would take a whole region of the heap. */
    static final int MAX_BYTES = 448 << 10;
  }

  /** Asks for the entry at {@code index} of a log that has {@code anchor}. */
  @Tag("ReadEntry")
  record ReadEntry(int groupId, long index, LogPosition anchor) {}

  /** Without an intact copy, {@code encodedEntry} is null, and the source names its snapshot. */
  @Tag("EntryReply")
  record EntryReply(byte @Nullable [] encodedEntry, LogPosition snapshotPosition) {}

  /** Fails unless the receiver's log is readable and reaches {@code minPosition}. */
  @Tag("VerifyLog")
  record VerifyLog(int groupId, LogPosition minPosition) {}

  @Tag("FetchReply")
  sealed interface FetchReply {}

  @Tag("Entries")
  record Entries(List<byte[]> encodedEntries) implements FetchReply {}

  /** The source does not have the previous entry; the logs can match at {@code retryIndex}. */
  @Tag("Mismatch")
  record Mismatch(long retryIndex) implements FetchReply {}

  /** The source has replaced the requested entries by the snapshot at {@code uri}. */
  @Tag("SnapshotOffer")
  record SnapshotOffer(String uri) implements FetchReply {}

  private static Message parse(Message prototype, byte[] body) {
    try {
      CodedInputStream input = UnsafeByteOperations.unsafeWrap(body).newCodedInput();
      input.enableAliasing(true);
      return prototype.getParserForType().parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION, "malformed " + prototype.getClass().getSimpleName(), e);
    }
  }
}
