package dev.convoy.server.activity;

import dev.convoy.cluster.access.Role;
import dev.convoy.types.Tag;

/** The owner of a session or a statement. It differs from a later role of the same name. */
@Tag("RoleIdentity")
public record RoleIdentity(String name, long id) {
  public static RoleIdentity of(Role role) {
    return new RoleIdentity(role.name(), role.id());
  }
}
