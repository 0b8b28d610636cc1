package dev.convoy.server.security;

import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.access.DefaultPrivilegeScope;
import dev.convoy.cluster.access.Privilege;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogKey;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.server.activity.TemporarySchema;
import dev.convoy.server.settings.Settings;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The roles, access control lists and default settings in one version of the catalog. */
public record AccessCatalog(CatalogContents contents) {

  public static AccessCatalog of(Snapshot snapshot) {
    return new AccessCatalog(snapshot.getContents());
  }

  public static AccessCatalog readLatest(Cluster cluster) {
    try (Snapshot snapshot = cluster.acquireSnapshot()) {
      return of(snapshot);
    }
  }

  /** Returns a role that is not predefined. */
  public Optional<Role> findRole(String name) {
    return contents
        .find(CatalogMap.ROLES, name)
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

  /**
   * Returns the role whose privileges a session with {@code settings} has. Raises 22023 if the role
   * of SET ROLE does not exist, and 42501 if {@code loginRole} is not its member.
   */
  public Role getCurrentRole(Role loginRole, Settings settings) {
    Role sessionRole = getSessionRole(loginRole);
    String name = settings.findRoleName().orElse(null);
    if (name == null) {
      return sessionRole;
    }
    if (name.equals(Role.PUBLIC_NAME) || !isGrantee(name)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "role \"" + name + "\" does not exist");
    }
    if (!sessionRole.isSuperuser() && !listInheritedNames(sessionRole.name()).contains(name)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set role \"" + name + "\"");
    }
    return findRole(name).orElseGet(() -> Role.create(name, 0));
  }

  /** Returns the roles that are not predefined, ordered by name. */
  public List<Role> listRoles() {
    return Stream.concat(
            Stream.of(Role.ADMINISTRATOR.name()),
            contents.getMap(CatalogMap.ROLES).keySet().stream())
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

  /** As {@link #listObjects(Catalog)}, followed by the relations of {@code temporarySchema}. */
  public List<Securable> listObjects(Catalog catalog, String temporarySchema) {
    return Stream.concat(
            listObjects(catalog).stream(),
            catalog.listMembers(temporarySchema).stream().map(Securable::of))
        .toList();
  }

  /** As {@link #listObjects(Catalog)}, followed by the temporary relations of all sessions. */
  public List<Securable> listAllObjects(Catalog catalog) {
    return Stream.concat(
            listObjects(catalog).stream(),
            contents.getMap(CatalogMap.RELATIONS).values().stream()
                .filter(relation -> TemporarySchema.isTemporary(relation.schema()))
                .map(Securable::of))
        .toList();
  }

  /** Returns every permanent object that has an access control list. */
  public List<Securable> listObjects(Catalog catalog) {
    List<Securable> objects = new ArrayList<>(List.of(Securable.DATABASE));
    Securable.listOwnableObjects(catalog).forEach(object -> objects.add(Securable.of(object)));
    listRoles()
        .forEach(
            role -> objects.add(Securable.ofFutureRelations(ObjectKind.NO_SCHEMA, role.name())));
    contents
        .getMap(CatalogMap.DEFAULT_PRIVILEGES)
        .forEach(
            (scope, list) -> {
              Securable defaults =
                  Securable.ofFutureRelations(
                      contents
                          .findRelation(scope.schemaId())
                          .map(RelationDescriptor::name)
                          .orElse(ObjectKind.NO_SCHEMA),
                      scope.ownerName());
              if (scope.schemaId() != DefaultPrivilegeScope.ALL_SCHEMAS
                  && !list.grants().isEmpty()) {
                objects.add(defaults);
              }
            });
    return objects;
  }

  public AccessControlList getList(Securable object) {
    return findKey(object)
        .flatMap(key -> key.findValue(contents))
        .orElseGet(object::createDefaultList);
  }

  public Set<Privilege> listValidPrivileges(Securable object) {
    return object.hasRelationId()
            && contents.findRelation(object.getRelationName()).orElse(null)
                instanceof RelationDescriptor.Sequence
        ? EnumSet.of(Privilege.SELECT, Privilege.UPDATE, Privilege.USAGE)
        : object.kind().getPrivileges();
  }

  public Map<String, String> getDefaultSettings() {
    return contents.find(CatalogMap.DATABASE_SETTINGS, Securable.DATABASE.name()).orElse(Map.of());
  }

  /** Returns the settings that superusers have given {@code role}, which are also its limits. */
  public Settings getAssignedSettings(Role role) {
    Map<String, String> values = new TreeMap<>(getDefaultSettings());
    values.putAll(role.mergeAssignedSettings());
    return Settings.createAssigned(values);
  }

  /** Returns where the list of {@code object} is stored, or nothing for a missing relation. */
  Optional<CatalogKey<?, AccessControlList>> findKey(Securable object) {
    return switch (object.kind()) {
      case RELATION, SCHEMA ->
          contents
              .findRelation(object.getRelationName())
              .map(
                  relation ->
                      new CatalogKey<>(CatalogMap.RELATION_PRIVILEGES, relation.relationId()));
      case FUTURE_RELATIONS ->
          (object.schema().equals(ObjectKind.NO_SCHEMA)
                  ? Optional.of(DefaultPrivilegeScope.ALL_SCHEMAS)
                  : contents
                      .findRelation(Securable.ofSchema(object.schema()).getRelationName())
                      .map(RelationDescriptor::relationId))
              .map(
                  schemaId ->
                      new CatalogKey<>(
                          CatalogMap.DEFAULT_PRIVILEGES,
                          new DefaultPrivilegeScope(object.name(), schemaId)));
      case DATABASE -> Optional.of(new CatalogKey<>(CatalogMap.DATABASE_PRIVILEGES, object.name()));
    };
  }
}
