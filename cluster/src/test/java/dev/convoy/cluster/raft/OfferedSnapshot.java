package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.google.protobuf.ByteString;
import dev.convoy.transport.Transport;
import java.io.IOException;
import java.time.Duration;

/** A snapshot of shard 0 that the node of {@code transport} keeps for a copy. */
public record OfferedSnapshot(Transport transport, long readerId) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** The node must have dropped the start of its log. */
  public static OfferedSnapshot requestOffer(Transport transport) {
    RaftProtocol.FetchReply offer = fetchLog(transport, 0);
    String uri = ((RaftProtocol.SnapshotOffer) offer).uri();
    return new OfferedSnapshot(transport, Long.parseLong(uri.substring(uri.lastIndexOf('/') + 1)));
  }

  public void fetchOtherShard() {
    var _ = fetchLog(transport, 1);
  }

  private static RaftProtocol.FetchReply fetchLog(Transport transport, int groupId) {
    var fetch = new RaftProtocol.Fetch(groupId, LogPosition.START);
    return transport.call(transport.getLocalNodeId(), RaftProtocol.FETCH, fetch, TIMEOUT).join();
  }

  public long readIndex() throws IOException {
    return LocalSnapshotPbMeta.parseFrom(readFile(Snapshot.JRAFT_SNAPSHOT_META_FILE))
        .getMeta()
        .getLastIncludedIndex();
  }

  /** Returns the first megabyte of the file {@code name}. */
  public ByteString readFile(String name) {
    GetFileRequest request =
        GetFileRequest.newBuilder()
            .setReaderId(readerId)
            .setFilename(name)
            .setOffset(0)
            .setCount(1 << 20)
            .build();
    var call =
        new RaftProtocol.Call(0, RaftProtocol.Kind.GET_FILE, 0, false, request.toByteArray());
    RaftProtocol.Reply reply =
        transport.call(transport.getLocalNodeId(), RaftProtocol.BULK_CALL, call, TIMEOUT).join();
    return ((GetFileResponse) reply.parseResponse(call.kind())).getData();
  }
}
