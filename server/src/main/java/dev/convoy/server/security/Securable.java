package dev.convoy.server.security;

import dev.convoy.cluster.access.AccessControlList;
import dev.convoy.cluster.access.Privilege;
import dev.convoy.cluster.access.Role;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.server.activity.TemporarySchema;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An object that has an access control list. {@code schema} may be {@link ObjectKind#NO_SCHEMA}.
 */
public record Securable(Kind kind, String schema, String name) {
  public static final Securable DATABASE =
      new Securable(Kind.DATABASE, ObjectKind.NO_SCHEMA, "convoy");

  /** The names of the constants are part of stored keys. */
  public enum Kind {
    /** A member of a schema. */
    RELATION,
    /**
     * The template for the relations that the role of that name creates in the schema, or in any.
     */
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

  public static Securable ofRelation(String schema, String name) {
    return new Securable(
        schema.equals(ObjectKind.NO_SCHEMA) ? Kind.SCHEMA : Kind.RELATION, schema, name);
  }

  public static Securable of(RelationDescriptor object) {
    return ofRelation(object.schema(), object.name());
  }

  public static Securable of(TableDescriptor table) {
    return ofRelation(table.schema(), table.name());
  }

  public static Securable ofSchema(String name) {
    return ofRelation(ObjectKind.NO_SCHEMA, name);
  }

  public static Securable ofFutureRelations(String schema, String ownerName) {
    return new Securable(Kind.FUTURE_RELATIONS, schema, ownerName);
  }

  public boolean isFutureRelationsOf(String ownerName) {
    return kind == Kind.FUTURE_RELATIONS && name.equals(ownerName);
  }

  /** Returns whether the object is a {@link RelationDescriptor}. */
  boolean hasRelationId() {
    return kind == Kind.RELATION || kind == Kind.SCHEMA;
  }

  /** Returns the user's schemas, each followed by its members. */
  public static List<RelationDescriptor> listOwnableObjects(Catalog catalog) {
    return catalog.listMembers(ObjectKind.NO_SCHEMA).stream()
        .flatMap(
            schema -> Stream.concat(Stream.of(schema), catalog.listMembers(schema.name()).stream()))
        .toList();
  }

  /** Returns the key of this relation in a schema. */
  public CatalogContents.Name getRelationName() {
    return new CatalogContents.Name(schema, name);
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

  public boolean isTemporary() {
    return kind == Kind.RELATION && TemporarySchema.isTemporary(schema);
  }

  @Override
  public String toString() {
    return (kind == Kind.FUTURE_RELATIONS
            ? "the future tables of role"
            : kind.name().toLowerCase(Locale.ROOT))
        + " "
        + (kind == Kind.RELATION
            ? SchemaNames.describeName(schema, name)
            : schema.equals(ObjectKind.NO_SCHEMA) ? name : name + " in schema " + schema);
  }
}
