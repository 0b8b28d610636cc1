package dev.convoy.cluster.access;

import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.Map;
import java.util.Objects;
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
 * @param databaseSettings null if it has none, as is the case below cluster version 5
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
    boolean bypassesRowSecurity,
    @Appended @Nullable DatabaseSettings databaseSettings) {
  /** The values of ALTER ROLE ... IN DATABASE, which override those without that clause. */
  @Tag("RoleDatabaseSettings")
  public record DatabaseSettings(Map<String, String> settings, Map<String, String> ownSettings) {
    private static final DatabaseSettings EMPTY = new DatabaseSettings(Map.of(), Map.of());
  }

  /** The superuser that every cluster has. */
  public static final Role ADMINISTRATOR =
      new Role("convoy", 0, true, true, null, Set.of(), -1, null, Map.of(), Map.of(), false, null);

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
    public final DatabaseSettings databaseSettings;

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
      databaseSettings =
          new DatabaseSettings(
              new TreeMap<>(role.getDatabaseSettings().settings()),
              new TreeMap<>(role.getDatabaseSettings().ownSettings()));
    }
  }

  /** Returns a role that cannot log in and has no privilege. */
  public static Role create(String name, long id) {
    return new Role(
        name, id, false, false, null, Set.of(), -1, null, Map.of(), Map.of(), false, null);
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
        builder.bypassesRowSecurity,
        builder.databaseSettings.equals(DatabaseSettings.EMPTY) ? null : builder.databaseSettings);
  }

  public DatabaseSettings getDatabaseSettings() {
    return Objects.requireNonNullElse(databaseSettings, DatabaseSettings.EMPTY);
  }

  /** Returns the values that a superuser has assigned, with or without IN DATABASE. */
  public Map<String, String> mergeAssignedSettings() {
    Map<String, String> values = new TreeMap<>(settings);
    values.putAll(getDatabaseSettings().settings());
    return values;
  }

  /** Returns the role's own values that override those of {@link #mergeAssignedSettings}. */
  public Map<String, String> mergeOwnSettings() {
    Map<String, String> values = new TreeMap<>(ownSettings);
    values.keySet().removeAll(getDatabaseSettings().settings().keySet());
    values.putAll(getDatabaseSettings().ownSettings());
    return values;
  }

  public boolean isAdministrator() {
    return name.equals(ADMINISTRATOR.name);
  }

  public boolean isExpired() {
    return validUntil != null
        && validUntil < TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
  }
}
