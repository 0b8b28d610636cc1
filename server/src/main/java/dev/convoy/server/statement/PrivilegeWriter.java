package dev.convoy.server.statement;

import com.google.common.collect.Maps;
import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.access.ColumnGrant;
import dev.convoy.cluster.access.Privilege;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.lock.RelationLock;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.DropBinder;
import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.optimizer.binder.StatementEffects;
import dev.convoy.parser.syntax.GrantTarget;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.server.activity.TemporarySchema;
import dev.convoy.server.security.AccessCatalog;
import dev.convoy.server.security.AccessStore;
import dev.convoy.server.security.Authorizer;
import dev.convoy.server.security.Securable;
import dev.convoy.server.system.SystemCatalog;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs the statements that change owners and privileges. At every isolation level, they resolve
 * names in the newest state.
 */
record PrivilegeWriter(
    StatementContext context, Authorizer authorizer, AccessStore store, RoleNames names) {
  void grantPrivileges(Statement.Grant grant, GrantScopes scopes) {
    if (grant.target() instanceof GrantTarget.AllRelations all && !all.areSequences()) {
      scopes.addAllTables();
    }
    List<String> granteeNames = grant.grantees().stream().map(names::getGranteeName).toList();
    AccessCatalog catalog = store.readCatalog();
    for (Securable object : listObjects(grant.target())) {
      context.session().getCanceller().checkCancellation();
      Map<Statement.PrivilegeItem, Set<Privilege>> privilegesByItem =
          Maps.toMap(grant.privileges(), item -> getPrivileges(item, object));
      Set<Privilege> privileges =
          Maps.filterKeys(privilegesByItem, item -> item.columnNames().isEmpty()).values().stream()
              .flatMap(Set::stream)
              .collect(Collectors.toSet());
      authorizer.checkOwner(object);
      if (object.kind() == Securable.Kind.FUTURE_RELATIONS) {
        scopes.addFutureTables(object.name());
      }
      AccessControlList list = catalog.getList(object);
      for (String granteeName : granteeNames) {
        list = applyGrant(list, grant, granteeName, privileges);
        for (ColumnGrant column : listColumnGrants(object, granteeName, privilegesByItem)) {
          list =
              grant.isRevoke()
                  ? list.withoutColumnGrants(column::equals)
                  : list.withColumnGrant(column);
        }
      }
      store.putList(object, list);
      if (grant.isRevoke()
          && object.equals(Securable.ofFutureRelations(ObjectKind.NO_SCHEMA, object.name()))) {
        revokeUnscopedGrants(object.name(), granteeNames, privileges);
      }
    }
    scopes.getConflictingOwnerNames().forEach(store::requireNoNewReference);
  }

  private void revokeUnscopedGrants(
      String ownerName, List<String> granteeNames, Set<Privilege> privileges) {
    Securable defaults = Securable.ofFutureRelations(SchemaNames.PUBLIC, ownerName);
    AccessControlList stored = store.readCatalog().getList(defaults);
    AccessControlList changed = stored;
    for (String granteeName : granteeNames) {
      changed = changed.withoutUnscopedGrant(granteeName, privileges);
    }
    if (!changed.equals(stored)) {
      store.putList(defaults, changed);
    }
  }

  private AccessControlList applyGrant(
      AccessControlList list,
      Statement.Grant grant,
      String granteeName,
      Set<Privilege> privileges) {
    if (!(grant.target() instanceof GrantTarget.FutureRelations(_, List<String> schemas))) {
      return list.withChange(granteeName, privileges, grant.isRevoke())
          .withoutColumnGrants(
              column ->
                  grant.isRevoke()
                      && column.granteeName().equals(granteeName)
                      && privileges.contains(column.privilege()));
    }
    AccessControlList changed =
        list.withDefaultChange(granteeName, privileges, grant.isRevoke(), !schemas.isEmpty());
    if (grant.isRevoke()
        && !schemas.isEmpty()
        && !Collections.disjoint(
            store
                .readCatalog()
                .getList(Securable.ofFutureRelations(ObjectKind.NO_SCHEMA, list.ownerName()))
                .grants()
                .getOrDefault(granteeName, Set.of()),
            privileges)) {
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
    Securable object =
        alter.kind() == ObjectKind.SCHEMA
            ? getSchema(alter.relation().name())
            : alter.kind().isTypeOrFunction()
                ? Securable.of(
                    context.createBinder().getTypeOrFunction(alter.kind(), alter.relation()))
                : getRelation(alter.relation());
    if (alter.kind() != ObjectKind.TABLE
        && !alter.kind().isTypeOrFunction()
        && store
                .readRelations()
                .findRelation(object.schema(), object.name())
                .orElseThrow()
                .getKind()
            != alter.kind()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"" + object.name() + "\" is not a " + alter.kind());
    }
    authorizer.checkOwner(object);
    if (alter.kind() == ObjectKind.SCHEMA) {
      authorizer.checkPrivilege(Securable.DATABASE, Privilege.CREATE);
    }
    RelationDescriptor relation =
        store.readRelations().findRelation(object.schema(), object.name()).orElseThrow();
    if (relation instanceof RelationDescriptor.Sequence sequence
        && sequence.ownerColumn() != null
        && !store.readCatalog().getList(object).ownerName().equals(getOwnRoleName(alter.owner()))) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot change owner of sequence \""
              + sequence.name()
              + "\", which is linked to a table");
    }
    changeOwner(
        Stream.concat(
                Stream.of(relation),
                store.readRelations().listOwnedSequences(relation.relationId()).stream())
            .map(Securable::of)
            .toList(),
        alter.owner());
  }

  void reassignOwned(Statement.ReassignOwned reassign) {
    changeOwner(
        listOwnedRelations(reassign.roles(), TemporarySchema::isTemporary), reassign.newOwner());
  }

  /** Drops the relations and default privileges of the roles, and revokes their privileges. */
  void dropOwned(Statement.DropOwned drop) {
    // The rows of another session's temporary table may be in that session's memory.
    String temporarySchema = context.session().getTemporarySchema();
    List<Securable> owned = listOwnedRelations(drop.roles(), temporarySchema::equals);
    for (String role : drop.roles()) {
      String roleName = getOwnRoleName(role);
      new PolicyRoles(context, store).removeRole(roleName);
      AccessCatalog catalog = store.readCatalog();
      for (Securable object : catalog.listAllObjects(store.readRelations())) {
        if (object.isFutureRelationsOf(roleName)) {
          store.putList(object, object.createDefaultList());
        } else if (catalog.getList(object).listGranteeNames().contains(roleName)) {
          authorizer.checkOwner(object);
          store.putList(object, catalog.getList(object).withoutGrantee(roleName));
        }
      }
    }
    // The relations that stay lose their owner, so that they do not prevent DROP ROLE.
    List<Securable> remaining =
        listOwnedRelations(drop.roles(), TemporarySchema::isTemporary).stream()
            .filter(
                relation -> relation.isTemporary() && !relation.schema().equals(temporarySchema))
            .toList();
    for (Securable relation : new EndedSessionFilter(context).filterObjects(remaining)) {
      store.putList(
          relation,
          store.readCatalog().getList(relation).withOwner(AccessControlList.DROPPED_OWNER_NAME));
    }
    // The drop also applies to the snapshot, so that must have the same relations.
    owned.forEach(relation -> store.requireSameRelation(relation, context.snapshot()));
    BoundStatement.Drop bound =
        new DropBinder(context.getSystemContext().getStoredViews(), context.getCatalog())
            .bindObjects(
                owned.stream()
                    .map(
                        object ->
                            context
                                .snapshot()
                                .getContents()
                                .findRelation(object.getRelationName())
                                .orElseThrow())
                    .toList(),
                drop.isCascade(),
                "DROP OWNED");
    new DamageChecker(context).checkChanges(bound);
    new SubscribedTableGuard(context).checkChanges(bound);
    acquireLocks(RequiredLocks.createEffectLocks(context, bound));
    OutdatedWriteChecker.requireSameAttachments(
        context.transaction().getLocks().readSchemaVersions(),
        StatementEffects.of(context.getCatalog(), bound).listRedefinedObjects());
    var _ = new ObjectWriter(context).dropObjects(bound);
  }

  /** The commit fails if the previous holder of a lock has changed what was bound. */
  private void acquireLocks(Stream<RelationLock> locks) {
    locks.toList().forEach(lock -> context.acquireLock(lock, false));
  }

  private void changeOwner(List<Securable> relations, String owner) {
    String ownerName = getOwnRoleName(owner);

    AccessCatalog catalog = store.readCatalog();
    relations.forEach(
        relation -> store.putList(relation, catalog.getList(relation).withOwner(ownerName)));
    acquireLocks(RequiredLocks.createOwnerChangeLocks(context, relations));
  }

  private List<Securable> listOwnedRelations(
      List<String> roles, Predicate<String> temporarySchemaFilter) {
    List<String> roleNames = roles.stream().map(this::getOwnRoleName).toList();
    roleNames.forEach(store::requireNoNewReference);
    AccessCatalog catalog = store.readCatalog();
    // As in PostgreSQL, the initial schema belongs to the database until it gets another owner.
    return Stream.concat(
            Securable.listOwnableObjects(store.readRelations()).stream(),
            catalog.contents().getMap(CatalogMap.RELATIONS).values().stream()
                .filter(relation -> temporarySchemaFilter.test(relation.schema())))
        .filter(
            object ->
                object.relationId() != RelationDescriptor.Schema.INITIAL.relationId()
                    || !catalog
                        .getList(Securable.of(object))
                        .ownerName()
                        .equals(Role.ADMINISTRATOR.name()))
        .map(Securable::of)
        .filter(relation -> roleNames.contains(catalog.getList(relation).ownerName()))
        .toList();
  }

  /** Raises 42501 unless the current user has the privileges of the role {@code name}. */
  String getOwnRoleName(String name) {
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
      case GrantTarget.AllRelations(List<String> schemas, boolean areSequences) ->
          schemas.stream()
              .map(this::getSchema)
              .flatMap(schema -> store.readRelations().listMembers(schema.name()).stream())
              .filter(member -> !member.getKind().isTypeOrFunction())
              .filter(member -> (member.getKind() == ObjectKind.SEQUENCE) == areSequences)
              .map(Securable::of)
              .toList();
      case GrantTarget.FutureRelations(List<String> owners, List<String> schemas) ->
          (schemas.isEmpty()
                  ? Stream.of(ObjectKind.NO_SCHEMA)
                  : schemas.stream().map(schema -> getSchema(schema).name()))
              .flatMap(
                  schema ->
                      owners.stream()
                          .map(owner -> Securable.ofFutureRelations(schema, getOwnRoleName(owner))))
              .toList();
      case GrantTarget.Schemas(List<String> schemas) ->
          schemas.stream().map(this::getSchema).toList();
      case GrantTarget.Databases(List<String> databases) -> {
        databases.forEach(Securable::checkDatabaseName);
        yield List.of(Securable.DATABASE);
      }
    };
  }

  private Securable getRelation(QualifiedName name) {
    String temporarySchema = context.session().getTemporarySchema();
    if (findSchema(name)
        .map(context.getCatalog()::resolveSchema)
        .filter(temporarySchema::equals)
        .isPresent()) {
      return Securable.ofRelation(temporarySchema, name.name());
    }
    Securable schema =
        getSchema(
            findSchema(name)
                .orElseThrow(
                    () ->
                        ErrorDetail.UndefinedName.createError(
                            ErrorDetail.ObjectKind.RELATION, name.toString())));
    authorizer.checkPrivilege(schema, Privilege.USAGE);
    Securable relation = Securable.ofRelation(schema.name(), name.name());
    if (containsRelation(context.snapshot().getCatalog(), schema.name(), name.name())) {
      // The transaction's queries read the relation of the snapshot under this name.
      store.requireSameRelation(relation, context.snapshot());
    }
    return relation;
  }

  private Optional<String> findSchema(QualifiedName name) {
    Catalog catalog =
        new SystemCatalog(store.readRelations(), context.session().getTemporarySchema());
    return context.getSearchPath().findSchema(catalog, name);
  }

  private static boolean containsRelation(Catalog catalog, String schema, String name) {
    return catalog.findTable(schema, name).isPresent()
        || catalog.findView(schema, name).isPresent();
  }

  private Securable getSchema(String name) {
    SearchPath.checkSchemaExists(store.readRelations(), name);
    if (!SchemaNames.isUserSchema(name)) {
      throw SqlException.createUnsupported("changing privileges or owners in schema " + name);
    }
    return Securable.ofSchema(name);
  }

  private List<ColumnGrant> listColumnGrants(
      Securable object,
      String granteeName,
      Map<Statement.PrivilegeItem, Set<Privilege>> privilegesByItem) {
    List<ColumnGrant> grants = new ArrayList<>();
    privilegesByItem.forEach(
        (item, privileges) -> {
          for (String columnName : item.columnNames()) {
            RelationDescriptor relation =
                store.readCatalog().contents().findRelation(object.getRelationName()).orElseThrow();
            int ordinal = relation.columnNames().indexOf(columnName);
            if (ordinal < 0) {
              throw new SqlException(
                  SqlState.UNDEFINED_COLUMN,
                  "column \"%s\" of relation \"%s\" does not exist"
                      .formatted(columnName, object.name()));
            }
            privileges.forEach(
                privilege ->
                    grants.add(
                        new ColumnGrant(
                            granteeName, relation.columnIds().get(ordinal), privilege)));
          }
        });
    return grants;
  }

  private Set<Privilege> getPrivileges(Statement.PrivilegeItem item, Securable object) {
    if (!item.columnNames().isEmpty() && object.kind() != Securable.Kind.RELATION) {
      throw new SqlException(
          SqlState.INVALID_GRANT_OPERATION, "column privileges are only valid for relations");
    }
    Set<Privilege> valid =
        item.columnNames().isEmpty()
            ? store.readCatalog().listValidPrivileges(object)
            : EnumSet.of(
                Privilege.SELECT, Privilege.INSERT, Privilege.UPDATE, Privilege.REFERENCES);
    Set<Privilege> privileges =
        Stream.ofNullable(item.name()).map(Privilege::getByName).collect(Collectors.toSet());
    if (!valid.containsAll(privileges)) {
      throw new SqlException(
          SqlState.INVALID_GRANT_OPERATION,
          "invalid privilege type for " + object + "; expected one of " + valid);
    }
    return privileges.isEmpty() ? valid : privileges;
  }
}
