package dev.convoy.cluster.access;

import dev.convoy.types.Tag;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A user or a group.
 *
 * @param id distinguishes the role from a dropped one of the same name
 * @param passwordVerifier in PostgreSQL's text form
 * @param groupNames the roles of which it is a direct member
 * @param connectionLimit the most sessions on all nodes together, or -1 for no limit
 * @param validUntil the timestamp from which it cannot log in
 * @param settings the parameter values that a superuser has given its sessions
 * @param ownSettings those that it has chosen itself
 */
@Tag("Role")
public record Role(
    String name,
    long id,
    boolean canLogin,
    boolean isSuperuser,
    @Nullable String passwordVerifier,
    Set<String> groupNames,
    int connectionLimit,
    @Nullable Long validUntil,
    Map<String, String> settings,
    Map<String, String> ownSettings,
    boolean bypassesRowSecurity) {
  /** The superuser that every cluster has. */
  public static final Role ADMINISTRATOR =
      new Role("convoy", 0, true, true, null, Set.of(), -1, null, Map.of(), Map.of(), false);

  /** The grantee that stands for all roles. */
  public static final String PUBLIC_NAME = "public";

  /** The attributes of a role while they are changed. */
  public static final class Builder {
    public boolean canLogin;
    public boolean isSuperuser;
    public boolean bypassesRowSecurity;
    public @Nullable String passwordVerifier;
    public int connectionLimit;
    public @Nullable Long validUntil;
    public final Set<String> groupNames;
    public final Map<String, String> settings;
    public final Map<String, String> ownSettings;

    private Builder(Role role) {
      canLogin = role.canLogin;
      isSuperuser = role.isSuperuser;
      bypassesRowSecurity = role.bypassesRowSecurity;
      passwordVerifier = role.passwordVerifier;
      connectionLimit = role.connectionLimit;
      validUntil = role.validUntil;
      groupNames = new TreeSet<>(role.groupNames);
      settings = new TreeMap<>(role.settings);
      ownSettings = new TreeMap<>(role.ownSettings);
    }
  }

  /** Returns a role that cannot log in and has no privilege. */
  public static Role create(String name, long id) {
    return new Role(name, id, false, false, null, Set.of(), -1, null, Map.of(), Map.of(), false);
  }

  public Role withChanges(Consumer<Builder> change) {
    Builder builder = new Builder(this);
    change.accept(builder);
    return new Role(
        name,
        id,
        builder.canLogin,
        builder.isSuperuser,
        builder.passwordVerifier,
        builder.groupNames,
        builder.connectionLimit,
        builder.validUntil,
        builder.settings,
        builder.ownSettings,
        builder.bypassesRowSecurity);
  }

  public boolean isAdministrator() {
    return name.equals(ADMINISTRATOR.name);
  }

  public boolean isExpired() {
    return validUntil != null
        && validUntil < TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
  }
}
