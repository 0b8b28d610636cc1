package dev.convoy.server.security;

import com.google.common.base.Suppliers;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.access.ColumnGrant;
import dev.convoy.cluster.access.Privilege;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RowPolicy;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.TableConstraint.RowSecurity;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.settings.Settings;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a role may do in one statement. Roles are those of the newest state, at every
 * isolation level. A relation's list must allow the access both in the statement's snapshot and in
 * the newest state, where the relation may have another name, and must still exist.
 */
public final class Authorizer {
  private final Supplier<CatalogContents> latest;

  /** The state in which the statement resolves names, or null for the newest one. */
  private final @Nullable Snapshot snapshot;

  private final Role role;
  private final Set<String> inheritedNames;

  /** Whether the statement is a superuser's, also if {@link #role} is the owner of a view. */
  private final boolean isSuperuserSession;

  private Authorizer(
      Supplier<CatalogContents> latest,
      @Nullable Snapshot snapshot,
      Role role,
      boolean isSuperuserSession) {
    this.isSuperuserSession = isSuperuserSession;
    this.latest = latest;
    this.snapshot = snapshot;
    this.role = role;
    inheritedNames =
        role.isSuperuser() ? Set.of() : getCatalog(latest).listInheritedNames(role.name());
  }

  /** Raises 28000 if {@code loginRole} has been dropped. */
  public static Authorizer create(
      Transaction transaction, Snapshot snapshot, Role loginRole, Settings settings) {
    Supplier<CatalogContents> latest = Suppliers.memoize(transaction::readLatestSchema);
    // Nothing can take the administrator's privileges away.
    Role role =
        loginRole.isAdministrator() && settings.findRoleName().isEmpty()
            ? loginRole
            : getCatalog(latest).getCurrentRole(loginRole, settings);
    return new Authorizer(latest, snapshot, role, role.isSuperuser());
  }

  /** Returns an authorizer that knows only {@code snapshot}, for describing a statement. */
  public static Authorizer createForSnapshot(Snapshot snapshot, Role loginRole, Settings settings) {
    Role role =
        AccessCatalog.of(snapshot)
            .findRole(settings.findRoleName().orElse(loginRole.name()))
            .orElse(loginRole);
    return new Authorizer(snapshot::getContents, null, role, role.isSuperuser());
  }

  /** Resolves {@code value}, a value of {@code search_path}. */
  public SearchPath resolveSearchPath(String value) {
    return SearchPath.parse(
        value,
        role.name(),
        name -> {
          Securable schema = Securable.ofSchema(name);
          return getResolvingCatalog().containsRelation(schema.getRelationName())
              && (hasGlobalPrivilege(schema.kind(), Privilege.USAGE)
                  || isGranted(schema, Privilege.USAGE));
        });
  }

  /** Returns the authorizer for a statement that resolves its names in the newest state. */
  public Authorizer forLatestState() {
    return new Authorizer(latest, null, role, isSuperuserSession);
  }

  /** Returns the roles and privileges of the newest state. */
  public AccessCatalog getLatestCatalog() {
    return getCatalog(latest);
  }

  /** Returns the newest list of {@code object}, whatever its name is now. */
  public AccessControlList getLatestList(Securable object) {
    return getLists(object).getLast();
  }

  public Role getRole() {
    return role;
  }

  public String getRoleName() {
    return role.name();
  }

  public boolean isSuperuser() {
    return role.isSuperuser();
  }

  /**
   * Returns the authorizers for the relations that the definition of a view names: that of its
   * owner in the snapshot, and that of its newest owner if that is another role.
   */
  public List<Authorizer> forViewOwners(ViewDescriptor view) {
    return forOwners(Securable.ofRelation(view.schema(), view.name()));
  }

  /** Raises 40001 if the owner of {@code object} has changed since the snapshot. */
  public Authorizer forOwner(Securable object) {
    List<Authorizer> owners = forOwners(object);
    if (owners.size() > 1) {
      throw CatalogContents.createConcurrentChangeFailure(object.name());
    }
    return owners.getFirst();
  }

  private List<Authorizer> forOwners(Securable object) {
    return getLists(object).stream()
        .map(AccessControlList::ownerName)
        .distinct()
        .map(
            name ->
                getCatalog(latest).findRole(name).orElseGet(() -> Role.create(Role.PUBLIC_NAME, 0)))
        .map(owner -> new Authorizer(latest, snapshot, owner, isSuperuserSession))
        .toList();
  }

  /**
   * Returns the newest row security of {@code relation}, which is one of the snapshot. Raises 40001
   * if that is enabled, and may refer to other columns than the snapshot has.
   */
  public RowSecurity getRowSecurity(RelationDescriptor relation) {
    RelationDescriptor newest = latest.get().findRelation(relation.relationId()).orElse(relation);
    RowSecurity security = RowSecurity.of(newest);
    if (security.isEnabled()
        && !newest.equals(relation)
        && !(newest.columnIds().equals(relation.columnIds())
            && newest.columnNames().equals(relation.columnNames()))) {
      throw CatalogContents.createConcurrentChangeFailure(relation.name());
    }
    for (RowPolicy policy : security.policies()) {
      for (RowPolicy.Dependency dependency : policy.dependencies()) {
        if (security.isEnabled()
            && getResolvingCatalog()
                .findRelation(dependency.relationId())
                .filter(dependency::isSatisfiedBy)
                .isEmpty()) {
          throw CatalogContents.createConcurrentChangeFailure(dependency.name());
        }
      }
    }
    return security;
  }

  /**
   * Returns whether the role has a column privilege on {@code relation} that passes {@code filter}.
   * A superuser needs none.
   */
  public boolean hasColumnGrant(Securable relation, Predicate<ColumnGrant> filter) {
    return !role.isSuperuser()
        && getLists(relation).stream()
            .allMatch(
                list ->
                    list.columnGrants().stream()
                        .anyMatch(
                            grant ->
                                inheritedNames.contains(grant.granteeName()) && filter.test(grant)))
        && !isDropped(relation);
  }

  /** Returns whether the role has {@code privilege} on some columns, but not on the relation. */
  public boolean isLimitedToColumns(Securable relation, Privilege privilege) {
    return hasColumnGrant(relation, grant -> grant.privilege() == privilege)
        && !hasPrivilege(relation, privilege);
  }

  /** As {@link #checkPrivilege}, but a privilege on any column suffices. */
  public void checkAnyColumn(Securable relation, Privilege privilege) {
    if (!hasColumnGrant(relation, grant -> grant.privilege() == privilege)) {
      checkPrivilege(relation, privilege);
    }
  }

  /** As {@link #checkPrivilege}, but a privilege on the column at {@code ordinal} suffices. */
  public void checkColumn(Securable relation, Privilege privilege, int ordinal) {
    int columnId =
        getResolvingCatalog()
            .findRelation(relation.getRelationName())
            .orElseThrow()
            .columnIds()
            .get(ordinal);
    if (!hasColumnGrant(
        relation, grant -> grant.privilege() == privilege && grant.columnId() == columnId)) {
      checkPrivilege(relation, privilege);
    }
  }

  public boolean bypassesRowSecurity() {
    return role.isSuperuser() || role.bypassesRowSecurity();
  }

  public boolean isMemberOf(String roleName) {
    return role.isSuperuser() || inheritedNames.contains(roleName);
  }

  public boolean hasPrivilege(Securable object, Privilege privilege) {
    return hasGlobalPrivilege(object.kind(), privilege)
        || (isGranted(object, privilege) && !isDropped(object));
  }

  /**
   * Raises 42501 unless the role has {@code privilege}, and 40001 if it had it on a relation that
   * has been dropped since the snapshot.
   */
  public void checkPrivilege(Securable object, Privilege privilege) {
    if (hasGlobalPrivilege(object.kind(), privilege)) {
      return;
    }
    if (!isGranted(object, privilege)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for %s: role \"%s\" lacks the privilege %s"
              .formatted(describeObject(object), role.name(), privilege));
    }
    checkNotDropped(object);
  }

  /** Returns whether the role may look up names in {@code schema}. */
  public boolean mayUseSchema(String schema) {
    return !SchemaNames.isUserSchema(schema)
        || schema.equals(ObjectKind.NO_SCHEMA)
        || hasPrivilege(Securable.ofSchema(schema), Privilege.USAGE);
  }

  /** Raises 42501 unless {@link #mayUseSchema}. */
  public void checkUsage(String schema) {
    if (!mayUseSchema(schema)) {
      checkPrivilege(Securable.ofSchema(schema), Privilege.USAGE);
    }
  }

  /** Returns whether the role may select all columns of {@code table}, under no policy. */
  public boolean seesAllRows(Securable table) {
    return hasPrivilege(table, Privilege.SELECT)
        && (bypassesRowSecurity()
            || getResolvingCatalog()
                .findRelation(table.getRelationName())
                .map(this::getRowSecurity)
                .filter(
                    security -> security.isEnabled() && (security.isForced() || !isOwner(table)))
                .isEmpty());
  }

  /** Returns whether the role may act as the owner of {@code object}, whatever its privileges. */
  public boolean isOwner(Securable object) {
    return ownsAll(object.kind())
        || getLists(object).stream().allMatch(list -> isMemberOf(list.ownerName()));
  }

  private boolean ownsAll(Securable.Kind kind) {
    return role.isSuperuser()
        || (kind == Securable.Kind.RELATION && isMemberOf(PredefinedRole.OWNER.getRoleName()));
  }

  /** As {@link #checkPrivilege}, for acting as the owner of {@code object}. */
  public void checkOwner(Securable object) {
    if (ownsAll(object.kind())) {
      return;
    }
    if (!isOwner(object)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "must be owner of " + describeObject(object));
    }
    checkNotDropped(object);
  }

  /**
   * Raises 42501 unless the role is a superuser. {@code action} completes "only a superuser may".
   */
  public void checkSuperuser(String action) {
    if (!role.isSuperuser()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied: only a superuser may " + action);
    }
  }

  private boolean hasGlobalPrivilege(Securable.Kind kind, Privilege privilege) {
    return role.isSuperuser()
        || Arrays.stream(PredefinedRole.values())
            .anyMatch(
                group ->
                    isMemberOf(group.getRoleName())
                        && group.getPrivileges(kind).contains(privilege));
  }

  private boolean isGranted(Securable object, Privilege privilege) {
    return getLists(object).stream().allMatch(list -> list.allowsAccess(inheritedNames, privilege));
  }

  /** The list of a dropped relation is gone, and with it the revocations since the snapshot. */
  private void checkNotDropped(Securable object) {
    if (!isSuperuserSession && isDropped(object)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: %s has been dropped since the transaction began"
              .formatted(describeObject(object)));
    }
  }

  private boolean isDropped(Securable object) {
    return object.hasRelationId()
        && getResolvingCatalog()
            .findRelation(object.getRelationName())
            .flatMap(relation -> latest.get().findRelation(relation.relationId()))
            .isEmpty();
  }

  private CatalogContents getResolvingCatalog() {
    return snapshot == null ? latest.get() : snapshot.getContents();
  }

  /** Returns the distinct lists of {@code object} in the snapshot and in the newest state. */
  private List<AccessControlList> getLists(Securable object) {
    var key = new AccessCatalog(getResolvingCatalog()).findKey(object);
    return Stream.of(
            getResolvingCatalog(), isDropped(object) ? getResolvingCatalog() : latest.get())
        .map(
            contents ->
                key.flatMap(found -> found.findValue(contents))
                    .orElseGet(object::createDefaultList))
        .distinct()
        .toList();
  }

  private String describeObject(Securable object) {
    if (object.kind() != Securable.Kind.RELATION) {
      return object.toString();
    }
    return getResolvingCatalog()
            .findRelation(object.getRelationName())
            .map(RelationDescriptor::getKind)
            .orElse(ObjectKind.TABLE)
        + " "
        + object.name();
  }

  private static AccessCatalog getCatalog(Supplier<CatalogContents> schema) {
    return new AccessCatalog(schema.get());
  }
}
