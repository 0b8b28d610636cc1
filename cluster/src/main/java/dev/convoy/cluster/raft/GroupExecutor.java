package dev.convoy.cluster.raft;

import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs JRaft's asynchronous tasks. The thread that appends a leader's entries also sends them,
 * instead of waking one thread per follower. It takes a replicator's lock under the node's, as
 * JRaft does.
 */
final class GroupExecutor extends ThreadPoolExecutor {

  private static final GroupExecutor INSTANCE = new GroupExecutor();
  private static final Set<String> REGISTERED_GROUPS = new HashSet<>();

  private static final ScopedValue<Boolean> RUNS_INLINE = ScopedValue.newInstance();
  private static final Executor POOL = new ElasticExecutor("raft-task", 2);

  private GroupExecutor() {
    // JRaft requires this class. Its own threads stay unused.
    super(0, 1, 1, TimeUnit.MINUTES, new SynchronousQueue<>());
  }

  static synchronized void register(String groupName) {
    if (REGISTERED_GROUPS.add(groupName)) {
      ThreadPoolsFactory.registerThreadPool(groupName, INSTANCE);
    }
  }

  static void runWithInlineTasks(Runnable action) {
    ScopedValue.where(RUNS_INLINE, true).run(action);
  }

  @Override
  public void execute(Runnable task) {
    if (RUNS_INLINE.orElse(false)) {
      // A task that an inline task submits may need the locks that the latter holds.
      ScopedValue.where(RUNS_INLINE, false).run(task);
    } else {
      POOL.execute(task);
    }
  }
}
