package dev.convoy.server.statement;

import dev.convoy.cluster.access.Role;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.server.security.AccessStore;
import dev.convoy.server.security.PredefinedRole;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;

/**
 * Resolves the role names of a statement. Each method raises 42704 for a name that it does not
 * accept.
 */
record RoleNames(AccessStore store, String currentUserName, String sessionUserName) {
  boolean isCurrentUser(String name) {
    return resolveName(name).equals(currentUserName);
  }

  /** Returns a role that is not predefined. */
  Role getRole(String name) {
    if (PredefinedRole.findByName(name).isPresent()) {
      throw SqlException.createUnsupported("this use of the predefined role " + name);
    }
    return store.readCatalog().findRole(resolveName(name)).orElseThrow(() -> createFailure(name));
  }

  /** Returns the name of any role, or PUBLIC. */
  String getGranteeName(String name) {
    if (!store.readCatalog().isGrantee(resolveName(name))) {
      throw createFailure(name);
    }
    store.requireUnchangedRole(resolveName(name));
    return resolveName(name);
  }

  /** Returns the name of any role. */
  String getGroupName(String name) {
    if (name.equals(Role.PUBLIC_NAME)) {
      throw createFailure(name);
    }
    return getGranteeName(name);
  }

  private String resolveName(String name) {
    return switch (name) {
      case Statement.AccessControl.CURRENT_USER -> currentUserName;
      case Statement.AccessControl.SESSION_USER -> sessionUserName;
      default -> name;
    };
  }

  private static SqlException createFailure(String name) {
    return ErrorDetail.UndefinedName.createError(ErrorDetail.ObjectKind.ROLE, name);
  }
}
