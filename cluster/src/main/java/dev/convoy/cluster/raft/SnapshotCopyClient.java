package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosure;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.alipay.sofa.jraft.rpc.impl.core.DefaultRaftClientService;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.Utils;
import com.google.protobuf.Message;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/**
 * Fetches the files of one snapshot copy, and aborts it with an exception after the first failure.
 * JRaft would try all remaining files and then delete those that it has; this way the next copy
 * reuses them.
 */
final class SnapshotCopyClient extends DefaultRaftClientService {
  private final BooleanSupplier isCancelled;
  private volatile boolean hasFailed;

  SnapshotCopyClient(BooleanSupplier isCancelled) {
    super(null, Utils.getDefaultAppendEntriesExecutor());
    this.isCancelled = isCancelled;
  }

  @Override
  public Future<Message> getFile(
      Endpoint endpoint,
      GetFileRequest request,
      int timeoutMillis,
      RpcResponseClosure<GetFileResponse> done) {
    if (hasFailed) {
      throw new IllegalStateException("the copy has failed before " + request.getFilename());
    }
    return super.getFile(
        endpoint,
        request,
        timeoutMillis,
        new RpcResponseClosureAdapter<>() {
          @Override
          public void run(Status status) {
            hasFailed = !status.isOk() || isCancelled.getAsBoolean();
            done.setResponse(getResponse());
            done.run(hasFailed ? new Status(RaftError.ECANCELED, "%s", status) : status);
          }
        });
  }
}
