package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosure;
import com.alipay.sofa.jraft.rpc.impl.core.DefaultRaftClientService;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Answers every request with the manifest of a snapshot that has one file. */
final class SnapshotSource extends DefaultRaftClientService {
  SnapshotSource() {
    super(null, null);
  }

  @Override
  public boolean connect(Endpoint endpoint) {
    return true;
  }

  @Override
  public Future<Message> getFile(
      Endpoint endpoint,
      GetFileRequest request,
      int timeoutMillis,
      RpcResponseClosure<GetFileResponse> done) {
    LocalSnapshotPbMeta manifest =
        LocalSnapshotPbMeta.newBuilder()
            .setMeta(SnapshotMeta.newBuilder().setLastIncludedIndex(5).setLastIncludedTerm(1))
            .addFiles(
                LocalSnapshotPbMeta.File.newBuilder()
                    .setName("rows")
                    .setMeta(LocalFileMeta.getDefaultInstance()))
            .build();
    done.setResponse(
        GetFileResponse.newBuilder().setEof(true).setData(manifest.toByteString()).build());
    done.run(Status.OK());
    return new CompletableFuture<>();
  }
}
