package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosure;
import com.alipay.sofa.jraft.util.ThreadId;
import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Sends the heartbeats that confirm a read index on another thread. JRaft would wait for each
 * replicator's lock while it holds the node's. A replicator holds its lock while it reads the log,
 * so a stalled read would block the transfer of the leadership.
 */
final class ReadIndexHeartbeats implements InvocationHandler {
  private static final String FIELD_NAME = "replicatorGroup";

  private final ReplicatorGroup replicators;
  private final Executor executor;

  private ReadIndexHeartbeats(ReplicatorGroup replicators, Executor executor) {
    this.replicators = replicators;
    this.executor = executor;
  }

  static void installIn(NodeImpl node, Executor executor) {
    ReplicatorGroup replicators = PrivateFields.readField(node, FIELD_NAME, ReplicatorGroup.class);
    PrivateFields.writeField(
        node,
        FIELD_NAME,
        Reflection.newProxy(ReplicatorGroup.class, new ReadIndexHeartbeats(replicators, executor)));
  }

  @Override
  @SuppressWarnings("unchecked") // The closure has the type of the intercepted method's parameter.
  public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    if (method.getName().equals("sendHeartbeat")) {
      sendHeartbeat(
          (PeerId) arguments[0], (RpcResponseClosure<AppendEntriesResponse>) arguments[1]);
      return null;
    }
    try {
      return method.invoke(replicators, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private void sendHeartbeat(PeerId peer, RpcResponseClosure<AppendEntriesResponse> closure) {
    // Looked up under the node's lock: a replicator of a later term must not confirm the read.
    ThreadId replicator = replicators.getReplicator(peer);
    if (replicator == null) {
      replicators.sendHeartbeat(peer, closure);
    } else {
      executor.execute(() -> Replicator.sendHeartbeat(replicator, closure));
    }
  }
}
