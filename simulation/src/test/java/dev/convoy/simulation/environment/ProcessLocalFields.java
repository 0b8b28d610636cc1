package dev.convoy.simulation.environment;

import java.util.Set;
import java.util.regex.Pattern;

/**
 * Selects the static fields of which each simulated process has its own copy. At a process's first
 * access to one, its class's static initializer runs again, and stores only these fields.
 */
public final class ProcessLocalFields {
  static final String INITIALIZER_NAME = "initializeForProcess$";

  private static final Pattern OWNERS =
      Pattern.compile("dev/convoy/(?!simulation/).*|com/alipay/.*|org/apache/datasketches/.*");

  private static final Pattern TYPES =
      Pattern.compile(
          "L(java/util/concurrent/(\\w*Executor\\w*|Semaphore|atomic/\\w+)|java/util/Random"
              + "|com/google/common/cache/\\w*Cache|com/alipay/.*/RaftTimerFactory);");

  private static final Set<String> FURTHER_FIELDS =
      Set.of(
          "dev/convoy/cluster/raft/SharedTimerFactory.GRID_PHASE_NANOS",
          "dev/convoy/cluster/raft/TransportRpcClient.HEARTBEATS",
          "dev/convoy/server/protocol/CommandWatcher.WATCHERS",
          "dev/convoy/storage/scan/SegmentCache.PROCESS",
          "dev/convoy/storage/segment/OpenSegments.PROCESS",
          "dev/convoy/storage/segment/KeyBank.BANKS",
          "dev/convoy/storage/segment/KeyBank.totalBytes",
          "dev/convoy/types/function/NodeActions.handler",
          "io/netty/util/concurrent/GlobalEventExecutor.INSTANCE");

  /** SharedTimerFactory reads it by reflection, and replaces it by a process-local executor. */
  private static final String SHARED_FIELD =
      "com/alipay/sofa/jraft/rpc/RpcUtils.RPC_CLOSURE_EXECUTOR";

  private ProcessLocalFields() {}

  /** {@code owner} is an internal class name, and {@code type} a descriptor. */
  public static boolean isProcessLocal(String owner, String name, String type) {
    String key = getKey(owner, name);
    return FURTHER_FIELDS.contains(key)
        || (TYPES.matcher(type).matches()
            && OWNERS.matcher(owner).matches()
            && !key.equals(SHARED_FIELD));
  }

  static String getKey(String owner, String name) {
    return owner + '.' + name;
  }
}
