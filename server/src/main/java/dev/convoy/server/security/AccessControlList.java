package dev.convoy.server.security;

import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The owner of an object, who has every privilege on it, and the privileges of other roles by name.
 * Stored.
 */
public record AccessControlList(String ownerName, Map<String, Set<Privilege>> grants) {
  /** The owner of an object whose role no longer exists. No role has this name. */
  public static final String DROPPED_OWNER_NAME = "";

  /** Returns the list of an object for which none is stored. */
  public static AccessControlList createDefault(Securable object) {
    String administrator = Role.ADMINISTRATOR.name();
    return switch (object.kind()) {
      case RELATION -> new AccessControlList(administrator, Map.of());
      case FUTURE_RELATIONS -> new AccessControlList(object.name(), Map.of());
      case SCHEMA ->
          new AccessControlList(administrator, Map.of(Role.PUBLIC_NAME, Set.of(Privilege.USAGE)));
      case DATABASE ->
          new AccessControlList(
              administrator,
              Map.of(Role.PUBLIC_NAME, EnumSet.of(Privilege.TEMPORARY, Privilege.CONNECT)));
    };
  }

  public AccessControlList withOwner(String newOwnerName) {
    return new AccessControlList(newOwnerName, grants);
  }

  public AccessControlList withChange(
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
    return new AccessControlList(ownerName, changed);
  }

  public AccessControlList withoutGrantee(String granteeName) {
    return withChange(granteeName, EnumSet.allOf(Privilege.class), true);
  }

  /**
   * Returns whether one of {@code roleNames} is the owner or has been granted {@code privilege}.
   */
  public boolean allowsAccess(Set<String> roleNames, Privilege privilege) {
    return roleNames.contains(ownerName)
        || roleNames.stream()
            .anyMatch(name -> grants.getOrDefault(name, Set.of()).contains(privilege));
  }
}
