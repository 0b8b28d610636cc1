package dev.convoy.server.security;

import dev.convoy.cluster.access.Privilege;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;

/**
 * The groups that every cluster has. Their privileges apply to all tables and views, and to the
 * schema.
 */
public enum PredefinedRole {
  READER("pg_read_all_data", 6181),
  /** Unlike in PostgreSQL, its members may also read, truncate and create tables. */
  WRITER("pg_write_all_data", 6182),
  /** Its members may also alter, drop and grant as the owner does. */
  OWNER("convoy_own_all_tables", 6190);

  private final String roleName;
  private final int oid;

  PredefinedRole(String roleName, int oid) {
    this.roleName = roleName;
    this.oid = oid;
  }

  public static Optional<PredefinedRole> findByName(String name) {
    return Arrays.stream(values()).filter(role -> role.roleName.equals(name)).findFirst();
  }

  public String getRoleName() {
    return roleName;
  }

  public int getOid() {
    return oid;
  }

  public Set<Privilege> getPrivileges(Securable.Kind kind) {
    return switch (kind) {
      case RELATION -> this == READER ? Set.of(Privilege.SELECT) : kind.getPrivileges();
      case SCHEMA -> this == READER ? Set.of(Privilege.USAGE) : kind.getPrivileges();
      case DATABASE, FUTURE_RELATIONS -> Set.of();
    };
  }
}
