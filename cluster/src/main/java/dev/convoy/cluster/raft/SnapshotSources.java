package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.google.protobuf.Message;
import dev.convoy.transport.Endpoint;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The snapshots of one group on other nodes. */
record SnapshotSources(RaftHost host, int groupId) {
  /** Returns the snapshot that a peer keeps for this node at {@code uri}. */
  SnapshotCopy.Source openOffer(URI uri) {
    long readerId = Long.parseLong(uri.getPath().substring(1));
    return (file, offset, output, cancellation) -> {
      GetFileRequest request =
          GetFileRequest.newBuilder()
              .setReaderId(readerId)
              .setFilename(file.getName())
              .setOffset(offset)
              .setCount(RaftProtocol.FileChunk.MAX_BYTES)
              .build();
      var call =
          new RaftProtocol.Call(
              groupId, RaftProtocol.Kind.GET_FILE, 0, false, request.toByteArray());
      Message response =
          callSource(uri.getPort(), RaftProtocol.BULK_CALL, call, cancellation)
              .parseResponse(call.kind());
      if (!(response instanceof GetFileResponse chunk) || chunk.hasErrorResponse()) {
        throw Futures.createUnavailable("node " + uri.getPort() + " cannot send " + file.getName());
      }
      chunk.getData().writeTo(output);
      return chunk.getEof() ? -1 : offset + chunk.getData().size();
    };
  }

  /** Returns whichever snapshot is current on {@code peerId}. A file that it lacks raises 42704. */
  SnapshotCopy.Source openCurrent(int peerId) {
    return (file, offset, output, cancellation) -> {
      var request =
          new RaftProtocol.ReadFile(groupId, file.getName(), file.getMeta().getChecksum(), offset);
      byte[] bytes = callSource(peerId, RaftProtocol.READ_FILE, request, cancellation).bytes();
      if (bytes == null) {
        throw new SqlException(
            SqlState.UNDEFINED_OBJECT, "node " + peerId + " has no file " + file.getName());
      }
      output.write(bytes);
      return bytes.length < RaftProtocol.FileChunk.MAX_BYTES ? -1 : offset + bytes.length;
    };
  }

  List<SnapshotCopy.Source> openCurrentExcept(int excludedId) {
    return host.getMembership().listMemberIds(groupId).stream()
        .filter(
            id ->
                id != excludedId
                    && id != host.getLocalNodeId()
                    && host.getTransport().isReachable(id))
        .map(this::openCurrent)
        .toList();
  }

  private <Q, R> R callSource(
      int peerId, Endpoint<Q, R> endpoint, Q request, CompletableFuture<?> cancellation) {
    CompletableFuture<R> reply = host.callSource(peerId, groupId, endpoint, request);
    var _ = Futures.await(CompletableFuture.anyOf(reply, cancellation));
    return reply.join();
  }
}
