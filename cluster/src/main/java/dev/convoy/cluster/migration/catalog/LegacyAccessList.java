package dev.convoy.cluster.migration.catalog;

import com.google.common.collect.Sets;
import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.access.Privilege;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The owner and privileges of an object. In default privileges, the owner's entry in {@code grants}
 * is that of IN SCHEMA public, and the entry of another grantee is the union of both scopes.
 *
 * @param scopedGrants the scopes of the default privileges of other grantees, since format 3
 */
@Tag("AccessControlList")
record LegacyAccessList(
    String ownerName,
    Map<String, Set<Privilege>> grants,
    @Appended @Nullable Set<Privilege> revokedOwnerPrivileges,
    @Appended @Nullable Map<String, ScopedPrivileges> scopedGrants) {
  @Tag("ScopedPrivileges")
  record ScopedPrivileges(Set<Privilege> global, Set<Privilege> inSchema) {}

  AccessControlList toList() {
    return new AccessControlList(ownerName, grants, revokedOwnerPrivileges);
  }

  /**
   * Returns the default privileges of one scope. Those without a recorded scope must not reach
   * other schemas than public.
   */
  AccessControlList selectDefaults(boolean isInSchema) {
    AccessControlList list =
        new AccessControlList(ownerName, Map.of(), isInSchema ? null : revokedOwnerPrivileges);
    Map<String, Set<Privilege>> unscopedGrants = new TreeMap<>();
    for (Map.Entry<String, Set<Privilege>> grant : grants.entrySet()) {
      ScopedPrivileges scopes = getScopes(grant.getKey(), grant.getValue());
      Set<Privilege> unscoped =
          Sets.difference(grant.getValue(), Sets.union(scopes.global(), scopes.inSchema()));
      list =
          list.withDefaultChange(
              grant.getKey(),
              isInSchema ? Sets.union(scopes.inSchema(), unscoped) : scopes.global(),
              false,
              isInSchema);
      if (isInSchema && !unscoped.isEmpty()) {
        unscopedGrants.put(grant.getKey(), EnumSet.copyOf(unscoped));
      }
    }
    return new AccessControlList(
        ownerName, list.grants(), list.revokedOwnerPrivileges(), List.of(), unscopedGrants);
  }

  private ScopedPrivileges getScopes(String granteeName, Set<Privilege> granted) {
    if (granteeName.equals(ownerName)) {
      return new ScopedPrivileges(Set.of(), granted);
    }
    ScopedPrivileges recorded = scopedGrants == null ? null : scopedGrants.get(granteeName);
    return recorded == null ? new ScopedPrivileges(Set.of(), Set.of()) : recorded;
  }
}
