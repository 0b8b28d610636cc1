package dev.convoy.server.system;

import dev.convoy.cluster.Cluster;
import dev.convoy.server.activity.SessionRegistry;
import dev.convoy.server.security.AccessCatalog;
import dev.convoy.server.security.Role;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.function.NodeActions;

/** The effects of pg_cancel_backend, pg_terminate_backend and convoy_remove_node. */
public record SystemActions(Cluster cluster, SessionRegistry sessions)
    implements NodeActions.Handler {
  @Override
  public boolean runAction(String sessionKey, String action, int target) {
    Role role =
        sessions
            .findByKey(sessionKey)
            .orElseThrow(
                () ->
                    SqlException.createUnsupported(
                        "calling " + action + " for the rows of a stored table"))
            .getLoginRole();
    boolean isSuperuser = AccessCatalog.readLatest(cluster).getSessionRole(role).isSuperuser();
    return switch (action) {
      case "cancel_backend", "terminate_backend" ->
          sessions.signalSession(
              target, action.equals("terminate_backend"), isSuperuser ? null : role.name());
      case "remove_node" -> {
        if (!isSuperuser) {
          throw new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "permission denied: only a superuser may remove a node");
        }
        cluster.removeNode(target);
        yield true;
      }
      default ->
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE, "unknown action \"" + action + "\"");
    };
  }
}
