package dev.convoy.cluster.access;

import com.google.common.collect.Sets;
import dev.convoy.types.Tag;
import java.util.Set;

/** The default privileges of one grantee, without and with IN SCHEMA. Stored. */
@Tag("ScopedPrivileges")
public record ScopedPrivileges(Set<Privilege> global, Set<Privilege> inSchema) {
  static final ScopedPrivileges NONE = new ScopedPrivileges(Set.of(), Set.of());

  public ScopedPrivileges {
    global = Sets.immutableEnumSet(global);
    inSchema = Sets.immutableEnumSet(inSchema);
  }

  ScopedPrivileges withChange(Set<Privilege> privileges, boolean isRevoke, boolean isInSchema) {
    Set<Privilege> current = isInSchema ? inSchema : global;
    Set<Privilege> changed =
        isRevoke ? Sets.difference(current, privileges) : Sets.union(current, privileges);
    return isInSchema
        ? new ScopedPrivileges(global, changed)
        : new ScopedPrivileges(changed, inSchema);
  }
}
