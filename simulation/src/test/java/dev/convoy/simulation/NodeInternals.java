package dev.convoy.simulation;

import dev.convoy.cluster.raft.RunningReplica;
import dev.convoy.server.Node;
import dev.convoy.server.statement.NodeServices;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;

/** The few private members of a node that the simulation uses. No check depends on them. */
final class NodeInternals {
  private NodeInternals() {}

  static List<String> listEndpointNames(Node node) {
    Object registry = readField(readField(node, "transport"), "handlers");
    return ((Map<?, ?>) readField(registry, "handlers"))
        .values().stream().map(handler -> (String) readField(handler, "name")).toList();
  }

  /** Call it on a thread of the node. */
  @SuppressWarnings("unchecked") // The type of LocalReplicas.getLeaders.
  static Map<Integer, RunningReplica<?>> getLeaders(Node node) {
    Object replicas = readField(getCluster(node), "replicas");
    return (Map<Integer, RunningReplica<?>>) invoke(replicas, "getLeaders");
  }

  /** Passes the leadership on as a shutdown does. Blocks. */
  static void transferLeadership(Node node, int groupId, RunningReplica<?> leader) {
    var _ = invoke(readField(getCluster(node), "groups"), "handOverGroup", groupId, leader);
  }

  /** Makes {@code leader} step down without notice, as a message of a later term does. */
  static void deposeLeader(RunningReplica<?> leader) {
    var _ = invoke(leader, "raiseTerm", leader.getLeaderTerm() + 1);
  }

  private static Object getCluster(Node node) {
    return ((NodeServices) readField(node, "services")).cluster();
  }

  private static Object readField(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(owner.getClass() + " has no field " + name, e);
    }
  }

  private static Object invoke(Object owner, String name, Object... arguments) {
    for (Method method : owner.getClass().getDeclaredMethods()) {
      if (method.getName().equals(name)) {
        try {
          method.setAccessible(true);
          return method.invoke(owner, arguments);
        } catch (ReflectiveOperationException e) {
          throw new LinkageError(method + " has failed", e);
        }
      }
    }
    throw new LinkageError(owner.getClass() + " has no method " + name);
  }
}
