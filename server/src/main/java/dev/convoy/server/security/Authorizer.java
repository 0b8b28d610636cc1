package dev.convoy.server.security;

import com.google.common.base.Suppliers;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Decides what a role may do in one statement. Roles are those of the newest state, at every
 * isolation level. A relation's list must allow the access both there and in the statement's
 * snapshot, in which its name may belong to another relation.
 */
public final class Authorizer {
  private final Supplier<AccessCatalog> latest;
  private final Snapshot snapshot;
  private final Role role;
  private final Set<String> inheritedNames;

  private Authorizer(Supplier<AccessCatalog> latest, Snapshot snapshot, Role role) {
    this.latest = latest;
    this.snapshot = snapshot;
    this.role = role;
    inheritedNames = role.isSuperuser() ? Set.of() : latest.get().listInheritedNames(role.name());
  }

  /** Raises 28000 if {@code loginRole} has been dropped. */
  public static Authorizer create(Transaction transaction, Snapshot snapshot, Role loginRole) {
    Supplier<AccessCatalog> latest = Suppliers.memoize(new AccessStore(transaction)::readCatalog);
    // Nothing can take the administrator's privileges away.
    return new Authorizer(
        latest,
        snapshot,
        loginRole.isAdministrator() ? loginRole : latest.get().getSessionRole(loginRole));
  }

  public String getRoleName() {
    return role.name();
  }

  public boolean isSuperuser() {
    return role.isSuperuser();
  }

  /** Returns the authorizer for the relations that the definition of a view names. */
  public Authorizer forViewOwner(String viewName) {
    String ownerName = getLists(Securable.ofRelation(viewName)).getFirst().ownerName();
    return new Authorizer(
        latest,
        snapshot,
        latest.get().findRole(ownerName).orElseGet(() -> Role.create(Role.PUBLIC_NAME, 0)));
  }

  public boolean isMemberOf(String roleName) {
    return role.isSuperuser() || inheritedNames.contains(roleName);
  }

  public boolean hasPrivilege(Securable object, Privilege privilege) {
    return role.isSuperuser()
        || Arrays.stream(PredefinedRole.values())
            .anyMatch(
                group ->
                    isMemberOf(group.getRoleName())
                        && group.getPrivileges(object.kind()).contains(privilege))
        || getLists(object).stream().allMatch(list -> list.allowsAccess(inheritedNames, privilege));
  }

  /** Raises 42501 unless the role has {@code privilege}. */
  public void checkPrivilege(Securable object, Privilege privilege) {
    if (!hasPrivilege(object, privilege)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for %s: role \"%s\" lacks the privilege %s"
              .formatted(describeObject(object), role.name(), privilege));
    }
  }

  /** Raises 42501 unless the role may act as the owner of {@code object}. */
  public void checkOwner(Securable object) {
    boolean ownsAll =
        object.kind() == Securable.Kind.RELATION && isMemberOf(PredefinedRole.OWNER.getRoleName());
    if (!ownsAll && !getLists(object).stream().allMatch(list -> isMemberOf(list.ownerName()))) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "must be owner of " + describeObject(object));
    }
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

  /** Returns the list in the snapshot, followed by the newest one if that differs. */
  private List<AccessControlList> getLists(Securable object) {
    String key = AccessCatalog.getKey(object);
    Optional<String> property = snapshot.findProperty(key);
    AccessControlList list = AccessCatalog.decodeList(object, property);
    String newest = latest.get().properties().get(key);
    return newest == null || newest.equals(property.orElse(""))
        ? List.of(list)
        : List.of(list, latest.get().getList(object));
  }

  private String describeObject(Securable object) {
    if (object.kind() != Securable.Kind.RELATION) {
      return object.toString();
    }
    boolean isView =
        snapshot.getCatalog().findView(Securable.SCHEMA.name(), object.name()).isPresent();
    return (isView ? "view " : "table ") + object.name();
  }
}
