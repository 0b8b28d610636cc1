package dev.convoy.server.statement;

import static dev.convoy.server.statement.StatementResult.runCommand;

import dev.convoy.parser.syntax.GrantTarget;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.server.security.AccessStore;

/** Runs the statements that change roles, owners and privileges. */
public record AccessControlRunner(StatementContext context, GrantScopes grantScopes) {
  public StatementResult runStatement(Statement.AccessControl statement) {
    AccessStore store = new AccessStore(context.transaction());
    String userName = context.authorizer().getRoleName();
    // The change must not commit after its author has lost the right to make it.
    store.requireUnchangedMemberships(userName);
    RoleNames names = new RoleNames(store, userName, context.session().getUserName());
    RoleWriter roles = new RoleWriter(context, store, names);
    PrivilegeWriter privileges =
        new PrivilegeWriter(context, context.authorizer().forLatestState(), store, names);
    return switch (statement) {
      case Statement.CreateRole create -> runCommand("CREATE ROLE", () -> roles.createRole(create));
      case Statement.AlterRole alter -> runCommand("ALTER ROLE", () -> roles.alterRole(alter));
      case Statement.AlterRoleSetting alter when DefaultCollationWriter.isChange(alter) ->
          runCommand(
              alter.commandTag(), () -> new DefaultCollationWriter(context).alterDefault(alter));
      case Statement.AlterRoleSetting alter ->
          runCommand(alter.commandTag(), () -> roles.alterSetting(alter));
      case Statement.DropRole drop -> runCommand("DROP ROLE", () -> roles.dropRoles(drop));
      case Statement.GrantRole grant ->
          runCommand(
              grant.isRevoke() ? "REVOKE ROLE" : "GRANT ROLE", () -> roles.grantRoles(grant));
      case Statement.Grant grant ->
          runCommand(getCommandTag(grant), () -> privileges.grantPrivileges(grant, grantScopes));
      case Statement.AlterOwner alter ->
          runCommand("ALTER " + alter.kind().getKeywords(), () -> privileges.alterOwner(alter));
      case Statement.ReassignOwned reassign ->
          runCommand("REASSIGN OWNED", () -> privileges.reassignOwned(reassign));
      case Statement.DropOwned drop -> runCommand("DROP OWNED", () -> privileges.dropOwned(drop));
    };
  }

  private static String getCommandTag(Statement.Grant grant) {
    if (grant.target() instanceof GrantTarget.FutureRelations) {
      return "ALTER DEFAULT PRIVILEGES";
    }
    return grant.isRevoke() ? "REVOKE" : "GRANT";
  }
}
