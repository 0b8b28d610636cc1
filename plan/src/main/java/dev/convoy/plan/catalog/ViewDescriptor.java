package dev.convoy.plan.catalog;

import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The query of a view or materialized view. Its text never changes, and has the names of the time
 * of its creation.
 *
 * @param searchedSchemas the schemas in which the text's unqualified names were searched
 * @param references what the text's names of user relations denote
 * @param mergesNamesAsText true for the option {@link #NAMES_AS_TEXT_OPTION}, and else null
 */
@Tag("ViewDescriptor")
public record ViewDescriptor(
    String schema,
    String name,
    List<String> columnNames,
    String querySql,
    List<String> searchedSchemas,
    List<RelationReference> references,
    boolean isSecurityBarrier,
    @Appended @Nullable Boolean mergesNamesAsText) {
  /**
   * Before format 4, the types name and "char" were text. With this option, mixing one of them with
   * another string still gives text, where PostgreSQL truncates that string.
   */
  public static final String NAMES_AS_TEXT_OPTION = "names_as_text";

  /** The path of a system view, and of one that was converted from formats 1 to 3. */
  public static final List<String> IMPLIED_PATH =
      List.of(SchemaNames.PG_CATALOG, SchemaNames.PUBLIC);

  public ViewDescriptor(
      String schema,
      String name,
      List<String> columnNames,
      String querySql,
      List<String> searchedSchemas,
      List<RelationReference> references,
      boolean isSecurityBarrier) {
    this(schema, name, columnNames, querySql, searchedSchemas, references, isSecurityBarrier, null);
  }

  /** For a text that is bound by name, such as that of a system view. */
  public ViewDescriptor(String schema, String name, List<String> columnNames, String querySql) {
    this(schema, name, columnNames, querySql, IMPLIED_PATH, List.of(), false);
  }

  public Optional<RelationReference> findReference(String schemaName, String relationName) {
    return references.stream()
        .filter(
            reference ->
                reference.schema().equals(schemaName) && reference.name().equals(relationName))
        .findFirst();
  }

  public ViewDescriptor withNames(String newSchema, String newName, List<String> newColumnNames) {
    return new ViewDescriptor(
        newSchema,
        newName,
        newColumnNames,
        querySql,
        searchedSchemas,
        references,
        isSecurityBarrier,
        mergesNamesAsText);
  }

  public ViewDescriptor withReferences(List<RelationReference> newReferences) {
    return new ViewDescriptor(
        schema,
        name,
        columnNames,
        querySql,
        searchedSchemas,
        newReferences,
        isSecurityBarrier,
        mergesNamesAsText);
  }

  public ViewDescriptor withNamesAsText() {
    return new ViewDescriptor(
        schema, name, columnNames, querySql, searchedSchemas, references, isSecurityBarrier, true);
  }

  /** Returns whether the rule of {@link #NAMES_AS_TEXT_OPTION} applies. */
  public boolean hasNamesAsText(Catalog catalog) {
    return mergesNamesAsText != null
        || (searchedSchemas.equals(IMPLIED_PATH)
            && SchemaNames.isUserSchema(schema)
            && catalog.findRelation(schema, name).orElse(null)
                instanceof RelationDescriptor.View view
            && catalog.isConverted(view.relationId()));
  }
}
