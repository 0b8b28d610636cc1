package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs JRaft's asynchronous tasks. The thread that appends a leader's entries also sends them,
 * instead of waking one thread per follower. It takes a replicator's lock under the node's, as
 * JRaft does.
 */
final class GroupExecutor extends ThreadPoolExecutor {
  private static final String APPEND_THREAD_PREFIX = "JRaft-NodeImpl-Disruptor-";
  private static final GroupExecutor INSTANCE = new GroupExecutor();
  private static final Set<String> REGISTERED_GROUPS = new HashSet<>();

  /** A task that an inline task submits may need the locks that the latter holds. */
  private static final ScopedValue<Boolean> IS_INLINE = ScopedValue.newInstance();

  private GroupExecutor() {
    super(
        0,
        Integer.MAX_VALUE,
        1,
        TimeUnit.MINUTES,
        new SynchronousQueue<>(),
        Thread.ofPlatform().daemon().name("raft-task-", 0).factory());
  }

  static synchronized void register(String groupName) {
    if (REGISTERED_GROUPS.add(groupName)) {
      ThreadPoolsFactory.registerThreadPool(groupName, INSTANCE);
    }
  }

  @Override
  public void execute(Runnable task) {
    if (!IS_INLINE.isBound() && Thread.currentThread().getName().startsWith(APPEND_THREAD_PREFIX)) {
      ScopedValue.where(IS_INLINE, true).run(task);
    } else {
      super.execute(task);
    }
  }
}
