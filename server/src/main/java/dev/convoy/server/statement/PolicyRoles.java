package dev.convoy.server.statement;

import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.lock.LockMode;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RowPolicy;
import dev.convoy.plan.catalog.TableConstraint;
import dev.convoy.plan.catalog.TableConstraint.RowSecurity;
import dev.convoy.server.security.AccessStore;
import dev.convoy.server.security.Securable;
import java.util.List;
import java.util.stream.Stream;

/** Keeps the role names in row policies consistent with the roles. */
record PolicyRoles(StatementContext context, AccessStore store) {
  /**
   * Resolves the roles of the policies that {@code previous} lacks. Raises 42704 for an unknown
   * one.
   */
  List<TableConstraint> resolveRoles(
      List<TableConstraint> previous, List<TableConstraint> constraints) {
    RowSecurity security = RowSecurity.of(constraints);
    List<RowPolicy> unchanged = RowSecurity.of(previous).policies();
    return security
        .withPolicies(
            security.policies().stream()
                .map(policy -> unchanged.contains(policy) ? policy : resolveRoles(policy)))
        .replaceIn(constraints);
  }

  private RowPolicy resolveRoles(RowPolicy policy) {
    RoleNames names =
        new RoleNames(store, context.authorizer().getRoleName(), context.session().getUserName());
    List<String> resolved =
        policy.roleNames().stream().map(names::getGranteeName).distinct().sorted().toList();
    if (resolved.contains(Role.PUBLIC_NAME)) {
      return policy.withRoleNames(List.of(Role.PUBLIC_NAME));
    }
    resolved.forEach(store::recordReference);
    return policy.withRoleNames(resolved);
  }

  /** Returns the tables with a policy that names {@code roleName}. */
  List<RelationDescriptor.Table> listTables(String roleName) {
    return store.readCatalog().contents().getMap(CatalogMap.RELATIONS).values().stream()
        .filter(
            relation ->
                RowSecurity.of(relation).policies().stream()
                    .anyMatch(policy -> policy.roleNames().contains(roleName)))
        .map(RelationDescriptor.Table.class::cast)
        .toList();
  }

  /** Removes {@code roleName} from all policies, and drops those that have no other role. */
  void removeRole(String roleName) {
    for (RelationDescriptor.Table table : listTables(roleName)) {
      context.authorizer().forLatestState().checkOwner(Securable.of(table));
      RequiredLocks.createObjectLocks(context, List.of(table), LockMode.ACCESS_EXCLUSIVE)
          .forEach(lock -> context.acquireLock(lock, false));
      RowSecurity security = RowSecurity.of(table);
      Stream<RowPolicy> remaining =
          security.policies().stream()
              .map(
                  policy ->
                      policy.withRoleNames(
                          policy.roleNames().stream()
                              .filter(name -> !name.equals(roleName))
                              .toList()))
              .filter(policy -> !policy.roleNames().isEmpty());
      new ObjectWriter(context).replacePolicies(table, remaining);
    }
  }
}
