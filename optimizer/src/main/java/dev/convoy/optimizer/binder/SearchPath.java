package dev.convoy.optimizer.binder;

import static dev.convoy.parser.syntax.QualifiedName.TEMPORARY_SCHEMA;

import dev.convoy.parser.NameLists;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Resolves the names of relations, as the parameter {@code search_path} defines.
 *
 * @param schemas the existing schemas that the parameter lists, in its order and each once
 */
@Tag("SearchPath")
public record SearchPath(List<String> schemas) {
  public static final SearchPath DEFAULT = new SearchPath(List.of(BindingContext.USER_SCHEMA));

  private static final String CATALOG_SCHEMA = "pg_catalog";
  private static final Set<String> SYSTEM_SCHEMAS =
      Set.of(CATALOG_SCHEMA, "information_schema", "convoy");

  /**
   * Parses a value of {@code search_path}. {@code $user} matches no schema: only a system schema
   * can have the name of a role, and the role {@code convoy} must create its tables in {@code
   * public}.
   */
  public static SearchPath parse(String value) {
    return new SearchPath(
        NameLists.parseNames(value).stream().filter(SearchPath::isSchema).distinct().toList());
  }

  /** Returns {@link #schemas}, after the implicit schemas that it does not list. */
  public List<String> listSearchedSchemas() {
    return Stream.concat(
            Stream.of(TEMPORARY_SCHEMA, CATALOG_SCHEMA).filter(name -> !schemas.contains(name)),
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

  /**
   * Returns the schema of the table or view that {@code name} denotes in the stored text of a view.
   * It depends on neither the path nor the temporary tables of a session.
   */
  static Optional<String> findStoredSchema(Catalog catalog, QualifiedName name) {
    return DEFAULT.findSchema(
        name,
        schema ->
            !schema.equals(TEMPORARY_SCHEMA) && containsRelation(catalog, schema, name.name()));
  }

  /** Returns the schema in which CREATE puts {@code name}. Raises 3F000 or 42501. */
  String getCreationSchema(QualifiedName name) {
    if (name.schema() == null && schemas.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_SCHEMA_NAME,
          "no schema has been selected to create in: search_path lists no existing schema");
    }
    String schema = name.schema() == null ? schemas.getFirst() : name.schema();
    if (!isSchema(schema)) {
      throw new SqlException(
          SqlState.INVALID_SCHEMA_NAME, "schema \"" + schema + "\" does not exist");
    }
    if (SYSTEM_SCHEMAS.contains(schema)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to create \"%s.%s\"".formatted(schema, name.name()));
    }
    return schema;
  }

  private static boolean isSchema(String name) {
    return name.equals(BindingContext.USER_SCHEMA)
        || name.equals(TEMPORARY_SCHEMA)
        || SYSTEM_SCHEMAS.contains(name);
  }

  /** Returns whether {@code schema} has a table, view or index called {@code name}. */
  public static boolean containsName(Catalog catalog, String schema, String name) {
    return containsRelation(catalog, schema, name)
        || (schema.equals(BindingContext.USER_SCHEMA) && catalog.findIndex(name).isPresent());
  }

  private static boolean containsRelation(Catalog catalog, String schema, String name) {
    return catalog.findView(schema, name).isPresent()
        || catalog.findTable(schema, name).isPresent();
  }
}
