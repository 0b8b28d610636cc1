package dev.convoy.cluster.migration.catalog;

import com.google.common.collect.Sets;
import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.access.Privilege;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.Map;
import java.util.Set;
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
   * Returns the default privileges of one scope. Those without a recorded scope are for all
   * schemas.
   */
  AccessControlList selectDefaults(boolean isInSchema) {
    AccessControlList list =
        new AccessControlList(ownerName, Map.of(), isInSchema ? null : revokedOwnerPrivileges);
    for (Map.Entry<String, Set<Privilege>> grant : grants.entrySet()) {
      ScopedPrivileges scopes = getScopes(grant.getKey(), grant.getValue());
      list =
          list.withDefaultChange(
              grant.getKey(), isInSchema ? scopes.inSchema() : scopes.global(), false, isInSchema);
    }
    return list;
  }

  private ScopedPrivileges getScopes(String granteeName, Set<Privilege> granted) {
    if (granteeName.equals(ownerName)) {
      return new ScopedPrivileges(Set.of(), granted);
    }
    ScopedPrivileges recorded = scopedGrants == null ? null : scopedGrants.get(granteeName);
    return recorded == null
        ? new ScopedPrivileges(granted, Set.of())
        : new ScopedPrivileges(
            Sets.union(recorded.global(), Sets.difference(granted, recorded.inSchema())),
            recorded.inSchema());
  }
}
