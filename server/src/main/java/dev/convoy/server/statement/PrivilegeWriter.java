package dev.convoy.server.statement;

import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.access.Privilege;
import dev.convoy.cluster.lock.RelationLock;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.parser.syntax.GrantTarget;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.security.AccessCatalog;
import dev.convoy.server.security.AccessStore;
import dev.convoy.server.security.Authorizer;
import dev.convoy.server.security.Securable;
import dev.convoy.server.system.SystemCatalog;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs the statements that change owners and privileges. At every isolation level, they resolve
 * names in the newest state.
 */
record PrivilegeWriter(
    StatementContext context, Authorizer authorizer, AccessStore store, RoleNames names) {
  void grantPrivileges(Statement.Grant grant, GrantScopes scopes) {
    if (grant.target() instanceof GrantTarget.AllRelations) {
      scopes.addAllTables();
    }
    List<String> granteeNames = grant.grantees().stream().map(names::getGranteeName).toList();
    AccessCatalog catalog = store.readCatalog();
    for (Securable object : listObjects(grant.target())) {
      context.session().getCanceller().checkCancellation();
      Set<Privilege> privileges = getPrivileges(grant.privileges(), object);
      authorizer.checkOwner(object);
      if (object.kind() == Securable.Kind.FUTURE_RELATIONS) {
        scopes.addFutureTables(object.name());
      }
      AccessControlList list = catalog.getList(object);
      for (String granteeName : granteeNames) {
        list = applyGrant(list, grant, granteeName, privileges);
      }
      store.putList(object, list);
    }
    scopes.getConflictingOwnerNames().forEach(store::requireNoNewReference);
  }

  private AccessControlList applyGrant(
      AccessControlList list,
      Statement.Grant grant,
      String granteeName,
      Set<Privilege> privileges) {
    if (!(grant.target() instanceof GrantTarget.FutureRelations(_, List<String> schemas))) {
      return list.withChange(granteeName, privileges, grant.isRevoke());
    }
    AccessControlList changed =
        list.withDefaultChange(granteeName, privileges, grant.isRevoke(), !schemas.isEmpty());
    // A backup that records no scopes restores a grant IN SCHEMA as a global one.
    if (grant.isRevoke()
        && !Collections.disjoint(changed.getScopedPrivileges(granteeName).global(), privileges)) {
      context.sendNotice(
          "role \""
              + granteeName
              + "\" keeps the default privileges that were granted without IN SCHEMA");
    }
    return changed;
  }

  void alterOwner(Statement.AlterOwner alter) {
    if (alter.ifExists() && findSchema(alter.relation()).isEmpty()) {
      context.sendNotice("relation \"" + alter.relation() + "\" does not exist, skipping");
      return;
    }
    Securable relation = getRelation(alter.relation());
    authorizer.checkOwner(relation);
    changeOwner(List.of(relation), alter.owner());
  }

  void reassignOwned(Statement.ReassignOwned reassign) {
    changeOwner(listOwnedRelations(reassign.roles()), reassign.newOwner());
  }

  /** Drops the relations and default privileges of the roles, and revokes their privileges. */
  void dropOwned(Statement.DropOwned drop) {
    List<Securable> owned = listOwnedRelations(drop.roles());
    for (String role : drop.roles()) {
      String roleName = getOwnRoleName(role);
      Securable defaults = Securable.ofFutureRelations(roleName);
      AccessControlList initial = defaults.createDefaultList();
      if (!store.readCatalog().getList(defaults).equals(initial)) {
        store.putList(defaults, initial);
      }
      AccessCatalog catalog = store.readCatalog();
      for (Securable object : catalog.listObjects(store.readRelations())) {
        if (catalog.getList(object).grants().containsKey(roleName)) {
          authorizer.checkOwner(object);
          store.putList(object, catalog.getList(object).withoutGrantee(roleName));
        }
      }
    }
    // The drop also applies to the snapshot, so that must have the same relations.
    owned.forEach(relation -> store.requireSameRelation(relation, context.snapshot()));
    BoundStatement.Drop bound = bindDrop(owned, drop.isCascade());
    acquireLocks(RequiredLocks.createDropLocks(context, bound));
    var _ = new SchemaWriter(context).dropRelations(bound);
  }

  /** The commit fails if the previous holder of a lock has changed what was bound. */
  private void acquireLocks(Stream<RelationLock> locks) {
    locks.toList().forEach(lock -> context.acquireLock(lock, false));
  }

  private BoundStatement.Drop bindDrop(List<Securable> relations, boolean isCascade) {
    Set<String> relationNames = relations.stream().map(Securable::name).collect(Collectors.toSet());
    Catalog catalog = context.snapshot().getCatalog();
    List<ViewDescriptor> dependents =
        context.getSystemContext().getStoredViews().findDependentViews(relationNames);
    if (!dependents.isEmpty() && !isCascade) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "view "
              + dependents.getFirst().name()
              + " of another role depends on the objects; use CASCADE to drop it too");
    }
    List<ViewDescriptor> views =
        Stream.concat(
                catalog.getViews().stream().filter(view -> relationNames.contains(view.name())),
                dependents.stream())
            .toList();
    List<TableDescriptor> tables =
        relations.stream()
            .flatMap(
                relation -> catalog.findTable(Securable.SCHEMA.name(), relation.name()).stream())
            .toList();
    return new BoundStatement.Drop(tables, views, "DROP OWNED", List.of());
  }

  private void changeOwner(List<Securable> relations, String owner) {
    String ownerName = getOwnRoleName(owner);

    AccessCatalog catalog = store.readCatalog();
    relations.forEach(
        relation -> store.putList(relation, catalog.getList(relation).withOwner(ownerName)));
    acquireLocks(RequiredLocks.createOwnerChangeLocks(context, relations));
  }

  private List<Securable> listOwnedRelations(List<String> roles) {
    List<String> roleNames = roles.stream().map(this::getOwnRoleName).toList();
    roleNames.forEach(store::requireNoNewReference);
    AccessCatalog catalog = store.readCatalog();
    return Securable.listRelations(store.readRelations()).stream()
        .filter(relation -> roleNames.contains(catalog.getList(relation).ownerName()))
        .toList();
  }

  /** Raises 42501 unless the current user has the privileges of the role {@code name}. */
  private String getOwnRoleName(String name) {
    String roleName = names.getRole(name).name();
    if (!authorizer.isMemberOf(roleName)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "must be member of role \"" + roleName + "\"");
    }
    store.requireUnchangedRole(roleName);
    return roleName;
  }

  private List<Securable> listObjects(GrantTarget target) {
    return switch (target) {
      case GrantTarget.Relations(List<QualifiedName> relations) ->
          relations.stream().map(this::getRelation).toList();
      case GrantTarget.AllRelations(List<String> schemas) -> {
        schemas.forEach(PrivilegeWriter::checkSchemaName);
        yield Securable.listRelations(store.readRelations());
      }
      case GrantTarget.FutureRelations(List<String> owners, List<String> schemas) -> {
        schemas.forEach(PrivilegeWriter::checkSchemaName);
        yield owners.stream().map(this::getOwnRoleName).map(Securable::ofFutureRelations).toList();
      }
      case GrantTarget.Schemas(List<String> schemas) -> {
        schemas.forEach(PrivilegeWriter::checkSchemaName);
        yield List.of(Securable.SCHEMA);
      }
      case GrantTarget.Databases(List<String> databases) -> {
        databases.forEach(Securable::checkDatabaseName);
        yield List.of(Securable.DATABASE);
      }
    };
  }

  private Securable getRelation(QualifiedName name) {
    checkSchemaName(
        findSchema(name)
            .orElseThrow(
                () ->
                    ErrorDetail.UndefinedName.createError(
                        ErrorDetail.ObjectKind.RELATION, name.toString())));
    Securable relation = Securable.ofRelation(name.name());
    if (containsRelation(context.snapshot().getCatalog(), Securable.SCHEMA.name(), name.name())) {
      // The transaction's queries read the relation of the snapshot under this name.
      store.requireSameRelation(relation, context.snapshot());
    }
    return relation;
  }

  private Optional<String> findSchema(QualifiedName name) {
    Catalog catalog =
        new SystemCatalog(store.readRelations(), context.session().getTemporarySchema());
    return context.settings().getSearchPath().findSchema(catalog, name);
  }

  private static boolean containsRelation(Catalog catalog, String schema, String name) {
    return catalog.findTable(schema, name).isPresent()
        || catalog.findView(schema, name).isPresent();
  }

  private static void checkSchemaName(String name) {
    if (name.matches("pg_catalog|pg_temp|information_schema|convoy")) {
      throw SqlException.createUnsupported("changing privileges or owners in schema " + name);
    }
    if (!name.equals(Securable.SCHEMA.name())) {
      throw new SqlException(
          SqlState.INVALID_SCHEMA_NAME, "schema \"" + name + "\" does not exist");
    }
  }

  private static Set<Privilege> getPrivileges(List<String> privilegeNames, Securable object) {
    Set<Privilege> valid = object.kind().getPrivileges();
    Set<Privilege> privileges =
        privilegeNames.stream().map(Privilege::getByName).collect(Collectors.toSet());
    if (!valid.containsAll(privileges)) {
      throw new SqlException(
          SqlState.INVALID_GRANT_OPERATION,
          "invalid privilege type for " + object + "; expected one of " + valid);
    }
    return privileges.isEmpty() ? valid : privileges;
  }
}
