package dev.convoy.optimizer.binder;

import static dev.convoy.parser.syntax.QualifiedName.TEMPORARY_SCHEMA;

import dev.convoy.parser.NameLists;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the names of relations, as the parameter {@code search_path} defines.
 *
 * @param schemas the schemas that the parameter lists and that the role may use, in its order and
 *     each once
 */
@Tag("SearchPath")
public record SearchPath(List<String> schemas) {
  static final String USER_SCHEMA = "$user";

  public static final SearchPath DEFAULT = new SearchPath(List.of(SchemaNames.PUBLIC));

  /**
   * Parses a value of {@code search_path}. {@code $user} matches no system schema, because the role
   * {@code convoy} must create its tables in {@code public}.
   *
   * @param isUsable whether a user's schema exists, and the role has the privilege USAGE on it
   */
  public static SearchPath parse(String value, String userName, Predicate<String> isUsable) {
    return new SearchPath(
        NameLists.parseNames(value).stream()
            .map(
                name ->
                    name.equals(USER_SCHEMA) && SchemaNames.isUserSchema(userName)
                        ? userName
                        : name)
            .distinct()
            .filter(name -> isBuiltIn(name) || isUsable.test(name))
            .toList());
  }

  /** Returns {@link #schemas}, after the implicit schemas that it does not list. */
  public List<String> listSearchedSchemas() {
    return Stream.concat(
            Stream.of(TEMPORARY_SCHEMA, SchemaNames.PG_CATALOG)
                .filter(name -> !schemas.contains(name)),
            schemas.stream())
        .toList();
  }

  /** Returns the schema of the table or view that {@code name} denotes. */
  public Optional<String> findSchema(Catalog catalog, QualifiedName name) {
    return findSchema(name, schema -> containsRelation(catalog, schema, name.name()));
  }

  /** Returns the first schema that is searched for {@code name} and satisfies {@code hasName}. */
  public Optional<String> findSchema(QualifiedName name, Predicate<String> hasName) {
    return (name.schema() == null ? listSearchedSchemas() : List.of(name.schema()))
        .stream().filter(hasName).findFirst();
  }

  /** Returns the schema in which CREATE puts {@code name}. Raises 3F000 or 42501. */
  String getCreationSchema(Catalog catalog, QualifiedName name) {
    if (name.schema() == null && schemas.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_SCHEMA_NAME,
          "no schema has been selected to create in: search_path lists no existing schema");
    }
    String schema = name.schema() == null ? schemas.getFirst() : name.schema();
    checkSchemaExists(catalog, schema);
    if (SchemaNames.isSystemSchema(schema)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to create \"%s.%s\"".formatted(schema, name.name()));
    }
    return schema;
  }

  private static boolean isBuiltIn(String name) {
    return name.equals(TEMPORARY_SCHEMA) || SchemaNames.isSystemSchema(name);
  }

  /** Raises 3F000 if {@code schema} is the name of no schema. */
  public static void checkSchemaExists(Catalog catalog, @Nullable String schema) {
    if (schema != null
        && !isBuiltIn(schema)
        && catalog.findRelation(ObjectKind.NO_SCHEMA, schema).isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_SCHEMA_NAME, "schema \"" + schema + "\" does not exist");
    }
  }

  /** Returns whether {@code schema} has a table, view or index called {@code name}. */
  public static boolean containsName(Catalog catalog, String schema, String name) {
    return containsRelation(catalog, schema, name) || catalog.findIndex(schema, name).isPresent();
  }

  static boolean containsRelation(Catalog catalog, String schema, String name) {
    return catalog.findView(schema, name).isPresent()
        || catalog.findTable(schema, name).isPresent();
  }
}
