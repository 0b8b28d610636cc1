package dev.convoy.server.system;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.server.activity.QueryLog;
import dev.convoy.server.activity.SessionActivity;
import dev.convoy.server.activity.SessionRegistry;
import dev.convoy.server.activity.StatementTrace;
import dev.convoy.server.security.Role;
import dev.convoy.server.settings.Settings;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.function.Predicate;

/** What the system tables and functions of one statement are computed from. */
public record SystemContext(
    int nodeId,
    Cluster cluster,
    Transaction transaction,
    Snapshot snapshot,
    QueryLog queryLog,
    SessionRegistry sessions,
    SessionActivity session,
    StatementTrace trace,
    Settings settings) {
  public static final String DATABASE_NAME = "convoy";

  /** Returns the current definition of the session's role. Raises 28000 if it has been dropped. */
  public Role getRole() {
    return Role.findLatest(transaction, session.getUserName())
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.INVALID_AUTHORIZATION,
                    "role \"" + session.getUserName() + "\" does not exist"));
  }

  /** Returns the test of whether the session may see the statements of a user. */
  Predicate<String> createUserFilter() {
    return getRole().isSuperuser() ? _ -> true : session.getUserName()::equals;
  }
}
