package dev.convoy.cluster.access;

import com.google.common.collect.Sets;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The owner of an object, and the privileges that have been granted on it, by role name. Stored.
 *
 * <p>In a role's default privileges, the owner's entry in {@code grants} is that of IN SCHEMA, and
 * {@code revokedOwnerPrivileges} are the global ones. As in PostgreSQL, they change independently.
 * The entry of another grantee is the union of both scopes.
 *
 * @param revokedOwnerPrivileges the only privileges that the owner lacks; null if there are none
 * @param scopedGrants the scopes of the default privileges of other grantees; null if there are
 *     none. A REVOKE in either scope removes a privilege that it lacks.
 */
@Tag("AccessControlList")
public record AccessControlList(
    String ownerName,
    Map<String, Set<Privilege>> grants,
    @Appended @Nullable Set<Privilege> revokedOwnerPrivileges,
    @Appended @Nullable Map<String, ScopedPrivileges> scopedGrants) {
  /** The owner of an object whose role no longer exists. No role has this name. */
  public static final String DROPPED_OWNER_NAME = "";

  public AccessControlList {
    if (revokedOwnerPrivileges != null) {
      revokedOwnerPrivileges =
          revokedOwnerPrivileges.isEmpty() ? null : EnumSet.copyOf(revokedOwnerPrivileges);
    }
    if (scopedGrants != null && scopedGrants.isEmpty()) {
      scopedGrants = null;
    }
  }

  public static AccessControlList create(String ownerName, Map<String, Set<Privilege>> grants) {
    return new AccessControlList(ownerName, grants, null, null);
  }

  /** Returns the privileges that have been revoked from the owner. */
  public Set<Privilege> getRevokedPrivileges() {
    return Objects.requireNonNullElse(revokedOwnerPrivileges, Set.of());
  }

  /** Moves the owner's privileges to {@code newOwnerName}, who also keeps its own. */
  public AccessControlList withOwner(String newOwnerName) {
    return newOwnerName.equals(ownerName)
        ? this
        : new AccessControlList(
            newOwnerName,
            withoutGrantee(ownerName).grants,
            Sets.difference(getRevokedPrivileges(), grants.getOrDefault(newOwnerName, Set.of())),
            null);
  }

  /** Applies a GRANT or REVOKE, also to the privileges that the owner has without a grant. */
  public AccessControlList withChange(
      String granteeName, Set<Privilege> privileges, boolean isRevoke) {
    AccessControlList changed = withChangedGrant(granteeName, privileges, isRevoke);
    return granteeName.equals(ownerName)
        ? changed.withChangedRevocation(privileges, isRevoke)
        : changed;
  }

  /** As {@link #withChange} for the owner, but leaves {@code grants} as they are. */
  private AccessControlList withChangedRevocation(Set<Privilege> privileges, boolean isRevoke) {
    Set<Privilege> revoked = getRevokedPrivileges();
    return new AccessControlList(
        ownerName,
        grants,
        isRevoke ? Sets.union(revoked, privileges) : Sets.difference(revoked, privileges),
        scopedGrants);
  }

  /**
   * Returns the equivalent list in which no privilege is both granted to and revoked from the
   * owner.
   */
  public AccessControlList withMergedScopes() {
    return withChangedRevocation(grants.getOrDefault(ownerName, Set.of()), false);
  }

  /**
   * Returns the list that these default privileges give a new relation. As in PostgreSQL, one
   * without any privilege stands for the initial list.
   */
  public AccessControlList createRelationList() {
    Set<Privilege> revoked = withMergedScopes().getRevokedPrivileges();
    return grants.isEmpty() && revoked.containsAll(Privilege.listRelationPrivileges())
        ? create(ownerName, grants)
        : new AccessControlList(ownerName, grants, revoked, null);
  }

  /**
   * Returns the default privileges of a grantee. Those without a recorded scope count as global.
   */
  public ScopedPrivileges getScopedPrivileges(String granteeName) {
    Set<Privilege> granted = grants.getOrDefault(granteeName, Set.of());
    if (granteeName.equals(ownerName)) {
      return new ScopedPrivileges(Set.of(), granted);
    }
    ScopedPrivileges recorded = getScopedGrants().getOrDefault(granteeName, ScopedPrivileges.NONE);
    return recorded.withChange(Sets.difference(granted, recorded.inSchema()), false, false);
  }

  /** Applies ALTER DEFAULT PRIVILEGES, which leaves the other scope as it is. */
  public AccessControlList withDefaultChange(
      String granteeName, Set<Privilege> privileges, boolean isRevoke, boolean isInSchema) {
    if (granteeName.equals(ownerName)) {
      return isInSchema
          ? withChangedGrant(granteeName, privileges, isRevoke)
          : withChangedRevocation(privileges, isRevoke);
    }
    ScopedPrivileges scoped =
        getScopedGrants()
            .getOrDefault(granteeName, ScopedPrivileges.NONE)
            .withChange(privileges, isRevoke, isInSchema);
    return withChangedGrant(granteeName, privileges, true)
        .withChangedGrant(granteeName, Sets.union(scoped.global(), scoped.inSchema()), false)
        .withScopes(granteeName, scoped);
  }

  private Map<String, ScopedPrivileges> getScopedGrants() {
    return Objects.requireNonNullElse(scopedGrants, Map.of());
  }

  private AccessControlList withScopes(String granteeName, ScopedPrivileges scoped) {
    Map<String, ScopedPrivileges> changed = new TreeMap<>(getScopedGrants());
    changed.compute(granteeName, (_, _) -> scoped.equals(ScopedPrivileges.NONE) ? null : scoped);
    return new AccessControlList(ownerName, grants, revokedOwnerPrivileges, changed);
  }

  /** As {@link #withChange}, but leaves {@code revokedOwnerPrivileges} as they are. */
  private AccessControlList withChangedGrant(
      String granteeName, Set<Privilege> privileges, boolean isRevoke) {
    Set<Privilege> granted = EnumSet.noneOf(Privilege.class);
    granted.addAll(grants.getOrDefault(granteeName, Set.of()));
    if (isRevoke) {
      granted.removeAll(privileges);
    } else {
      granted.addAll(privileges);
    }
    Map<String, Set<Privilege>> changed = new TreeMap<>(grants);
    changed.compute(granteeName, (_, _) -> granted.isEmpty() ? null : granted);
    return new AccessControlList(ownerName, changed, revokedOwnerPrivileges, scopedGrants);
  }

  public AccessControlList withoutGrantee(String granteeName) {
    return withChangedGrant(granteeName, EnumSet.allOf(Privilege.class), true)
        .withScopes(granteeName, ScopedPrivileges.NONE);
  }

  /** Returns whether one of {@code roleNames} has {@code privilege}. */
  public boolean allowsAccess(Set<String> roleNames, Privilege privilege) {
    return (roleNames.contains(ownerName) && !getRevokedPrivileges().contains(privilege))
        || roleNames.stream()
            .anyMatch(name -> grants.getOrDefault(name, Set.of()).contains(privilege));
  }
}
