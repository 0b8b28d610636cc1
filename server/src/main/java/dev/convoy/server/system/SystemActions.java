package dev.convoy.server.system;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.access.Role;
import dev.convoy.server.activity.RoleIdentity;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.activity.SessionRegistry;
import dev.convoy.server.security.AccessCatalog;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.function.NodeActions;
import dev.convoy.types.function.SequenceCheck;
import org.jspecify.annotations.Nullable;

/** The effects of the system functions that act on sessions, nodes and snapshots. */
public record SystemActions(Cluster cluster, SessionRegistry sessions, Runnable upgradeFinalizer)
    implements NodeActions.Handler {
  @Override
  public boolean runAction(String sessionKey, String action, int target) {
    Role role = getSession(sessionKey, action).getStatementRole();
    // A cursor can outlast the attribute.
    boolean isSuperuser =
        role.isSuperuser() && AccessCatalog.readLatest(cluster).getSessionRole(role).isSuperuser();
    return switch (action) {
      case "cancel_backend", "terminate_backend" ->
          sessions.signalSession(
              target,
              action.equals("terminate_backend"),
              isSuperuser ? null : RoleIdentity.of(role));
      case "remove_node" ->
          runAsSuperuser(isSuperuser, "remove a node", () -> cluster.removeNode(target));
      case "finalize_upgrade" ->
          runAsSuperuser(isSuperuser, "finalize an upgrade", upgradeFinalizer);
      case "reshard" ->
          runAsSuperuser(
              isSuperuser, "reshard", () -> cluster.getResharding().startResharding(target));
      case "cancel_reshard" ->
          runAsSuperuser(
              isSuperuser, "cancel a resharding", cluster.getResharding()::cancelResharding);
      case "retain_snapshot" ->
          runAsSuperuser(
              isSuperuser,
              "retain a snapshot",
              () -> cluster.getRetainedSnapshots().retainSnapshot(target));
      case "release_snapshot" ->
          runAsSuperuser(
              isSuperuser,
              "release a snapshot",
              () -> cluster.getRetainedSnapshots().releaseSnapshot(target));
      default ->
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE, "unknown action \"" + action + "\"");
    };
  }

  @Override
  public @Nullable Long callSequenceFunction(
      String sessionKey,
      SequenceCheck check,
      String functionName,
      String sequenceName,
      long value,
      boolean isCalled) {
    return getSession(sessionKey, functionName)
        .getSequenceFunctions()
        .callFunction(check, functionName, sequenceName, value, isCalled);
  }

  private SessionActivity getSession(String sessionKey, String action) {
    return sessions
        .findByKey(sessionKey)
        .orElseThrow(
            () ->
                SqlException.createUnsupported(
                    "calling " + action + " for the rows of a stored table"));
  }

  private static boolean runAsSuperuser(boolean isSuperuser, String description, Runnable action) {
    if (!isSuperuser) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: only a superuser may " + description);
    }
    action.run();
    return true;
  }
}
