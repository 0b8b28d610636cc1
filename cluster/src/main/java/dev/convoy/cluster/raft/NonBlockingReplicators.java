package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosure;
import com.alipay.sofa.jraft.util.ThreadId;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps JRaft from waiting for a replicator's lock while it holds the node's. A replicator holds
 * its lock while it reads the log, so a stalled read would block every transfer of the leadership.
 */
final class NonBlockingReplicators implements InvocationHandler {
  private static final String FIELD_NAME = "replicatorGroup";
  private static final Duration LOCK_TIMEOUT = Duration.ofMillis(100);

  private final ReplicatorGroup replicators;
  private final Executor executor;

  private NonBlockingReplicators(ReplicatorGroup replicators, Executor executor) {
    this.replicators = replicators;
    this.executor = executor;
  }

  static void installIn(NodeImpl node, Executor executor) {
    ReplicatorGroup replicators = PrivateFields.readField(node, FIELD_NAME, ReplicatorGroup.class);
    PrivateFields.writeField(
        node,
        FIELD_NAME,
        Reflection.newProxy(
            ReplicatorGroup.class, new NonBlockingReplicators(replicators, executor)));
  }

  @Override
  @SuppressWarnings("unchecked") // The closure has the type of the intercepted method's parameter.
  public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    if (method.getName().equals("sendHeartbeat")) {
      sendHeartbeat(
          (PeerId) arguments[0], (RpcResponseClosure<AppendEntriesResponse>) arguments[1]);
      return null;
    }
    if (method.getName().equals("transferLeadershipTo")) {
      PeerId peer = (PeerId) arguments[0];
      return tryCallWithLock(
          peer, () -> replicators.transferLeadershipTo(peer, (long) arguments[1]));
    }
    if (method.getName().equals("stopTransferLeadership")) {
      // A transfer that stays armed only starts an election once its follower has caught up.
      PeerId peer = (PeerId) arguments[0];
      return tryCallWithLock(peer, () -> replicators.stopTransferLeadership(peer));
    }
    try {
      return method.invoke(replicators, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  /** Returns false if the replicator of {@code peer} is absent or busy. */
  private boolean tryCallWithLock(PeerId peer, BooleanSupplier call) {
    ThreadId replicator = replicators.getReplicator(peer);
    if (replicator == null) {
      return false;
    }
    ReentrantLock lock = PrivateFields.readField(replicator, "lock", ReentrantLock.class);
    if (!Uninterruptibles.tryLockUninterruptibly(lock, LOCK_TIMEOUT)) {
      return false;
    }
    try {
      return call.getAsBoolean();
    } finally {
      lock.unlock();
    }
  }

  /** Sends the heartbeat that confirms a read index on another thread. */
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
