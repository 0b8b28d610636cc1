package dev.convoy.server.security;

import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.access.Privilege;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** An object that has an access control list. */
public record Securable(Kind kind, String name) {
  public static final Securable DATABASE = new Securable(Kind.DATABASE, "convoy");
  public static final Securable SCHEMA = new Securable(Kind.SCHEMA, "public");

  /** The names of the constants are part of stored keys. */
  public enum Kind {
    /** A table or view of the schema {@code public}. */
    RELATION,
    /** The template for the relations that the role of that name creates. */
    FUTURE_RELATIONS,
    SCHEMA,
    DATABASE;

    /** Returns the privileges that exist on this kind of object. */
    public Set<Privilege> getPrivileges() {
      return switch (this) {
        case RELATION, FUTURE_RELATIONS -> Privilege.listRelationPrivileges();
        case SCHEMA -> EnumSet.of(Privilege.USAGE, Privilege.CREATE);
        case DATABASE -> EnumSet.range(Privilege.CREATE, Privilege.CONNECT);
      };
    }
  }

  public static Securable ofRelation(String name) {
    return new Securable(Kind.RELATION, name);
  }

  public static Securable ofFutureRelations(String ownerName) {
    return new Securable(Kind.FUTURE_RELATIONS, ownerName);
  }

  /** Returns the tables and views of {@code catalog}, except for temporary ones. */
  public static List<Securable> listRelations(Catalog catalog) {
    return Stream.concat(
            catalog.getTables().stream()
                .filter(table -> table.schema().equals(SCHEMA.name))
                .map(TableDescriptor::name),
            catalog.getViews().stream().map(ViewDescriptor::name))
        .map(Securable::ofRelation)
        .toList();
  }

  /** Returns the key of this relation in a schema. */
  public CatalogContents.Name getRelationName() {
    return new CatalogContents.Name(SCHEMA.name, name);
  }

  /** Returns the list that this object has while none is stored. */
  public AccessControlList createDefaultList() {
    String administrator = Role.ADMINISTRATOR.name();
    return switch (kind) {
      case RELATION -> AccessControlList.create(administrator, Map.of());
      case FUTURE_RELATIONS -> AccessControlList.create(name, Map.of());
      case SCHEMA ->
          AccessControlList.create(
              administrator, Map.of(Role.PUBLIC_NAME, Set.of(Privilege.USAGE)));
      case DATABASE ->
          AccessControlList.create(
              administrator,
              Map.of(Role.PUBLIC_NAME, EnumSet.of(Privilege.TEMPORARY, Privilege.CONNECT)));
    };
  }

  /** Raises 3D000 unless {@code name} is that of the only database. */
  public static void checkDatabaseName(String name) {
    if (!name.equals(DATABASE.name)) {
      throw new SqlException(
          SqlState.INVALID_CATALOG_NAME,
          "database \"%s\" does not exist; the only database is \"%s\""
              .formatted(name, DATABASE.name));
    }
  }

  @Override
  public String toString() {
    return (kind == Kind.FUTURE_RELATIONS
            ? "the future tables of role"
            : kind.name().toLowerCase(Locale.ROOT))
        + " "
        + name;
  }
}
