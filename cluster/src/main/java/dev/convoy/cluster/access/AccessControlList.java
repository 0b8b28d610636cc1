package dev.convoy.cluster.access;

import com.google.common.collect.Sets;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The owner of an object, and the privileges that have been granted on it, by role name. Stored.
 *
 * <p>In default privileges, a list for one schema has only grants, and the list for all schemas has
 * no grant to the owner.
 *
 * @param revokedOwnerPrivileges the only privileges that the owner lacks; null if there are none
 * @param unscopedGrants those of a schema's default {@code grants} that a REVOKE without IN SCHEMA
 *     also removes, since their scope is unknown; null if there are none
 */
@Tag("AccessControlList")
public record AccessControlList(
    String ownerName,
    Map<String, Set<Privilege>> grants,
    @Nullable Set<Privilege> revokedOwnerPrivileges,
    List<ColumnGrant> columnGrants,
    @Appended @Nullable Map<String, Set<Privilege>> unscopedGrants) {
  /** The owner of an object whose role no longer exists. No role has this name. */
  public static final String DROPPED_OWNER_NAME = "";

  public AccessControlList {
    if (revokedOwnerPrivileges != null) {
      revokedOwnerPrivileges =
          revokedOwnerPrivileges.isEmpty() ? null : EnumSet.copyOf(revokedOwnerPrivileges);
    }
    if (unscopedGrants != null && unscopedGrants.isEmpty()) {
      unscopedGrants = null;
    }
  }

  public AccessControlList(
      String ownerName,
      Map<String, Set<Privilege>> grants,
      @Nullable Set<Privilege> revokedOwnerPrivileges) {
    this(ownerName, grants, revokedOwnerPrivileges, List.of(), null);
  }

  public static AccessControlList create(String ownerName, Map<String, Set<Privilege>> grants) {
    return new AccessControlList(ownerName, grants, null);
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
            columnGrants.stream()
                .map(
                    grant ->
                        grant.granteeName().equals(ownerName)
                            ? new ColumnGrant(newOwnerName, grant.columnId(), grant.privilege())
                            : grant)
                .distinct()
                .toList(),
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
        columnGrants,
        unscopedGrants);
  }

  /**
   * Returns the list that these default privileges for all schemas give a new relation, together
   * with those for its schema. As in PostgreSQL, one without any privilege stands for the initial
   * list.
   */
  public AccessControlList createRelationList(AccessControlList schemaDefaults) {
    AccessControlList list = this;
    for (Map.Entry<String, Set<Privilege>> grant : schemaDefaults.grants.entrySet()) {
      list = list.withChange(grant.getKey(), grant.getValue(), false);
    }
    return list.grants.isEmpty()
            && list.getRevokedPrivileges().containsAll(Privilege.listRelationPrivileges())
        ? create(ownerName, Map.of())
        : list;
  }

  /** Applies ALTER DEFAULT PRIVILEGES. */
  public AccessControlList withDefaultChange(
      String granteeName, Set<Privilege> privileges, boolean isRevoke, boolean isInSchema) {
    return granteeName.equals(ownerName) && !isInSchema
        ? withChangedRevocation(privileges, isRevoke)
        : withChangedGrant(granteeName, privileges, isRevoke);
  }

  /** As {@link #withChange}, but leaves {@code revokedOwnerPrivileges} as they are. */
  private AccessControlList withChangedGrant(
      String granteeName, Set<Privilege> privileges, boolean isRevoke) {
    return new AccessControlList(
        ownerName,
        changeGrants(grants, granteeName, privileges, isRevoke),
        revokedOwnerPrivileges,
        columnGrants,
        unscopedGrants == null
            ? null
            : changeGrants(unscopedGrants, granteeName, privileges, true));
  }

  /** Applies a REVOKE without IN SCHEMA to the default privileges of a schema. */
  public AccessControlList withoutUnscopedGrant(String granteeName, Set<Privilege> privileges) {
    return unscopedGrants == null
        ? this
        : withChangedGrant(
            granteeName,
            Sets.intersection(privileges, unscopedGrants.getOrDefault(granteeName, Set.of())),
            true);
  }

  private static Map<String, Set<Privilege>> changeGrants(
      Map<String, Set<Privilege>> grants,
      String granteeName,
      Set<Privilege> privileges,
      boolean isRevoke) {
    Set<Privilege> granted = EnumSet.noneOf(Privilege.class);
    granted.addAll(grants.getOrDefault(granteeName, Set.of()));
    if (isRevoke) {
      granted.removeAll(privileges);
    } else {
      granted.addAll(privileges);
    }
    Map<String, Set<Privilege>> changed = new TreeMap<>(grants);
    changed.compute(granteeName, (_, _) -> granted.isEmpty() ? null : granted);
    return changed;
  }

  public AccessControlList withoutGrantee(String granteeName) {
    return withChangedGrant(granteeName, EnumSet.allOf(Privilege.class), true)
        .withoutColumnGrants(grant -> grant.granteeName().equals(granteeName));
  }

  public AccessControlList withColumnGrant(ColumnGrant grant) {
    return new AccessControlList(
        ownerName,
        grants,
        revokedOwnerPrivileges,
        Stream.concat(columnGrants.stream(), Stream.of(grant)).distinct().toList(),
        unscopedGrants);
  }

  public AccessControlList withoutColumnGrants(Predicate<ColumnGrant> isRemoved) {
    return new AccessControlList(
        ownerName,
        grants,
        revokedOwnerPrivileges,
        columnGrants.stream().filter(isRemoved.negate()).toList(),
        unscopedGrants);
  }

  /** Returns the roles with a grant on the object or on one of its columns. */
  public Set<String> listGranteeNames() {
    Set<String> names = new TreeSet<>(grants.keySet());
    columnGrants.forEach(grant -> names.add(grant.granteeName()));
    return names;
  }

  /** Returns whether one of {@code roleNames} has {@code privilege}. */
  public boolean allowsAccess(Set<String> roleNames, Privilege privilege) {
    return (roleNames.contains(ownerName) && !getRevokedPrivileges().contains(privilege))
        || roleNames.stream()
            .anyMatch(name -> grants.getOrDefault(name, Set.of()).contains(privilege));
  }
}
