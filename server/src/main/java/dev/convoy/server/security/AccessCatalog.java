package dev.convoy.server.security;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.server.settings.Settings;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The roles, access control lists and default settings in one state of the cluster's key-value
 * area.
 */
public record AccessCatalog(Map<String, String> properties) {
  static final String ROLE_KEY_PREFIX = SchemaChange.SetProperty.ROLE_KEY_PREFIX;
  static final String SETTINGS_KEY = "settings";

  /** The parameter values of all roles, by name. Stored. */
  record DefaultSettings(Map<String, String> values) {}

  public static AccessCatalog of(Snapshot snapshot) {
    return new AccessCatalog(snapshot.getProperties(""));
  }

  public static AccessCatalog readLatest(Cluster cluster) {
    try (Snapshot snapshot = cluster.acquireSnapshot()) {
      return of(snapshot);
    }
  }

  /** Returns a role that is not predefined. */
  public Optional<Role> findRole(String name) {
    return Optional.ofNullable(properties.get(ROLE_KEY_PREFIX + name))
        .map(RoleCodec::decodeRole)
        .or(() -> Optional.of(Role.ADMINISTRATOR).filter(role -> role.name().equals(name)));
  }

  /**
   * Returns the current definition of the role of a session. Raises 28000 if it has been dropped.
   */
  public Role getSessionRole(Role loginRole) {
    return findRole(loginRole.name())
        .filter(role -> role.id() == loginRole.id())
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.INVALID_AUTHORIZATION,
                    "role \"" + loginRole.name() + "\" has been dropped"));
  }

  /** Returns the roles that are not predefined, ordered by name. */
  public List<Role> listRoles() {
    return Stream.concat(
            Stream.of(Role.ADMINISTRATOR.name()),
            properties.keySet().stream()
                .filter(key -> key.startsWith(ROLE_KEY_PREFIX))
                .map(key -> key.substring(ROLE_KEY_PREFIX.length())))
        .distinct()
        .sorted()
        .flatMap(name -> findRole(name).stream())
        .toList();
  }

  /** Returns whether privileges can be granted to {@code name}. */
  public boolean isGrantee(String name) {
    return name.equals(Role.PUBLIC_NAME)
        || PredefinedRole.findByName(name).isPresent()
        || findRole(name).isPresent();
  }

  /**
   * Returns the names whose privileges a role has: its own, PUBLIC, and its groups at any depth.
   */
  public Set<String> listInheritedNames(String roleName) {
    Set<String> names = new TreeSet<>(Set.of(Role.PUBLIC_NAME));
    Deque<String> pending = new ArrayDeque<>(List.of(roleName));
    while (!pending.isEmpty()) {
      String name = pending.removeFirst();
      if (names.add(name)) {
        findRole(name).ifPresent(role -> pending.addAll(role.groupNames()));
      }
    }
    return names;
  }

  /** Returns every object that has an access control list. */
  public List<Securable> listObjects(Catalog catalog) {
    List<Securable> objects = new ArrayList<>(List.of(Securable.DATABASE, Securable.SCHEMA));
    objects.addAll(Securable.listRelations(catalog));
    listRoles().forEach(role -> objects.add(Securable.ofFutureRelations(role.name())));
    return objects;
  }

  public AccessControlList getList(Securable object) {
    return decodeList(object, Optional.ofNullable(properties.get(getKey(object))));
  }

  public Map<String, String> getDefaultSettings() {
    String text = properties.get(SETTINGS_KEY);
    return text == null ? Map.of() : decodeRecord(text, DefaultSettings.class).values();
  }

  /** Returns the settings that superusers have given {@code role}, which are also its limits. */
  public Settings getAssignedSettings(Role role) {
    Map<String, String> values = new TreeMap<>(getDefaultSettings());
    values.putAll(role.settings());
    return Settings.createAssigned(values);
  }

  static String getKey(Securable object) {
    return "privileges/" + object.kind().name().toLowerCase(Locale.ROOT) + "/" + object.name();
  }

  static AccessControlList decodeList(Securable object, Optional<String> property) {
    return property
        .map(text -> decodeRecord(text, AccessControlList.class))
        .orElseGet(() -> object.createDefaultList());
  }

  static String encodeRecord(Record value) {
    return Base64.getEncoder().encodeToString(RecordCodec.encode(value));
  }

  static <T> T decodeRecord(String text, Class<T> type) {
    return RecordCodec.decode(Base64.getDecoder().decode(text), type);
  }
}
